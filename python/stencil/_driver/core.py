"""What fields and outputs need of jobs and grids. Those make them, so they cannot import those."""

from __future__ import annotations

import secrets
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import cached_property
from math import prod
from typing import Any, Self

import numpy as np

from stencil import _native
from stencil._driver import exported_land
from stencil._driver.notebook import Described, Follower
from stencil._io.axes import Axes
from stencil._io.contents import Contents
from stencil._io.manifest import digest
from stencil._io.tiling import Numberings, Tiling
from stencil._native import Cluster, Job
from stencil.errors import BadInput
from stencil.task import Array


class JobCore(Described):
    """The base of `Job`. Its fields, grids and outputs register here, and ask how far it is."""

    name: str
    launch: Callable[..., Any]
    _cluster: Cluster | None
    _native: Job
    _launcher: Any
    _recorder: Any
    """Follows the job in a run of `stencil run --check`, and is None otherwise."""
    _follower: Follower | None
    _fields: dict[str, Any]
    _grids: list[Any]
    _outputs: list[Any]
    _heirs: list[Any]
    """The outputs that take their stores over once the job has loaded its export."""
    _launch_count = 0
    _uploads: dict[str, int] | None = None
    """By field, a checksum of what has been uploaded, until the resumable loop begins."""
    _staggered_axes: frozenset[int] = frozenset()
    """The axes of its grids on which some field has faces."""

    @cached_property
    def _identity(self) -> str:
        """What its outputs know it by. No other job has it, except in another run of one check."""
        if (incarnation := self._native.incarnation()) is not None:
            return f"{incarnation:016x}"
        return digest(self._recorder.identity) if self._recorder else secrets.token_hex(8)

    @property
    def partitions(self) -> list[int]:
        """The ids of the partitions, in order."""
        return self._native.partitions()

    @property
    def iteration(self) -> int:
        """How many iterations the driver has ended. The workers may be far behind."""
        return self._native.iteration()

    @property
    def committed(self) -> int:
        """How many iterations every worker has finished. It never falls."""
        return self._native.progress()[0]

    @property
    def is_catching_up(self) -> bool:
        """Whether an earlier driver of this job got further than this one has yet."""
        return self._native.is_catching_up()

    def wait(self) -> None:
        """Waits until the workers have done everything so far."""
        self._native.wait_for_files()
        for output in self._outputs:
            output._on_waited()

    def end_iteration(self) -> None:
        """Ends an iteration, in a loop that does not use `steps`. Progress counts these."""
        self._native.end_iteration()
        if self._follower:
            self._follower.on_iteration()

    def _label_fields(self) -> None:
        """Tells exports of the axes of all fields. Call it when a grid may have learnt of some."""
        for field in self._fields.values():
            field._label()

    @contextmanager
    def _sharing_with(self, new: GridCore) -> Iterator[None]:
        """Surrounds the declaration of a grid and its partitions. No grid gains another's tiles."""
        present = set(self.partitions)
        added = set(range(prod(new.tiles))) - new._left_out - present
        for grid in self._grids:
            if removed := [it for it in added - grid._left_out if it < prod(grid.tiles)]:
                raise BadInput(
                    f"this needs partition {min(removed)}, which an edit has removed from an "
                    "earlier grid; declare both before the edit"
                )
        shapes = [grid.shape for grid in self._grids]
        if boxes := [*exported_land.boxes(self._native, shapes.count(new.shape), new.shape)]:
            new._require_land(boxes)
        yield
        self._grids.append(new)
        self._keep_land([*(added for _ in shapes), present], str(len(self._grids)))

    def _keep_land(self, foreign: list[set[int]], occasion: str) -> None:
        """Gives each grid the partitions that are in the job for another grid, mesh or graph."""
        shapes = [grid.shape for grid in self._grids]
        for at, grid in enumerate(self._grids):
            if shared := grid._left_out & foreign[at]:
                serial, nth = f"{at} of {occasion}", shapes[:at].count(grid.shape)
                exported_land.declare(self._native, serial, nth, grid._tiling, shared)
            grid._foreign |= shared
            for handle in (grid._handle, vars(grid).get("_neighbours", grid._handle)):
                grid._confine(handle)

    def _link_corners(self) -> None:
        """Lets tiles see which diagonal ones are gone, where that decides who counts a corner."""
        for grid in self._grids if len(self._staggered_axes) > 1 else ():
            if len(grid.partitions) + len(grid._always_land) < prod(grid.tiles):
                self._native.add_corners(grid._handle)

    def _edit(self, gone: Any, remove: Any, add: Any, new: Any, floods: bool = True) -> None:
        """Unless it `floods`, tiles of land stay land although their partitions are added."""
        if min((*remove, *add, *(min(edge[1:]) for edge in gone + new)), default=0) < 0:
            raise BadInput("the ids of partitions start at 0")
        land = (
            set() if floods else {it for grid in self._grids for it in add if it in grid._left_out}
        )
        wet = [it for it in add if it not in land]
        if dry := [tile for grid in self._grids for tile in wet if tile in grid._always_land]:
            raise BadInput(
                f"tile {dry[0]} is land on a grid with ghosts=True, which cannot be flooded; mark "
                "it as sea in the mask, and keep it out with job.edit(remove=...) until then"
            )
        if any(grid._is_mesh and it < prod(grid.tiles) for grid in self._grids for it in remove):
            raise BadInput("an edit cannot remove a part of a mesh; launch `over` a subset instead")
        for grid in self._grids:
            if grid._is_regridded and (edited := grid._among([*remove, *wet])):
                raise BadInput(
                    f"partition {edited[0]} is a tile of a grid that has a regridder, so no edit "
                    "can add or remove it; mark it as sea in the mask, and launch `over` a subset"
                )
        outputs = self._outputs if remove or add else []
        # A record is written by the tiles that it was taken from.
        for output in outputs:
            output._settle()
        self._native.edit(gone, remove, add, new)
        if land := land - {it for grid in self._grids for it in grid._foreign}:
            self._keep_land([land] * len(self._grids), f"a graph with {min(land)}")
        self._link_corners()
        for output in outputs:
            output._choose_writers()


class TopologyCore:
    """The base of grids and graphs, which is all that fields need of them."""

    _job: JobCore
    _handle: _native.Topology

    @cached_property
    def _neighbours(self) -> _native.Topology:
        """The topology through which messages and whole arrays go."""
        return self._handle


class GridCore(TopologyCore):
    """The base of `Grid`: where its tiles and its land are."""

    shape: tuple[int, ...]
    tiles: tuple[int, ...]
    field: Callable[..., Any]
    _field_type: Callable[..., Any]
    _tiling: Tiling
    _axes: Axes
    _periodic: tuple[bool, ...]
    _land: Array | None
    _is_mesh = False
    _is_regridded = False
    """Whether it is the source or the target of a regridder."""
    _left_out: frozenset[int] = frozenset()
    """The tiles that its mask has left out."""
    _foreign: frozenset[int] = frozenset()
    """Those of them whose partitions are in the job for another grid."""
    _always_land: frozenset[int]
    """The tiles that its mask has left out, and that would stay land if an edit added them."""

    @property
    def partitions(self) -> list[int]:
        """Its tiles that are in the job. A tile's id is its row-major index."""
        return self._among(self._job.partitions)

    def _among(self, partitions: list[int]) -> list[int]:
        count = prod(self.tiles)
        return [it for it in partitions if it < count and it not in self._foreign]

    def _require_land(self, boxes: list[tuple[slice, ...]]) -> None:
        """Fails if it has sea in these cells, for which the job's export holds no data."""
        land = np.zeros(self.shape, bool) if self._land is None else self._land.copy()
        for tile in self._left_out:
            land[self.index(tile)] = True
        for box in (it for it in boxes if not land[it].all()):
            cells = ", ".join(f"{it.start}:{it.stop}" for it in box)
            raise BadInput(
                f"this mask has sea in the cells [{cells}], which were a tile of land in the "
                "exported job, and would begin as zeros; keep them as land, or begin a new job "
                "with the fields that `stencil.open_checkpoint` gives"
            )

    def _confine(self, handle: _native.Topology) -> _native.Topology:
        """Keeps launches to its own partitions. `handle` is a topology with its tiles."""
        self._job._native.confine(handle, prod(self.tiles), [*self._foreign])
        return handle

    def index(self, partition: int) -> tuple[slice, ...]:
        """A tile's place in a global array."""
        if not 0 <= partition < prod(self.tiles):
            raise BadInput(f"a grid of {self.tiles} tiles has no tile {partition}")
        return self._tiling.index(partition)

    @property
    def _whole(self) -> object:
        """What the fields of one output must share: a grid, or a mesh."""
        return self

    def _tiling_of(self, fields: Any) -> Tiling | Numberings:
        """How the fields of one output are split."""
        return self._tiling

    def _describe_in(self, contents: Contents, fields: Any) -> None:
        """Adds to an output of these fields whatever readers need besides coordinates."""

    def _conflict(self, other: Self, does_reduce: bool, dims: set[str]) -> str | None:
        """Why one launch cannot take fields of both grids, and what to do about it.

        Both have fields with these `dims` there.
        """
        if difference := self._axes.conflict(other._axes, dims):
            return f"{difference}; declare the grids with their dims and coords in one order"
        lands = [grid._land for grid in (self, other) if grid._land is not None]
        if does_reduce and len(lands) == 2 and not np.array_equal(lands[0], lands[1]):
            return (
                "have different masks, so it is not known which land to leave out; write the "
                "terms to a field, and reduce that in a launch of its own"
            )
        if self.shape == other.shape:
            self._axes.join(other._axes, dims)
        return None
