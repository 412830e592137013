"""Takes apart instances of subclasses that their own way of pickling would change."""

from collections.abc import Collection
from typing import Any

import numpy as np

from stencil._capture import introspect, restoring
from stencil._capture.guards import Guards


def is_view_of(array: Any, roots: Collection[int]) -> bool:
    """Whether the items of an array, or its mask, lie in an array that has one of these ids."""
    parts = array, getattr(array, "_mask", None)
    return any(id(introspect.root(it)) in roots for it in parts if isinstance(it, np.ndarray))


def as_view(array: Any, guards: Guards) -> Any:
    """Pickles an array of a subclass as a view of a plain one. NumPy would copy its items."""
    guards.layout(array)
    guards.items(attributes := getattr(array, "__dict__", {}))
    made, state = (np.ndarray.view(array, np.ndarray), type(array)), tuple(attributes.items())
    return np.ndarray.view, made, state, None, None, restoring.fill_instance
