"""Uses reference counts to find objects that something holds where no table can see.

The holder may be an installed package, a library's own object or compiled code. As the garbage
collector does, this counts the references among the objects that it knows. An object that has more
than those is held from elsewhere, and so is all that it holds.
"""

import gc
import sys
from collections import Counter
from collections.abc import Callable, Iterable
from itertools import chain
from types import FrameType, FunctionType, ModuleType
from typing import Any

import numpy as np

from stencil._capture.descriptions import ATOMS

_HAS_INLINE_VALUES = 1 << 2


def held_elsewhere(
    suspects: list[Any],
    owners: list[Any],
    variables: list[tuple[str, Any]],
    is_harmless: Callable[[Any], bool],
) -> list[Any]:
    """Those of `suspects` that can be reached other than through a harmless object.

    References from `owners`, and from all that they reach, are accounted for. So are those from
    some `variables`, which are given with their values. The caller must have no others.
    """
    known, counts = _walk([*suspects, *owners, *(it for _, it in variables)])
    # Each variable refers to its value, and so does its entry in the list.
    counts.update(id(it) for _, it in variables * 2)
    counts.update(map(id, suspects))
    known[0] = object()  # It has only the references that counting makes.
    excess = {key: sys.getrefcount(it) - counts[key] for key, it in known.items()}
    pending, reached = [key for key in known if excess[key] > excess[0]], set()
    while pending:
        if (key := pending.pop()) in known and key not in reached and not is_harmless(known[key]):
            reached.add(key)
            pending += map(id, _referents(known[key]))
    return [it for it in suspects if id(it) in reached]


def repeated(owner: Any) -> set[int]:
    """The ids of all that `owner` reaches by more than one reference."""
    return {key for key, count in _walk([owner])[1].items() if count > 1}


def _walk(pending: list[Any]) -> tuple[dict[int, Any], Counter[int]]:
    """By id, all that can be reached, and how many references each has from among those."""
    known, counts = dict[int, Any](), Counter[int]()
    while new := {id(it): it for it in pending if type(it) not in ATOMS and id(it) not in known}:
        known |= new
        pending = [*chain.from_iterable(map(_referents, new.values()))]
        counts.update(map(id, pending))
    return known, counts


def _referents(thing: Any) -> Iterable[Any]:
    """Classes and modules lead to everything, so they count as holders from elsewhere."""
    kind = type(thing)
    if issubclass(kind, type | ModuleType | FrameType) or (kind is dict and "__name__" in thing):
        return ()
    if kind is FunctionType:
        return thing.__closure__, thing.__defaults__
    # Early releases of Python 3.13 do not report the dictionary of such an object.
    is_inline = sys.version_info[:2] == (3, 13) and kind.__flags__ & _HAS_INLINE_VALUES
    scopes = [object.__getattribute__(thing, "__dict__")] if is_inline else []
    held = gc.get_referents(thing)
    held += [it for it in scopes if id(it) not in map(id, held)]
    if issubclass(kind, np.ndarray):
        # The garbage collector does not look into arrays.
        owns_objects = thing.dtype == object and thing.flags.owndata
        held += np.asarray(thing).ravel().tolist() if owns_objects else [thing.base]
    return held
