"""Turns the differences in a kernel's packages into edits for its hosts, or refuses them."""

import sys
import threading
from collections.abc import Collection, Iterable
from types import FunctionType, ModuleType
from typing import Any

import numpy as np

from stencil._capture import fortran, interrupts, restoring, scratch
from stencil._capture.descriptions import ATOMS, CALL
from stencil._capture.guards import Guards
from stencil._capture.introspect import CACHED_FUNCTION
from stencil._capture.origin import is_importable
from stencil._capture.packages import assigning, messages, view
from stencil._capture.packages.assigning import OWN, Edit
from stencil._capture.packages.messages import Expected, Scope
from stencil._shipping.packages import listed
from stencil._shipping.packages.pairing import Partners, Place
from stencil._shipping.packages.survey import COMPUTED_IMPORTS, Survey, is_installed
from stencil._shipping.pickler import Pickler, Reach
from stencil._shipping.reach import Named
from stencil.errors import BadInput

Located = dict[int, tuple[Any, ...]]
_LOCKS = {type(threading.Lock()): threading.Lock, type(threading.RLock()): threading.RLock}


class Changes:
    """What a host must do to make its packages like those in `survey`.

    `packages` and `words` are those that the user's code names.
    """

    def __init__(self, survey: Survey, packages: Collection[str], words: Collection[str]) -> None:
        self.survey, self._version = survey, survey.updates
        self._may_import = len(survey.modules) > 1 or not COMPUTED_IMPORTS.isdisjoint(words)
        self._packages = {*packages, *survey.packages}
        libraries = listed.libraries(self._packages)
        named = survey.words.union(words)
        changed = [it for library in libraries for it in library.changes(named)]
        self.located = _Located(survey, libraries, changed)
        self.variables = listed.with_aliases([it for it in changed if self._must_send(it.value)])
        """Those of listed libraries."""
        paths = {it: survey.path(it) for it in survey.differences}
        self.left_out = {it for it in paths if messages.is_left_out(paths[it], scratch.variables)}
        cached = {it for it in paths if self._is_cached(it)}
        self._unpicklable = self._unpicklable_among(paths.keys() - cached)
        lacking = (it for it in self._unpicklable if survey.key(it) not in survey.set_up.unsent)
        partial = {paths[it][0][1].partition(".")[0] for it in lacking}
        # A private variable may say that something has been made which only this process has.
        self._guarded = survey.stateful | survey.rows_of(partial) if paths else set()
        flags = {it for it in paths.keys() - cached if it[0] in self._guarded}
        self.unsent = (self._unpicklable | {*filter(survey.is_private, flags)}) - self.left_out
        self._sent = [it for it in paths if it not in self.unsent and it not in self.left_out]
        self._spare = cached | {it for it in self._sent if survey.is_unstable(it)}
        """These differ from run to run of one script."""
        self._repeated: list[Any] = []
        """The cached calls that the last `dump` has told hosts to repeat."""

    @property
    def is_needed(self) -> bool:
        """Whether the kernel can tell what a host's packages and `builtins` hold."""
        return self._may_import or bool(self.survey.differences)

    def would_pickle_like(self, other: "Changes", pickled: list[Any]) -> bool:
        """Whether a pass that had `other`, and has met these objects, need not be repeated."""
        is_same = self.survey is other.survey or not (
            self.survey.differences or other.survey.differences
        )
        if not is_same or [it[:3] for it in self.variables] != [it[:3] for it in other.variables]:
            return False
        known = self.located.among(pickled)
        return all(self.located.get(key) == other.located.get(key) for key in known)

    def guard(self, guards: Guards) -> None:
        """Guards all that this was made from."""
        guards.returns(self.survey, self.survey.version, self._version)
        listed.guard(self._packages, guards)
        if self._may_import:
            guards.returns(sys, sys.modules.__len__, len(sys.modules))

    def dump(self, pickler: Pickler, is_for_launch: bool = True) -> None:
        """Pickles what `Packages.adopt` takes."""
        doubtful = self._refuse_unsent() if is_for_launch else []
        is_whole = pickler.reach.sends_caches
        places = [it for it in self._sent if is_whole or it not in self._spare]
        functions = sorted({it[0] for it in places if self._is_cached(it)})
        dropped, self._repeated = self._calls(functions)
        edits = {it: self._edit(it) for it in places} | {it: self._removal(it) for it in dropped}
        free = tuple(edit.value for it, edit in edits.items() if self._may_change(it))
        copied = [it for it in places if self._is_copied(it) and not self._is_cached(it)]
        pickler.has_caches |= bool(self._spare or doubtful or copied)
        expected = expectation(self.survey, doubtful + copied if is_whole else [])
        named = [
            (*it[:2], Named(messages.name_of((*it.holder, it.step)), it.value))
            for it in edits.values()
        ]
        parts: tuple[list[Any], ...] = (
            [(messages.packed(it[:2]), it[2]) for it in named],
            [*map(tuple, self.variables)],
            self._repeated,
        )
        pickler.dump((*map(tuple, parts), expected, free) if any(parts) or expected else None)

    def scope(self) -> Scope:
        """What a host needs beside those."""
        survey, barred = self.survey, set[str]()
        if self._may_import:
            tops = (it for it in [*sys.modules.items()] if "." not in it[0])
            barred = {name for name, it in tops if is_installed(name, it)} - survey.packages
        declared = [it.path for key, it in survey.partners.items() if key in scratch.objects]
        modules = tuple(dict(survey.modules))
        return Scope(modules, survey.fresh, survey.excused, tuple(sorted(barred)), tuple(declared))

    def can_be_shared(self, captured: Iterable[Any]) -> bool:
        """Whether another kernel's copy of the same edits would do for one that has `captured`."""
        survey, table = self.survey, self.survey.table
        rows = self._copied_rows(it for place in self._sent for it in survey.value(place))
        copied = {id(table.things[it]): table.things[it] for it in rows}
        return (
            all(type(table.things[it]) in (*ATOMS, tuple) for it in rows & survey.public)
            and not any(
                view.is_users_code(it) or view.is_users_code(type(it)) for it in copied.values()
            )
            and copied.keys().isdisjoint(map(id, captured))
        )

    def aliased_calls(self, captured: Iterable[Any]) -> tuple[Any, ...]:
        """The repeated calls whose results a variable or the kernel holds too, at least in part.

        A host's cache must give the copy that was sent of those, so that `is` holds.
        """
        if not self._repeated:
            return ()
        places = (it for it in self._sent if not self._is_cached(it))
        held = self._copied_rows(
            [*captured, *(it for at in places for it in self.survey.value(at))]
        )
        aliased = tuple(it for it in self._repeated if held & self._copied_rows(it[-1:]))
        for function, *_, result in aliased:
            if type(function.__wrapped__) is not FunctionType:
                raise BadInput(
                    f"a kernel reaches a `{type(result).__name__}` that a package has cached, and "
                    "workers cannot put a copy of it in that cache; call the cached function in "
                    "the kernel, instead of keeping its result"
                )
        return aliased

    def _copied_rows(self, values: Iterable[Any]) -> set[int]:
        """Those of the objects without a partner that are among `values`, or that those hold."""
        table, partners = self.survey.table, self.survey.partners
        keys = (it for it in map(id, values) if it in table.numbers and it not in partners)
        return table.reached_from(
            (table.numbers[it] for it in keys), lambda _, it: id(table.things[it]) not in partners
        )

    def _refuse_unsent(self) -> list[Place]:
        """Returns the differences that a host's set-up calls may make too."""
        survey = self.survey
        unsent = (it for it in survey.differences if it in self.unsent)
        left = [it for it in unsent if not (self._is_declared(it) or survey.is_unstable(it))]
        if not (new := [it for it in left if survey.key(it) not in survey.set_up.unsent]):
            return left
        names, declaration = messages.remedy(map(survey.path, new))
        why = "a private variable may say that compiled code, or what cannot be pickled, is ready"
        if unpicklable := self._unpicklable.intersection(new):
            why = f"{messages.remedy(map(survey.path, unpicklable))[0]} cannot be pickled"
        raise BadInput(
            f"the driver has changed {names} in a package that a kernel uses, and workers cannot "
            f"be sent that, because {why}. Make the change only in a function that is given to "
            "job.setup, so that each process makes it. Or if each process may keep its own, call "
            f"{declaration} before the launch"
        )

    def _edit(self, place: Place) -> Edit:
        number, step = place
        thing, row = self.survey.table.things[number], self.survey.table.rows[number]
        if step != OWN:
            return self._removal(place)._replace(value=self.survey.value(place))
        own = assigning.own_data(thing, row.own)
        # As an array it travels in pieces of its own.
        own = np.frombuffer(own, np.uint8) if isinstance(thing, np.ndarray) else own
        return self._removal(place)._replace(value=(own,))

    def _removal(self, place: Place) -> Edit:
        return Edit(self.survey.path(place)[:-1], place[1], ())

    def _calls(self, functions: list[int]) -> tuple[list[Place], list[Any]]:
        """The places of the cached calls that are not sent, and those that a host must repeat.

        A call of a package with compiled code may have set that up, so its result is not enough.
        """
        dropped: list[Place] = []
        repeated = []
        for number in functions:
            function = self.survey.table.things[number]
            held = assigning.contents(function)
            is_sent = number not in self._guarded and hasattr(function.__wrapped__, "__code__")
            calls = dict(enumerate(assigning.calls(held)))
            if not self._can_pickle(calls):
                calls = {rank: it for rank, it in calls.items() if self._can_pickle(it)}
            # A host has made some of them already, in an import or a set-up function.
            kept = {at for at, it in calls.items() if is_sent or id(it[2]) in self.survey.partners}
            repeated += [(function, *it) for at, it in calls.items() if at not in kept]
            steps = (it for it in held if it[0] == CALL and it[1][0] not in kept)
            dropped += ((number, step) for step in steps)
        return dropped, repeated

    def _is_cached(self, place: Place) -> bool:
        is_function = type(self.survey.table.things[place[0]]) is CACHED_FUNCTION
        return is_function and (place[1] == OWN or place[1][0] == CALL)

    def _is_copied(self, place: Place) -> bool:
        values = self.survey.value(place)
        return any(type(it) not in ATOMS and id(it) not in self.survey.partners for it in values)

    def _is_declared(self, place: Place) -> bool:
        """Whether it lies in a module or an object that is scratch, or holds such an object."""
        table = self.survey.table
        if messages.is_scratch(self.survey.path(place), scratch.variables):
            return True
        numbers = (table.numbers.get(key) for key in scratch.objects)
        roots = [it for it in numbers if it and not isinstance(table.things[it], ModuleType)]
        inside = table.reached_from(
            roots, lambda _, it: not isinstance(table.things[it], ModuleType | type)
        )
        return place[0] in inside or table.rows[place[0]].children.get(place[1]) in roots

    def _may_change(self, place: Place) -> bool:
        return self.survey.is_private(place) or self._is_declared(place)

    def _unpicklable_among(self, places: Collection[Place]) -> set[Place]:
        values = {it: self.survey.value(it) for it in places}
        if self._can_pickle([*values.values()]):
            return set()
        return {place for place, value in values.items() if not self._can_pickle(value)}

    def _must_send(self, value: Any) -> bool:
        """If the user's code cannot be pickled, the launch says why."""
        return (
            view.is_users_code(value)
            or view.is_users_code(type(value))
            or self._can_pickle([value])
        )

    def _can_pickle(self, values: Collection[Any]) -> bool:
        with interrupts.IgnoringFailure():
            if values:
                Pickler(Reach(located=self.located), lambda _: b"", Guards()).dump(values)
            return True
        return False


class _Located(dict[int, tuple[Any, ...]]):
    """By id, how a host finds or makes its own of an object. Entries are made on demand."""

    def __init__(
        self, survey: Survey, libraries: list[listed.Library], changed: list[listed.Variable]
    ) -> None:
        super().__init__()
        self._table, self._partners = survey.table, survey.partners
        # A set-up function goes on finding what it found when it was called.
        self._homes = {key: it for library in libraries for key, it in library.homes.items()}
        self._assigned = {it[:3] for it in changed}

    def among(self, things: list[Any]) -> set[int]:
        """The ids of those of `things` that may have an entry."""
        keys = {*map(id, things)}
        return (keys & self._homes.keys()) | (keys & self._table.numbers.keys())

    def __contains__(self, key: Any) -> bool:
        return self.get(key) is not None

    def get(self, key: int, _: Any = None, /) -> Any:
        """A function and its arguments, or None."""
        if (home := self._homes.get(key)) and home[0][:3] not in self._assigned:
            return restoring.installed, (home[0].module, home[0].name, *home[1])
        if (number := self._table.numbers.get(key)) is None:
            return None
        if not super().__contains__(key):
            self[key] = _how_found(self._table.things[number], self._partners)
        return self[key] or None


def _how_found(thing: Any, partners: Partners) -> tuple[Any, ...]:
    if view.is_stream(thing):
        is_input = thing is sys.stdin or thing is sys.__stdin__
        return restoring.installed, ("sys", "stdin" if is_input else "stdout")
    if id(thing) not in partners:
        return (_LOCKS[type(thing)], ()) if type(thing) in _LOCKS else ()
    has_a_name = isinstance(thing, ModuleType | np.ufunc) or fortran.is_fortran(thing)
    if has_a_name or view.is_users_code(thing) or (callable(thing) and is_importable(thing)):
        return ()
    # Every empty tuple is one object, also those of which the pickle itself is made.
    is_universal = (type(thing) is tuple and not thing) or isinstance(thing, np.dtype)
    return () if is_universal else (messages.find, (messages.packed(partners[id(thing)].path),))


def expectation(survey: Survey, places: list[Place]) -> bytes:
    """A packed `Expected` of what the driver has at these places; or nothing, if there are none."""
    if not places:
        return b""
    things = survey.table.things
    values = [
        messages.shown(things[number], step, survey.children(number)) for number, step in places
    ]
    table = messages.copies(values, survey.partners)
    own = tuple(survey.partners[id(it)].path for it in table.things if id(it) in survey.partners)
    return messages.packed(Expected(tuple(map(survey.path, places)), own, table.rows))
