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


def at_sea(result: Any, arguments: Sequence[Any], sea: Array) -> Any:
    """The terms of `result` that belong to sea cells, in a task whose tile has land."""
    has_task = any(isinstance(each, Task) for each in arguments)
    if is_subtotal(result, sea):
        if np.size(result) and not has_task:
            raise BadInput(f"it reduced its tile to a subtotal that includes land; {ADVICE}")
        return result
    if has_task and _may_be_selected(result, arguments, sea):
        raise BadInput(
            f"its result of shape {np.shape(result)} could hold a term for each cell of this tile, "
            "or the levels of its sea cells; return terms for all cells, with the tile's axes and "
            "at least one more, as in `terms[..., None]`, and Stencil leaves land out"
        )
    array = np.asanyarray(result)
    return array[sea if array.shape[: sea.ndim] == sea.shape else sea.ravel()]


def is_subtotal(result: Any, sea: Array) -> bool:
    """Whether the terms cannot be matched to cells."""
    shape = np.shape(result)
    return bool(shape[: sea.ndim] != sea.shape and shape != (sea.size,))


def _may_be_selected(result: Any, arguments: Sequence[Any], sea: Array) -> bool:
    """Whether what seems to be a term for each cell could be the levels of the sea cells."""
    arrays = (each for each in arguments if isinstance(each, np.ndarray) and each.ndim > sea.ndim)
    for levels in {each.shape[sea.ndim :] for each in arrays}:
        cells = np.count_nonzero(sea)
        if np.shape(result) in ((cells, *levels), (cells * prod(levels),)):
            return True
    return False
