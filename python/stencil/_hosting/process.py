"""Makes a host like the driver of each kernel, and holds each task to that."""

import ctypes
import functools
import importlib
import importlib.util
import pickle
import sys
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from importlib.machinery import ExtensionFileLoader, ModuleSpec
from typing import Any, NamedTuple

from stencil._capture import settings
from stencil._capture.guards import Guards
from stencil._capture.settings import Environment, Settings
from stencil._capture.software import Identity
from stencil._hosting.admission import Admission
from stencil._hosting.admission import Outdated as Outdated
from stencil._hosting.folder import WorkingDirectory
from stencil._hosting.settings import HeldSettings, received
from stencil._hosting.variables import Variables
from stencil.errors import BadInput

_PARTS_KEPT = 256


class Driver(NamedTuple):
    """The driver's process, as of one snapshot."""

    folder: str
    extensions: tuple[tuple[str, Any], ...]
    """The name and the bytes of each compiled module of the user's own."""
    environment: Environment
    settings: Settings
    identity: Identity | None
    """It is None for a kernel that may run on any machine."""


class Process:
    """This process. Between tasks it is exactly like the driver that it last adopted."""

    def __init__(self, load: Callable[[bytes], Any]) -> None:
        """`load` unpickles a setting that is a function."""
        self._folder, self._admission = WorkingDirectory(), Admission()
        self._variables, self._settings = Variables(), HeldSettings()
        self._identity: Identity | None = None
        self._guards = Guards()
        self._stamps: dict[str, int | bytes] = {}
        # Kernels share these parts, so that a change of kernel need only compare addresses.
        self._part = functools.lru_cache(_PARTS_KEPT)(pickle.loads)
        self._received = functools.lru_cache(_PARTS_KEPT)(lambda it: received(self._part(it), load))
        # Every import goes through these two functions, and nothing public shows its end.
        machinery, compiled = vars(sys.modules["_frozen_importlib"]), vars(sys.modules["_imp"])
        machinery["_load_unlocked"] = functools.partial(self._import, machinery["_load_unlocked"])
        compiled["create_dynamic"] = functools.partial(self._link, compiled["create_dynamic"])

    def require(self, stamps: Iterable[tuple[str, int | bytes]]) -> None:
        """Notes the versions that a kernel is about to use, or else raises `Outdated`."""
        if any(self._stamps.setdefault(name, stamp) != stamp for name, stamp in stamps):
            raise Outdated

    def driver(self, folder: str, extensions: tuple[tuple[str, Any], ...], piece: bytes) -> Driver:
        """Takes the piece that `Surroundings.describe` has made."""
        environment, sent, identity = pickle.loads(piece)
        machine = self._part(identity) if identity else None
        return Driver(folder, extensions, self._part(environment), self._received(sent), machine)

    def adopt(self, driver: Driver) -> None:
        """Writes only what differs, since a process changes kernels at nearly every task."""
        self._folder.enter(driver.folder, driver.environment.first_folder)
        self._identity = driver.identity
        if self._variables.adopt(driver.environment) | self._settings.adopt(driver.settings):
            self._guard()

    @contextmanager
    def loading(self, driver: Driver) -> Iterator[None]:
        """Adopts `driver` for a block that imports or sets up, and undoes that block's settings.

        If the machine is unlike the driver's, that outranks any error of the block.
        """
        self.adopt(driver)
        self._admit(None)
        failure = None
        try:
            for name, code in driver.extensions:
                _load_extension(name, code)
            yield
        except Exception as error:
            failure = error
            raise
        finally:
            self._restore()
            self._variables.forget_reads()
            self._admit(failure)

    def run(self, function: Callable[..., Any], arguments: Sequence[Any]) -> Any:
        """Calls a kernel, and checks what it has loaded, read and changed."""
        failure = None
        try:
            result = function(*arguments)
        except Exception as error:
            failure = error
            raise
        finally:
            changed = self._restore()
            self._admit(failure)
            self._variables.check()
        if changed:
            raise BadInput(
                f"it left {changed[0]} changed, which would reach only this process; make that "
                "change in the script before the launch instead, or undo it before the kernel "
                "returns. If an import makes it, import that module in the script, and by its "
                "plain name in the kernel"
            )
        return result

    def _admit(self, failure: Exception | None) -> None:
        # The error of a module that is needed and missing already names its remedy.
        if self._identity and not isinstance(failure, ModuleNotFoundError):
            self._admission.check(self._identity)

    def _restore(self) -> list[str]:
        """Undoes what a task or an import has changed, and describes the settings concerned."""
        changed = self._folder.restore()
        if not self._guards.hold():
            changed += self._variables.restore() + self._settings.restore()
            self._guard()
        return changed

    def _guard(self) -> None:
        guards = self._guards = Guards()
        guards.items(self._variables.present)
        guards.entry(vars(sys), "argv")
        guards.items(vars(sys).get("argv", []))
        settings.guard(guards)

    def _import(self, load: Callable[[ModuleSpec], Any], spec: ModuleSpec) -> Any:
        module = load(spec)
        self._settings.on_import(spec.name)
        return module

    def _link(self, create: Callable[..., Any], spec: ModuleSpec, *more: Any) -> Any:
        with self._admission.loading_extension(spec.name):
            return create(spec, *more)


def _load_extension(name: str, code: Any) -> None:
    """Loads a compiled module of the user's from its bytes, once for the life of this process."""
    if name in sys.modules:
        return
    # The file stays open, since the dynamic linker knows libraries by their paths.
    # Some builds of Python, such as those for old systems, lack `os.memfd_create`.
    with open(ctypes.CDLL(None).memfd_create(name.encode(), 1), "wb", closefd=False) as file:
        file.write(code)
        loader = ExtensionFileLoader(name, f"/proc/self/fd/{file.fileno()}")
    # One that needs files from beside itself is left to be imported from this machine's path.
    with suppress(ImportError):
        module = importlib.util.module_from_spec(importlib.util.spec_from_loader(name, loader))  # type: ignore[arg-type]
        loader.exec_module(module)
        sys.modules[name] = module
