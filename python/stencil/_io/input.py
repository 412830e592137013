"""Reads tiles from NumPy, Zarr and NetCDF files."""

import base64
import os
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from copy import deepcopy
from functools import partial
from math import fsum, prod
from pathlib import Path
from typing import Any, NamedTuple, TypeAlias

import numpy as np

from stencil import _native
from stencil._io.axes import Alignment, Axes, Labels
from stencil._io.layout import Layout
from stencil.errors import BadInput
from stencil.task import Array, Task

_ReadLabels: TypeAlias = Callable[[], Labels | None]
_COMPARED_ITEMS_MAX = 1 << 22


def no_data(dtype: np.dtype[Any]) -> float:
    """What stands for land, and for missing items."""
    return np.nan if dtype.kind == "f" else 0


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

    def take(self, array: Any, box: tuple[slice, ...], at: int | None) -> Array:
        return self.alignment.take(array, box, None if at is None else (self.record_axis, at))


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
        self._found: tuple[tuple[int, ...], np.dtype[Any], dict[str, Any]] | None = None

    def __reduce__(self) -> tuple[Any, ...]:
        # Workers need the grid's axes only if the driver could not see the file.
        axes = self._axes if self._layout is None else None
        return Source, (self._path, self._variable, self._target, axes, self._layout)

    def check_here(self, at: int | None) -> tuple[str, ...]:
        """Fails at once on a mistake, if the driver can see the file. Workers check in any case.

        Returns the names of the field's axes, if the file gave any.
        """
        if at is not None and at < 0:
            raise BadInput(f"records are counted from 0, so there is none at {at}")
        # The script may have replaced the file by one with another shape or order of axes.
        if os.path.exists(self._path):
            with self._open() as (array, attributes, labels):
                self._layout = self._lay_out(array.shape, labels, self._axes)
                self._found = (array.shape, array.dtype, attributes)
        if self._found is None or self._layout is None:
            return ()
        self._check(*self._found, self._layout, at)
        return self._layout.alignment.dims

    def compare_here(self, at: int | None, tiles: Mapping[int, Any], checksum: float) -> None:
        """Fails if the workers' `checksum` of these `tiles`, by partition, is not the driver's.

        Each machine may have a file of its own under the path. Large arrays are not read again.
        """
        if prod(self._shape) > _COMPARED_ITEMS_MAX or self._layout is None:
            return
        with self._open() as (array, *_):
            whole = self._layout.take(array, (), at)
        if checksum != fsum(_native.checksum(whole[i].tobytes(), p) for p, i in tiles.items()):
            raise BadInput(
                f"the workers read other values from {self._path} than the driver does; put the "
                "same file on every machine, and do not change it while it is being read"
            )

    def __call__(self, tile: Array, task: Task, record: int) -> tuple[float, float]:
        """Returns checksums of the items as stored, and as unpacked.

        The job records them, so a replay that reads other values fails.
        """
        at = None if record < 0 else record
        with self._open() as (array, attributes, labels):
            layout = self._layout or self._lay_out(array.shape, labels, deepcopy(self._axes))
            self._check(array.shape, array.dtype, attributes, layout, at)
            stored = layout.take(array, self._target.layout.index(task.index), at)
        tile[...] = meant = stored.astype(_meant(stored.dtype, attributes), copy=False)
        if tile.dtype.kind == "f":
            _unpack(tile, stored, attributes)
            if meant.dtype.kind != "f":
                check_digits(self._field, tile.dtype, meant[~np.isnan(tile)])
        as_stored, as_unpacked = stored.tobytes(), tile.tobytes()
        return _native.checksum(as_stored, task.partition), _native.checksum(
            as_unpacked, task.partition
        )

    def _lay_out(
        self, stored: tuple[int, ...], read_labels: _ReadLabels, axes: Axes | None
    ) -> _Layout:
        count, stored_axes = len(self._shape), len(stored)
        labels = read_labels() if axes and stored_axes - count in (0, 1) else None
        if axes is None or labels is None:
            return _Layout(Alignment((), tuple(range(count)), (None,) * count), 0)
        dims, record_axis = list(labels.dims), 0
        what = f"`{self._variable}` in {self._path}"
        if stored_axes > count:
            records = (sorted(stored[:axis] + stored[axis + 1 :]) for axis in range(stored_axes))
            fitting = [axis for axis, it in enumerate(records) if it == sorted(self._shape)]
            record_axis = axes.record_axis(labels, self._target.dims, fitting, what)
            del dims[record_axis]
        return _Layout(
            axes.align(Labels(tuple(dims), labels.coords), self._target.dims, what), record_axis
        )

    def _check(
        self,
        shape: tuple[int, ...],
        dtype: np.dtype[Any],
        attributes: dict[str, Any],
        layout: _Layout,
        at: int | None,
    ) -> None:
        source, held = f"`{self._variable}` in {self._path}", np.dtype(self._dtype)
        check_dtype(self._field, held, source, _meant(dtype, attributes))
        packing = (attributes.get("scale_factor", 1), attributes.get("add_offset", 0))
        if held.kind != "f" and packing != (1, 0):
            raise BadInput(f"`{self._field}` holds {held}, but {source} is packed; declare floats")
        record = shape[: layout.record_axis] + shape[layout.record_axis + 1 :]

        def fits(stored: tuple[int, ...]) -> bool:
            order = layout.alignment.order
            return (
                len(stored) == len(order) and tuple(stored[axis] for axis in order) == self._shape
            )

        if not fits(shape if at is None else record):
            advice = "; choose a record with at=" if fits(record) else ""
            raise BadInput(
                f"`{self._field}` has shape {self._shape}, but {source} has {shape}{advice}"
            )
        if at is not None and at >= (records := shape[layout.record_axis]):
            raise BadInput(f"{source} has {records} records, so there is none at {at}")

    @contextmanager
    def _open(self) -> Iterator[tuple[Any, dict[str, Any], _ReadLabels]]:
        path = self._path
        try:
            if path.endswith(".npy"):
                yield np.load(path, mmap_mode="r"), {}, lambda: None
            elif os.path.isdir(path):
                import zarr

                found = zarr.open(path, mode="r")
                array = found if isinstance(found, zarr.Array) else self._pick(found)
                dims = getattr(array.metadata, "dimension_names", None)
                dims = dims or array.attrs.get("_ARRAY_DIMENSIONS")
                folder = path if array is found else os.path.join(path, self._variable)
                yield array, _zarr_attributes(array), partial(_zarr_labels, dims, folder)
            else:
                os.stat(path)
                import netCDF4

                with netCDF4.Dataset(path) as dataset:
                    dataset.set_auto_maskandscale(False)
                    variable = self._pick(dataset.variables)
                    # Unless a variable says otherwise, this stands for its missing floats.
                    is_float = np.dtype(variable.dtype).kind == "f"
                    default = {"_FillValue": netCDF4.default_fillvals["f8"]} if is_float else {}
                    labels = partial(_labels, variable.dimensions, dataset.variables, vars)
                    yield variable, default | vars(variable), labels
        except OSError as error:
            raise BadInput(f"cannot read {path} on {os.uname().nodename}: {error}") from None

    def _pick(self, variables: Any) -> Any:
        if self._variable not in variables:
            names = ", ".join(sorted(variables))
            raise BadInput(f"{self._path} has no variable `{self._variable}`, only {names}")
        return variables[self._variable]


def _labels(
    dims: Any, variables: Any, attributes_of: Callable[[Any], dict[str, Any]]
) -> Labels | None:
    """As in xarray, an axis's coordinates are the variable with its name, unpacked."""
    if not dims or None in dims:
        return None
    coords = {}
    for dim in (it for it in dims if it in variables and variables[it].ndim == 1):
        stored, attributes = np.asarray(variables[dim][:]), attributes_of(variables[dim])
        coords[dim] = stored.astype(_meant(stored.dtype, attributes))
        if "scale_factor" in attributes or "add_offset" in attributes:
            coords[dim] = coords[dim].astype(np.float64)
            _unpack(coords[dim], stored, attributes)
    return Labels(tuple(dims), coords)


def _zarr_labels(dims: Any, folder: str) -> Labels | None:
    """Those of the array in `folder`. Coordinates lie beside it, or in a group around that."""
    import zarr

    variables: dict[str, Any] = {}
    for parent in Path(os.path.abspath(folder)).parents:
        if not any((parent / name).is_file() for name in ("zarr.json", ".zgroup")):
            break
        group = zarr.open_group(parent, mode="r")
        for dim in dims or ():
            if dim and isinstance(found := group.get(dim), zarr.Array):
                variables.setdefault(dim, found)
    return _labels(dims, variables, _zarr_attributes)


def _zarr_attributes(array: Any) -> dict[str, Any]:
    attributes = dict(array.attrs)
    if array.metadata.zarr_format == 2 and "_ARRAY_DIMENSIONS" in attributes:
        # In Zarr v2, xarray keeps this in the array's own metadata.
        attributes.setdefault("_FillValue", array.fill_value)
    return attributes


def _meant(stored: np.dtype[Any], attributes: dict[str, Any]) -> np.dtype[Any]:
    """NetCDF 3 has only signed integers, so an attribute says when they are not meant to be."""
    kind = {"true": "u", "false": "i"}.get(str(attributes.get("_Unsigned")).lower())
    return np.dtype(f"{kind}{stored.itemsize}") if kind and stored.kind in "iu" else stored


def _unpack(tile: Array, stored: Array, attributes: dict[str, Any]) -> None:
    """Follows the CF conventions for packed and missing items, as xarray does."""
    if "scale_factor" in attributes:
        tile *= attributes["scale_factor"]
    if "add_offset" in attributes:
        tile += attributes["add_offset"]
    for name in ("_FillValue", "missing_value"):
        missing = attributes.get(name)
        if isinstance(missing, str):
            # In Zarr v3, xarray writes a float's bytes in base 64.
            missing = np.frombuffer(base64.b64decode(missing), "<f8")
        if missing is not None:
            # An attribute may have more digits, or another sign, than the items that it stands for.
            is_cast = stored.dtype.kind == "f" or "_Unsigned" in attributes
            missing = np.asarray(missing).astype(stored.dtype) if is_cast else missing
            tile[np.isin(stored, missing)] = np.nan
