"""Notices a driver that has its names in another order, since items are restored by position."""

import re
from collections.abc import Iterable, Iterator
from pathlib import PurePath
from typing import Any

import numpy as np

from stencil._capture.descriptions import ATTRIBUTE, ITEM
from stencil._capture.table import Table, show
from stencil._state.edits import digest
from stencil.errors import Refused

_NAMES_MAX = 1000


def names(table: Table, positioned: Iterable[Any]) -> dict[str, list[str]]:
    """By path, each of the script's collections of names that is as long as one of `positioned`.

    It gives their digests, since a string may be a secret.
    """
    return {path: [*it] for path, it in _collections(table, positioned)}


def check_names(then: dict[str, list[str]], table: Table) -> None:
    """Refuses a script in which one of its `names` has the same members in another order."""
    for path, now in _collections(table, then.values()):
        if now.keys() == {*then.get(path, ())} and [*now] != then[path]:
            raise Refused(
                f"`{path}` had the order {[now[it] for it in then[path]]} when the state was "
                "saved, so items of the state could get each other's contents. Make it a list in "
                "that order, or rename it if no position in the state depends on it"
            )


def _collections(table: Table, positioned: Iterable[Any]) -> Iterator[tuple[str, dict[str, Any]]]:
    lengths: set[int] = set()
    for it in positioned:
        is_sequence = isinstance(it, list | tuple)
        lengths.update(it.shape if isinstance(it, np.ndarray) else [len(it)] if is_sequence else ())
    for row, it in enumerate(table.things):
        is_labels = isinstance(it, np.ndarray) and it.ndim == 1 and it.dtype.kind in "iOU"
        # Declared objects and scratch show only a path, or nothing.
        is_shown = not isinstance(table.rows[row].own, str | None)
        is_collection = is_labels or isinstance(it, list | tuple | set | frozenset | dict)
        if is_shown and is_collection and len(it) in lengths and 1 < len(it) <= _NAMES_MAX:
            members = it.tolist() if is_labels else it
            if all(isinstance(name, str | int | PurePath) for name in members):
                digests = {digest(repr(name).encode()): name for name in members}
                if len(digests) == len(it):
                    yield show(table.path(row)), digests


def aliases(table: Table, declared: dict[int, str]) -> dict[str, str]:
    """By the script's names for them, the paths of `declared` objects that lie at a position."""
    listed = {key: path for key, path in declared.items() if re.search(r"\[[^'\"]", path)}
    found, holders = {}, table.holders() if listed else []
    for key in listed.keys() & table.numbers.keys():
        for holder, step in holders[table.numbers[key]]:
            path = *table.path(holder), step
            if all(kind in (ATTRIBUTE, ITEM) and type(name) is str for kind, name in path):
                found[show(path)] = listed[key]
    return found


def check_aliases(then: dict[str, str], now: dict[str, str]) -> None:
    """Refuses a script whose `aliases` have changed places. One may go to another item."""
    moved = [name for name in then if now.get(name, then[name]) != then[name]]
    if moved and {then[it] for it in moved} == {now[it] for it in moved}:
        raise Refused(
            f"`{moved[0]}` is `state.{now[moved[0]]}`, and was `state.{then[moved[0]]}` when the "
            "state was saved, so items would get each other's contents; declare them in that "
            "order, and not in that of a set"
        )
