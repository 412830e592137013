"""Keeps land out of reductions, so that they do not depend on which tiles are left out."""

from collections.abc import Sequence
from math import prod
from typing import Any

import numpy as np

from stencil.errors import BadInput
from stencil.task import Array, Task

ADVICE = (
    "return an array with one term for each cell, from which Stencil leaves land out, or pass "
    "stencil.TASK and select `tile[task.sea]`"
)


def at_sea(result: Any, arguments: Sequence[Any], sea: Array, counted: Array | None) -> Any:
    """The terms of `result` that are `counted`, which is None if they are a subtotal."""
    has_task, has_land = any(isinstance(each, Task) for each in arguments), not sea.all()
    if counted is None:
        if np.size(result) and has_land and not has_task:
            raise BadInput(f"it reduced its tile to a subtotal that includes land; {ADVICE}")
        return result
    if has_task and has_land and _may_be_selected(result, arguments, sea):
        raise BadInput(
            f"its result of shape {np.shape(result)} could hold a term for each cell of this tile, "
            "or the levels of its sea cells; return terms for all cells, with the tile's axes and "
            "at least one more, as in `terms[..., None]`, and Stencil leaves land out"
        )
    return np.asanyarray(result)[counted]


def _may_be_selected(result: Any, arguments: Sequence[Any], sea: Array) -> bool:
    """Whether what seems to be a term for each cell could be the levels of the sea cells."""
    arrays = (each for each in arguments if isinstance(each, np.ndarray) and each.ndim > sea.ndim)
    cells = np.count_nonzero(sea)
    for array in arrays:
        last, first = array.shape[sea.ndim :], array.shape[: -sea.ndim]
        flat = [(cells * prod(levels),) for levels in (last, first)]
        if np.shape(result) in ((cells, *last), (*first, cells), *flat):
            return True
    return False
