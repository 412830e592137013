"""Regridders, which map the fields of one grid or mesh onto another's (`docs/coupling.md`).

The driver divides the weights among the target's partitions, and declares which cells each of those
reads from each of the source's. A call is then one launch, whose halos are those cells.
"""

from __future__ import annotations

import itertools
from collections.abc import Callable, Mapping
from contextlib import ExitStack
from functools import partial
from math import prod
from typing import TypeAlias

import numpy as np

from stencil._driver.core import GridCore, JobCore, TopologyCore
from stencil._driver.notebook import Described
from stencil._io.layout import Layout
from stencil._io.weights import Links, Side, Weights
from stencil.errors import BadInput
from stencil.fields import DERIVED, Field, LocalField, TiledField, Use
from stencil.meshes import Mesh
from stencil.task import WHOLE_TASK, Array, Task
from stencil.topologies import Grid

Points: TypeAlias = Grid | Mesh | TiledField
"""A grid's cells, a mesh's nodes, faces or edges, or the points at which a field lies."""


class Regridder(TopologyCore, Described):
    """Weights from one grid or mesh to another. `Job.regridder` makes one."""

    def __init__(
        self,
        job: JobCore,
        ends: tuple[Points, Points],
        path: str,
        fill: float | None,
        land: float | None,
        align: bool,
    ) -> None:
        weights, *sides = Weights.scan(path)
        with ExitStack() as learning:
            for grid in (getattr(it, "grid", it) for it in ends):
                if isinstance(grid, Grid):
                    learning.enter_context(grid._axes.undone_on_error())
            source, target = (_End(job, *it, align) for it in zip(ends, sides, strict=True))
            plan = _Plan(weights.links_to(target.numbers()), source, target)
            if land is None:
                plan.refuse_land(path)
        self._job, self._path, self._source, self._target = job, path, source, target
        self._keeps_gaps = fill is None
        self._options = self._keeps_gaps, *(0.0 if it is None else float(it) for it in (fill, land))
        tables = {partition: plan.table_for(partition) for partition in target.grid.partitions}
        self._handle = job._native.index_lists(plan.counts, plan.lists)
        names = (f"{DERIVED}weights {number}" for number in itertools.count())
        name = next(it for it in names if it not in job._fields)
        self._tables = LocalField(job, name, np.int64, None)
        self._tables.upload(tables)
        self._halos: dict[str, Use] = {}
        self._kernels: dict[object, Callable[..., None]] = {}
        source.grid._is_regridded = target.grid._is_regridded = True
        job._label_fields()

    def __call__(self, source: TiledField, target: TiledField | Use) -> None:
        """Has the workers map `source` onto `target`, level by level, and does not wait.

        `target` may also be given as `write(field)` or `out(field)`.
        """
        use = target if isinstance(target, Use) else Use(target, True, None)
        if not use.writes or use.through or use.is_padded:
            raise BadInput("a regridder writes to a field, to write(field) or to out(field)")
        read, written = self._source.checked(source), self._target.checked(use.field)
        if (levels := _levels(read._layout)) != _levels(written._layout):
            raise BadInput(
                f"the axes of `{read.name}` that are not split have the lengths {levels}, but "
                f"those of `{written.name}` have {_levels(written._layout)}"
            )
        if written.dtype.kind != "f":
            raise BadInput(f"a regridder gives floats, and `{written.name}` holds {written.dtype}")
        if use is not target and not self._keeps_gaps and written.name != read.name:
            use = use._replace(is_output=True)
        # Prepared launches are looked up by their arguments.
        halos = self._halos.setdefault(read.name, Use(_Listed(read), False, self))
        split = sum(1 << axis for axis in written._layout.split)
        kernel = self._kernel_for(read, written)
        self._job.launch(kernel, WHOLE_TASK, halos, self._tables, use, split, *self._options)

    def _kernel_for(self, read: TiledField, written: TiledField) -> Callable[..., None]:
        """`regrid`, with the levels put in the order of the target's."""
        if not (levels := _levels(read._layout)) or not read._dims:
            return regrid
        ours, theirs = read.grid._axes, written.grid._axes
        given, wanted = _level_dims(read), _level_dims(written) or _level_dims(read)
        if (key := (given, wanted, levels, len(ours.landmarks), theirs.dims)) not in self._kernels:
            what = f"the levels that were regridded from `{read.name}`"
            found = theirs.match_levels(wanted, ours.labels_along(given), what)
            order = None if found is None else found.take(np.arange(prod(levels)).reshape(levels))
            self._kernels[key] = regrid if order is None else partial(regrid, order=order.ravel())
        return self._kernels[key]

    def _facts(self) -> dict[str, object]:
        return {"weights": self._path, "source": self._source.shape, "target": self._target.shape}


class _Listed(Field):
    """A field of which a launch takes only the listed cells, so it need not run on its grid."""

    def __init__(self, field: TiledField) -> None:
        super().__init__(field._job, field.name, field.dtype)
        self._handle = field._handle


class _End:
    """The source or the target of a regridder, matched to its side of the file."""

    def __init__(self, job: JobCore, points: Points, side: Side, align: bool) -> None:
        if isinstance(points, Mesh):
            points = _location(points, side)
        if not isinstance(points, Grid | TiledField) or points._job is not job:
            raise BadInput(f"a regridder joins its job's grids, meshes or fields, not {points!r}")
        is_field = isinstance(points, TiledField)
        self.grid: GridCore = points.grid if isinstance(points, TiledField) else points
        self._kinds = _kinds(points._layout) if isinstance(points, TiledField) else ()
        self._kinds = self._kinds or ("cells",) * len(self.grid.shape)
        lengths = zip(self.grid.shape, self._kinds, strict=True)
        self.shape = tuple(cells + (kind == "faces") for cells, kind in lengths)
        self._layout = Layout(self.shape, self._kinds, self.grid._periodic, 0, False)
        self._what, axes = side.what, self.grid._axes if align else None
        given = f"the {'field' if is_field else 'one'} given for it"
        self._stored_shape, self._alignment = side.match(self.shape, axes, given, not is_field)

    def numbers(self) -> Array:
        """The number that the file gives to each point."""
        return self._alignment.take(np.arange(prod(self.shape)).reshape(self._stored_shape))

    def land(self) -> Array:
        """Whether each point, flattened, is land."""
        land = np.ones(self.shape, bool)
        for partition in self.grid.partitions:
            land[self.index(partition)] = False
        if self.grid._land is not None:
            land |= self._layout.land(self.grid._land)
        return land.ravel()

    def index(self, partition: int) -> tuple[slice, ...]:
        """A partition's place among the points."""
        return self._layout.index(self.grid.index(partition))

    def checked(self, field: object) -> TiledField:
        """Returns `field`, if it lies at these points."""
        if not isinstance(field, TiledField):
            raise BadInput(f"a regridder maps the fields of grids and meshes, not {field!r}")
        if field.grid is not self.grid or _kinds(field._layout) != self._kinds:
            raise BadInput(
                f"`{field.name}` does not lie at the points of {self._what}; a regridder takes "
                "the source's field first, and other points need weights of their own"
            )
        return field


class _Plan:
    """Divides the links among the target's partitions, and lists the cells that each one needs."""

    def __init__(self, links: Links, source: _End, target: _End) -> None:
        self._source, self._target = source, target
        self._is_land, self._is_target_land = source.land(), target.land()
        points = np.empty(prod(source.shape), np.int64)
        points[source.numbers().ravel()] = np.arange(points.size)
        kept = np.flatnonzero(~self._is_target_land[links.targets])
        kept = kept[np.argsort(links.targets[kept], kind="stable")]
        self._sources, self._factors = points[links.sources[kept]], links.factors[kept]
        terms = np.bincount(links.targets[kept], minlength=prod(target.shape))
        self._terms, self._ends = terms.reshape(target.shape), terms.cumsum().reshape(target.shape)

        self.counts = [0] * max(prod(source.grid.tiles), prod(target.grid.tiles))
        """How many of the source's points each partition holds."""
        self.lists: list[tuple[int, int, bytes]] = []
        """For the tables so far: each sender, its reader, and the points that it sends."""
        keys = np.empty(source.shape, np.int64)
        for partition in source.grid.partitions:
            shape = keys[index := source.index(partition)].shape
            self.counts[partition] = prod(shape)
            keys[index] = (partition << 32) + np.arange(prod(shape)).reshape(shape)
        self._keys = np.where(self._is_land, _LAND, keys.ravel())
        """Each source point's partition, and its place there. Halos arrive in this order."""

    def refuse_land(self, path: str) -> None:
        """Fails if some link leads from land to sea."""
        if (dry := np.flatnonzero(self._is_land[self._sources])).size:
            first = tuple(map(int, np.unravel_index(self._sources[dry[0]], self._source.shape)))
            raise BadInput(
                f"{dry.size} of the weights in {path} read the source's land, as at {first}; make "
                "them with its mask, or say what land counts as, with land=0"
            )

    def table_for(self, reader: int) -> Array:
        """The table that `regrid` takes in this partition. Its cells are added to `lists`."""
        index = self._target.index(reader)
        terms = self._terms[index].ravel()
        targets = np.repeat(np.arange(terms.size), terms)
        own = np.arange(targets.size) + (self._ends[index].ravel() - terms.cumsum())[targets]
        keys, sources = np.unique(self._keys[self._sources[own]], return_inverse=True)
        keys = keys[keys != _LAND]
        senders, starts = np.unique(keys >> 32, return_index=True)
        for sender, sent in zip(senders.tolist(), np.split(keys, starts)[1:], strict=True):
            self.lists.append((sender, reader, sent.astype(np.uint32).tobytes()))
        is_land = self._is_target_land.reshape(self._target.shape)[index].ravel()
        gaps, factors = np.flatnonzero((terms == 0) & ~is_land), self._factors[own].view(np.int64)
        return np.concatenate([[targets.size], targets, sources, factors, gaps])


_LAND = np.iinfo(np.int64).max
"""The key of all land. It comes last, as the value for land does in `regrid`."""


def regrid(
    _: Task,
    halos: Mapping[int, Array],
    table: Array,
    tile: Array,
    split: int,
    keeps_gaps: bool,
    fill: float,
    land: float,
    order: Array | None = None,
) -> None:
    """The kernel of every regridder. `split` has a bit for each axis of `tile` that is split.

    `order` has the source's level for each of the target's, unless they are in order.
    """
    tile = tile.transpose(sorted(range(tile.ndim), key=lambda axis: split >> axis & 1))
    shape, levels = tile.shape[-split.bit_count() :], prod(tile.shape[: -split.bit_count()])
    end = 1 + 3 * table[0]
    (targets, sources, factors), gaps = table[1:end].reshape(3, table[0]), table[end:]
    items = np.concatenate([*halos.values(), np.full(levels, land)]).reshape(-1, levels)
    items = items if order is None else items[:, order]
    links = Links(shape, targets, sources, factors.view(float))
    mapped = links.sums(np.ascontiguousarray(items.T))
    if keeps_gaps:
        # So does land, which may hold ghost cells.
        np.copyto(mapped, tile.reshape(levels, -1), where=links.unlinked())
    else:
        mapped[:, gaps] = fill
    tile[...] = mapped.reshape(tile.shape)


def _location(mesh: Mesh, side: Side) -> Grid:
    """The nodes, faces or edges of `mesh`, whichever `side` has as many of."""
    fitting = [
        on for on, count in mesh.counts.items() if side.shaped_like((count,)).shape == (count,)
    ]
    if len(fitting) != 1:
        raise BadInput(
            f"{side.what} has {f'shape {side.shape}' if side.shape else 'no stated shape'}, which "
            f"does not single out one of {mesh.counts}; give a field in place of the mesh"
        )
    return mesh._location(fitting[0])


def _kinds(layout: Layout) -> tuple[str, ...]:
    return tuple(layout.kinds[axis] for axis in layout.split)


def _level_dims(field: TiledField) -> tuple[str, ...]:
    return tuple(dim for axis, dim in enumerate(field._dims) if axis not in field._layout.split)


def _levels(layout: Layout) -> tuple[int, ...]:
    return tuple(length for axis, length in enumerate(layout.shape) if axis not in layout.split)
