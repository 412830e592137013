"""Who reads from whom."""

from __future__ import annotations

from collections.abc import Iterable, Sequence
from functools import cached_property
from math import prod
from typing import TypeAlias

import numpy as np
from numpy.typing import ArrayLike, DTypeLike

from stencil import _native
from stencil._driver.core import JobCore
from stencil._io.axes import Axes, Labels
from stencil._io.tiling import Tiling
from stencil.errors import BadInput
from stencil.fields import Messages, TiledField
from stencil.task import Array, unmasked

Edges: TypeAlias = Iterable[tuple[int, int]]
"""Pairs `(source, reader)`."""


class Subset:
    """Some partitions, to launch `over`. `Job.subset` makes one."""

    def __init__(self, job: JobCore, partitions: Iterable[int]) -> None:
        self._handle = job._native.subset(list(partitions))


class Topology:
    """A grid or a graph."""

    _job: JobCore
    _handle: _native.Topology

    @cached_property
    def _neighbours(self) -> _native.Topology:
        """The topology through which messages and whole arrays go."""
        return self._handle

    def messages(self, name: str, dtype: DTypeLike = np.float64) -> Messages:
        """Declares outboxes, for messages of any length between neighbours."""
        return Messages(self, name, dtype)


class Grid(Topology):
    """Cells, split into tiles that are the job's partitions. `Job.grid` makes one."""

    def __init__(
        self,
        job: JobCore,
        tiling: Tiling,
        halo: int,
        periodic: bool | Sequence[bool],
        corners: bool,
        star: bool,
        mask: ArrayLike | None,
        axes: Axes,
    ) -> None:
        self._job, self._tiling, self._axes = job, tiling, axes
        self.shape = tiling.shape
        """The number of cells on each axis."""
        self.tiles = tiling.tiles
        """The number of tiles on each axis."""
        self.halo = halo
        """How many cells deep halos are."""
        if halo < 0:
            raise BadInput(f"a halo cannot be {halo} cells deep")
        wraps = list(periodic) if isinstance(periodic, Iterable) else [periodic] * len(self.tiles)
        if corners and star:
            raise BadInput("a star stencil has no corners; give corners=True or star=True")
        sea, self._land = self._split_mask(mask)
        self._check_against_job(sea)
        # The corners of margins come from diagonal tiles, whether or not those are neighbours.
        self._has_spare_diagonals = not (corners or star) and halo > 0 and len(self.tiles) > 1
        diagonals = corners or self._has_spare_diagonals
        land = None if self._land is None else (self.shape, self._land.tobytes())
        tiles = (self.tiles, tiling.is_auto)
        self._handle = job._native.grid(tiles, wraps, halo, diagonals, (sea, land))
        job._tiles = max(job._tiles, len(sea))
        job._grids.append(self)

    @cached_property
    def _neighbours(self) -> _native.Topology:
        if self._has_spare_diagonals:
            return self._job._native.without_corners(self._handle)
        return self._handle

    def _check_against_job(self, sea: list[bool]) -> None:
        """A mask cannot drop a partition, and must not flood the land of an earlier grid."""
        present = set(self._job.partitions)
        for tile, is_sea in enumerate(sea):
            if is_sea != (tile in present) and (tile in present or tile < self._job._tiles):
                mine, jobs = ("sea", "left out of") if is_sea else ("land", "already in")
                raise BadInput(
                    f"tile {tile} is {mine} on this grid, but is {jobs} the job; grids share the "
                    "job's partitions, so give them one mask, and launch `over` a subset"
                )

    def _conflict(self, other: Grid, does_reduce: bool) -> str | None:
        """Why one launch cannot take fields of both grids, and what to do about it."""
        if difference := self._axes.conflict(other._axes):
            return f"{difference}; declare the grids with their dims and coords in one order"
        lands = [grid._land for grid in (self, other) if grid._land is not None]
        if does_reduce and len(lands) == 2 and not np.array_equal(lands[0], lands[1]):
            return (
                "have different masks, so it is not known which land to leave out; write the "
                "terms to a field, and reduce that in a launch of its own"
            )
        return None

    def _split_mask(self, mask: ArrayLike | None) -> tuple[list[bool], Array | None]:
        """Whether each tile has any sea, and the land cells in those that do, if there are any."""
        if mask is None:
            return [True] * prod(self.tiles), None
        if (labels := Labels.of(mask)) and np.size(mask) == prod(self.shape):
            mask = self._axes.align(labels, (), "the mask").take(np.asarray(mask))
        elif labels and sorted(labels.dims) == sorted(self._axes.dims):
            mask = np.asarray(mask).transpose([labels.dims.index(dim) for dim in self._axes.dims])
        given = unmasked(mask, "a grid's mask")
        if given.dtype.kind == "f" and np.isnan(given).any():
            raise BadInput("the mask holds NaN, which counts as true; give ~np.isnan(...) instead")
        if given.shape not in (self.shape, self.tiles):
            raise BadInput(f"the mask has shape {given.shape}, not {self.shape} or {self.tiles}")
        if given.shape != self.shape:
            return [bool(tile) for tile in given.flat], None
        land = ~given.astype(bool)
        tiles = [land[self.index(tile)] for tile in range(prod(self.tiles))]
        sea = [not tile.all() for tile in tiles]
        for tile, has_sea in zip(tiles, sea, strict=True):
            # A tile that is left out now, and that an edit adds later, is flooded.
            tile &= has_sea
        return sea, land if land.any() else None

    def _hint_costs(self, cost: ArrayLike) -> None:
        """Passes on the cost of each tile. Cells that are NaN, as land may be, count as nothing."""
        if (labels := Labels.of(cost)) and np.size(cost) == prod(self.shape):
            cost = self._axes.align(labels, (), "`cost`").take(np.asarray(cost))
        given = np.ma.filled(np.ma.asarray(cost, dtype=np.float64), 0.0)
        if given.shape not in (self.shape, self.tiles):
            raise BadInput(f"`cost` has shape {given.shape}, not {self.shape} or {self.tiles}")
        by_cell = given.shape == self.shape
        parts = ((p, given[self.index(p)] if by_cell else given.flat[p]) for p in self.partitions)
        self._job._native.hint_costs([(tile, float(np.nansum(part))) for tile, part in parts])

    @property
    def partitions(self) -> list[int]:
        """The tiles that are in the job. A tile's id is its row-major index."""
        count = prod(self.tiles)
        return [partition for partition in self._job.partitions if partition < count]

    def index(self, partition: int) -> tuple[slice, ...]:
        """A tile's place in a global array."""
        if not 0 <= partition < prod(self.tiles):
            raise BadInput(f"a grid of {self.tiles} tiles has no tile {partition}")
        return self._tiling.index(partition)

    def field(
        self,
        name: str,
        initial: ArrayLike | None = None,
        *,
        dtype: DTypeLike | None = None,
        extra: Sequence[int] = (),
        scratch: bool = False,
    ) -> TiledField:
        """Declares a global array, which is zero unless `initial` is given.

        `extra` adds trailing axes that are not split, such as depth. It and `dtype` are taken from
        `initial` if that is an array; the dtype is otherwise float64. An xarray object is matched
        to the grid by its axes' names and their coordinates.

        A `scratch` field is work space, which checkpoints leave out. Its contents end with each
        iteration: the first launch to write it finds zeros, and reading it before that is refused.
        """
        dims: tuple[str, ...] = ()
        if labels := Labels.of(initial):
            alignment = self._axes.align(labels, (), f"the array for `{name}`")
            initial, dims = alignment.take(np.asarray(initial)), alignment.dims
        if initial is not None and np.ndim(initial) > 0:
            initial = unmasked(initial, f"`{name}`")
            dtype = dtype or initial.dtype
            extra = extra or initial.shape[len(self.shape) :]
        field = TiledField(self, name, dtype or np.float64, tuple(extra), dims, scratch)
        if initial is not None:
            field.upload(initial)
        return field


class Graph(Topology):
    """A directed graph of partitions. `Job.graph` makes one."""

    def __init__(self, job: JobCore, partitions: Iterable[int], edges: Edges) -> None:
        self._job, self._handle = job, job._native.graph()
        self.edit(add=sorted(set(partitions) - set(job.partitions)), connect=edges)

    def edit(
        self,
        *,
        disconnect: Edges = (),
        remove: Iterable[int] = (),
        add: Iterable[int] = (),
        connect: Edges = (),
    ) -> None:
        """Changes edges and partitions in one step, in the order of these arguments.

        One step cannot both remove a partition and add it again.
        """
        gone, new = ([(self._handle, *edge) for edge in edges] for edges in (disconnect, connect))
        self._job._edit(gone, list(remove), list(add), new)
