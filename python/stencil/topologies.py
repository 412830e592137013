"""Who reads from whom."""

from __future__ import annotations

from collections.abc import Iterable, Sequence
from math import prod
from typing import TYPE_CHECKING, TypeAlias

import numpy as np
from numpy.typing import ArrayLike, DTypeLike

from stencil import _native
from stencil._tiling import Tiling
from stencil.errors import BadInput
from stencil.fields import Messages, TiledField
from stencil.task import unmasked

if TYPE_CHECKING:
    from stencil.job import Job

Edges: TypeAlias = Iterable[tuple[int, int]]
"""Pairs `(source, reader)`."""


class Subset:
    """Some partitions, to launch `over`. `Job.subset` makes one."""

    def __init__(self, job: Job, partitions: Iterable[int]) -> None:
        self._handle = job._native.subset(list(partitions))


class Topology:
    """A grid or a graph."""

    _job: Job
    _handle: _native.Topology

    def messages(self, name: str, dtype: DTypeLike = np.float64) -> Messages:
        """Declares outboxes, for messages of any length between neighbours."""
        return Messages(self, name, dtype)


class Grid(Topology):
    """Cells, split into tiles that are the job's partitions. `Job.grid` makes one."""

    def __init__(
        self,
        job: Job,
        tiling: Tiling,
        halo: int,
        periodic: bool | Sequence[bool],
        corners: bool,
        mask: ArrayLike | None,
    ) -> None:
        self._job, self._tiling = job, tiling
        self.shape = tiling.shape
        """The number of cells on each axis."""
        self.tiles = tiling.tiles
        """The number of tiles on each axis."""
        self.halo = halo
        """How many cells deep halos are."""
        if halo < 0:
            raise BadInput(f"a halo cannot be {halo} cells deep")
        wraps = list(periodic) if isinstance(periodic, Iterable) else [periodic] * len(self.tiles)
        sea = self._sea_tiles(mask)
        self._check_against_job(sea)
        self._handle = job._native.grid(self.tiles, wraps, halo, corners, sea)
        job._tiles = max(job._tiles, len(sea))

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

    def _sea_tiles(self, mask: ArrayLike | None) -> list[bool]:
        if mask is None:
            return [True] * prod(self.tiles)
        sea = unmasked(mask, "a grid's mask").astype(bool)
        if sea.shape == self.shape:
            return [bool(sea[self.index(tile)].any()) for tile in range(prod(self.tiles))]
        if sea.shape != self.tiles:
            raise BadInput(f"the mask has shape {sea.shape}, not {self.shape} or {self.tiles}")
        return [bool(tile) for tile in sea.flat]

    @property
    def partitions(self) -> list[int]:
        """The tiles that are in the job. A tile's id is its row-major index."""
        count = prod(self.tiles)
        return [partition for partition in self._job.partitions if partition < count]

    def index(self, partition: int) -> tuple[slice, ...]:
        """A tile's place in a global array."""
        return self._tiling.index(partition)

    def field(
        self,
        name: str,
        initial: ArrayLike | None = None,
        *,
        dtype: DTypeLike | None = None,
        extra: Sequence[int] = (),
    ) -> TiledField:
        """Declares a global array, which is zero unless `initial` is given.

        `extra` adds trailing axes that are not split, such as depth. It and `dtype` are taken from
        `initial` if that is an array; the dtype is otherwise float64.
        """
        if initial is not None and np.ndim(initial) > 0:
            initial = unmasked(initial, f"`{name}`")
            dtype = dtype or (np.uint8 if initial.dtype == bool else initial.dtype)
            extra = extra or initial.shape[len(self.shape) :]
        field = TiledField(self, name, dtype or np.float64, tuple(extra))
        if initial is not None:
            field.upload(initial)
        return field


class Graph(Topology):
    """A directed graph of partitions. `Job.graph` makes one."""

    def __init__(self, job: Job, partitions: Iterable[int], edges: Edges) -> None:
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
