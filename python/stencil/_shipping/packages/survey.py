"""Finds the installed packages that a kernel reaches, and where they differ from a host's."""

import builtins
import ctypes
import functools
import sys
from collections import defaultdict
from collections.abc import Collection, Iterator
from types import CodeType, FunctionType, ModuleType
from typing import Any, NamedTuple

import numpy as np

from stencil._capture import code_names, fortran
from stencil._capture.code_names import nested
from stencil._capture.descriptions import ATOMS, ATTRIBUTE, Description, Step, namespace, value_of
from stencil._capture.guards import Guards
from stencil._capture.interrupts import WeakValues
from stencil._capture.origin import is_listed, is_users
from stencil._capture.packages import fresh, messages, view
from stencil._capture.packages.assigning import OWN, can_refill, changed_steps
from stencil._capture.table import Path, Row, Table, child_at, differences, without_collection
from stencil._driver import listed_imports
from stencil._shipping.packages import pairing
from stencil._shipping.packages.pairing import Partners, Place

COMPUTED_IMPORTS = frozenset({"import_module", "__import__"})
_ONLY_BUILTINS = [Row("", None, {(ATTRIBUTE, "builtins"): 1}), Row("module", "builtins", {})]
_HANDLES = frozenset({"getpid", "O_RDONLY", "O_WRONLY", "O_RDWR"})
_SURVEYS_KEPT = 8
_HASH_SEEDS = 6
"""How many fresh imports are tried before an order counts as the script's choice."""


class SetUp(NamedTuple):
    """The packages of a host that has called a job's set-up functions so far."""

    packages: frozenset[str] = frozenset()
    builtins: frozenset[str] = frozenset()
    partners: Partners = {}  # noqa: RUF012
    things: Collection[Any] = ()
    """Keeps the objects that have those partners alive."""
    unsent: Collection[Any] = ()
    """The `Survey.key` of each difference that was left. The calls may have made it there too."""


NOTHING_SET_UP = SetUp()


class Survey:
    """Some packages and all that they refer to, at one moment."""

    @without_collection()
    def __init__(
        self, packages: Collection[str], names: Collection[str], set_up: SetUp, is_after_call: bool
    ) -> None:
        """Of `builtins`, it covers these `names` and those that the packages use."""
        self.packages, self.builtins = {*packages, *set_up.packages}, {*names, *set_up.builtins}
        self.words: set[str] = set()
        """The names that the code of those packages uses."""
        self._guards, self._with_handles = Guards(), set[str]()
        self.set_up, self._enters_all = set_up, is_after_call
        self.table = self._reach()
        self.public = view.public_rows(self.table.rows)
        """The rows of the objects to which a path of public names leads."""
        self.fresh = b""
        """The packed rows of a fresh import, unless every module has a partner already."""
        self.excused = b""
        """The packed paths at which a host may differ from those."""
        self._imported = _ONLY_BUILTINS
        self._is_unstable = messages.overlapping(())
        modules = (id(it) for it in self.table.things[0].values())
        if is_after_call or all(it in set_up.partners for it in modules):
            self.partners, self.differences = pairing.compare(self.table, set_up.partners)
        else:
            self._compare_with_import()
        self.updates = 0
        """How often it has taken in new values. It is negative once that was not enough."""
        self._guarded = defaultdict[int, set[int]](set)
        """By the id of a guard's subject, the rows that it guards."""
        self._guarded[id(sys.modules)].add(0)
        for package in self.packages:
            self._guards.entry(sys.modules, package)
        for number in range(1, len(self.table.rows)):
            self._guard(number, self._guards)
        self._of_updated: dict[int, Guards] = {}
        """The rows that have changed have guards of their own, which each update replaces."""

    def version(self) -> int:
        """Brings it up to date if it can, and returns `updates`."""
        if self.updates < 0:
            return self.updates
        numbers = {at for at, it in self._of_updated.items() if not it.hold()}
        if not (holds := self._guards.hold()) or numbers:
            count, self.updates = self.updates, -1
            numbers.update(
                *(self._guarded[id(it)] for it in (() if holds else self._guards.take_broken()))
            )
            if all(map(self._update, numbers)):
                self.updates = count + 1
        return self.updates

    def is_unstable(self, place: Place) -> bool:
        """Whether two fresh imports differ there."""
        return self._is_unstable(self.path(place)[: -1 if place[1] == OWN else None])

    def value(self, place: Place) -> tuple[Any, ...]:
        """What the driver has at a place, or nothing."""
        number, step = place
        return (self.children(number)[step],) if step in self.children(number) else ()

    def path(self, place: Place) -> Path:
        """Where a host finds a place."""
        return *self.partners[id(self.table.things[place[0]])].path, place[1]

    def key(self, place: Place) -> Any:
        """What a later survey has too, if it has the same difference."""
        number, step = place
        row = self.table.rows[number]
        child = repr(row.own) if step == OWN else row.children.get(step)
        held = id(self.table.things[child]) if type(child) is int else child
        return id(self.table.things[number]), step, held

    def is_private(self, place: Place) -> bool:
        """Whether only a private name leads there."""
        return place[0] not in self.public or not view.is_public(place[1])

    def rows_of(self, names: Collection[str]) -> set[int]:
        """Those of all that these modules or packages hold, short of other modules."""
        roots = self.table.rows[0].children.items()
        modules = [
            int(it) for (_, name), it in roots if name in names or name.partition(".")[0] in names
        ]
        things = self.table.things
        return self.table.reached_from(
            modules, lambda _, it: not isinstance(things[it], ModuleType)
        )

    @functools.cached_property
    def stateful(self) -> set[int]:
        """The rows whose objects may stand for state that lies outside Python.

        They are those of packages that have compiled code or hold a module that has, and those of
        modules that use raw descriptors or the process's id.
        """
        found = {at for at, it in enumerate(self.table.things) if _is_compiled_code(it)}
        found |= {holder for at in found for holder, _ in self._holders[at]}
        packages = (self.rows_of([it]) for it in self.packages if found)
        return self.rows_of(self._with_handles).union(*(it for it in packages if it & found))

    @functools.cached_property
    def _holders(self) -> list[list[Place]]:
        return self.table.holders()

    def children(self, number: int) -> dict[Step, Any]:
        """What the object of a row holds."""
        if number not in self._held:
            self._held[number] = dict(self._described[id(self.table.things[number])][1].children)
        return self._held[number]

    def _guard(self, number: int, guards: Guards) -> None:
        thing = self.table.things[number]
        # The pickler guards the arrays that it copies.
        is_copied = type(thing) is np.ndarray and not thing.dtype.hasobject
        if self._is_entered(thing) and (not is_copied or id(thing) in self.partners):
            for subject in view.guard(thing, guards):
                self._guarded[id(subject)].add(number)

    def _guard_again(self, number: int) -> None:
        self._of_updated[number] = Guards()
        self._guard(number, self._of_updated[number])

    def _update(self, number: int) -> bool:
        """Takes in new atoms and arrays, if a new survey would find the same differences.

        So a clock that the script sets at every step does not cost a walk through every package.
        """
        thing, row = self.table.things[number], self.table.rows[number]
        if not number:
            return False
        old = self.children(number)
        del self._described[id(thing)], self._held[number]
        own, children = self._describe(thing)
        self._guard_again(number)
        if own != row.own:
            is_refilled = type(thing) is np.ndarray and can_refill(thing, row.own, own)
            if not is_refilled or self.partners[id(thing)].own in (own, row.own):
                return False
            self.table.rows[number] = row._replace(own=own)
        steps = changed_steps(old, new := dict(children))
        return old.keys() == new.keys() and all(
            self._replace((number, it), old[it], new[it]) for it in steps
        )

    def _replace(self, place: Place, old: Any, new: Any) -> bool:
        """Gives `new` the row and any partner of `old`, if both differ from what a host has."""
        table, (number, step), kind = self.table, place, type(new)
        holder = self.partners.get(id(table.things[number]))
        if holder is None or kind is not type(old) or kind not in (*ATOMS, np.ndarray):
            return False
        child = table.rows[number].children[step]
        if place not in self.differences and (child, OWN) not in self.differences:
            return False
        if kind in ATOMS and not view.has_identity(new):
            table.rows[number].children[step] = value = value_of(new)
            return type(child) is not int and holder.children.get(step) != value
        if type(child) is not int or len(self._holders[child]) > 1 or id(new) in table.numbers:
            return False
        first = child_at(self._imported, self.path(place))
        imported = self._imported[first].own if type(first) is int else None
        (own, held), row = view.describe(new), table.rows[child]
        if held or imported in (own, row.own) or id(old) in self.set_up.partners:
            return False
        if kind is np.ndarray and (row.children or not can_refill(new, row.own, own)):
            return False
        if id(old) in self.partners:
            holder = holder._replace(children=holder.children | {step: id(new)})
            self.partners = self.partners | {id(table.things[number]): holder}
            self.partners[id(new)] = self.partners.pop(id(old))
        self._described.pop(id(old), None)
        self._described[id(new)] = new, Description(own)
        table.numbers[id(new)] = table.numbers.pop(id(old))
        table.things[child], table.rows[child] = new, row._replace(own=own)
        self._guard_again(child)
        return True

    def _reach(self) -> Table:
        """Each walk may find more packages, all of whose modules the next one then starts from."""
        self._described: dict[int, tuple[Any, Description]] = {}
        self._held: dict[int, dict[Any, Any]] = {}
        self._may_import: list[CodeType] = []
        while True:
            self.modules, names = _modules_of(self.packages), {*self.builtins}
            self._described.pop(id(builtins), None)
            table = view.table_of(view.modules_named(dict(self.modules)), self._describe)
            self.builtins |= changed_builtins().keys() & self.words
            if (self.modules, names) == (_modules_of(self.packages), self.builtins):
                self._follow_imports()
                if self.modules == _modules_of(self.packages):
                    return table

    def _follow_imports(self) -> None:
        """Adds the packages that functions import as they run. A host refuses any that this misses.

        Parsing is slow, so it is kept for the functions that name a package which is not yet here.
        """
        while self._may_import:
            code = self._may_import.pop()
            named = {it.partition(".")[0] for each in nested(code) for it in each.co_names}
            if any(it in sys.modules for it in named - self.packages):
                imports = code_names.names(code).imports
                self.packages.update(it.partition(".")[0] for it, level, _ in imports if not level)

    def _is_entered(self, thing: Any) -> bool:
        """The user's objects are left to the pickler, unless a set-up function has made them."""
        is_made = self._enters_all or id(thing) in self.set_up.partners
        return is_made or not view.is_users_code(type(thing))

    def _describe(self, thing: Any) -> Description:
        if id(thing) not in self._described:
            own, children = view.describe(thing) if self._is_entered(thing) else Description(None)
            if thing is builtins:
                children = [it for it in children if it[0][1] in self.builtins]
            self.packages.update(it.partition(".")[0] for it in self._modules_named_by(thing))
            self._described[id(thing)] = thing, Description(own, children)
        return self._described[id(thing)][1]

    def _modules_named_by(self, thing: Any) -> Iterator[str]:
        kind = type(thing)
        if issubclass(kind, ModuleType):
            yield str(namespace(thing).get("__name__"))
        elif issubclass(kind, type) or kind is type(len):
            yield str(thing.__module__)
        elif kind is FunctionType and not view.is_users_code(thing):
            yield (module := str(thing.__globals__.get("__name__")))
            if not is_listed(module):
                self.words |= (words := _words(thing.__code__))
                self._with_handles.update([module] if words & _HANDLES else ())
                loaded = [it for it in words - sys.stdlib_module_names if it in sys.modules]
                if words & COMPUTED_IMPORTS:
                    yield from loaded
                elif loaded:
                    self._may_import.append(thing.__code__)

    def _compare_with_import(self) -> None:
        if len(self.modules) == 1:
            return self._pair(_ONLY_BUILTINS, set())
        self._imported = rows = fresh.rows(self.modules, 0)
        found, paths, places = differences(rows, self.table.rows), set[Path](), set[Place]()
        is_paired = False
        for seed in range(1, _HASH_SEEDS if found else 1):
            other = fresh.rows(self.modules, seed)
            if not paths.issuperset(unlike := differences(rows, other)):
                paths.update(unlike)
                places |= pairing.unstable(rows, other)
                self._is_unstable = messages.overlapping(it for it in paths if not _is_assigned(it))
                is_paired = False
            # Pairing is slow, so it is repeated only when that may end the search.
            if seed == 1 or not (is_paired or self._has_doubtful_order()):
                self._pair(rows, self._of_the_process(rows, places))
                is_paired = True
            if is_paired and not self._has_doubtful_order():
                break
        if not is_paired:
            self._pair(rows, self._of_the_process(rows, places))
        self.fresh = messages.packed(messages.concealed(rows))
        self.excused = messages.packed(
            sorted({((ATTRIBUTE, "builtins"),), *found, *paths}, key=repr)
        )

    def _pair(self, rows: list[Row], own: set[Place]) -> None:
        self._paired = pairing.with_import(self.table, rows, own, self.set_up.partners)
        self.partners, self.differences = pairing.compare(self.table, self._paired)

    def _of_the_process(self, rows: list[Row], unstable: set[Place]) -> set[Place]:
        """The private ones among those places, unless the script has assigned them."""
        if not unstable:
            return unstable
        public, assigned = view.public_rows(rows), set[Place]()
        for root, module in rows[0].children.items():
            for step, child in rows[int(module)].children.items():
                if _is_assigned((root, step)):
                    assigned |= {(int(module), step), (child if type(child) is int else 0, OWN)}
        return {
            it for it in unstable - assigned if it[0] not in public or not view.is_public(it[1])
        }

    def _has_doubtful_order(self) -> bool:
        """Whether one more fresh import could show that a difference is not the script's doing."""
        numbers, things = self.table.numbers, self.table.things
        edited = {id(things[it[0]]) for it in self.differences if not self.is_unstable(it)}
        lost = (self._paired.keys() - self.partners.keys()) & numbers.keys()
        replaced = {it for it in lost if not self._is_unstable(self._paired[it].path)}
        return any(
            pairing.is_reordered(self.table, numbers[it], self._paired[it])
            for it in edited | replaced
        )


_surveys: WeakValues[Any, Survey] = WeakValues()
_recent: dict[Any, Survey] = {}
"""Keeps a survey from one snapshot of a kernel to the next."""


def forget() -> None:
    """Lets a new job see packages that have been edited, or that read another environment."""
    _recent.clear()
    fresh.forget()


def survey(packages: Collection[str], words: Collection[str], set_up: SetUp) -> Survey:
    """A current survey for code that refers to these packages, and has these words."""
    unlisted = frozenset(it for it in packages if it and not is_listed(it))
    key = unlisted, frozenset(changed_builtins()).intersection(words), id(set_up)
    # One that began with fewer packages, and has reached the others, is the same.
    alike = (
        it for it in _recent if it[1:] == key[1:] and it[0] <= unlisted <= _recent[it].packages
    )
    key = next(alike, key)
    if (found := _surveys.get(key)) is None or found.version() < 0:
        found = _surveys[key] = Survey(key[0], key[1], set_up, is_after_call=False)
    _recent.pop(key, None)
    _recent[key] = found
    if len(_recent) > _SURVEYS_KEPT:
        del _recent[next(iter(_recent))]
    return found


def changed_builtins() -> dict[str, Any]:
    """The names that have been added to `builtins`, or given other values."""
    return {name: value for (_, name), value in view.describe(builtins).children}


def is_installed(name: str, module: object) -> bool:
    """Whether an entry of `sys.modules` is a module that is compared, and that hosts can import."""
    if is_listed(name) or not isinstance(module, ModuleType):
        return False
    return namespace(module).get("__spec__") is not None and not is_users(module)


def _modules_of(packages: Collection[str]) -> fresh.Modules:
    named = (it for it in [*sys.modules.items()] if it[0].partition(".")[0] in packages)
    files = ((name, namespace(it).get("__file__")) for name, it in named if is_installed(name, it))
    return ("builtins", None), *files


def _is_assigned(path: Path) -> bool:
    """Whether it leads through a variable that is known to have been assigned since its import."""
    if len(path) < 2 or (first := listed_imports.first_values.get(path[0][1])) is None:
        return False
    return first.get(path[1][1]) is not namespace(sys.modules.get(path[0][1])).get(path[1][1])


def _is_compiled_code(thing: Any) -> bool:
    if isinstance(thing, ModuleType):
        scope = namespace(thing)
        return str(scope.get("__file__")).endswith(".so") and not is_listed(scope.get("__name__"))
    is_cffi = type(thing).__name__ in ("Lib", "FFILibrary")
    return (
        is_cffi
        or fortran.is_fortran(thing)
        or isinstance(thing, ctypes.CDLL | vars(ctypes)["_CFuncPtr"])
    )


@functools.lru_cache(maxsize=1 << 16)
def _words(code: CodeType) -> frozenset[str]:
    inner = (_words(it) for it in code.co_consts if type(it) is CodeType)
    strings = (it for it in code.co_consts if type(it) is str and " " not in it)
    return frozenset(code.co_names).union(strings, *inner)
