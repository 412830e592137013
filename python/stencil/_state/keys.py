"""Mends the sets and dictionaries of a state whose keys were hashed before they were restored."""

from collections import Counter, OrderedDict, defaultdict
from typing import Any

from stencil._capture.descriptions import ATOMS
from stencil._state.describing import may_change
from stencil.errors import BadInput

_KEYED = {set, frozenset, dict, defaultdict, OrderedDict, Counter}


def entries_at_risk(thing: Any) -> list[Any]:
    """All the entries of a container, if any of its keys computes a hash from what it holds."""
    if type(thing) not in _KEYED or not any(map(_has_own_hash, thing)):
        return []
    return [*thing.items()] if isinstance(thing, dict) else [(it, None) for it in thing]


def rehash(container: Any, entries: list[Any]) -> None:
    """Call it once the keys are whole."""
    if len(container) == len(entries) and all(key in container for key, _ in entries):
        return
    if isinstance(container, frozenset):
        raise BadInput(
            "the saved state has a frozenset whose members were hashed before they were restored; "
            "start the job again with a set in its place"
        )
    container.clear()
    container.update(dict(entries))


def _has_own_hash(key: Any) -> bool:
    kind: Any = type(key)
    if kind in ATOMS:
        return False
    if isinstance(key, tuple | frozenset):
        return any(map(_has_own_hash, key))
    return kind.__hash__ is not object.__hash__ and may_change(key)
