"""Reads the images of Python kernels that commit 2c8e4fa logged, for workers to replay."""

import importlib
import os
import pickle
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
            serial, home, atom = pickle.loads(pid[1])
            return self._identical(serial, home, atom, pid[3:])
        return pid[1:] if pid[0] == _TUPLE else super().persistent_load(pid)

    def _identical(
        self, serial: int, home: tuple[Any, ...], atom: Any, items: tuple[Any, ...]
    ) -> Any:
        """A constant that code compares by identity. Its `home` is a package that has it too."""
        known = vars(self).setdefault("_identicals", {})
        if serial not in known:
            value = self.persistent_load(items) if items else atom
            own: Any = value
            if home:
                own = getattr(importlib.import_module(home[0]), home[1], value)
                for index in (home[2:] and home[2]) or ():
                    own = own[index]
            known[serial] = own if repr(own) == repr(value) else value
        return known[serial]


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
    """That of the kernel with this header. It ran with its node's variables, and those it named."""
    named, is_whole, libraries, extensions, *_ = Unpickler(header, fetch, {}).load()
    if is_whole or extensions or dict(libraries).keys() - _HARMLESS_SETTINGS:
        _refuse("the script's whole environment, its settings or its compiled modules")
    with open("/proc/self/environ", "rb") as file:
        pairs = (it.partition(b"=") for it in file.read().split(b"\0"))
    values: dict[bytes, bytes | None] = {name: it for name, sign, it in pairs if name and sign}
    values |= {os.fsencode(name): None if it is None else os.fsencode(it) for name, it in named}
    return Environment(values, frozenset(), ())


def _refuse(what: str) -> NoReturn:
    raise BadInput(
        f"commit 2c8e4fa logged it with {what}, which this release cannot replay. The job's "
        "checkpoint is kept: run `stencil export`, and then the script with `--resume-from`"
    )
