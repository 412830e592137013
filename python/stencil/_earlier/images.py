"""Reads the images of Python kernels that commit 2c8e4fa logged, for workers to replay."""

from collections.abc import Callable, MutableMapping
from typing import Any, NoReturn

from stencil._capture import restoring, withheld
from stencil._capture.settings import Environment
from stencil.errors import BadInput
from stencil.task import Array

_TUPLE = 0
_HARMLESS_SETTINGS = {"numpy", "warnings", "sys", "logging"}
"""These only choose what is reported, and change no result."""
_RENAMED: dict[str, Callable[..., Any]] = {
    "between": lambda _before, thing, _after: thing,
    "fill_module": lambda made, members: restoring.fill_module(made, (members, ())),
    "protect": lambda made, _: restoring.protected(made),
    "Withheld": withheld.Withheld,
    "mapped": lambda *_: _refuse("a mapped file"),
}


def is_earlier(image: tuple[Any, ...]) -> bool:
    """Later images have four parts, of which the last is a count."""
    return len(image) != 4 or type(image[3]) is bool


class Unpickler(restoring.Unpickler):
    """Loads the pickles of such an image."""

    def find_class(self, module: str, name: str) -> Any:
        is_renamed = module == restoring.__name__ and name in _RENAMED
        return _RENAMED[name] if is_renamed else super().find_class(module, name)

    def persistent_load(self, pid: Any) -> Any:
        if type(pid) is not tuple:
            return pid
        if type(pid[0]) is str:
            _refuse("constants that it tells apart by their identity")
        return pid[1:] if pid[0] == _TUPLE else super().persistent_load(pid)


class Body(Unpickler):
    """Gives the parts of a kernel in the order in which a present image has them."""

    def __init__(
        self, image: bytes, fetch: Callable[[bytes], bytes], arrays: MutableMapping[Any, Array]
    ) -> None:
        super().__init__(image, fetch, arrays)
        load = super().load
        (function, setups), variables, _ = load(), load(), load()
        source, modules, scratch, names, *_, recompiled, _ = load()
        if setups or variables:
            _refuse("set-up functions or changed packages")
        for it in self.objects():
            if (type(it).__module__, type(it).__name__) == ("stencil._io.variables", "Variable"):
                vars(it)["is_netcdf"] = False
        facts = source, modules, scratch, b"", recompiled, ()
        self._parts = iter([names, None, function, (), (), facts])

    def load(self) -> Any:
        return next(self._parts)


def environment(header: bytes, fetch: Callable[[bytes], bytes]) -> Environment:
    """That of the kernel with this header. It ran with its node's variables."""
    variables, _, libraries, extensions, *_ = Unpickler(header, fetch, {}).load()
    if variables or extensions or dict(libraries).keys() - _HARMLESS_SETTINGS:
        _refuse("the script's environment, settings or compiled modules")
    with open("/proc/self/environ", "rb") as file:
        pairs = (it.partition(b"=") for it in file.read().split(b"\0"))
    return Environment(
        {name: value for name, sign, value in pairs if name and sign}, frozenset(), ()
    )


def _refuse(what: str) -> NoReturn:
    raise BadInput(
        f"commit 2c8e4fa logged it with {what}, which this release cannot replay. The job's "
        "checkpoint is kept: run `stencil export`, and then the script with `--resume-from`"
    )
