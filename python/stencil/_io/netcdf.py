"""The bytes of an output's NetCDF files, which have the classic format CDF-5.

Such a file is a header with the coordinates, and then records of one size. Readers see only as many
as a count in the header says. So a file is sound whenever its writer dies, which HDF5's are not.
The NetCDF library makes the header. It cannot write the records, since that happens in a thread,
while the script may be using the library.
"""

from __future__ import annotations

import json
import os
import tempfile
from collections.abc import Iterator, Sequence
from math import prod
from typing import Any, NamedTuple

import numpy as np

from stencil._io import cf, classic
from stencil._io.contents import Contents, NonFinite
from stencil._io.coordinates import is_text
from stencil.errors import BadInput
from stencil.task import Array

COUNT = slice(4, 12)
"""Where a file has its number of records."""
_LIKE_ITEMS = (*cf.FILL_NAMES, *cf.LIMIT_NAMES, "flag_values", "flag_masks")
"""The attributes that CF gives the type of their variable."""


class Piece(NamedTuple):
    """Some bytes of a record, and how far from its start they lie."""

    offset: int
    content: bytes | memoryview


class Template(NamedTuple):
    """What all the files of an output have in common."""

    header: bytes
    """A file with no records."""
    offsets: dict[str, int]
    """Where each variable begins in a record."""
    record_bytes: int

    @staticmethod
    def of(contents: Contents, store_id: str) -> Template:
        try:
            import netCDF4
        except ImportError:
            raise BadInput("NetCDF output needs netCDF4; install Stencil's `io` extra") from None
        with tempfile.TemporaryDirectory() as folder:
            path = os.path.join(folder, "header.nc")
            with netCDF4.Dataset(path, "w", format="NETCDF3_64BIT_DATA") as dataset:
                try:
                    _define(dataset, contents, store_id)
                except (AttributeError, OverflowError, RuntimeError, ValueError) as error:
                    raise BadInput(f"NetCDF cannot hold this output: {error}") from None
                sizes = classic.record_bytes(dataset)
                names = [*dataset.variables]
            with open(path, "rb") as file:
                starts = dict(zip(names, classic.starts(file), strict=True))
                first = min(starts[name] for name in sizes)
                header = os.pread(file.fileno(), first, 0).ljust(first, b"\0")
        return Template(header, {name: starts[name] - first for name in sizes}, sum(sizes.values()))

    def pieces(
        self, name: str, shape: Sequence[int], axis: int, start: int, band: Array
    ) -> Iterator[Piece]:
        """Where the items go of a variable of this `shape`, from `start` on along one axis."""
        levels, row = prod(shape[:axis]), prod(shape[axis + 1 :]) * band.itemsize
        length = min(band.shape[axis], shape[axis] - start) * row
        for level, items in enumerate(band.reshape(levels, -1).view(np.uint8)):
            offset = self.offsets[name] + (level * shape[axis] + start) * row
            yield Piece(offset, items[:length].data)


def encode(items: Array, fill_values: Sequence[Any] = ()) -> bytes:
    """Items as a file holds them. CDO takes NaN for missing only if that is the fill value."""
    stored = items.astype(items.dtype.newbyteorder(">"))
    if items.dtype.kind == "f" and fill_values:
        with np.errstate(over="ignore"):
            stored[np.isnan(items)] = fill_values[0]
    return stored.tobytes()


def _define(dataset: Any, contents: Contents, store_id: str) -> None:
    dataset.set_fill_off()
    # CDO warns if a field names `iteration` among its coordinates. xarray finds it here too.
    attrs = contents.attrs["/"] | {"coordinates": "iteration", "stencil_output": store_id}
    dataset.setncatts({key: _attribute(it) for key, it in attrs.items()})
    coords, metadata = {}, contents.metadata()
    # A resumed script may list its fields in another order, and must still make the same records.
    for name in sorted(metadata, key=lambda it: (it in contents.fields, it != "time", it)):
        dims, shape = [*contents.dims[name]], metadata[name]["shape"]
        dtype, attrs = metadata[name]["data_type"], dict(contents.attrs[name])
        if name in contents.coords:
            coords[name] = contents.coords[name]
            if is_text(coords[name]):
                coords[name] = np.strings.encode(coords[name])[..., None].view("S1")
                dims, shape, dtype = [*dims, f"{name}_length"], coords[name].shape, "S1"
                attrs["_Encoding"] = "utf-8"
        if named := [it for it in str(attrs.pop("coordinates", "")).split() if it != "iteration"]:
            attrs["coordinates"] = " ".join(named)
        if dtype == "bool":
            dtype, attrs["dtype"] = "int8", "bool"
        if name in contents.fields and dtype.startswith("float"):
            attrs.setdefault("_FillValue", np.ravel(attrs.get("missing_value", np.nan))[0])
        for key, value in attrs.items():
            is_typed = key in _LIKE_ITEMS
            value = cf.decode_zarr_fill_value(value, np.dtype(dtype)) if is_typed else value
            attrs[key] = np.asarray(value).astype(dtype) if is_typed else _attribute(value)
        for dim, length in zip(dims, shape, strict=True):
            if dim not in dataset.dimensions:
                dataset.createDimension(dim, length)
        variable = dataset.createVariable(
            name, dtype, dims, fill_value=attrs.pop("_FillValue", None)
        )
        variable.setncatts(attrs)
    dataset.set_auto_maskandscale(False)
    dataset.set_auto_chartostring(False)
    for name, values in coords.items():
        dataset[name][...] = values


def _attribute(value: Any) -> Any:
    """NetCDF has text and lists of numbers. Anything else is written as JSON."""
    items = value if isinstance(value, list) else [value]
    items = [float(it) if isinstance(it, NonFinite) else it for it in items]
    if items and all(type(it) in (int, float) for it in items):
        numbers = np.array(items, float if float in map(type, items) else np.int64)
        is_short = numbers.dtype.kind == "i" and abs(numbers).max() < 2**31
        return numbers.astype(np.int32) if is_short else numbers
    return value if isinstance(value, str) else json.dumps(value)
