"""Keeps the contents of a host's packages apart for kernels that need different ones."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping
from types import ModuleType
from typing import Any, NamedTuple

from stencil._capture.descriptions import Description, namespace
from stencil._capture.guards import Guards
from stencil._capture.packages import view
from stencil._capture.packages.assigning import Contents, assign, changed_steps, contents
from stencil._capture.table import Path, Table


class State(dict[int, Contents]):
    """By id, the contents of the objects that may differ from their first contents."""


class Known(NamedTuple):
    """An object in a package."""

    thing: Any
    path: Path
    first: Contents
    """What it held when it was first seen."""
    is_public: bool


class States:
    """The objects in the packages that this process has imported for kernels."""

    def __init__(self) -> None:
        self.present = State()
        self._known: dict[int, Known] = {}
        self._touched: set[int] = set()
        """The objects that have ever changed. All others have guards."""
        self._public, self._private = Guards(), Guards()
        self._watched = Guards()
        """Guards the public names of the touched objects, until the next switch."""
        self._owners = defaultdict[int, set[int]](set)
        """By the id of a guard's subject, the objects that it guards."""
        self._subjects: dict[int, Any] = {}
        self._verdicts: dict[int, tuple[Guards, bool]] = {}
        """By id, what `has_changed` last found. That stands while the guards hold."""

    def learn(self, modules: Mapping[str, ModuleType]) -> Table:
        """Notes the first contents of the new objects in `modules`. Returns their table."""
        described: dict[int, Description] = {}
        table = view.table_of(modules, lambda it: described.setdefault(id(it), view.describe(it)))
        public = view.public_rows(table.rows)
        for number, thing in enumerate(table.things):
            guards = self._public if number in public else self._private
            if number and id(thing) not in self._known and self._guard(thing, guards):
                first = contents(thing, described[id(thing)])
                self._known[id(thing)] = Known(thing, table.path(number), first, number in public)
        return table

    def switch(self, state: State) -> None:
        """Saves the present state, and gives the objects the contents that they have in `state`."""
        if state is not self.present:
            for key, now in self.save().items():
                known = self._known[key]
                assign(known.thing, now, state.get(key, known.first))
            self.present = state

    def save(self) -> State:
        """Brings the present state up to date, and returns a copy."""
        self._touched |= self._broken(self._public, self._private)
        self.present |= {key: contents(self._known[key].thing) for key in self._touched}
        return State(self.present)

    def are_equal(self, one: State, other: State) -> bool:
        """Whether every object has the same contents in both."""
        firsts = ((key, self._known[key].first) for key in one | other)
        return not any(changed_steps(one.get(key, it), other.get(key, it)) for key, it in firsts)

    def has_changed(self, module: ModuleType) -> bool:
        """Whether a known module differs from its first contents."""
        if not self._public.hold():
            self._touched |= self._broken(self._public)
        if (key := id(module)) not in self._touched:
            return False
        if key not in self._verdicts or not self._verdicts[key][0].hold():
            (guards := Guards()).namespace(namespace(module))
            steps = changed_steps(self._known[key].first, contents(module))
            self._verdicts[key] = guards, bool(steps)
        return self._verdicts[key][1]

    def watch(self, is_free: Callable[[Known], bool]) -> None:
        """Makes `public_changes` tell of those from now on, but for the objects that are free."""
        self._touched |= self._broken(self._public)
        self._watched = Guards()
        for known in map(self._known.__getitem__, self._touched):
            if not known.is_public or is_free(known):
                continue
            if not isinstance(known.thing, ModuleType | type):
                self._guard(known.thing, self._watched)
                continue
            # A private count that changes in each task must not make each task slow.
            self._watched.keys(scope := namespace(known.thing))
            for name in (it for it in scope if not it.startswith("_")):
                self._watched.entry(scope, name)

    def public_changes(self) -> list[tuple[Known, Contents, Contents]]:
        """The public objects that may have changed, with their old and new contents."""
        if self._public.hold() and self._watched.hold():
            return []
        self._touched |= (broken := self._broken(self._public, self._watched))
        found = []
        for key in broken:
            known = self._known[key]
            found.append((known, self.present.get(key, known.first), contents(known.thing)))
            self.present[key] = found[-1][2]
        return found

    def importing(self, load: Callable[[], Any]) -> tuple[Any, bool]:
        """Calls `load`, whose changes then belong to every state. Says too whether they could."""
        unchecked = self._broken(self._public, self._watched)
        self._touched |= unchecked | self._broken(self._private)
        before = {key: contents(self._known[key].thing) for key in self._touched}
        try:
            result = load()
        finally:
            for key in self._broken(self._public, self._private) - self._touched:
                known = self._known[key] = self._known[key]._replace(
                    first=contents(self._known[key].thing)
                )
                self._guard(known.thing, self._public if known.is_public else self._private)
            for key in unchecked:
                self._watched.returns(self._own(key, [self._known[key].thing])[0], bool, True)
        now = {key: contents(self._known[key].thing) for key in before}
        mixed = {key: now[key] for key in before if changed_steps(before[key], now[key])}
        self.present |= mixed
        return result, not mixed

    def _guard(self, thing: Any, guards: Guards) -> bool:
        return bool(self._own(id(thing), view.guard(thing, guards)))

    def _own(self, key: int, subjects: list[Any]) -> list[Any]:
        for subject in subjects:
            self._subjects[id(subject)] = subject
            self._owners[id(subject)].add(key)
        return subjects

    def _broken(self, *guards: Guards) -> set[int]:
        subjects: Iterable[Any] = (
            it for each in guards if not each.hold() for it in each.take_broken()
        )
        return {key for subject in subjects for key in self._owners[id(subject)]}
