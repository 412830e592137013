"""Who reads from whom."""

from __future__ import annotations

from collections.abc import Iterable, Mapping, Sequence
from functools import cached_property
from math import prod
from typing import Any, Literal, TypeAlias

import numpy as np
from numpy.typing import ArrayLike, DTypeLike

from stencil import _native
from stencil._driver import exported_land
from stencil._driver.core import GridCore, JobCore, TopologyCore
from stencil._driver.notebook import Described
from stencil._io import tables
from stencil._io.axes import Assumption, Axes
from stencil._io.cf import Time
from stencil._io.input import Target
from stencil._io.labels import Labels, attrs_of
from stencil._io.layout import Layout, shifted
from stencil._io.tiling import Tiling
from stencil.errors import BadInput
from stencil.fields import Messages, TiledField, contents
from stencil.forcing import FilePath, Forcing, Options
from stencil.task import Array, unmasked

Edges: TypeAlias = Iterable[tuple[int, int]]
"""Pairs `(source, reader)`."""


class Subset:
    """Some partitions, to launch `over`. `Job.subset` makes one."""

    def __init__(self, job: JobCore, partitions: Iterable[int]) -> None:
        self._handle = job._native.subset(list(partitions))


class Topology(TopologyCore, Described):
    """A grid or a graph."""

    def _facts(self) -> dict[str, object]:
        return {"partitions": len(self._job.partitions)}

    def messages(self, name: str, dtype: DTypeLike = np.float64) -> Messages:
        """Declares outboxes, for messages of any length between neighbours."""
        messages = Messages(self, name, dtype)
        self._label_messages(vars(self).get("_neighbours", self._handle))
        return messages

    def _label_messages(self, carrier: _native.Topology) -> None:
        """Tells exports, and their loader, the types of its messages and what carries them."""
        for it in self._job._fields.values():
            if isinstance(it, Messages) and it._topology is self:
                self._job._native.label(it._handle, [(it.dtype.name, str(carrier.number()))])


class Grid(Topology, GridCore):
    """Cells, split into tiles that are the job's partitions. `Job.grid` makes one."""

    _field_type = TiledField

    def __init__(
        self,
        job: JobCore,
        tiling: Tiling,
        halo: int,
        periodic: bool | Sequence[bool],
        fold: str | None,
        corners: bool,
        star: bool,
        mask: ArrayLike | None,
        ghosts: bool,
        axes: Axes,
        cost: ArrayLike | None,
    ) -> None:
        self._job, self._tiling, self._axes = job, tiling, axes
        self.shape = tiling.shape
        """The number of cells on each axis."""
        self.tiles = tiling.tiles
        """The number of tiles on each axis."""
        self.halo = halo
        """How many cells deep halos are, in fields that do not ask for less."""
        if halo < 0:
            raise BadInput(f"a halo cannot be {halo} cells deep")
        wraps = list(periodic) if isinstance(periodic, Iterable) else [periodic] * len(self.tiles)
        if corners and star:
            raise BadInput("a star stencil has no corners; give corners=True or star=True")
        self._periodic, self._fold, self._has_ghosts = tuple(wraps), fold, ghosts
        sea, self._land, inland = self._split_mask(mask)
        self._lacks_coast = not ghosts and (self._land is not None or not all(sea))
        self._left_out = frozenset(tile for tile, kept in enumerate(sea) if not kept)
        self._always_land = self._left_out if ghosts else frozenset()
        # The corners of margins come from diagonal tiles, whether or not those are neighbours.
        self._has_spare_diagonals = not (corners or star) and halo > 0 and len(self.tiles) > 1
        diagonals = corners or self._has_spare_diagonals
        land, inland_bytes = (None if it is None else it.tobytes() for it in (self._land, inland))
        tiles = (self.tiles, tiling.is_auto)
        if cost is None and self._land is not None and not job.partitions:
            # Most kernels skip land, but it still costs memory, halos and some of their time.
            cost = np.where(self._land, np.float32(0.25), np.float32(1))
        costs = None if cost is None else self._checked_costs(cost)
        with job._sharing_with(self):
            self._handle = job._native.grid(
                tiles, (wraps, fold), halo, diagonals, (sea, self.shape, land, inland_bytes)
            )
        if costs is not None:
            self._hint_costs(costs)

    @cached_property
    def _neighbours(self) -> _native.Topology:
        if self._has_spare_diagonals:
            twin = self._confine(self._job._native.without_corners(self._handle))
            self._label_messages(twin)
            return twin
        return self._handle

    def _facts(self) -> dict[str, object]:
        facts = {"shape": self.shape, "dims": self._axes.dims, "tiles": self.tiles}
        return facts | {"partitions": len(self.partitions), "halo": self.halo}

    def _split_mask(self, mask: ArrayLike | None) -> tuple[list[bool], Array | None, Array | None]:
        """Whether each tile is needed; the land, if there is any; and the part of it that holds
        no ghost cells, if the grid has those."""
        if mask is None:
            return [True] * prod(self.tiles), None, None
        given = unmasked(mask, "a grid's mask")
        if (labels := Labels.of(mask)) and given.size == prod(self.shape):
            given = self._axes.align(labels, (), "the mask").take(given)
        elif labels and len(labels.dims) == len(self._axes.dims):
            given = self._axes.align_tiles(labels, given)
        elif labels and given.shape == self.tiles:
            self._axes.assume(Assumption(Labels(labels.dims, {}), "the mask"))
        if given.dtype.kind == "f" and np.isnan(given).any():
            raise BadInput("the mask holds NaN, which counts as true; give ~np.isnan(...) instead")
        if given.shape not in (self.shape, self.tiles):
            raise BadInput(f"the mask has shape {given.shape}, not {self.shape} or {self.tiles}")
        if given.shape != self.shape:
            if self._has_ghosts:
                raise BadInput(f"with ghosts=True the mask needs an item for each of {self.shape}")
            return [bool(tile) for tile in given.flat], None, None
        land = ~given.astype(bool)
        if self._has_ghosts and land.any():
            # A cell's last face goes with the next cell. So ghost cells reach one further than
            # halos, and the tiles that are kept one further than ghost cells.
            inland, unused = (self._beyond(land, self.halo + further) for further in (1, 2))
            return [not unused[self.index(t)].all() for t in range(prod(self.tiles))], land, inland
        tiles = [land[self.index(tile)] for tile in range(prod(self.tiles))]
        sea = [not tile.all() for tile in tiles]
        for tile, has_sea in zip(tiles, sea, strict=True):
            # A tile that is left out now, and that an edit adds later, is flooded.
            tile &= has_sea
        return sea, land if land.any() else None, None

    def _beyond(self, land: Array, reach: int) -> Array:
        """The land that is more than `reach` cells from the sea."""
        if self._fold:
            # There may be sea just across the fold.
            land = np.vstack([land[:-2], np.zeros_like(land[-2:])])
        for axis, wraps in zip(range(land.ndim), self._periodic, strict=False):
            for _ in range(reach):
                before, after = (shifted(land, axis, by, wraps) for by in (-1, 1))
                land = before & land & after
        return land

    def _checked_costs(self, cost: ArrayLike) -> Array:
        if (labels := Labels.of(cost)) and np.size(cost) == prod(self.shape):
            cost = self._axes.align(labels, (), "`cost`").take(np.asarray(cost))
        given = np.ma.filled(np.ma.asarray(cost, dtype=np.float64), 0.0)
        if given.shape not in (self.shape, self.tiles):
            raise BadInput(f"`cost` has shape {given.shape}, not {self.shape} or {self.tiles}")
        return given

    def _hint_costs(self, given: Array) -> None:
        """Passes on the cost of each tile. Cells that are NaN, as land may be, count as nothing."""
        by_cell = given.shape == self.shape
        parts = ((p, given[self.index(p)] if by_cell else given.flat[p]) for p in self.partitions)
        self._job._native.hint_costs([(tile, float(np.nansum(part))) for tile, part in parts])

    def field(
        self,
        name: str,
        initial: ArrayLike | None = None,
        *,
        dtype: DTypeLike | None = None,
        extra: Sequence[int] = (),
        dims: Sequence[str] = (),
        staggered: str | int | Sequence[str | int] = (),
        point: Literal["T", "U", "V", "F"] = "T",
        vector: bool = False,
        halo: int | None = None,
        ghosts: bool | None = None,
        scratch: bool = False,
        coords: Mapping[str, ArrayLike] | None = None,
        attrs: Mapping[str, Any] | None = None,
    ) -> TiledField:
        """Declares a global array, which is zero unless `initial` is given.

        An xarray object is matched to the grid by its axes' names and their coordinates.

        Args:
            dtype: The type of its items: by default that of `initial`, or float64.
            extra: The lengths of its axes that are not split, such as depth, if `initial` does
                not show them. They have no margins, and come last unless `dims` says otherwise.
            dims: The names of all its axes. The grid's keep their order, and others go anywhere:
                `("depth", "lat", "lon")` is Fortran's `t(i, j, k)`.
            staggered: Axes of the grid, by name or number, on which it has an item for each face.
                It has one more there than there are cells, and so has every tile. Both tiles
                compute a face that they share, and reductions count it once.
            point: Where its items lie, if the grid has a fold and it is not `staggered`: at the
                centres of cells (T), on their east faces (U) or north faces (V), or on their
                north-east corners (F).
            vector: Whether it is a horizontal component, which changes sign across a fold.
            halo: How many cells deep its halos are, if that is less than the grid's.
            ghosts: Whether its margins beyond closed edges, and land near the coast, keep what
                kernels write there. Otherwise `halo` shows zeros. The default is the grid's.
            scratch: Whether it is work space, which checkpoints leave out. Its contents end with
                each iteration: the first launch to write it finds zeros, and reading it before
                that is refused.
            coords: The coordinates along its named axes that the grid lacks, such as depth.
            attrs: Its attributes, such as units, for `to_xarray` and output. They are added to
                those of `initial`.
        """
        attrs, coords = {**attrs_of(initial), **(attrs or {})}, coords or {}
        self._check_thickness(name)
        with self._axes.undone_on_error():
            self._axes.declared_dims[name] = {*coords}
            split, faces = self._positions(name, tuple(dims)), self._faces(name, staggered)
            has_levels = initial is not None and np.ndim(initial) > len(split)
            names = list(dims or (self._axes.dims if faces and not has_levels else ()))
            names = _with_faces(names, split, faces)
            if (labels := Labels.of(initial)) and initial is not None:
                own = tuple(names) or self._axes.staggered_dims(labels, faces)
                # The array is put in the order of `coords`. Their lengths are checked below.
                self._axes.add_coords({dim: np.size(it) for dim, it in coords.items()}, coords)
                alignment = self._axes.align(labels, own, f"the array for `{name}`", coords)
                self._axes.note_own(name, labels, alignment)
                initial, names = (
                    alignment.take(unmasked(initial, f"`{name}`")),
                    list(alignment.dims),
                )
            table = tables.check_order(self._axes, initial, tuple(dims), f"the table for `{name}`")
            if initial is not None and np.ndim(initial) > 0:
                initial = unmasked(initial, f"`{name}`")
                dtype = dtype or initial.dtype
                extra = extra or [n for axis, n in enumerate(initial.shape) if axis not in split]
            layout = self._lay_out(name, tuple(dims), extra, faces, point, vector, halo, ghosts)
            own_dims = tuple(names) if len(names) == len(layout.shape) else ()
            self._axes.add_coords(dict(zip(own_dims, layout.shape, strict=False)), coords)
            dtype = np.dtype(np.dtype(dtype or np.float64).name)
            if initial is not None:
                initial = contents(name, dtype, initial, layout.shape, may_not_fit=True)
            field = self._field_type(self, name, dtype, layout, own_dims, scratch)
            field.attrs = attrs
            self._axes.add_dims(own_dims)
        if faces:
            self._job._staggered_axes |= faces
            self._job._link_corners()
        if initial is not None:
            field.upload(initial)
            self._axes.note_upload(name, table, self._job._launch_count)
        self._job._label_fields() if labels or coords else field._label()
        return field

    def forcing(
        self,
        files: FilePath | Iterable[FilePath],
        name: str,
        *,
        variable: str | None = None,
        time_units: str | None = None,
        calendar: str | None = None,
        file_calendar: str | None = None,
        span: tuple[Time, Time] | None = None,
        period: Time | None = None,
        gap_max: Time | None = None,
        method: Literal["linear", "nearest", "previous"] = "linear",
        weights: FilePath | None = None,
        fill: float = np.nan,
        align: bool = True,
        dtype: DTypeLike = np.float64,
        extra: Sequence[int] = (),
        dims: Sequence[str] = (),
        staggered: str | int | Sequence[str | int] = (),
        point: Literal["T", "U", "V", "F"] = "T",
        vector: bool = False,
        halo: int | None = None,
    ) -> Forcing:
        """Declares a variable whose records lie in NetCDF files or Zarr stores. See `Forcing.at`.

        `files` is a path, a pattern such as `"u10_*.nc"`, or a list of those, in any order. Every
        machine must see them. Their axes and times are checked now. The arguments from `dtype` on
        describe the field that `at` returns, as they do in `field`.

        Args:
            variable: Its name in the files, if that is not `name`.
            time_units: What the script's times count, such as "seconds since 1958-01-01". By
                default they count what the files' do, if those agree.
            calendar: The model's CF calendar; by default the files'. Records keep their dates, and
                those whose dates it lacks are left out.
            file_calendar: That of files that name none. It is needed if their dates would differ
                between the standard calendar and the model's.
            span: The run's first and last time. Files that do not reach them are refused now.
            period: The time after which the records repeat, as those of a climatology do.
            gap_max: The longest time between two records; by default 1.5 times the usual one.
            method: Whether to interpolate in time, or to take the nearest or the previous record.
            weights: A file of ESMF or SCRIP weights, from the files' grid to this one.
            fill: What cells hold where the files or the weights give no value.
            align: Whether axes are matched by their names and coordinates, or else by position.
        """
        self._check_thickness(name)
        dims, faces = tuple(dims), self._faces(name, staggered)
        layout = self._lay_out(name, dims, extra, faces, point, vector, halo, ghosts=False)
        names = _with_faces(dims or (() if extra else self._axes.dims), layout.split, faces)
        target = Target(name, layout, np.dtype(dtype).name, tuple(names))
        times = time_units, calendar, file_calendar, span, period, gap_max, method
        options = Options(variable or name, *times, weights, fill, align)
        with self._axes.undone_on_error():
            return Forcing(self, files, target, options)

    def _lay_out(
        self,
        name: str,
        dims: tuple[str, ...],
        extra: Sequence[int],
        faces: set[int],
        point: str,
        vector: bool,
        halo: int | None,
        ghosts: bool | None,
    ) -> Layout:
        """Checks the options of a field, and returns where its items lie."""
        if boxes := [*exported_land.boxes_of(self._job._native, name, self.shape)]:
            self._require_land(boxes)
        split = self._positions(name, dims)
        if np.ndim(extra) != 1 or min(extra, default=0) < 0:
            raise BadInput(f"`extra` lists lengths, as in extra=(40,); `{name}` has {extra!r}")
        shape, kinds = list(extra), ["whole"] * len(extra)
        for axis, position in enumerate(split):
            shape.insert(position, self.shape[axis] + (axis in faces))
            kinds.insert(position, "faces" if axis in faces else "cells")
        if dims and len(dims) != len(shape):
            unsplit = [dim for dim in dims if dim not in self._axes.dims]
            raise BadInput(f"`{name}` needs a length for each of {unsplit}; give them in `extra`")
        halo = self.halo if halo is None else halo
        if np.ndim(halo) != 0 or not 0 <= halo <= self.halo:
            raise BadInput(
                f"the halo of `{name}` must be one depth from 0 to its grid's {self.halo}; "
                "give job.grid the deepest of its fields'"
            )
        ghosts = self._has_ghosts if ghosts is None else ghosts
        if self._lacks_coast and (ghosts or faces):
            raise BadInput(
                f"`{name}` has ghost cells or faces on the coast, which may lie in tiles that "
                "the mask has left out; declare job.grid(..., ghosts=True) to keep those"
            )
        if point not in ("T", "U", "V", "F"):
            raise BadInput(f'the `point` of `{name}` is "T", "U", "V" or "F", not {point!r}')
        return Layout(tuple(shape), tuple(kinds), self._periodic, halo, ghosts, point, vector)

    def _check_thickness(self, name: str) -> None:
        """A halo comes from the next tile alone, so no tile may be thinner than it."""
        for axis, (cells, tiles) in enumerate(zip(self.shape, self.tiles, strict=True)):
            if cells // tiles >= self.halo:
                continue
            which = f"`{self._axes.dims[axis]}`" if self._axes.dims else f"axis {axis}"
            remedy = f"use at most {cells // self.halo} tiles there"
            if cells < self.halo:
                remedy = (
                    f"give it at least {self.halo} cells, or leave it out of the grid and give it "
                    f"to the field with extra=({cells},)"
                )
            raise BadInput(
                f"the tiles of `{name}` would be thinner than their halo of {self.halo} along "
                f"{which}, whose length is {cells}; {remedy}"
            )

    def _positions(self, name: str, dims: tuple[str, ...]) -> list[int]:
        """Where each of its axes is, in a field with `dims`."""
        own = self._axes.dims
        if not dims:
            return list(range(len(self.shape)))
        if not own:
            raise BadInput(f"`{name}` names its axes, so its grid must: job.grid(..., dims=...)")
        if len(set(dims)) < len(dims) or tuple(dim for dim in dims if dim in own) != own:
            raise BadInput(
                f"`{name}` cannot have dims={dims}; give different names that include the grid's "
                f"{own}, in that order. Fortran sees them reversed"
            )
        return [dims.index(dim) for dim in own]

    def _faces(self, name: str, staggered: str | int | Sequence[str | int]) -> set[int]:
        """The numbers of the grid's axes that `staggered` names."""
        known = [*range(len(self.shape)), *self._axes.dims]
        given = [staggered] if isinstance(staggered, str | int) else list(staggered)
        if any(isinstance(axis, bool) or axis not in known for axis in given):
            raise BadInput(f"`{name}` can be staggered on the axes {known}, not on {staggered!r}")
        return {known.index(axis) % len(self.shape) for axis in given}


def _with_faces(dims: Sequence[str], split: Sequence[int], faces: set[int]) -> list[str]:
    """The names of a field's axes, of which those at `split` are the grid's."""
    staggered = {split[axis] for axis in faces}
    return [dim + "_face" * (axis in staggered) for axis, dim in enumerate(dims)]


class Graph(Topology):
    """A directed graph of partitions. `Job.graph` makes one."""

    def __init__(self, job: JobCore, partitions: Iterable[int], edges: Edges) -> None:
        self._job, self._handle = job, job._native.graph()
        added = sorted(set(partitions) - set(job.partitions))
        job._edit([], [], added, [(self._handle, *edge) for edge in edges], floods=False)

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


class Gather(Topology):
    """The links along which an output's records reach their writers."""

    def __init__(self, job: JobCore) -> None:
        self._job, self._handle = job, job._native.gather()

    def rewire(self, edges: set[tuple[int, int]]) -> None:
        """Gives it these pairs `(source, reader)`, and no others."""
        present = set(self._job._native.edges(self._handle))
        gone, new = sorted(present - edges), sorted(edges - present)
        if gone or new:
            cut, made = ([(self._handle, *edge) for edge in each] for each in (gone, new))
            self._job._native.edit(cut, [], [], made)
