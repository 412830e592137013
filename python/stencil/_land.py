"""Keeps land out of reductions, so that they do not depend on which tiles are left out."""

from collections.abc import Callable, Sequence
from typing import Any

import numpy as np

from stencil.errors import BadInput
from stencil.task import Array

_REDUCE: dict[str, Callable[..., Any]] = {"sum": np.sum, "min": np.min, "max": np.max}


def at_sea(result: Any, sea: Array, subtotal_advice: str | None) -> Any:
    """Leaves out the terms of land cells."""
    if not is_subtotal(result, sea):
        array = np.asanyarray(result)
        return array[sea if array.shape[: sea.ndim] == sea.shape else sea.ravel()]
    if subtotal_advice and np.size(result):
        raise BadInput(subtotal_advice)
    return result


def is_subtotal(result: Any, sea: Array) -> bool:
    """Whether the terms cannot be matched to cells."""
    shape = np.shape(result)
    return bool(shape[: sea.ndim] != sea.shape and shape != (sea.size,))


def check_subtotals(
    kernel: Callable[..., Any], arguments: Sequence[Any], sea: Array, reductions: list[str | None]
) -> None:
    """Refuses a kernel that is seen to count land, by calling it on tiles with more and with none.

    A tile that is all land is left out of the job, so land must add nothing to a sum, and must not
    be the reason for a minimum or a maximum. A kernel that is given `TASK` may know the land by
    other means than its fields, so only those that take nothing but tiles and numbers are tried.
    `reductions` has the kind of each result that is a subtotal, and None for the others.
    """
    if sea.all() or not sea.any() or any(_interior(each, sea) is None for each in arguments):
        return

    def totals(replaced: Any, source: Array) -> list[Any]:
        cell = tuple(np.argwhere(source)[0])
        copies = [each.copy() if isinstance(each, np.ndarray) else each for each in arguments]
        for each in (each for each in copies if isinstance(each, np.ndarray)):
            tile = _interior(each, sea)
            (each if replaced is Ellipsis else tile)[replaced] = tile[cell].copy()
        try:
            with np.errstate(all="ignore"):
                result = kernel(*copies)
        except Exception:
            return [None] * len(reductions)
        results = zip(result if isinstance(result, tuple) else (result,), reductions, strict=True)
        return [_REDUCE[how](each) if how and np.size(each) else None for each, how in results]

    trials = totals(np.zeros_like(sea), sea), totals(..., ~sea), totals(~sea, sea)
    for how, given, all_land, no_land in zip(reductions, *trials, strict=True):
        if how is None or given is None or all_land is None or not np.isfinite(all_land):
            continue
        if how == "sum":
            counts_land = all_land != 0 and all_land != given
        else:
            is_decisive = no_land is None or _REDUCE[how]([given, no_land]) != no_land
            counts_land = all_land == given and is_decisive
        if counts_land:
            raise BadInput(
                f"what it gives to the {how} includes land, but land must not count, or the answer "
                "would depend on the tiling; return an array with one term for each cell, from "
                "which Stencil leaves land out, or pass stencil.TASK and select `tile[task.sea]`"
            )


def _interior(argument: Any, sea: Array) -> Any:
    """A number as it is, a tile without its halos, and None for anything else."""
    if not isinstance(argument, np.ndarray):
        return argument if isinstance(argument, int | float | np.generic) else None
    margins = {have - want for have, want in zip(argument.shape, sea.shape, strict=False)}
    margin = margins.pop() if argument.ndim >= sea.ndim and len(margins) == 1 else -1
    if margin < 0 or margin % 2:
        return None
    return argument[tuple(slice(margin // 2, margin // 2 + cells) for cells in sea.shape)]
