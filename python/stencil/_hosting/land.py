"""Keeps land out of reductions, so that they do not depend on which tiles are left out."""

from collections.abc import Callable, Sequence
from copy import copy
from dataclasses import dataclass
from math import prod
from typing import Any

import numpy as np

from stencil.errors import BadInput
from stencil.task import Array, Task

_REDUCE: dict[str, Callable[..., Any]] = {"sum": np.sum, "min": np.min, "max": np.max}


@dataclass
class Selected:
    """Terms from which the kernel has left land out itself."""

    terms: Any


def at_sea(result: Any, sea: Array, subtotal_advice: str | None) -> Any:
    """Leaves out the terms of land cells."""
    if isinstance(result, Selected):
        return result.terms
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


def may_be_selected(result: Any, arguments: Sequence[Any], sea: Array) -> bool:
    """Whether what seems to be a term for each cell could be the levels of the sea cells."""
    if is_subtotal(result, sea):
        return False
    arrays = (each for each in arguments if isinstance(each, np.ndarray) and each.ndim > sea.ndim)
    for levels in {each.shape[sea.ndim :] for each in arrays}:
        cells = np.count_nonzero(sea)
        if np.shape(result) in ((cells, *levels), (cells * prod(levels),)):
            return True
    return False


class Trials:
    """Calls a task's kernel on copies of its tile that have more land, or none."""

    def __init__(self, kernel: Callable[..., Any], arguments: Sequence[Any], sea: Array) -> None:
        self._kernel, self._arguments, self._sea = kernel, arguments, sea

    def shapes_without_land(self) -> list[tuple[int, ...]] | None:
        """The shapes that the results would have if the tile were all sea."""
        results = self._without_land() if self._is_possible() else None
        return results and [np.shape(each) for each in results]

    def check_subtotals(self, reductions: list[str | None]) -> None:
        """Refuses a kernel that is seen to count land.

        A tile that is all land is left out of the job, so land must add nothing to a sum, and must
        not be the reason for a minimum or a maximum. A kernel that is given `TASK` may look land up
        in a mask of its own, so it is refused only if the values on land matter too.
        `reductions` has the kind of each result that is a subtotal, and None for the others.
        """
        if not self._is_possible():
            return

        def totals(results: list[Any] | None) -> list[Any]:
            pairs = zip(results or [()] * len(reductions), reductions, strict=True)
            return [_REDUCE[how](each) if how and np.size(each) else None for each, how in pairs]

        has_task = any(isinstance(each, Task) for each in self._arguments)
        trials = [self._call(self._sea, lambda *_: None), self._all_land(), self._without_land()]
        trials.append(self._call(self._sea, self._disturb) if has_task else None)
        for how, given, all_land, no_land, disturbed in zip(
            reductions, *map(totals, trials), strict=True
        ):
            if how is None or given is None or all_land is None or not np.isfinite(all_land):
                continue
            if has_task and (disturbed is None or disturbed == given):
                continue
            if how == "sum":
                counts_land = all_land != 0 and (has_task or all_land != given)
            else:
                is_decisive = no_land is None or _REDUCE[how]([given, no_land]) != no_land
                counts_land = all_land == given and is_decisive
            if counts_land:
                raise BadInput(
                    f"what it gives to the {how} includes land, but land must not count, or the "
                    "answer would depend on the tiling; return an array with one term for each "
                    "cell, from which Stencil leaves land out, or pass stencil.TASK and select "
                    "`tile[task.sea]`"
                )

    def _is_possible(self) -> bool:
        sea, others = self._sea, (each for each in self._arguments if not isinstance(each, Task))
        is_coast = bool(sea.any() and not sea.all())
        return is_coast and all(_interior(each, sea) is not None for each in others)

    def _all_land(self) -> list[Any] | None:
        cell = tuple(np.argwhere(~self._sea)[0])
        return self._call(
            np.zeros_like(self._sea), lambda whole, tile: np.copyto(whole, tile[cell].copy())
        )

    def _without_land(self) -> list[Any] | None:
        def flood(_: Array, tile: Array) -> None:
            tile[~self._sea] = tile[tuple(np.argwhere(self._sea)[0])].copy()

        return self._call(np.ones_like(self._sea), flood)

    def _disturb(self, whole: Array, tile: Array) -> None:
        """Changes the values on land, except where sea cells may read them through a halo."""
        if whole.shape == tile.shape and tile.dtype.kind != "b":
            tile[~self._sea] += 1

    def _call(self, sea: Array, change: Callable[[Array, Array], None]) -> list[Any] | None:
        """The results, unless it fails, after `change(array, interior)` on a copy of each array."""
        copies = []
        for each in self._arguments:
            if isinstance(each, np.ndarray):
                change(each := each.copy(), _interior(each, self._sea))
            copies.append(each._with_sea(sea) if isinstance(each, Task) else each)
        try:
            with np.errstate(all="ignore"):
                results = self._kernel(*copies)
        except Exception:
            return None
        return [copy(each) for each in (results if isinstance(results, tuple) else [results])]


def _interior(argument: Any, sea: Array) -> Any:
    """A number as it is, a tile without its halos, and None for anything else."""
    if not isinstance(argument, np.ndarray):
        return argument if isinstance(argument, int | float | np.generic) else None
    margins = {have - want for have, want in zip(argument.shape, sea.shape, strict=False)}
    margin = margins.pop() if argument.ndim >= sea.ndim and len(margins) == 1 else -1
    if margin < 0 or margin % 2:
        return None
    return argument[tuple(slice(margin // 2, margin // 2 + cells) for cells in sea.shape)]
