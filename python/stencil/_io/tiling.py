"""How a grid's cells are split into tiles, as in the model's `Tile`, and a mesh's into parts."""

from __future__ import annotations

from dataclasses import dataclass
from math import prod
from typing import Any

import numpy as np
from numpy.typing import ArrayLike

from stencil import _native
from stencil._io.layout import Layout
from stencil.errors import BadInput
from stencil.library import Library
from stencil.task import Array

ONE_GRID = (
    'declare one grid of only the axes to split, as in job.grid((ny, nx), dims=("y", "x"), ...), '
    'and give its fields the others, as in grid.field("t", dims=("z", "y", "x"), extra=(nz,))'
)
FOLD_SLACK = 3
"""On a grid with a fold, tiles must be this much thicker than their halos."""


@dataclass(frozen=True)
class Tiling:
    """The numbers of cells and of tiles on each axis."""

    shape: tuple[int, ...]
    tiles: tuple[int, ...]
    is_auto: bool = False
    """Whether Stencil chose the numbers of tiles."""

    @staticmethod
    def auto(job: _native.Job, shape: tuple[int, ...], halo: int, mask: ArrayLike | None) -> Tiling:
        """Has Stencil choose the tiles. It waits until the job has its workers."""
        if min(shape, default=0) <= 0:
            raise BadInput(f"a grid cannot have {shape} cells")
        if mask is not None and np.size(mask) != prod(shape):
            raise BadInput(f'with tiles="auto" the mask needs an item for each of {shape} cells')
        sea = None if mask is None else np.asarray(mask, bool).tobytes()
        # No kernel has been launched yet, so a loaded library is the only sign of their language.
        tiles = tuple(job.auto_tiles(shape, max(halo, 0), sea, Library._is_any_loaded))
        if len(tiles) != len(shape):
            raise BadInput(
                f'all grids with tiles="auto" have the {len(tiles)} axes of the first; {ONE_GRID}'
            )
        return Tiling(shape, tiles, is_auto=True)

    def __post_init__(self) -> None:
        if len(self.shape) != len(self.tiles):
            raise BadInput(
                f"give a number of tiles for each axis of {self.shape}, not {self.tiles}"
            )
        if not all(0 < tiles <= cells for cells, tiles in zip(self.shape, self.tiles, strict=True)):
            raise BadInput(f"{self.shape} cells cannot be split into {self.tiles} tiles")
        if prod(self.tiles) > _native.TILES_MAX:
            raise BadInput(
                f"a grid can have at most {_native.TILES_MAX} tiles; `tiles` says how many it has "
                f"along each axis, not how large they are, so {self.tiles} is too many"
            )

    def for_fold(self, thickness: int) -> Tiling:
        """This, or fewer automatic tiles, if that suits a fold with tiles so many cells thick."""
        if (columns := self.shape[-1]) % 2:
            raise BadInput(
                f"a fold joins the two halves of the last row, so it cannot have {columns} "
                f"columns; use {columns - 1} or {columns + 1}, without any that repeat others"
            )
        most = tuple(cells // thickness for cells in self.shape)
        tiles = tuple(map(min, self.tiles, most))
        if 0 in most or (tiles != self.tiles and not self.is_auto):
            fix = "a shallower halo" if 0 in most else f"at most {most} tiles"
            raise BadInput(
                f"with this fold and halo, tiles must be {thickness} cells thick; use {fix}"
            )
        return Tiling(self.shape, tiles, self.is_auto)

    def of(self, _: Layout) -> Tiling:
        """How a field with this layout is split."""
        return self

    def span(self, axis: int, tile: int) -> slice:
        """The cells of the nth tile along `axis`."""
        cells, tiles = self.shape[axis], self.tiles[axis]
        return slice(cells * tile // tiles, cells * (tile + 1) // tiles)

    def index(self, partition: int) -> tuple[slice, ...]:
        """The cells of a tile."""
        spans = []
        for axis in reversed(range(len(self.tiles))):
            partition, tile = divmod(partition, self.tiles[axis])
            spans.append(self.span(axis, tile))
        return tuple(reversed(spans))

    def covering(self, axis: int, cells: slice) -> range:
        """The tiles along `axis` that hold some of `cells`."""
        length, tiles = self.shape[axis], self.tiles[axis]
        first, last = ((end * tiles - 1) // length for end in (cells.start + 1, cells.stop))
        return range(first, last + 1)

    def near(self, items: list[range]) -> list[int]:
        """The tiles that may hold the cells or faces with these ascending indices on each axis."""
        ends = zip(items, self.shape, strict=True)
        spans = (slice(max(it.start - 1, 0), min(it.stop, cells)) for it, cells in ends)
        places = np.ix_(*(self.covering(axis, span) for axis, span in enumerate(spans)))
        return list(np.ravel_multi_index(places, self.tiles).ravel().tolist())


@dataclass(frozen=True, eq=False)
class Numbering:
    """Which of a mesh's nodes, faces or edges each part owns. It stands in for a `Tiling`."""

    order: Array
    """Their global numbers, part after part, and ascending within each."""
    starts: Array
    """Where each part begins among those, and then where the last one ends."""

    @staticmethod
    def of_owners(owners: Array, parts: int) -> Numbering:
        """Takes the part of each row."""
        starts = np.concatenate([[0], np.cumsum(np.bincount(owners, minlength=parts))])
        return Numbering(np.argsort(owners, kind="stable").astype(np.int32), starts)

    @property
    def tiles(self) -> tuple[int, ...]:
        """The number of parts."""
        return (len(self.starts) - 1,)

    def rows(self, part: int) -> Array:
        """The global numbers of a part's own rows."""
        return self.order[self.starts[part] : self.starts[part + 1]]

    def index(self, part: int) -> tuple[Any, ...]:
        """A part's place in a global array."""
        return (self.rows(part),)

    def covering(self, _: int, rows: slice) -> Array:
        """The parts that own some of these `rows`."""
        places = np.flatnonzero((rows.start <= self.order) & (self.order < rows.stop))
        return np.flatnonzero(np.diff(np.searchsorted(places, self.starts)))


@dataclass(frozen=True, eq=False)
class Numberings:
    """Those of one mesh, by the `point` of the fields that have them."""

    tiles: tuple[int, ...]
    by_point: dict[str, Numbering]

    def of(self, layout: Layout) -> Numbering:
        """How a field with this layout is split."""
        return self.by_point[layout.point]
