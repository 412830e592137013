"""Mends the sets and dictionaries of a state whose keys were hashed before they were restored."""

import ctypes
import sys
from collections import OrderedDict
from enum import Enum
from typing import Any

from stencil._capture.descriptions import ATOMS, is_listed_class
from stencil.errors import BadInput

_KEYED = (OrderedDict, dict, set, frozenset)


def entries_at_risk(thing: Any) -> list[Any]:
    """All the entries of a container, if any of its keys computes a hash from what it holds."""
    if not (base := _base(thing)) or not any(map(_has_own_hash, base.__iter__(thing))):
        return []
    if isinstance(thing, dict):
        return [*base.items(thing)]
    return [(it, None) for it in base.__iter__(thing)]


def rehash(container: Any, entries: list[Any]) -> None:
    """Call it once the keys are whole."""
    if not (base := _base(container)):
        return
    for key, _ in entries:
        _forget_hash(key)
    # A dictionary may find its own key by its address, although the hash that it keeps is stale.
    may_be_whole = base in (set, frozenset) and len(entries) == base.__len__(container)
    if may_be_whole and all(base.__contains__(container, key) for key, _ in entries):
        return
    if base is frozenset:
        raise BadInput(
            "a frozenset's members were hashed before they were restored; keep them with a set in "
            "its place"
        )
    base.clear(container)
    for key, value in entries:
        base.add(container, key) if base is set else base.__setitem__(container, key, value)


def _forget_hash(key: Any) -> None:
    """From Python 3.14 a tuple keeps its hash, after its length. -1 stands for none."""
    if sys.version_info >= (3, 14) and isinstance(key, tuple):
        ctypes.c_ssize_t.from_address(id(key) + object.__basicsize__ + 8).value = -1
        for it in tuple.__iter__(key):
            _forget_hash(it)


def _base(container: Any) -> Any:
    """The methods of a subclass may convert what they are given."""
    return next((it for it in _KEYED if issubclass(type(container), it)), None)


def _has_own_hash(key: Any) -> bool:
    kind: Any = type(key)
    if kind in ATOMS:
        return False
    if kind.__hash__ in (tuple.__hash__, frozenset.__hash__):
        return any(map(_has_own_hash, key))
    is_by_value = kind.__hash__ is not object.__hash__ and not isinstance(key, Enum)
    return is_by_value and not is_listed_class(kind)
