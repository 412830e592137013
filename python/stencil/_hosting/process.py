"""Gives a host the settings of each kernel's driver, and undoes what a task does to them."""

import builtins
import copy
import functools
import importlib
import importlib.machinery
import importlib.util
import os
import sys
import time
from collections.abc import Collection, Iterator
from contextlib import contextmanager, suppress
from typing import Any

from stencil._capture import platform, settings
from stencil._capture.guards import Guards, are_equal
from stencil._capture.introspect import ABSENT, attributes
from stencil._capture.restoring import fill_instance
from stencil._capture.scratch import EVERY_VARIABLE
from stencil._capture.settings import LIBRARIES, Assignment, Path, Settings, Stamps, Step, module_of
from stencil._capture.unsent import StandIn, Unsent
from stencil._hosting.effects import refuse
from stencil._hosting.folder import WorkingDirectory


class Outdated(Exception):
    """This process holds another version of something that it can load or compile only once."""


class Process:
    """The settings of this process. Between tasks they are exactly those that were last adopted."""

    def __init__(self) -> None:
        self.folder = WorkingDirectory()
        self._settings = Settings((), False, ())
        self._inherited = dict(os.environ)
        self._variables = self._inherited
        # For each library, the settings that it was given, and those that it then reported.
        self._given: dict[str, Any] = {}
        self._reported: dict[str, Any] = {}
        self._checked: set[platform.Facts] = set()
        self._guards = Guards()
        self._stamps: dict[str, int | bytes] = {}

    def require(self, stamps: Stamps) -> None:
        """Notes the versions that a kernel is about to use, or else raises `Outdated`."""
        if any(self._stamps.setdefault(name, stamp) != stamp for name, stamp in stamps):
            raise Outdated

    def adopt(self, new: Settings) -> None:
        """Writes only what differs, since a process changes kernels at nearly every task."""
        if new is self._settings:
            return
        has_written = new[:2] != self._settings[:2]
        if has_written:
            kept = self._inherited.items()
            if new.is_whole_environment:
                kept = {name: it for name, it in kept if not settings.is_sent_unasked(name)}.items()
            wanted = dict((*kept, *new.environment))
            self._variables = {name: it for name, it in wanted.items() if it is not None}
            self._write_variables()
        self._settings = Settings(*new[:2], ())
        for name, code in new.extensions:
            _load_extension(name, code)
        for name, value in new.libraries:
            if name not in self._given or self._given[name] != value:
                self._write_library(name, value)
                has_written = True
        if has_written:
            self._guard()
        if new.machine not in self._checked:
            platform.check(new.machine)
            self._checked.add(new.machine)
        self._settings = new

    def restore(self) -> list[str]:
        """Undoes what a task or an import has changed, and describes the settings concerned."""
        changed = self.folder.restore()
        if not self._guards.hold():
            changed += [f"the environment variable `{name}`" for name in self._write_variables()]
            for name, value in self._given.items():
                if not are_equal(self._read_library(name), self._reported[name]):
                    changed.append(f"the settings of `{name}`")
                    self._write_library(name, value)
            self._guard()
        return changed

    def accept_formatters(self) -> None:
        """Notes that NumPy's have been set, which shows among its other options."""
        self._reported["numpy"] = self._read_library("numpy")

    def _write_variables(self) -> list[str]:
        differing = sorted({name for name, _ in os.environ.items() ^ self._variables.items()})
        for name in differing:
            if name in self._variables:
                os.environ[name] = self._variables[name]
            else:
                del os.environ[name]
        if "TZ" in differing:
            time.tzset()
        return differing

    def _read_library(self, name: str) -> Any:
        return LIBRARIES[name].read(sys.modules[module_of(name)])

    def _write_library(self, name: str, value: Any) -> None:
        LIBRARIES[name].write(importlib.import_module(module_of(name)), value)
        self._given[name], self._reported[name] = value, self._read_library(name)

    def _guard(self) -> None:
        guards = self._guards = Guards()
        settings.guard_those_always_sent(guards)
        for name in self._given.keys() - settings.ALWAYS_SENT:
            LIBRARIES[name].guard(sys.modules[module_of(name)], guards)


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
        loader = importlib.machinery.ExtensionFileLoader(name, f"/proc/self/fd/{file.fileno()}")
    # One that needs files from beside itself is left to be imported from this machine's path.
    with suppress(ImportError):
        module = importlib.util.module_from_spec(importlib.util.spec_from_loader(name, loader))  # type: ignore[arg-type]
        loader.exec_module(module)
        sys.modules[name] = module
