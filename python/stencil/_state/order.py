"""Notices a driver whose names would get other contents, as when they come in another order."""

import re
from collections.abc import Container, Iterable, Iterator
from pathlib import PurePath
from typing import Any

import numpy as np

from stencil._capture.descriptions import ATTRIBUTE, ITEM
from stencil._capture.table import Path, Table, show
from stencil._state.edits import digest_of_name
from stencil.errors import Refused

_NAMES_MAX = 1000
_COLLECTIONS = list, tuple, set, frozenset, dict


def lengths(things: Iterable[Any]) -> set[int]:
    """Those of the lists and tuples, and of the axes of the arrays."""
    found: set[int] = set()
    for it in things:
        is_sequence = isinstance(it, list | tuple)
        found.update(it.shape if isinstance(it, np.ndarray) else [len(it)] if is_sequence else ())
    return found


def labels(variables: Iterable[tuple[str, Any]]) -> Table:
    """Copies of those that are collections of strings. The set-up may have taken positions from
    one, even if the loop never reads it."""
    found = ((name, it) for name, it in variables if type(it) in _COLLECTIONS)
    short = ((name, [*it]) for name, it in found if len(it) <= _NAMES_MAX)
    return Table({name: it for name, it in short if all(isinstance(each, str) for each in it)})


def names(table: Table, sizes: set[int]) -> dict[str, list[str]]:
    """By path, each of the script's collections of names that has one of these `sizes`.

    It gives their digests, since a string may be a secret.
    """
    return {path: [*it] for path, it in _collections(table, sizes)}


def check_names(then: dict[str, list[str]], table: Table) -> None:
    """Refuses a script in which one of its `names` has the same members in another order."""
    for path, now in _collections(table, lengths(then.values())):
        if now.keys() == {*then.get(path, ())} and [*now] != then[path]:
            raise Refused(
                f"`{path}` had the order {[now[it] for it in then[path]]} when the state was "
                "saved, so items of the state could get each other's contents. Make it a list in "
                "that order, or rename it if no position in the state depends on it"
            )


def _collections(table: Table, sizes: set[int]) -> Iterator[tuple[str, dict[str, Any]]]:
    for row, it in enumerate(table.things):
        is_labels = isinstance(it, np.ndarray) and it.ndim == 1 and it.dtype.kind in "iOU"
        # Declared objects and scratch show only a path, or nothing.
        is_shown = not isinstance(table.rows[row].own, str | None)
        is_collection = is_labels or isinstance(it, _COLLECTIONS)
        if is_shown and is_collection and len(it) in sizes and 1 < len(it) <= _NAMES_MAX:
            members = it.tolist() if is_labels else it
            if all(isinstance(name, str | int | PurePath) for name in members):
                digests = {digest_of_name(name): name for name in members}
                if len(digests) == len(it):
                    yield show(table.path(row)), digests


def paths_to(table: Table, declared: dict[int, str]) -> dict[Path, str]:
    """By the script's ways to them, the paths in the state of the `declared` objects."""
    things, found = table.things, {}
    for holder, row in enumerate(table.rows):
        for step, child in row.children.items():
            if isinstance(child, int) and id(things[child]) in declared:
                found[*table.path(holder), step] = declared[id(things[child])]
    return found


def check_paths(then: dict[Path, str], table: Table, declared: Container[int]) -> None:
    """Refuses a script in which one of its `paths_to` leads to an undeclared object."""
    for path, name in then.items():
        row: Any = 0
        for step in path:
            row = table.rows[row].children.get(step) if isinstance(row, int) else None
        if isinstance(row, int) and id(table.things[row]) not in declared:
            raise Refused(
                f"`{show(path)}` was `state.{name}` when the state was saved, and is now apart "
                "from it, so it would miss the saved contents. Put it in the state again, or "
                "rename it"
            )


def aliases(paths: dict[Path, str]) -> dict[str, str]:
    """Those of some `paths_to` that go by names in the script, and by a position in the state."""
    return {
        show(path): at
        for path, at in paths.items()
        if re.search(r"\[[^'\"]", at)
        and all(kind in (ATTRIBUTE, ITEM) and type(name) is str for kind, name in path)
    }


def check_aliases(then: dict[str, str], now: dict[str, str]) -> None:
    """Refuses a script whose `aliases` have changed places. One may go to another item."""
    moved = [name for name in then if now.get(name, then[name]) != then[name]]
    if moved and {then[it] for it in moved} == {now[it] for it in moved}:
        raise Refused(
            f"`{moved[0]}` is `state.{now[moved[0]]}`, and was `state.{then[moved[0]]}` when the "
            "state was saved, so items would get each other's contents; declare them in that "
            "order, and not in that of a set"
        )
