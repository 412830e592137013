"""Finds the variables of listed libraries that the script has changed.

Their own objects are trusted. Only floats, public plain data and the user's code are compared, and
any other public variable that the kernel names.
"""

import sys
from collections.abc import Collection, Iterator
from types import ModuleType
from typing import Any, NamedTuple

import numpy as np

from stencil._capture import introspect, settings
from stencil._capture.guards import Guards, copy_of
from stencil._capture.origin import TOOLS, is_users
from stencil._capture.packages import fresh, view
from stencil._driver import listed_imports
from stencil._driver.listed_imports import Summaries, Summary

_SHARED = (tuple, list, dict, set, frozenset, np.ndarray)
"""A captured name for one of these is the library's own object in a kernel too."""


class Variable(NamedTuple):
    """A variable of a module, or of a class in it."""

    module: str
    owner: str
    name: str
    value: Any


class Library:
    """The loaded modules of one library."""

    def __init__(self, name: str) -> None:
        self._name, self._guards, self._version = name, Guards(), 0
        self._guarded: dict[int, set[str]] = {}
        """By the id of each guard's subject, the modules to read again when it breaks."""
        self._first: dict[str, list[Summaries]] = {}
        """By module, what it held after its import here, or else after each fresh import."""
        self._changed: dict[str, list[tuple[Variable, Summary, bool]]] = {}
        """By module, its changes, each with whether it is sent only to kernels that name it."""
        self.homes: dict[int, tuple[Variable, tuple[int, ...]]] = {}
        """By id, the public data that hosts have too: its variable, and its place in tuples."""
        self._tables: list[object] = []
        """The dictionaries whose contents travel as settings, whatever variables hold them."""
        self._read(())

    def version(self) -> int:
        """A number that grows with each change. A library's private doings are none."""
        if not self._guards.hold():
            broken = {id(it) for it in self._guards.take_broken()}
            self._read({module for it in broken for module in self._guarded.pop(it)})
        return self._version

    def changes(self, words: Collection[str]) -> Iterator[Variable]:
        """Those to send to a kernel that has these words."""
        for module in sorted(name for name, it in self._changed.items() if it):
            for variable, _, must_be_named in self._changed[module]:
                if variable.name in words or not must_be_named:
                    yield variable

    def _read(self, broken: Collection[str]) -> None:
        names = (it for it in [*sys.modules] if it.startswith(self._name) and it not in self._first)
        new = [it for it in names if it.partition(".")[0] == self._name and _is_compared(it)]
        self._tables = settings.tables()
        if early := tuple((it, None) for it in new if it not in listed_imports.as_imported):
            self._ask_about(early)
        for name in (*sorted(new, key=lambda it: (len(it), it)), *sorted(broken)):
            self._first.setdefault(name, [listed_imports.as_imported.get(name, {})])
            changed = self._read_module(name) if _is_compared(name) else []
            old, self._changed[name] = self._changed.get(name, []), changed
            self._version += [*map(_mark, old)] != [*map(_mark, changed)]

    def _ask_about(self, early: fresh.Modules) -> None:
        """A module that cannot be imported again, and so by no host, counts as it is now."""
        now = {name: listed_imports.summaries(sys.modules[name]) for name, _ in early}
        for seed in range(2):
            found = now | fresh.summaries(early, seed)
            for name in now:
                self._first.setdefault(name, []).append(found[name])
            if not any(self._read_module(name) for name in now):
                break

    def _read_module(self, module: str) -> list[tuple[Variable, Summary, bool]]:
        first, last = self._first[module][0], self._first[module][-1]
        now, changed = listed_imports.summaries(sys.modules[module]), []
        for owner, holder in listed_imports.holders(sys.modules[module]):
            scope = introspect.class_scope(holder) if owner else vars(holder)
            if self._is_new(scope, module):
                self._guards.namespace(scope)
            for name, value in [*scope.items()]:
                if type(value) is dict and any(value is it for it in self._tables):
                    continue
                old, new = first.get((owner, name)), now.get((owner, name), "")
                variable = Variable(module, owner, name, value)
                if type(new) is str and name[0] != "_":
                    self._guard(value, module)
                    self._note_home(value, variable, (), new == old and not owner)
                if new != old == last.get((owner, name)):
                    must_be_named = _when_sent(variable, old, new)
                    changed += [] if must_be_named is None else [(variable, new, must_be_named)]
        return changed

    def _note_home(
        self, data: Any, variable: Variable, place: tuple[int, ...], is_unchanged: bool
    ) -> None:
        # Every empty tuple is one object, also those of which a pickle itself is made.
        if not (view.has_identity(data) or type(data) in _SHARED) or (
            type(data) is tuple and not data
        ):
            return
        known, _ = self.homes.get(id(data), (None, ()))
        if is_unchanged and (known is None or len(variable.module) < len(known.module)):
            self.homes[id(data)] = variable, place
        elif not is_unchanged and known and known[:3] == variable[:3]:
            del self.homes[id(data)]
        for at, item in enumerate(data if type(data) is tuple else ()):
            self._note_home(item, variable, (*place, at), is_unchanged)

    def _guard(self, data: Any, module: str) -> None:
        kind = type(data)
        if kind in (list, dict, set) and self._is_new(data, module):
            self._guards.items(data)
        elif kind is np.ndarray and introspect.is_flat(data) and self._is_new(data, module):
            self._guards.memory(data, copy_of(data))
        for item in data.values() if kind is dict else data if kind in (list, tuple) else ():
            self._guard(item, module)

    def _is_new(self, subject: object, module: str) -> bool:
        is_new = id(subject) not in self._guarded
        self._guarded.setdefault(id(subject), set()).add(module)
        return is_new


_libraries: dict[str, Library] = {}


def libraries(packages: Collection[str]) -> list[Library]:
    """Those among `packages` that are loaded, as they are now."""
    names = [*filter(_is_compared, _names(packages))]
    found = [_libraries.get(it) or _libraries.setdefault(it, Library(it)) for it in names]
    for library in found:
        library.version()
    return found


def guard(packages: Collection[str], guards: Guards) -> None:
    """Guards those, and that the others are not loaded."""
    for library in libraries(packages):
        guards.returns(library, library.version, library.version())
    for name in (it for it in _names(packages) if it not in sys.modules):
        guards.entry(sys.modules, name)


def _names(packages: Collection[str]) -> list[str]:
    """The other libraries all use NumPy."""
    names = {it for it in packages if listed_imports.is_compared(it)}
    return sorted(names.union(["numpy"] if names - sys.stdlib_module_names else ()))


def with_aliases(variables: list[Variable]) -> list[Variable]:
    """Adds the private names that those libraries have for the same containers."""
    held = {id(it.value) for it in variables if type(it.value) in (list, dict, set, np.ndarray)}
    packages = {it.module.partition(".")[0] for it in variables if id(it.value) in held}
    modules = sorted(it for it in sys.modules if it.partition(".")[0] in packages) if held else []
    return variables + [
        Variable(module, "", name, value)
        for module in filter(_is_compared, modules)
        for name, value in vars(sys.modules[module]).items()
        if name[0] == "_" and id(value) in held
    ]


def _is_compared(name: str) -> bool:
    module = sys.modules.get(name)
    is_real = type(module) is ModuleType and module.__name__ == name and not is_users(module)
    return is_real and listed_imports.is_compared(name)


def _when_sent(variable: Variable, old: Summary | None, new: Summary) -> bool | None:
    """Whether a kernel must name a changed variable to be sent it; or None if none is."""
    is_public, value = variable.name[0] != "_", variable.value
    if isinstance(new, str):
        return old is None if is_public or isinstance(value, float) else None
    if is_users(sys.modules.get(new[0])):
        return old is None
    package = new[0].partition(".")[0]
    # A library may import its functions and classes on demand.
    is_lazy = old is None and callable(value) and package == variable.module.partition(".")[0]
    is_its_own = is_lazy or package in TOOLS or isinstance(value, ModuleType)
    return True if is_public and not is_its_own else None


def _mark(change: tuple[Variable, Summary, bool]) -> Any:
    return change[0][:3], id(change[0].value), change[1]
