"""Keeps scratch in one piece if its memory belongs to a `bytearray` or the like."""

from collections import defaultdict
from collections.abc import Collection
from typing import Any, NamedTuple

import numpy as np

from stencil._capture import introspect, scratch


class Shared(NamedTuple):
    """A buffer that a kernel reaches in several ways, one of which is scratch."""

    whole: Any
    """An array of all its bytes, of which the others are sent as views."""
    is_reached: bool
    """Whether the kernel can reach the buffer itself."""
    is_declared: bool


def shared(trace: list[Any], held: Collection[int]) -> dict[int, Shared]:
    """By id, such buffers among the objects in `trace`. Those with `held` ids are scratch."""
    bases: defaultdict[int, dict[int, Any]] = defaultdict(dict)
    for base in (introspect.root(it) for it in trace if type(it) is np.ndarray):
        if (buffer := introspect.buffer_of(base)) is not None and id(buffer) in held:
            bases[id(buffer)][id(base)] = base
    reached, found = {*map(id, trace)} if bases else set(), {}
    for key, arrays in bases.items():
        first, *others = arrays.values()
        if others or key in reached:
            whole = np.frombuffer(introspect.buffer_of(first), np.uint8)
            is_declared = any(map(scratch.is_declared, arrays.values()))
            found[key] = Shared(whole, key in reached, is_declared)
    return found
