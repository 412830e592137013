"""Makes a host like the driver of each kernel, and holds each task to that."""

import builtins
import copy
import functools
import importlib
import importlib.util
import os
import pickle
import sys
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from importlib.machinery import ExtensionFileLoader, ModuleSpec
from typing import Any, NamedTuple

from stencil._capture import settings
from stencil._capture.guards import Guards, are_equal
from stencil._capture.introspect import ABSENT, attributes
from stencil._capture.restoring import fill_instance
from stencil._capture.scratch import EVERY_VARIABLE
from stencil._capture.settings import Assignment, Environment, Path, Settings, Step
from stencil._capture.software import Identity
from stencil._capture.unsent import StandIn, Unsent
from stencil._hosting.admission import Admission
from stencil._hosting.admission import Outdated as Outdated
from stencil._hosting.effects import refuse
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
            self._folder.check(failure)
        if changed:
            raise BadInput(
                f"it left {changed[0]} changed, which would reach only this process; make that "
                "change in the script before the launch instead, or undo it before the kernel "
                "returns. If an import makes it, import that module in the script"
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


class PackageVariables:
    """The variables of installed packages that have been set as the driver had them."""

    def __init__(self) -> None:
        self._undo: list[tuple[Any, str, Any]] = []
        self._own: dict[int, Any] = {}
        """By the id of a record that was sent, the package's own that stands for it."""
        self._taken: set[int] = set()
        """The ids of those, and of the containers that have been given their contents."""
        self._guards = Guards()

    def assign(self, kept: tuple[Assignment, ...], free: tuple[Assignment, ...]) -> None:
        """Sets these variables, and restores those that were set for the last kernel."""
        if not (kept or free or self._undo):
            return
        while self._undo:
            _set(*self._undo.pop())
        self._guards, self._own, self._taken = Guards(), {}, set()
        homes = {it[:2]: it[2].homes for it in free if type(it[2]) is settings.Chosen}
        given = [it for it in enumerate((*kept, *free)) if type(it[1][2]) is not settings.Chosen]
        # A choice is looked up in the package as the other assignments leave it.
        for at, (module, steps, value) in sorted(given, key=lambda it: it[1][:2] in homes):
            *path, name = steps
            owner = functools.reduce(_member, path, _installed(module, is_needed=at < len(kept)))
            if owner is builtins and isinstance(name, str):
                owner, name = vars(builtins), (name,)
            if type(value) is settings.Keys:
                self._keep_only(_member(owner, name), value.keys)
            elif type(owner) is tuple and isinstance(name, tuple):
                self._choose(value, None, ((module, steps),))
            elif isinstance(name, tuple):
                if type(owner) is dict:
                    self._assign(owner, name[0], value, homes.get((module, steps)))
                    if at < len(kept):
                        self._guard_entry((module, name[0]), owner, name[0])
            # A package may make the owner on demand, and not have done so here.
            elif hasattr(owner, "__dict__") and not issubclass(type(owner), StandIn):
                self._assign(owner, name, value, homes.get((module, steps)))
                if at < len(kept) and type(value) is not Unsent:
                    self._guards.equals((module, name), owner, name)

    @contextmanager
    def setting_up(self) -> Iterator[None]:
        """What the block puts in `builtins` is the process's own, so `assign` must not undo it."""
        before = (scope := vars(builtins)).copy()
        yield
        names = [name for name, value in scope.items() if before.get(name, ABSENT) is not value]
        self._undo = [it for it in self._undo if not (it[0] is scope and it[1] in names)]

    def check(self) -> None:
        """Refuses a task that has assigned to one of them."""
        if not self._guards.hold():
            module, name = self._guards.take_broken()[0]
            refuse(f"assigned to `{name}` of the package `{module}`", module)

    def _guard_entry(self, subject: object, owner: dict[Any, Any], key: Any) -> None:
        value = owner[key]
        self._guards.returns(subject, lambda: are_equal(owner.get(key), value), True)

    def _keep_only(self, table: Any, keys: tuple[Any, ...]) -> None:
        if type(table) is dict and tuple(table) != keys:
            self._fill(table, {key: table[key] for key in keys if key in table})

    def _fill(self, present: Any, value: Any) -> None:
        self._undo.append((present, "", copy.copy(present)))
        _set(present, "", value)

    def _choose(self, value: Any, present: Any, homes: tuple[Path, ...]) -> Any:
        """The package's own object that `value` is a copy of, or else one that is new to it."""
        for module, path in homes:
            own = functools.reduce(_member, path, _installed(module, is_needed=False))
            if type(own) is type(value):
                if not are_equal(own, value):
                    self._fill(own, value)
                return own
        return present if are_equal(present, value) else copy.copy(value)

    def _assign(self, owner: Any, name: Any, value: Any, homes: tuple[Path, ...] | None) -> None:
        scope = owner if type(owner) is dict else vars(owner)
        present: Any = scope.get(name)
        if type(value) is Unsent:
            if value.kind == settings.kind_of(present):
                return
            value = value.stand_in
        if type(value) is settings.Added and type(value := value.value) is type(present):
            return
        if homes is not None and id(value) not in self._own:
            self._own[id(value)] = self._choose(value, present, homes)
        is_mutable = type(value) in (dict, list, set) or settings.is_preset(value)
        is_taken = id(value) not in self._own and id(present) in self._taken
        if is_taken and (settings.is_preset(present) or not are_equal(present, value)):
            # The driver has given different objects to two names that share one here.
            self._own[id(value)] = value
        if (own := self._own.get(id(value), present)) is not present:
            self._undo.append((owner, name, scope.get(name, ABSENT if scope is owner else None)))
            _set(owner, name, own)
        elif type(present) is type(value) and is_mutable:
            if settings.is_preset(value):
                self._own[id(value)] = present
            self._taken.add(id(present))
            # Other modules may have imported this very object.
            if not are_equal(present, value):
                self._fill(present, value)
        else:
            self._undo.append((owner, name, scope.get(name, ABSENT if scope is owner else None)))
            if not are_equal(present, value) or name not in scope:
                _set(owner, name, value)


def is_scratch(assignment: Assignment, declared: Collection[Any]) -> bool:
    """Whether a task may change this variable. A package's private ones are its own business."""
    module, path, _ = assignment
    return (module, EVERY_VARIABLE) in declared or settings.is_private(path)


def _installed(name: str, is_needed: bool) -> Any:
    """A module; or None, if this machine lacks one that the kernel may never come to use."""
    with suppress(*(() if is_needed else (ImportError,))):
        return importlib.import_module(name)
    return None


def _member(owner: Any, step: Step) -> Any:
    if isinstance(step, tuple):
        with suppress(LookupError, TypeError):
            return owner[step[0]] if type(owner) in (dict, list, tuple) else None
        return None
    with suppress(AttributeError, ValueError):
        return None if issubclass(type(owner), StandIn) else getattr(owner, step)
    return None


def _set(owner: Any, name: Any, value: Any) -> None:
    """Sets an attribute of `owner`, or with no name, all its contents."""
    if name == "" and settings.is_record(owner):
        fill_instance(owner, tuple(attributes(value).items()))
    elif name == "":
        contents = value.copy()
        owner.clear()
        (owner.extend if type(owner) is list else owner.update)(contents)
    elif value is ABSENT:
        owner.pop(name, None)
    elif type(owner) is dict:
        owner[name] = value
    elif isinstance(owner, type):
        with suppress(TypeError, AttributeError):
            setattr(owner, name, value)
    else:
        vars(owner)[name] = value


def _load_extension(name: str, code: Any) -> None:
    """Loads a compiled module of the user's from its bytes, once for the life of this process."""
    if name in sys.modules:
        return
    # The file stays open, since the dynamic linker knows libraries by their paths.
    with open(os.memfd_create(name), "wb", closefd=False) as file:
        file.write(code)
        loader = ExtensionFileLoader(name, f"/proc/self/fd/{file.fileno()}")
    # One that needs files from beside itself is left to be imported from this machine's path.
    with suppress(ImportError):
        module = importlib.util.module_from_spec(importlib.util.spec_from_loader(name, loader))  # type: ignore[arg-type]
        loader.exec_module(module)
        sys.modules[name] = module
