"""Makes a host's packages like the driver's, and refuses any difference that remains."""

import builtins
import functools
import importlib
import os
import weakref
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import contextmanager, suppress
from types import FunctionType
from typing import Any, NamedTuple, NoReturn

from stencil._capture import introspect
from stencil._capture.descriptions import ATTRIBUTE, namespace, value_of
from stencil._capture.guards import are_equal
from stencil._capture.introspect import ABSENT, CACHED_FUNCTION
from stencil._capture.packages import assigning, messages, view
from stencil._capture.packages.assigning import Contents, Edit
from stencil._capture.packages.messages import Expected, Names, Scope
from stencil._capture.table import Path, Row, child_at, differences, without_collection
from stencil._hosting.admission import Outdated
from stencil._hosting.effects import refuse
from stencil._hosting.packages.imports import Imports
from stencil._hosting.packages.states import Known, State, States
from stencil.errors import BadInput

Variable = tuple[Any, str, Any]
"""A module or class of a listed library, a name in it, and the value there."""


class Needs(NamedTuple):
    """What one snapshot needs of packages."""

    state: State | None
    """It is None if the kernel reaches no package, so that any state will do."""
    variables: tuple[Variable, ...]
    barred: frozenset[str]
    modules: Collection[str]
    names: Names
    declared: Collection[int]
    """The ids of the objects in packages that are declared to be scratch."""

    def is_free(self, known: Known) -> bool:
        """Whether tasks may change this object."""
        return id(known.thing) in self.declared or messages.is_scratch(known.path, self.names)


class Finder:
    """Finds the objects at paths, as they were before any edit that it has made."""

    def __init__(self) -> None:
        self.found: dict[int, Any] = {}
        self._contents: dict[int, Contents] = {}

    def __call__(self, path: Path) -> Any:
        thing: Any = importlib.import_module(path[0][1])
        for at, step in enumerate(path[1:], 2):
            if (thing := self._before(thing).get(step, ABSENT)) is ABSENT:
                _refuse_differences([path[:at]])
        return self.found.setdefault(id(thing), thing)

    def edit(self, edits: Iterable[Edit]) -> None:
        """Assigns what the driver has changed. An edit may rename keys, so all are read first."""
        grouped = defaultdict[Path, list[Edit]](list)
        for edit in edits:
            grouped[edit.holder].append(edit)
        planned = []
        for path, group in grouped.items():
            wanted = assigning.contents(holder := self(path))
            self._contents.setdefault(id(holder), dict(wanted))
            for _, step, value in group:
                wanted.update({step: value[0]}) if value else wanted.pop(step, None)
            planned.append((holder, wanted))
        for holder, wanted in planned:
            assigning.assign(holder, assigning.contents(holder), wanted)

    def compare(
        self, expected: bytes, names: Names, own: Collection[int] = ()
    ) -> Callable[[], None]:
        """A check that places then hold what the driver's do, but for its `own` numbers."""
        if not expected:
            return lambda: None
        places, paths, rows = Expected(*messages.unpacked(expected))
        holders, kept = [self(it[:-1]) for it in places], {id(self(it)) for it in paths}

        def check() -> None:
            held = {key: assigning.contents(self.found[key]) for key in {*map(id, holders)}}
            steps = zip(holders, (it[-1] for it in places), strict=True)
            found = [messages.shown(it, step, held[id(it)]) for it, step in steps]
            numbers = {messages.digest(value_of(it)) for it in own}
            unlike = differences(rows, messages.copies(found, kept).rows)
            unlike = [it for it in unlike if child_at(rows, it) not in numbers]
            whole = [(*places[int(it[0][1])], *it[2:]) for it in unlike]
            if whole := [it for it in whole if not messages.is_scratch(it, names)]:
                _refuse_differences(whole)

        return check

    def _before(self, thing: Any) -> Contents:
        if id(thing) not in self._contents:
            self._contents[id(thing)] = assigning.contents(thing)
        return self._contents[id(thing)]


class Packages:
    """The installed packages of this process, and its `builtins`."""

    def __init__(self) -> None:
        self.states = States()
        # This replaces `builtins.__import__`, which must not count as a change to them.
        self._imports = Imports(self._import)
        self.states.learn({"builtins": builtins})
        self._needs: Needs | None = None
        self._undo: list[Variable] = []
        self._unlike: dict[bytes, list[Path]] = {}
        """By the rows of a fresh import, the paths at which this process differs from them."""
        self._own: set[Path] = set()
        """Those at which it differed before any kernel could have caused that."""
        self._shared: weakref.WeakValueDictionary[bytes, State] = weakref.WeakValueDictionary()
        self._has_a_past = self._is_mixed = False

    @contextmanager
    def loading(self, scopes: Iterable[Scope], names: Names) -> Iterator[None]:
        """Imports what is needed for the block, which loads a snapshot."""
        self._imports.barred = ()
        self.assign(())
        try:
            for scope in scopes:
                self._prepare(scope, names)
            if self._is_mixed:
                raise Outdated
            yield
        finally:
            self._has_a_past, self._is_mixed = True, False

    def _prepare(self, scope: Scope, names: Names) -> None:
        """Imports the modules, and refuses unless they are as after the driver's fresh import."""
        if not scope.fresh:
            return
        old = view.modules_named(scope.modules) if self._has_a_past else {}
        if scope.fresh not in self._unlike:
            self.switch(State())
            with without_collection():
                rows: list[Row] = messages.unpacked(scope.fresh)
            self._imports.loading(functools.partial(_import_all, scope.modules, rows[0]))
            with without_collection():
                ours = messages.concealed(self.learn(scope.modules))
                self._unlike[scope.fresh] = differences(rows, ours)
        for path in self._unlike[scope.fresh]:
            if (
                path in self._own
                or _excuses(scope.excused)(path)
                or messages.is_scratch(path, names)
            ):
                continue
            if path[0][1] in old:
                raise Outdated
            if all(map(view.is_public, path)):
                _refuse_differences([path])
            self._own.add(path)

    def learn(self, modules: Iterable[str]) -> list[Row]:
        """Notes the objects that these modules have come to hold, and returns their rows."""
        return self.states.learn(view.modules_named(modules)).rows

    def switch(self, state: State) -> None:
        """Gives the packages the contents that they have in `state`."""
        self._needs = None
        self.states.switch(state)

    @contextmanager
    def finding(self) -> Iterator[Finder]:
        """In the block, what was pickled by its path unpickles as this process's object there."""
        messages.finders.append(finder := Finder())
        try:
            yield finder
        finally:
            messages.finders.pop()

    def adopt(self, changes: Any, finder: Finder, names: Names) -> tuple[tuple[Variable, ...], Any]:
        """Makes the driver's changes. Returns those to listed libraries, and what is scratch."""
        edits, variables, repeated, expected, free = changes or ((), (), (), b"", ())
        compare = finder.compare(expected, names)
        finder.edit(edits := [Edit._make((*messages.unpacked(at), value)) for at, value in edits])
        self.assign(owned := tuple((_owner(module, kind), *it) for module, kind, *it in variables))
        for function, arguments, keywords, result in repeated:
            if not are_equal(function(*arguments, **keywords), result):
                _refuse_differences(
                    [((ATTRIBUTE, function.__module__), (ATTRIBUTE, function.__qualname__))]
                )
        if repeated:
            # The edits already had what those calls do to variables, which must not count twice.
            finder.edit(it for it in edits if type(finder(it.holder)) is not CACHED_FUNCTION)
        compare()
        return owned, free

    def needs(
        self, scope: Scope | None, finder: Finder, variables: tuple[Variable, ...], names: Names
    ) -> Needs:
        """Those of the snapshot that has just been loaded."""
        if scope is None:
            return Needs(None, variables, frozenset(), (), names, ())
        self.states.save()
        declared = introspect.parts(roots := [*map(finder, scope.declared)]).keys() | map(id, roots)
        return Needs(
            self.states.present, variables, frozenset(scope.barred), scope.modules, names, declared
        )

    def shared(self, needs: Needs, key: bytes) -> Needs:
        """The same, but with the state of any earlier snapshot that had this key."""
        if needs.state is None:
            return needs
        return needs._replace(state=self._shared.setdefault(key, needs.state))

    def assign(self, variables: tuple[Variable, ...]) -> None:
        """Sets these variables of listed libraries, and restores those that were set before."""
        while self._undo:
            with suppress(KeyError, AttributeError):
                assigning.set_attribute(*self._undo.pop())
        for owner, name, value in variables:
            self._undo.append((owner, name, namespace(owner).get(name, ABSENT)))
            assigning.set_attribute(owner, name, value)

    def activate(self, needs: Needs) -> None:
        """Prepares for the tasks of a snapshot."""
        self._imports.barred, self._imports.compared = needs.barred, needs.modules
        last, state = self._needs, needs.state
        self.assign(needs.variables)
        if state is None:
            state = State() if self.states.has_changed(builtins) else self.states.present
        is_same = last is not None and state is self.states.present
        if is_same and last and (needs.state is None or needs[-2:] == last[-2:]):
            return
        if self._is_mixed and state is not self.states.present:
            raise Outdated
        self.switch(state)
        self._needs = needs
        self.states.watch(needs.is_free)

    def check(self) -> None:
        """Refuses a task that has changed something public in a package."""
        if not (changed := self.states.public_changes()) or (needs := self._needs) is None:
            return
        self.states.watch(needs.is_free)
        for known, old, new in changed:
            for step in filter(view.is_public, assigning.changed_steps(old, new)):
                # A package may make what an attribute is to hold on its first use.
                is_first = (
                    step[0] == ATTRIBUTE and old.get(step) is None and known.thing is not builtins
                )
                # Its `__code__` is as private as a function's other special attributes.
                is_code = step == assigning.OWN and type(known.thing) is FunctionType
                path = (*known.path, step)
                if not (is_first or is_code or needs.is_free(known._replace(path=path))):
                    package = path[0][1].partition(".")[0]
                    refuse(
                        f"changed `{messages.name_of(path)}` of the package `{package}`", package
                    )

    def _import(self, load: Callable[[], Any]) -> Any:
        """An import that changes what differs between states leaves only the present one right."""
        result, is_for_all = self.states.importing(load)
        self._is_mixed |= not is_for_all
        return result


@functools.lru_cache(maxsize=16)
def _excuses(paths: bytes) -> Callable[[Path], bool]:
    return messages.overlapping(messages.unpacked(paths))


def _import_all(modules: Iterable[str], fresh: Row) -> None:
    for name in modules:
        with suppress(*() if (ATTRIBUTE, name) in fresh.children else (Exception, SystemExit)):
            importlib.import_module(name)


def _owner(module: str, kind: str) -> Any:
    found = importlib.import_module(module)
    return getattr(found, kind) if kind else found


def _refuse_differences(paths: Iterable[Path]) -> NoReturn:
    names, declaration = messages.remedy(paths)
    raise BadInput(
        f"it would not find {names} on {os.uname().nodename} as the driver has it, although that "
        "process has imported and set up the package, and has been sent the driver's changes. Give "
        "it one value in a function that is given to job.setup, and change it nowhere else. Or if "
        f"each process may keep its own, call {declaration} before the launch"
    )
