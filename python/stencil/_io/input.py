"""Reads tiles from NumPy, Zarr and NetCDF files."""

import os
from collections.abc import Mapping
from copy import deepcopy
from itertools import combinations, pairwise
from math import fsum, prod
from typing import Any, NamedTuple

import numpy as np

from stencil import _native
from stencil._io import cf, recent
from stencil._io.axes import Alignment, Axes
from stencil._io.formats import Stored, open_variable
from stencil._io.layout import Layout
from stencil.errors import BadInput
from stencil.task import Array, Task

_COMPARED_ITEMS_MAX = 1 << 22
_SPAN_ITEMS_MAX = 1 << 21
"""A part of a mesh reads the spans of a file that have its rows, of up to so many items each."""


def record_number(at: Any) -> int:
    """`at` as an integer. It may be a whole float, as `seconds // 86400` is."""
    try:
        number = float(at)
    except (TypeError, ValueError):
        number = np.nan
    if not number.is_integer() or getattr(getattr(at, "dtype", None), "kind", "f") in "mM":
        raise BadInput(f"`at` is the number of a record, so it cannot be {at!r}")
    if number < 0:
        raise BadInput(f"records are counted from 0, so there is none at {at}")
    return int(number)


def check_dtype(field: str, dtype: np.dtype[Any], source: str, given: np.dtype[Any]) -> None:
    """Fails unless `given` fits in `dtype`."""
    if not np.can_cast(given, dtype, "safe"):
        raise BadInput(
            f"`{field}` holds {dtype}, but {source} is {given}, which would lose digits; "
            "convert it, or declare another dtype"
        )


def check_digits(field: str, dtype: np.dtype[Any], given: Array) -> None:
    """Fails if `dtype` would round an integer. NumPy calls int64 to float64 a safe cast."""
    if dtype.kind == "f" and given.dtype.kind in "iu" and given.itemsize == 8:
        large = given[(given > 2**53) | (given < -(2**53))]
        # Python compares its integers and floats exactly.
        rounded = large[large.astype(object) != large.astype(dtype).astype(object)]
        if rounded.size:
            raise BadInput(
                f"`{field}` holds {dtype}, which would round {rounded[0]}; "
                "convert it, or declare another dtype"
            )


class Target(NamedTuple):
    """The field that a file is read into."""

    name: str
    layout: Layout
    dtype: str
    dims: tuple[str, ...]


class _Layout(NamedTuple):
    """Where a field's items are in a file's array."""

    alignment: Alignment
    record_axis: int
    flat_axes: tuple[int, ...] = ()
    """The axes of length one that the field lacks."""

    def take(self, stored: Stored, box: tuple[slice, ...], at: int | None) -> Array:
        fixed = [(axis, 0) for axis in self.flat_axes]
        fixed += [] if at is None else [(self.record_axis, at)]
        return self.alignment.take(stored.items, box, fixed)

    def take_rows(
        self, stored: Stored, rows: Array, shape: tuple[int, ...], at: int | None
    ) -> Array:
        """The ascending `rows` of the field's first axis, which make an array of this `shape`."""
        items = np.empty(shape, stored.dtype)
        spans = rows // max(_SPAN_ITEMS_MAX // max(prod(shape[1:]), 1), 1)
        for start, stop in pairwise(np.flatnonzero(np.diff(spans, prepend=-1, append=-1))):
            span = slice(int(rows[start]), int(rows[stop - 1]) + 1)
            items[start:stop] = self.take(stored, (span,), at)[rows[start:stop] - span.start]
        return items


class Source:
    """An array in a file. Called as a kernel, it reads one tile."""

    def __init__(
        self,
        path: str,
        variable: str,
        target: Target,
        axes: Axes | None,
        layout: _Layout | None = None,
    ) -> None:
        self.__name__ = f"read {target.name}"
        self._path, self._variable, self._axes, self._layout = path, variable, axes, layout
        self._target = target
        self._field, self._shape, self._dtype = target.name, target.layout.shape, target.dtype
        self._what = f"`{variable}` in {path}"

    def __reduce__(self) -> tuple[Any, ...]:
        # Workers need the grid's axes only if the driver could not see the file.
        axes = self._axes if self._layout is None else None
        return Source, (self._path, self._variable, self._target, axes, self._layout)

    def check_here(self, at: int | None) -> tuple[str, ...]:
        """Fails at once on a mistake, if the driver can see the file. Workers check in any case.

        Returns the names of the field's axes, if the file gave any.
        """
        # The script may have replaced the file by one with another shape or order of axes.
        if os.path.exists(self._path):
            with open_variable(self._path, self._variable) as stored:
                self._layout = self.checked_layout(stored, at)
        return self._layout.alignment.dims if self._layout else ()

    def checked_layout(self, stored: Stored, at: int | None) -> _Layout:
        """Where the field's items are in the open file. Fails if that does not suit the field."""
        layout = self._lay_out(stored, self._axes, at)
        self._check(stored, layout, at)
        if np.dtype(self._dtype).kind == "f":
            # Attributes that cannot be decoded are refused before they can fail the job.
            cf.decode_items(np.zeros(1, stored.dtype), stored.attrs, self._what)
        return layout

    def compare_here(self, at: int | None, tiles: Mapping[int, Any], checksum: float) -> None:
        """Fails if the workers' `checksum` of these `tiles`, by partition, is not the driver's.

        Each machine may have a file of its own under the path. Large arrays are not read again.
        """
        if prod(self._shape) > _COMPARED_ITEMS_MAX or self._layout is None:
            return
        with open_variable(self._path, self._variable) as stored:
            whole = self._layout.take(stored, (), at)
        if checksum != fsum(_native.checksum(whole[i].tobytes(), p) for p, i in tiles.items()):
            raise BadInput(
                f"the workers read other values from {self._path} than the driver does; put the "
                "same file on every machine, and do not change it while it is being read"
            )

    def __call__(
        self, tile: Array, task: Task, record: int, rows: Array | None = None
    ) -> tuple[float, float]:
        """Returns checksums of the items as stored, and as unpacked. A mesh gives its `rows`.

        The job records them, so a replay that reads other values fails.
        """
        at = None if record < 0 else record
        opener = recent.open_items if self._layout else open_variable
        with opener(self._path, self._variable) as stored:
            layout = self._layout or self._lay_out(stored, deepcopy(self._axes), at)
            self._check(stored, layout, at)
            if rows is None:
                items = layout.take(stored, self._target.layout.index(task.index), at)
            else:
                items = layout.take_rows(stored, rows, tile.shape, at)
        typed = cf.decode_type(items, stored.attrs, self._what)
        if tile.dtype.kind == "f":
            tile[...] = cf.decode_items(items, stored.attrs, self._what)
            if typed.dtype.kind != "f":
                check_digits(self._field, tile.dtype, typed[~np.isnan(tile)])
        else:
            tile[...] = typed
        as_stored, as_unpacked = (
            _native.checksum(it.tobytes(), task.partition) for it in (items, tile)
        )
        return as_stored, as_unpacked

    def _lay_out(self, stored: Stored, axes: Axes | None, at: int | None) -> _Layout:
        count, axes = len(self._shape), axes if stored.dims else None
        own = self._target.dims or (axes.dims if axes else ())
        times = [dim for dim in stored.dims if "time" in dim.lower() and dim not in own]
        flat = self._flat_axes(stored, [*own, *(() if at is None else times[:1])], at)
        kept = [axis for axis in range(len(stored.shape)) if axis not in flat]
        record_axis = kept[0] if kept else 0
        if axes is None or len(kept) - count not in (0, 1):
            return _Layout(Alignment((), tuple(range(count)), (None,) * count), record_axis, flat)
        # Decoding the dates of a long series would take longer than reading one of its records.
        labels = stored.labels(self._what, times if len(kept) > count and len(times) == 1 else ())
        labels = labels.at({stored.dims[axis]: 0 for axis in flat})
        if len(kept) > count:
            shape = [stored.shape[axis] for axis in kept]
            records = (sorted(shape[:axis] + shape[axis + 1 :]) for axis in range(len(kept)))
            fitting = [axis for axis, it in enumerate(records) if it == sorted(self._shape)]
            record_axis = kept[axes.record_axis(labels, self._target.dims, fitting, self._what)]
            # A record beyond the last is refused afterwards.
            record = min(at or 0, stored.shape[record_axis] - 1)
            labels = labels.at({stored.dims[record_axis]: record})
        alignment = axes.align(labels, self._target.dims, self._what)
        axes.note_own(self._field, labels, alignment)
        return _Layout(alignment, record_axis, flat)

    def _flat_axes(self, stored: Stored, needed: list[str], at: int | None) -> tuple[int, ...]:
        """The axes of length one to leave out, so that the field's and the record's remain."""
        has_record = at is not None
        surplus = len(stored.shape) - len(self._shape) - has_record
        names = stored.dims or [""] * len(stored.shape)
        flat = [axis for axis, n in enumerate(stored.shape) if n == 1 and names[axis] not in needed]

        def rank(left_out: tuple[int, ...]) -> tuple[bool, bool]:
            """Records usually lie along the first axis, and the rest in the field's order."""
            rest = tuple(n for axis, n in enumerate(stored.shape) if axis not in left_out)
            return has_record and 0 in left_out, rest[has_record:] != self._shape

        return min(combinations(flat, min(max(surplus, 0), len(flat))), key=rank)

    def _check(self, stored: Stored, layout: _Layout, at: int | None) -> None:
        field, what, held = self._field, self._what, np.dtype(self._dtype)
        typed = cf.decode_type(np.zeros(1, stored.dtype), stored.attrs, what)
        check_dtype(field, held, what, typed.dtype)
        table = stored.attrs.get("stencil_numbers")
        if table and os.path.isdir(self._path) and stored.find(table):
            raise BadInput(
                f"{what} has a mesh's rows part after part, as exports do; upload the array that "
                "stencil.open_checkpoint gives"
            )
        if held.kind != "f" and cf.is_packed(stored.attrs):
            raise BadInput(f"`{field}` holds {held}, but {what} is packed; declare floats")

        def fits(*left_out: int) -> bool:
            rest = [n for axis, n in enumerate(stored.shape) if axis not in left_out]
            order = layout.alignment.order
            return len(rest) == len(order) and tuple(rest[axis] for axis in order) == self._shape

        has_records = fits(layout.record_axis, *layout.flat_axes)
        if not (fits(*layout.flat_axes) if at is None else has_records):
            advice = "; choose a record with at=" if has_records else ""
            raise BadInput(
                f"`{field}` has shape {self._shape}, but {what} has {stored.shape}{advice}"
            )
        if at is not None and at >= (records := stored.shape[layout.record_axis]):
            raise BadInput(f"{what} has {records} records, so there is none at {at}")
