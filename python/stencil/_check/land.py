"""Tests that land does not count in a subtotal, by calling the kernel on tiles with other land.

A retiled run shows only what tiles of nothing but land would have added to a sum. These trials also
show a minimum or a maximum that comes from land, which every tiling with a coast agrees on.
"""

from collections.abc import Callable, Sequence
from contextlib import suppress
from itertools import combinations
from typing import Any

import numpy as np

from stencil import _native
from stencil._hosting.land import ADVICE
from stencil.errors import BadInput
from stencil.task import Array, Task

_REDUCE: dict[str, Callable[..., Any]] = {"sum": np.sum, "min": np.min, "max": np.max}


def check_subtotals(
    kernel: Callable[..., Any], arguments: Sequence[Any], sea: Array, host: _native.Host
) -> None:
    """Refuses a kernel that is seen to count land.

    Land must add nothing to a sum, and must not be the reason for a minimum or a maximum. A kernel
    may look land up in a mask of its own, so it is refused only if the values on land matter too.
    """
    others = [each for each in arguments if not isinstance(each, Task)]
    reductions = host.reductions()
    if not (reductions and sea.any()) or sea.all() or len(others) == len(arguments):
        return
    if any(_interior(each, sea) is None for each in others):
        return
    a_land_cell, a_sea_cell = (tuple(np.argwhere(cells)[0]) for cells in (~sea, sea))

    def trial(mask: Array, change: Callable[[Array, Array], None]) -> list[Any]:
        """Each total, or None, after `change(array, interior)` on a copy of each array."""
        copies = []
        for each in arguments:
            if isinstance(each, np.ndarray):
                change(each := each.copy(), _interior(each, sea))
            elif isinstance(each, Task):
                each = Task(each.partition, each.iteration, each._spans, mask)
            copies.append(each)
        with suppress(Exception), np.errstate(all="ignore"):
            results = kernel(*copies)
            pairs = zip(results if type(results) is tuple else [results], reductions, strict=True)
            # On the true mask, terms that match cells are no subtotal.
            return [
                _REDUCE[how](it)
                if type(it) is not tuple
                and np.size(it)
                and (mask is not sea or host.counted(np.shape(it)) is None)
                else None
                for it, how in pairs
            ]
        return [None] * len(reductions)

    def disturb(whole: Array, tile: Array) -> None:
        # Sea cells may read land through a halo.
        if whole.size == tile.size and tile.dtype.kind != "b":
            tile[~sea] += 1

    def flood(_: Array, tile: Array) -> None:
        tile[~sea] = tile[a_sea_cell].copy()

    def drain(whole: Array, tile: Array) -> None:
        _grid_axes_first(whole, sea)[...] = tile[a_land_cell].copy()

    trials = [(sea, lambda *_: None), (sea, disturb), (sea & False, drain), (sea | True, flood)]
    outcomes = (trial(*each) for each in trials)
    for how, given, disturbed, all_land, no_land in zip(reductions, *outcomes, strict=True):
        if None in (given, disturbed, all_land) or disturbed == given or not np.isfinite(all_land):
            continue
        is_decisive = no_land is None or _REDUCE[how]([given, no_land]) != no_land
        if all_land != 0 if how == "sum" else all_land == given and is_decisive:
            raise BadInput(f"what it gives to the {how} includes land; {ADVICE}")


def _interior(argument: Any, sea: Array) -> Any:
    """A number as it is, a tile without its halos, and None for anything else."""
    if not isinstance(argument, np.ndarray):
        return argument if isinstance(argument, int | float | np.generic) else None
    if (view := _grid_axes_first(argument, sea)) is None:
        return None
    margin = (len(view) - len(sea)) // 2
    return view[tuple(slice(margin, margin + cells) for cells in sea.shape)]


def _grid_axes_first(array: Array, sea: Array) -> Any:
    """A view of a tile in that order, or None unless its shape shows which axes are the grid's."""
    views = []
    for axes in combinations(range(array.ndim), sea.ndim):
        margins = {array.shape[axis] - cells for axis, cells in zip(axes, sea.shape, strict=True)}
        if len(margins) == 1 and min(margins) >= 0 and min(margins) % 2 == 0:
            views.append(np.moveaxis(array, axes, range(sea.ndim)))
    return views[0] if len(views) == 1 else None
