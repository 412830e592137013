"""Finds changes to Python state that would make a loop or a branch on the workers go wrong.

Python only records such a block, and the workers repeat or skip what it issued. So tables of all
that the block can reach are compared at these places (`journal/blocks-change-only-temporaries.md`):

- A `with` loop must end as it began, but for its *temporaries*, the names that it assigns before
  any read. A second round would then issue the same.
- A `for` loop runs twice, and the second run must end as the first did.
- A block must end as it was at each break, but for the temporaries that nothing reads afterwards.
  A branch begins with a break.
"""

import argparse
import itertools
import operator
from collections.abc import Callable, Iterable, Iterator
from types import BuiltinMethodType, FrameType, MethodType, SimpleNamespace
from typing import Any, NamedTuple

import numpy as np

from stencil._capture import scratch
from stencil._capture.descriptions import ATTRIBUTE, PART, Step, is_listed_class, value_of
from stencil._capture.introspect import ABSENT
from stencil._capture.table import Path, Table, child_at, differences
from stencil._lints import frames, syntax
from stencil._lints.block_syntax import Block
from stencil._lints.reach import Reach, is_handle, label
from stencil._lints.tables import Tables

_IMMUTABLE = (tuple, frozenset, slice, np.generic, np.dtype, MethodType, BuiltinMethodType)


class Change(NamedTuple):
    """A place in which two tables differ."""

    label: str
    before: Any
    """What it held, unless that was an atom or nothing."""
    now: Any
    is_new_name: bool


class Moment(NamedTuple):
    """The state at one place in a block."""

    table: Table
    """That of the variables that may be read after the block."""
    loose: dict[str, Table]
    """In a notebook, that of each variable that only a later cell could read."""


class Bindings:
    """The variables of a block that is running."""

    def __init__(
        self,
        parts: list[tuple[FrameType, Block]],
        around: Iterable["Bindings"],
        identify: Callable[[Any], Any],
        tables: Tables,
    ) -> None:
        """`around` has those of the blocks that this one is in. See `Reach` for `identify`."""
        self._parts = parts
        self._open = [*parts, *(part for it in around for part in it._parts)]
        words = frozenset().union(*(block.words for _, block in parts))
        self.reach = Reach(words, identify, tables)
        self.cell = parts[-1][0].f_globals if syntax.is_cell(parts[-1][0]) else None
        """The variables of the notebook, if the block is at the top of one of its cells."""

    def carried(self) -> Table:
        """A table of all that the next round may read."""
        return self.reach.table(self._variables(lambda _, block: block.temporaries))

    def kept(self) -> Moment:
        """All that code after the block may read."""
        table, (frame, block) = self.reach.table(self._variables(self._dead)), self._parts[-1]
        names = () if self.cell is None else self._dead(frame, block)
        return Moment(table, {it: self.reach.table(dict(_values(frame, [it]))) for it in names})

    def _dead(self, frame: FrameType, block: Block) -> frozenset[str]:
        return block.temporaries.difference(*(it.needed for at, it in self._open if at is frame))

    def _variables(self, left_out: Callable[[FrameType, Block], frozenset[str]]) -> dict[str, Any]:
        found = {}
        for depth, (frame, block) in enumerate(reversed(self._parts)):
            prefix = f"{frame.f_code.co_name}." * depth
            for name, value in _values(frame, sorted(block.names - left_out(frame, block))):
                found[prefix + name] = value
        return found


def _values(frame: FrameType, names: Iterable[str]) -> Iterator[tuple[str, Any]]:
    module = frame.f_globals.get("__name__")
    for name in names:
        value = frames.variable(frame, name)
        if value is not ABSENT and (module, name) not in scratch.variables:
            yield name, value


def changes(old: Table, new: Table, first: Table) -> Iterator[Change]:
    """Where two tables differ. The objects of the `first` may have names that the block does not
    mention, so to exchange one of those for its equal is a change too."""
    if old.rows == new.rows:
        replaced = itertools.compress(
            itertools.count(), map(operator.is_not, old.things, new.things)
        )
        if not any(_is_exchanged(old, at, new.things[at], first) for at in replaced):
            return
    for path in (*differences(old.rows, new.rows), *_exchanged(old, new, first)):
        holders, children = _holders(old, path), [child_at(it.rows, path) for it in (old, new)]
        if not _is_filled_by_reading(holders, path, children[0]):
            pairs = zip((old, new), children, strict=True)
            before, now = (table.things[it] if isinstance(it, int) else None for table, it in pairs)
            # A handle that is still in its place differs only in that another place has lost it.
            if not (before is now and is_handle(type(now)) and id(now) in first.numbers):
                yield Change(label(path), before, now, len(path) == 1 and children[0] is None)


def _exchanged(old: Table, new: Table, first: Table) -> Iterator[Path]:
    pairs, seen = [(0, 0)], {0}
    for one, other in pairs:
        if _is_exchanged(old, one, new.things[other], first):
            yield old.path(one)
            continue
        for step, child in old.rows[one].children.items():
            if type(child) is int and child not in seen:
                seen.add(child)
                if type(partner := new.rows[other].children.get(step)) is int:
                    pairs.append((child, partner))


def _is_exchanged(old: Table, number: int, now: Any, first: Table) -> bool:
    before = old.things[number]
    if not number or before is now or isinstance(before, _IMMUTABLE):
        return False
    # What a compiled object shows of itself may be made afresh each time.
    is_lasting = all(kind != PART for kind, _ in old.path(number))
    return id(now) in first.numbers or (is_lasting and id(before) in first.numbers)


def _holders(table: Table, path: Path) -> list[Any]:
    numbers: list[Any] = [child_at(table.rows, path[:at]) for at in range(len(path))]
    return [table.things[it] for it in numbers]


def _is_filled_by_reading(holders: list[Any], path: Path, before: Any) -> bool:
    """Whether a listed library's object has only filled in a private attribute, as a path does
    with its text. The objects of those libraries are trusted."""

    def is_private(holder: Any, step: Step) -> bool:
        is_namespace = isinstance(holder, SimpleNamespace | argparse.Namespace)
        is_library = is_listed_class(type(holder)) and type(holder).__module__ != "builtins"
        return step[0] == ATTRIBUTE and step[1][:1] == "_" and is_library and not is_namespace

    if is_private(holders[-1], path[-1]) and before in (None, value_of(None)):
        return True
    return any(is_private(*it) and "cache" in it[1][1] for it in zip(holders, path, strict=True))
