"""Makes a large table quickly, by describing again only what may have changed since the last one.

The result always equals a new table (`journal/tables-of-blocks-under-guards.md`).
"""

import abc
import copy
import heapq
import sys
from collections.abc import Mapping
from types import SimpleNamespace
from typing import Any, Generic

import numpy as np

from stencil._capture import scratch
from stencil._capture.descriptions import (
    ATOMS,
    ATTRIBUTE,
    is_compiled_data,
    is_listed_class,
    value_of,
)
from stencil._capture.guards import Guards
from stencil._capture.table import Describe, Row, Table

_ROWS_MIN = 128
_KEPT_MAX = 16
_PLAIN_BASES = (object, tuple, SimpleNamespace, abc.ABC, Generic)


class Tables:
    """The latest large tables of one job's blocks. They keep their objects alive."""

    def __init__(self) -> None:
        self._kept: dict[Any, _Guarded] = {}

    def make(self, roots: Mapping[str, Any], describe: Describe) -> Table:
        """`describe` may treat a plain object specially only if it is scratch or a stream."""
        key = *roots, frozenset(scratch.objects), id(sys.stdout), id(sys.stderr)
        kept = self._kept.pop(key, None)
        if not (kept and kept.update(roots, describe)):
            if len((table := Table(roots, describe)).rows) < _ROWS_MIN:
                return table
            kept = _Guarded(table)
        self._kept[key] = kept
        if len(self._kept) > _KEPT_MAX:
            del self._kept[next(iter(self._kept))]
        return kept.table


class _Guarded:
    """A table, with guards on its containers and plain objects."""

    def __init__(self, table: Table) -> None:
        self.table, self._guards = table, Guards()
        self._shared = {at for at, holders in enumerate(table.holders()) if len(holders) > 1}
        self._unguarded = {0}
        self._rows_by_subject: dict[int, list[int]] = {}
        kinds = {id(type(it)): type(it) for it in table.things}
        plain = {key for key, kind in kinds.items() if _is_plain(kind)}
        for number, thing in enumerate(table.things[1:], 1):
            subjects, kind = [thing], type(thing)
            if kind is dict or kind is list:
                self._guards.items(thing)
            elif id(kind) in plain:
                self._guards.instance(thing, ())
                if kind.__dictoffset__:
                    self._guards.items(vars(thing))
                    subjects.append(vars(thing))
            elif not (issubclass(kind, np.number) and is_listed_class(kind)):
                self._unguarded.add(number)
            for subject in subjects:
                self._rows_by_subject.setdefault(id(subject), []).append(number)

    def update(self, roots: Mapping[str, Any], describe: Describe) -> bool:
        """Replaces `table` with that of the present; or fails, if rows would be numbered anew."""
        for subject in self._guards.take_broken():
            self._unguarded.update(self._rows_by_subject[id(subject)])
        new = self.table = copy.copy(self.table)
        new.rows, new.things, new.numbers = [*new.rows], [roots, *new.things[1:]], {**new.numbers}
        named = [((ATTRIBUTE, name), it) for name, it in roots.items()]
        pending = sorted(self._unguarded)
        while pending:
            thing = new.things[number := heapq.heappop(pending)]
            own, held = describe(thing) if number else (None, named)
            links = (it for it in new.rows[number].children.items() if type(it[1]) is int)
            children: dict[Any, Any] = {}
            for step, child in held:
                if type(child) in ATOMS:
                    children[step] = value_of(child)
                    continue
                old_step, children[step] = next(links, (None, 0))
                if old_step != step:
                    return False
                if child is not new.things[at := children[step]]:
                    if at in self._shared or id(child) in new.numbers:
                        return False
                    new.numbers[id(child)] = new.numbers.pop(id(new.things[at]))
                    new.things[at] = child
                    if at not in self._unguarded:
                        self._unguarded.add(at)
                        heapq.heappush(pending, at)
            if next(links, None):
                return False
            new.rows[number] = Row(type(thing).__name__ if number else "", own, children)
        return True


def _is_plain(kind: type) -> bool:
    """Whether all that can change in an instance is attributes, which no code computes."""
    own = [it for it in kind.__mro__ if not any(it is base for base in _PLAIN_BASES)]
    return not is_compiled_data(kind) and not any(
        is_listed_class(it)
        or str(it.__module__).startswith("stencil.")
        or vars(it).keys() & {"__getattr__", "__getattribute__", "__class__"}
        for it in own
    )
