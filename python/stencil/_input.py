"""Reads tiles from NumPy, Zarr and NetCDF files."""

import base64
import os
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from math import fsum, prod
from typing import Any

import numpy as np

from stencil import _native
from stencil.errors import BadInput
from stencil.task import Array, Task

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


class Source:
    """An array in a file. Called as a kernel, it reads one tile."""

    def __init__(self, path: str, variable: str, field: str, shape: tuple[int, ...], dtype: str):
        self.__name__ = f"read {field}"
        self._arguments = (path, variable, field, shape, dtype)
        self._path, self._variable, self._field, self._shape, self._dtype = self._arguments
        self._found: tuple[tuple[int, ...], np.dtype[Any], dict[str, Any]] | None = None

    def __reduce__(self) -> tuple[Any, ...]:
        return Source, self._arguments

    def check_here(self, at: int | None) -> None:
        """Fails at once on a mistake, if the driver can see the file. Workers check in any case."""
        if at is not None and at < 0:
            raise BadInput(f"records are counted from 0, so there is none at {at}")
        if self._found is None and os.path.exists(self._path):
            with self._open() as (array, attributes):
                self._found = (array.shape, array.dtype, attributes)
        if self._found is not None:
            self._check(*self._found, at)

    def compare_here(self, at: int | None, tiles: Mapping[int, Any], checksum: float) -> None:
        """Fails if the workers' `checksum` of these `tiles`, by partition, is not the driver's.

        Each machine may have a file of its own under the path. Large arrays are not read again.
        """
        if prod(self._shape) > _COMPARED_ITEMS_MAX or not os.path.exists(self._path):
            return
        with self._open() as (array, _):
            whole = np.asarray(array[... if at is None else at])
        if checksum != fsum(_native.checksum(whole[i].tobytes(), p) for p, i in tiles.items()):
            raise BadInput(
                f"the workers read other values from {self._path} than the driver does; put the "
                "same file on every machine, and do not change it while it is being read"
            )

    def __call__(self, tile: Array, task: Task, record: int) -> float:
        """Returns a checksum. The job records it, so a replay that reads other values fails."""
        at = None if record < 0 else record
        with self._open() as (array, attributes):
            self._check(array.shape, array.dtype, attributes, at)
            stored = np.asarray(array[task.index if at is None else (at, *task.index)])
        tile[...] = meant = stored.astype(_meant(stored.dtype, attributes), copy=False)
        if tile.dtype.kind == "f":
            _unpack(tile, stored, attributes)
            if meant.dtype.kind != "f":
                check_digits(self._field, tile.dtype, meant[~np.isnan(tile)])
        return _native.checksum(stored.tobytes(), task.partition)

    def _check(
        self,
        shape: tuple[int, ...],
        dtype: np.dtype[Any],
        attributes: dict[str, Any],
        at: int | None,
    ) -> None:
        source, held = f"`{self._variable}` in {self._path}", np.dtype(self._dtype)
        check_dtype(self._field, held, source, _meant(dtype, attributes))
        packing = (attributes.get("scale_factor", 1), attributes.get("add_offset", 0))
        if held.kind != "f" and packing != (1, 0):
            raise BadInput(f"`{self._field}` holds {held}, but {source} is packed; declare floats")
        if (shape if at is None else shape[1:]) != self._shape:
            advice = "; choose a record with at=" if shape[1:] == self._shape else ""
            raise BadInput(
                f"`{self._field}` has shape {self._shape}, but {source} has {shape}{advice}"
            )
        if at is not None and at >= shape[0]:
            raise BadInput(f"{source} has {shape[0]} records, so there is none at {at}")

    @contextmanager
    def _open(self) -> Iterator[tuple[Any, dict[str, Any]]]:
        path = self._path
        try:
            if path.endswith(".npy"):
                yield np.load(path, mmap_mode="r"), {}
            elif os.path.isdir(path):
                import zarr

                found = zarr.open(path, mode="r")
                array = found if isinstance(found, zarr.Array) else self._pick(found)
                yield array, _zarr_attributes(array)
            else:
                os.stat(path)
                import netCDF4

                with netCDF4.Dataset(path) as dataset:
                    dataset.set_auto_maskandscale(False)
                    variable = self._pick(dataset.variables)
                    # Unless a variable says otherwise, this stands for its missing floats.
                    is_float = np.dtype(variable.dtype).kind == "f"
                    default = {"_FillValue": netCDF4.default_fillvals["f8"]} if is_float else {}
                    yield variable, default | vars(variable)
        except OSError as error:
            raise BadInput(f"cannot read {path} on {os.uname().nodename}: {error}") from None

    def _pick(self, variables: Any) -> Any:
        if self._variable not in variables:
            names = ", ".join(sorted(variables))
            raise BadInput(f"{self._path} has no variable `{self._variable}`, only {names}")
        return variables[self._variable]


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
