"""Fields: the job's state, one piece in each partition."""

from __future__ import annotations

import itertools
import os
import zlib
from bisect import bisect_left
from collections.abc import Callable, Iterable, Mapping, Sequence
from copy import deepcopy
from dataclasses import dataclass
from math import prod
from types import EllipsisType
from typing import TYPE_CHECKING, Any, NamedTuple, NoReturn, TypeAlias, cast

import numpy as np
from numpy.typing import ArrayLike, DTypeLike

from stencil import _native
from stencil._driver import venue
from stencil._driver.core import GridCore, JobCore, TopologyCore
from stencil._driver.notebook import Described
from stencil._io import cf, input, tables
from stencil._io.labels import Labels
from stencil._io.layout import Layout
from stencil._lints import stalls
from stencil.errors import BadInput
from stencil.task import WHOLE_TASK, Array, List, converted, unmasked
from stencil.values import Value

if TYPE_CHECKING:
    import xarray

_DTYPES = ("bool", "uint8", "int32", "uint32", "int64", "uint64", "float32", "float64")
_Index: TypeAlias = int | slice | EllipsisType

DERIVED = "stencil derived: "
"""Begins the names of fields that follow from the partitions. A resumed job keeps its own."""
_UNASKED_BYTES_MAX = 256 << 20
"""The driver builds no more of a field's items until it knows that the job fits."""


class Use(NamedTuple):
    """How a launch uses a field. `write`, `out`, `halo` and `padded` make these."""

    field: Field
    writes: bool
    through: TopologyCore | None
    is_output: bool = False
    is_padded: bool = False


@dataclass(frozen=True)
class Adapted:
    """The user's `function`, called through one of ours: `adapter(function, *arguments)`."""

    adapter: Callable[..., Any]
    function: Callable[..., Any]

    def __call__(self, *arguments: Any) -> Any:
        return self.adapter(self.function, *arguments)


class Field(Described):
    """One mutable object in every partition. As an argument of a launch it is read-only."""

    _handle: _native.Field
    _topology: TopologyCore | None = None

    def __init__(self, job: JobCore, name: str, dtype: DTypeLike) -> None:
        self._job = job
        self.name = name
        """What messages and output call it."""
        self.dtype: np.dtype[Any] = np.dtype(np.dtype(dtype).name)
        """The type of its items."""
        if self.dtype.name not in _DTYPES:
            raise BadInput(f"`{name}` cannot hold {self.dtype}; use one of {', '.join(_DTYPES)}")

    def _register(self, handle: _native.Field) -> None:
        """Makes it one of the job's fields, once its declaration has been accepted."""
        self._handle = handle
        self._job._fields.setdefault(self.name, self)

    def _hear_refusal(self, items: int) -> None:
        """Call it before building so many items, since the leader may have refused the field."""
        if items * self.dtype.itemsize > _UNASKED_BYTES_MAX:
            self._job._native.wait_for_issued()

    def _note_upload(self, parts: Iterable[Any]) -> None:
        """Lets a resume say that the initial value, which it replaces, has been edited."""
        if (sums := self._job._uploads) is not None and not self.name.startswith(DERIVED):
            for part in parts:
                sums[self.name] = zlib.crc32(part, sums.get(self.name, 0))

    def _label(self) -> None:
        """Tells exports what is known of its axes."""

    def _facts(self) -> dict[str, object]:
        return {"name": self.name, "dtype": self.dtype.name, "shape": getattr(self, "shape", None)}

    def __reduce__(self) -> NoReturn:
        raise TypeError(f"it uses the field `{self.name}` from outside; pass it as an argument")

    def __array__(self, *_: object, **__: object) -> NoReturn:
        raise BadInput(f"`{self.name}` lies on the workers; fetch() it, or pass it to a launch")

    def _bind(self, launch: _native.Launch, use: Use) -> None:
        if use.is_output:
            launch.output(self._handle, use.is_padded)
        elif use.through is None:
            launch.field(self._handle, use.writes, use.is_padded, None)
        else:
            launch.halos(self._handle, use.through._neighbours, self.dtype.name)


class TiledField(Field):
    """One global array, split into a grid's tiles. `Grid.field` makes one."""

    def __init__(
        self,
        grid: GridCore,
        name: str,
        dtype: DTypeLike,
        layout: Layout,
        dims: tuple[str, ...] = (),
        scratch: bool = False,
    ) -> None:
        super().__init__(grid._job, name, dtype)
        self.grid = self._topology = grid
        """The grid that splits it."""
        self.shape = layout.shape
        """Its global shape."""
        self.halo = layout.halo
        """How many cells deep its halos are."""
        self.attrs: dict[str, Any] = {}
        """Its attributes, such as units, for `to_xarray` and output."""
        self._layout, self._dims = layout, dims
        names = dims or (self._dims_among(grid._axes.dims) if grid._axes.dims else ())
        self._register(self._declare((name, names, scratch)))
        self._sources: dict[tuple[str, str, bool], input.Source] = {}

    def _declare(self, named: tuple[str, Sequence[str], bool]) -> _native.Field:
        layout = self._layout
        is_on_far_face = layout.point in "VF", layout.point in "UF"
        axes = list(zip(layout.shape, layout.kinds, strict=True))
        margin = layout.halo, layout.has_ghosts, is_on_far_face, layout.is_vector
        return self._job._native.tiled(named, self.dtype.name, self.grid._handle, axes, margin)

    def _row_numbers(self) -> tuple[Field, ...]:
        """What a kernel needs besides its `Task`, to know its place in the global array."""
        return ()

    def _label(self) -> None:
        if (axes := self.grid._axes).dims:
            labels = [(dim, axes.order_along(dim)) for dim in self._dims_among(axes.dims)]
            self._job._native.label(self._handle, labels)

    def _facts(self) -> dict[str, object]:
        dims, size = self._dims or self.grid._axes.dims, prod(self.shape) * self.dtype.itemsize
        return super()._facts() | {"dims": dims, "tiles": self.grid.tiles, "bytes": size}

    def _bind(self, launch: _native.Launch, use: Use) -> None:
        if use.through is None:
            super()._bind(launch, use)
        else:
            launch.field(self._handle, use.writes, True, use.through._handle)

    def index(self, partition: int) -> tuple[slice, ...]:
        """A tile's place in the global array, on each of its axes."""
        return self._layout.index(self.grid.index(partition))

    def upload(self, values: ArrayLike) -> None:
        """Overwrites it with a global array, or with one number.

        This goes through the controllers' log. Use `read` or a kernel for more than a few
        hundred megabytes. An xarray object is matched to the grid by its axes' names and their
        coordinates.
        """
        grid, dims = self.grid, self._dims
        is_plain = type(values) is np.ndarray and values.dtype == self.dtype
        if any(cast(Array, values).strides) if is_plain else getattr(values, "ndim", 0):
            self._hear_refusal(prod(self.shape))
        with grid._axes.undone_on_error():
            if labels := Labels.of(values):
                alignment = grid._axes.align(labels, dims, f"the array for `{self.name}`")
                grid._axes.note_own(self.name, labels, alignment)
                values, dims = alignment.take(unmasked(values, f"`{self.name}`")), alignment.dims
            array = contents(self.name, self.dtype, values, self.shape)
            table = tables.check_order(grid._axes, values, dims, f"the table for `{self.name}`")
            self._job._native.upload(self._handle, self._pieces(array))
        grid._axes.note_upload(self.name, table, self._job._launch_count)
        self._note_upload(
            map(np.ascontiguousarray, [array if any(array.strides) else array.flat[:1]])
        )
        self._dims = dims
        if labels:
            self._job._label_fields()

    def _pieces(self, array: Array) -> list[tuple[int, bytes]]:
        """Each tile's bytes. Those of one number are built only once for each size of tile."""
        tiles = [(each, array[self.index(each)]) for each in self.grid.partitions]
        if any(array.strides):
            return [(each, tile.tobytes()) for each, tile in tiles]
        by_size = {tile.size: tile for _, tile in tiles}
        if sum(by_size) * array.itemsize > _UNASKED_BYTES_MAX:
            # The leader may have refused the field.
            self._job._native.wait()
        built = {size: tile.tobytes() for size, tile in by_size.items()}
        return [(each, built[tile.size]) for each, tile in tiles]

    def fetch(self, land: float | None = None) -> Array:
        """Waits for it, and returns the global array.

        Land, and tiles that are not in the job, hold `land`: by default NaN, or 0 for integers.
        """
        return self._fetch([range(length) for length in self.shape], land)

    def to_xarray(self) -> xarray.DataArray:
        """Waits for it, and returns the global array with its axes, coordinates and attributes."""
        import xarray

        axes = self.grid._axes
        dims = self._dims_among(axes.default_dims())
        coords = axes.coordinates_of({self.name: dims}, dict(zip(dims, self.shape, strict=True)))
        attrs = cf.describe_items(self.name, self.attrs, self.dtype, self.dtype)
        items = self.fetch(cf.no_data(self.dtype, cf.fill_values(attrs)))
        return xarray.DataArray(items, deepcopy(coords), dims, self.name, attrs)

    def _dims_among(self, grid_dims: Sequence[str]) -> list[str]:
        """The names of all its axes, if those of its grid have these."""
        split, unsplit = iter(grid_dims), (f"{self.name}_{nth}" for nth in itertools.count())
        names = []
        for kind, own in itertools.zip_longest(self._layout.kinds, self._dims):
            usual = next(unsplit) if kind == "whole" else next(split) + "_face" * (kind == "faces")
            names.append(usual if kind == "cells" else own or usual)
        return names

    def __getitem__(self, key: _Index | tuple[_Index, ...]) -> Any:
        """Waits for it, and returns `fetch()[key]`. Only those items leave the workers."""
        keys = list(key) if isinstance(key, tuple) else [key]
        if not all(map(_is_basic_index, keys)):
            raise BadInput(f"`{self.name}` takes integers, slices and `...`; fetch() it for others")
        # NumPy checks their number and their bounds.
        np.broadcast_to(0, self.shape)[key]
        at = keys.index(...) if ... in keys else len(keys)
        keys[at : at + 1] = [slice(None)] * (len(self.shape) - len(keys) + (... in keys))
        wanted, order = [], []
        for length, index in zip(self.shape, cast("list[int | slice]", keys), strict=True):
            items = range(length)[index]
            items = items if isinstance(items, range) else range(items, items + 1)
            direction = 1 if items.step > 0 else -1
            wanted.append(items[::direction])
            order.append(slice(None, None, direction) if isinstance(index, slice) else 0)
        return self._fetch(wanted, None)[tuple(order)]

    # Python would otherwise iterate over it with a fetch for each row.
    __iter__ = None

    def _fetch(self, wanted: Sequence[range], land: float | None) -> Array:
        """The items with these ascending indices on each axis."""
        land = cf.no_data(self.dtype) if land is None else land
        shape, grid = [len(items) for items in wanted], self.grid
        near = grid._tiling.near([wanted[axis] for axis in self._layout.split])
        present = self._job.partitions
        places = (bisect_left(present, it) for it in near)
        tiles = [it for it, at in zip(near, places, strict=True) if it in present[at : at + 1]]
        has_gaps = len(tiles := grid._among(tiles)) < len(near)
        whole = np.full(shape, land, self.dtype) if has_gaps else np.empty(shape, self.dtype)
        parts = {}
        for partition in tiles:
            spans = zip(wanted, self.index(partition), strict=True)
            box = (slice(bisect_left(it, s.start), bisect_left(it, s.stop)) for it, s in spans)
            if (part := whole[tuple(box)]).size:
                parts[partition] = part
        indices = [
            (it.start, it.stop, it.step) for it in wanted if 0 < whole.size < prod(self.shape)
        ]
        stalls.note(self._job._native, stalls.AS_A_FETCH)
        pieces = self._job._native.fetch(self._handle, [*parts], indices)
        for partition, data in pieces:
            parts[partition][...] = np.frombuffer(data, self.dtype).reshape(parts[partition].shape)
        for partition, data in pieces if "faces" in self._layout.kinds else ():
            if parts[partition].tobytes() != data:
                raise BadInput(
                    f"tile {partition} and the next hold different values of `{self.name}` on the "
                    "faces between them; a kernel must compute all of its tile's faces"
                )
        if grid._land is not None and whole.size:
            index = tuple(slice(it.start, it.stop, it.step) for it in wanted)
            np.putmask(whole, self._layout.land(grid._land)[index], land)
        return whole

    def read(
        self,
        path: str | os.PathLike[str],
        variable: str | None = None,
        *,
        at: float | None = None,
        align: bool = True,
    ) -> None:
        """Has each worker read its own tiles from a `.npy` file, a Zarr store or a NetCDF file.

        `variable` names the array, as in `"sst"` or `"group/sst"`, and is this field's name by
        default. With `at`, the array has one more axis, such as time, and that record is read. Any
        further axes must have length one. Packed and missing items are decoded by xarray. Every
        machine must see the file under this path.

        This waits until the tiles are read. The file may not change until the job has ended, since
        a rollback may read it again.

        Named axes are matched to the grid's, and put in the order of its coordinates. With
        `align=False` they are taken as they are stored.
        """
        at = None if at is None else input.record_number(at)
        where = (venue.resolve(path), variable or self.name, align)
        axes, job = self.grid._axes, self._job
        if (source := self._sources.get(where)) is None:
            target = input.Target(self.name, self._layout, self.dtype.name, self._dims)
            source = input.Source(*where[:2], target, axes if align else None)
        with axes.undone_on_error():
            self._dims = source.check_here(at) or self._dims
        if where not in self._sources:
            job._label_fields()
        self._sources[where] = source
        record = -1 if at is None else at
        checksum, _ = job.launch(
            source,
            Use(self, True, None),
            WHOLE_TASK,
            record,
            *self._row_numbers(),
            reduce=("sum", "sum"),
        )
        if not job._native.is_in_loop():
            is_news = not job.is_catching_up
            total = float(job._native.read(checksum._handle)[0])
            if is_news:
                tiles = {each: self.index(each) for each in self.grid.partitions}
                source.compare_here(at, tiles, total)

    def map_overlap(self, function: Callable[..., Array], *arguments: Any) -> None:
        """Replaces each tile by `function(padded_tile, *arguments)`.

        The result has the tile's shape, or else the padded shape, and is then trimmed.
        """
        split = sum(1 << axis for axis in self._layout.split)
        kernel, use = Adapted(_map_overlap, function), Use(self, True, self.grid)
        self._job.launch(kernel, self.halo, split, use, *arguments)

    def sum(self) -> Value:
        """The exact sum of its items at sea, as a `Value`. A sum of floats is rounded once."""
        return cast(Value, self._job.launch(items, self, reduce="sum"))

    def min(self) -> Value:
        """Its least item, as a `Value`."""
        return cast(Value, self._job.launch(items, self, reduce="min"))

    def max(self) -> Value:
        """Its greatest item, as a `Value`."""
        return cast(Value, self._job.launch(items, self, reduce="max"))


class LocalField(Field):
    """An array or a list in each partition. `Job.array` and `Job.list` make one."""

    def __init__(
        self,
        job: JobCore,
        name: str,
        dtype: DTypeLike,
        shape: tuple[int, ...] | None,
        scratch: bool = False,
    ):
        super().__init__(job, name, dtype)
        self.shape = shape
        """Its shape in each partition; None for a list."""
        self._register(job._native.local((name, (), scratch), self.dtype.name, shape))

    def upload(self, pieces: Mapping[int, ArrayLike] | Sequence[ArrayLike] | Array) -> None:
        """Overwrites it: from a dict by partition, or from a piece for each one in order."""
        if not isinstance(pieces, Mapping):
            partitions = self._job.partitions
            if len(pieces) != len(partitions):
                count = f"{len(pieces)} pieces for {len(partitions)} partitions"
                raise BadInput(f"`{self.name}` was given {count}")
            pieces = dict(zip(partitions, tables.rows(pieces, partitions, self.name), strict=True))
        if self.shape is not None:
            tables.check_alike(pieces, self.name)
        self._hear_refusal(len(pieces) * prod(self.shape or ()))
        data = [
            (at, contents(self.name, self.dtype, pieces[at], self.shape).tobytes())
            for at in sorted(pieces)
        ]
        self._job._native.upload(self._handle, data)
        self._note_upload(it for _, it in data)

    def fetch(self, partitions: Iterable[int] | None = None) -> dict[int, Array]:
        """Waits for it, and returns its pieces by partition, in order."""
        wanted = None if partitions is None else sorted(set(partitions))
        shape = (-1,) if self.shape is None else self.shape
        stalls.note(self._job._native, stalls.AS_A_FETCH)
        pieces = self._job._native.fetch(self._handle, wanted, [])
        return {at: np.frombuffer(data, self.dtype).reshape(shape).copy() for at, data in pieces}


class Messages(Field):
    """An outbox in each partition. Send with `write`, and receive with `halo`."""

    _topology: TopologyCore

    def __init__(self, topology: TopologyCore, name: str, dtype: DTypeLike) -> None:
        super().__init__(topology._job, name, dtype)
        self._topology = topology
        self._register(self._job._native.messages(name))

    def _bind(self, launch: _native.Launch, use: Use) -> None:
        if use.writes:
            launch.outbox(self._handle, self._topology._neighbours, self.dtype.name)
        elif use.through is None:
            raise BadInput(f"send `{self.name}` with write(), or receive it with halo()")
        elif use.through is not self._topology:
            raise BadInput(
                f"`{self.name}` travels only along the edges of the grid or graph that declared "
                f"it; receive it with halo({self.name})"
            )
        else:
            super()._bind(launch, use)


def contents(
    name: str,
    dtype: np.dtype[Any],
    values: ArrayLike,
    shape: tuple[int, ...] | None,
    may_not_fit: bool = False,
) -> Array:
    """`values` as the items of a field of this `shape`, or of a list.

    If the field may not fit, a large array's items are left for its upload to check and convert.
    """
    # A plain number has no dtype of its own.
    is_number = type(values) is int or (type(values) is float and dtype.kind == "f")
    array = np.asarray(values, dtype) if is_number else unmasked(values, f"`{name}`")
    if type(values) is int:
        input.check_digits(name, dtype, np.asarray(values))
    if array.size:
        input.check_dtype(name, dtype, "what it was given", array.dtype)
    is_left = may_not_fit and array.size * dtype.itemsize > _UNASKED_BYTES_MAX
    if array.size and not is_left:
        input.check_digits(name, dtype, array)
    if shape is not None and array.ndim == 0:
        array = np.broadcast_to(array.astype(dtype), shape)
    if array.shape != (shape if shape is not None else (array.size,)):
        wanted = "one axis" if shape is None else f"shape {shape}"
        raise BadInput(f"`{name}` has {wanted}, but was given shape {array.shape}")
    return array if is_left else array.astype(dtype, copy=False)


def _is_basic_index(key: object) -> bool:
    return isinstance(key, int | np.integer | slice | EllipsisType) and not isinstance(key, bool)


def items(tile: Array) -> Array:
    """The kernel that contributes every item of a tile."""
    return tile


def swap(first: Any, second: Any) -> None:
    """The kernel that exchanges the contents of two arrays, or of two lists."""
    if isinstance(first, List):
        first.items, second.items = second.items.copy(), first.items.copy()
    else:
        first[...], second[...] = second.copy(), first.copy()


def _map_overlap(
    function: Callable[..., Array], width: int, split: int, padded: Array, *arguments: Any
) -> None:
    """`split` has a bit for each axis that has a margin."""
    inner = slice(width, -width or None)
    interior = tuple(inner if split >> axis & 1 else slice(None) for axis in range(padded.ndim))
    tile = padded[interior]
    padded.flags.writeable = False
    result = function(padded, *arguments)
    shape = getattr(result, "shape", None)
    if shape != tile.shape and shape != padded.shape:
        raise BadInput(f"it returned shape {shape}, not {tile.shape} or, padded, {padded.shape}")
    inside = result if shape == tile.shape else result[interior]
    tile[...] = converted(inside, tile.dtype, "a field")
