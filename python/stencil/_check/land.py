"""Tests that land does not count in a subtotal, by calling the kernel on tiles with other land.

A retiled run shows only what tiles of nothing but land would have added to a sum. These trials also
show a minimum or a maximum that comes from land, which every tiling with a coast agrees on.
"""

from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from typing import Any

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from stencil import _native
from stencil._hosting.host import unlabelled
from stencil.errors import BadInput
from stencil.task import Array, Task, Terms

_ADVICE = (
    "return an array with one term for each cell, from which Stencil leaves land out, or select "
    "`tile[task.sea]`"
)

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
    splits = host.grid_axes()[: len(arguments)]
    if not any(splits) or not all(map(partial(_can_vary, sea), arguments, splits)):
        return
    a_land_cell, a_sea_cell = (tuple(np.argwhere(cells)[0]) for cells in (~sea, sea))

    def is_subtotal(result: Any) -> bool:
        return not result.axes if isinstance(result, Terms) else host.is_subtotal(np.shape(result))

    def trial(mask: Array, change: Callable[[Array, Array], None]) -> list[Any]:
        """Each total, or None, after `change(array, interior)` on a copy of each tile."""
        copies = []
        for each, split in zip(arguments, splits, strict=True):
            if isinstance(each, np.ndarray):
                each = each.copy()
                if split:
                    change(whole := _grid_axes_first(each, split), _interior(whole, sea))
            elif isinstance(each, Task):
                each = Task(each.partition, each.iteration, each._spans, mask)
            copies.append(each)
        with suppress(Exception), np.errstate(all="ignore"):
            results = kernel(*copies)
            pairs = zip(results if type(results) is tuple else [results], reductions, strict=True)
            # On the true mask, terms that match cells are no subtotal.
            return [
                _REDUCE[how](unlabelled(it))
                if type(it) is not tuple
                and np.size(unlabelled(it))
                and (mask is not sea or is_subtotal(it))
                else None
                for it, how in pairs
            ]
        return [None] * len(reductions)

    def disturb(whole: Array, tile: Array, change: Callable[..., Array] = np.add) -> None:
        # Sea cells may read land through a halo.
        cells = _inland(sea, (len(whole) - len(tile)) // 2)
        if tile.dtype.kind != "b" and (change is np.add or whole.size > tile.size):
            tile[cells] = change(tile[cells], 1)

    def flood(_: Array, tile: Array) -> None:
        tile[~sea] = tile[a_sea_cell].copy()

    def drain(whole: Array, tile: Array) -> None:
        whole[...] = tile[a_land_cell].copy()

    trials = [(sea, lambda *_: None), (sea & False, drain), (sea | True, flood), (sea, disturb)]
    # The land that is left alone may hide a rise of the rest.
    trials.append((sea, partial(disturb, change=np.subtract)))
    outcomes = (trial(*each) for each in trials)
    for how, given, all_land, no_land, *disturbed in zip(reductions, *outcomes, strict=True):
        does_land_matter = any(each is not None and each != given for each in disturbed)
        if None in (given, all_land) or not does_land_matter or not np.isfinite(all_land):
            continue
        is_decisive = no_land is None or _REDUCE[how]([given, no_land]) != no_land
        if all_land != 0 if how == "sum" else all_land == given and is_decisive:
            raise BadInput(f"what it gives to the {how} includes land; {_ADVICE}")


def _can_vary(sea: Array, argument: Any, split: int) -> bool:
    """Whether a trial can be given this argument: a tile of these cells, or one with no state."""
    if not split:
        return isinstance(argument, int | float | np.generic | np.ndarray | Task)
    lengths = _grid_axes_first(argument, split).shape
    margins = {length - cells for length, cells in zip(lengths, sea.shape, strict=False)}
    is_even = len(margins) == 1 and min(margins) >= 0 and min(margins) % 2 == 0
    return is_even and split.bit_count() == sea.ndim


def _inland(sea: Array, reach: int) -> Array:
    """The land that is more than `reach` cells from a tile's sea."""
    windows = sliding_window_view(np.pad(sea, reach), (2 * reach + 1,) * sea.ndim)
    return ~np.asarray(windows.any(axis=tuple(range(sea.ndim, 2 * sea.ndim))))


def _interior(whole: Array, sea: Array) -> Array:
    """A tile without its halos. The grid's axes come first."""
    margin = (len(whole) - len(sea)) // 2
    return whole[tuple(slice(margin, margin + cells) for cells in sea.shape)]


def _grid_axes_first(array: Array, split: int) -> Array:
    """A view of a tile in that order. `split` has a bit for each of the grid's axes."""
    axes = [axis for axis in range(array.ndim) if split >> axis & 1]
    return np.moveaxis(array, axes, range(len(axes)))
