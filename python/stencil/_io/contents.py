"""The arrays of an output, with their metadata and coordinates."""

from __future__ import annotations

import io
import json
import os
from collections.abc import Mapping, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np

from stencil._io import cf
from stencil._io.cf import Attributes, no_data
from stencil._io.coordinates import as_text, is_text
from stencil._io.disk import read_file
from stencil._io.manifest import ATTRIBUTE
from stencil._native import ZarrArray
from stencil.errors import BadInput
from stencil.task import Array

TIME_CHUNK = 1024


class NonFinite(str):
    """The word for a number that JSON lacks."""


def describe_array(
    shape: Sequence[int], chunk: Sequence[int], dtype: str, subchunk: Sequence[int] | None = None
) -> str:
    """What a `ZarrArray` is made from. With `subchunk`, it is sharded and compressed."""
    return json.dumps(
        {"shape": shape, "chunk_shape": chunk, "subchunk_shape": subchunk, "dtype": dtype}
    )


def encode(array: ZarrArray, items: Array) -> bytes:
    """The file of a chunk with these items."""
    return array.encode(items.ravel().view(np.uint8))


class Contents:
    """What a store holds besides its records."""

    def __init__(
        self, mean_start: float | None, attrs: Mapping[str, Attributes] | None = None
    ) -> None:
        """`attrs` has the user's attributes, by the name of an array, or `/` for the store's."""
        self.mean_start = mean_start
        """If its records are means, when the first begins."""
        self.given_start = ""
        """The same as text, if the script has said so."""
        self.arrays: dict[str, ZarrArray] = {}
        self.dims: dict[str, Sequence[str]] = {}
        self.attrs: dict[str, dict[str, Any]] = {}
        self._given = attrs or {}
        self.coords: dict[str, Array] = {}
        self.fields: list[str] = []
        self.levels: dict[str, dict[int, list[int]]] = {}
        """The indices that are kept, by field and axis, unless all are."""
        self.levels_digest: str | None = None
        """Stands for those if they are known only from a manifest."""
        self.fill_values: dict[str, tuple[Any, ...]] = {}
        """The values that stand for missing items in each field, as it holds them."""
        self._lengths: dict[str, int] = {}
        series = partial(describe_array, [0], [TIME_CHUNK])
        # CF requires a time axis to count from a date, so no other store claims to follow it.
        self.has_dates = " since " in str(self._given.get("time", {}).get("units"))
        root, time = {}, {"long_name": "time"}
        if self.has_dates:
            root, time = {"Conventions": "CF-1.11"}, {"standard_name": "time", "axis": "T"}
        self.attrs["/"] = _plain_attrs("/", {**root, **self._given.get("/", {})})
        self._add("time", series("float64"), ["time"], time)
        self._add("iteration", series("int64"), ["time"], {"long_name": "iterations ended"})
        if mean_start is not None:
            self.attrs["time"]["bounds"] = "time_bounds"
            bounds = describe_array([0, 2], [TIME_CHUNK, 2], "float64")
            self._add("time_bounds", bounds, ["time", "bounds"], {})

    @staticmethod
    def read(root: Path, group: Mapping[str, Any], names: Sequence[str]) -> Contents:
        """Those of the store at `root`, whose `group` has the metadata of the arrays `names`.

        A coordinate that cannot be read is left out, since a driver may be replacing it.
        """
        found = group["consolidated_metadata"]["metadata"]
        contents = Contents(0.0 if "time_bounds" in names else None)
        contents.attrs["/"] = {k: it for k, it in group["attributes"].items() if k != ATTRIBUTE}
        for name, it in ((name, found[name]) for name in names if name in found):
            shape, dtype, dims = it["shape"], it["data_type"], it.get("dimension_names") or []
            if "time" not in dims[:1]:
                kind = "uint8" if dtype == "string" else dtype
                array = ZarrArray(describe_array(shape, shape, kind))
                if (items := _read_coordinate(root / name, array, shape, dtype)) is None:
                    continue
                contents.arrays[name], contents.coords[name] = array, items
            elif name not in contents.arrays:
                shard = it["chunk_grid"]["configuration"]["chunk_shape"]
                chunk = it["codecs"][0].get("configuration", {}).get("chunk_shape")
                contents.arrays[name] = ZarrArray(
                    describe_array([0, *shape[1:]], shard, dtype, chunk)
                )
                contents.fields.append(name)
            contents.dims[name], contents.attrs[name] = dims, it.get("attributes", {})
        contents.has_dates = " since " in str(contents.attrs["time"].get("units"))
        return contents

    def add(
        self,
        name: str,
        description: str,
        dims: Sequence[str],
        attrs: Attributes,
        held: np.dtype[Any],
    ) -> None:
        """Adds a field that holds items of the type `held`."""
        if "time" in dims:
            raise BadInput(f"`{name}` has an axis `time`, which an output adds itself; rename it")
        (earlier,) = _plain_attrs(name, {"cell_methods": attrs.get("cell_methods", "")}).values()
        method = "time: point" if self.mean_start is None else "time: mean"
        methods = f"{str(earlier).removesuffix(method).strip()} {method}".lstrip()
        own = {"coordinates": "iteration", "cell_methods": methods}
        self._add(name, description, ["time", *dims], {"long_name": name, **attrs, **own}, held)
        self.fields.append(name)

    def add_coordinate(
        self, name: str, dims: Sequence[str], values: Array, attrs: Attributes
    ) -> None:
        """Adds numbers, times or names along some axes of the fields that have been added."""
        # The output does not hold the bounds of cells.
        attrs = {key: it for key, it in attrs.items() if key not in ("bounds", "coordinates")}
        if cf.is_time(values):
            numbers, units = cf.encode_times(values.ravel(), f"the coordinate `{name}`")
            values, attrs = numbers.reshape(values.shape), {**attrs, **units}
        self.coords[name] = (
            as_text(values) if is_text(values) else np.array(values, values.dtype.name, order="C")
        )
        # `ZarrArray` knows only numbers, so `metadata` and `coordinate_file` supply the rest.
        dtype = "uint8" if is_text(values) else values.dtype.name
        self._add(name, describe_array(values.shape, values.shape, dtype), dims, attrs)
        for field in self.fields if dims and name not in dims else ():
            is_chosen = "coordinates" in self._given.get(field, {})
            if {*dims} <= {*self.dims[field]} and not is_chosen:
                self.attrs[field]["coordinates"] += f" {name}"

    def coordinate_file(self, name: str) -> tuple[str, bytes]:
        """The key and the contents of a coordinate's only chunk."""
        array, values = self.arrays[name], self.coords[name]
        key = f"{name}/{array.key([0] * values.ndim)}"
        if not is_text(values):
            return key, encode(array, values)
        # Zarr's codec vlen-utf8 has the number of strings, and then each one after its length.
        texts = [str(it).encode() for it in values.flat]
        parts = (len(it).to_bytes(4, "little") + it for it in texts)
        return key, len(texts).to_bytes(4, "little") + b"".join(parts)

    def can_add(self, name: str) -> bool:
        """Whether a name is unused, suits a folder, and is not reserved by Zarr."""
        is_reserved = name in (*self.arrays, "", "zarr.json") or name.startswith((".", "__"))
        return not (is_reserved or {*name} & {*"/\\\0"})

    def metadata(self) -> dict[str, Any]:
        """That of each array, with no records."""
        found = {}
        for name, array in self.arrays.items():
            found[name] = json.loads(array.metadata(self.dims[name], json.dumps(self.attrs[name])))
            if name in self.coords and is_text(self.coords[name]):
                codec = {"name": "vlen-utf8", "configuration": {}}
                found[name] |= {"data_type": "string", "fill_value": "", "codecs": [codec]}
        return found

    def read_time(self, root: Path, name: str, record: int) -> Any:
        """A record's item of one of the time axes, in the store at `root`."""
        return self.read_time_chunk(root, name, record)[1][record % TIME_CHUNK]

    def read_time_chunk(self, root: Path, name: str, record: int) -> tuple[str, Array]:
        """The key and the items of the chunk of a time axis that has this record."""
        array, dtype = self.arrays[name], np.dtype("int64" if name == "iteration" else "float64")
        shape = (TIME_CHUNK, 2)[: len(self.dims[name])]
        key = f"{name}/{array.key([record // TIME_CHUNK, 0][: len(shape)])}"
        if (content := read_file(root / key)) is None:
            return key, np.full(shape, no_data(dtype), dtype)
        return key, np.frombuffer(array.decode(content), dtype).reshape(shape).copy()

    def _add(
        self,
        name: str,
        description: str,
        dims: Sequence[str],
        attrs: Attributes,
        held: np.dtype[Any] | None = None,
    ) -> None:
        if not self.can_add(name):
            raise BadInput(
                "an output's arrays need distinct names that suit a folder and do not begin with "
                f"two underscores, not {[*self.arrays, name]}"
            )
        for dim, length in zip(dims, json.loads(description)["shape"], strict=True):
            if self._lengths.setdefault(dim, length) != length:
                raise BadInput(f"the axis `{dim}` has two lengths in this output; rename one")
        self.arrays[name] = ZarrArray(description)
        written = np.dtype(json.loads(description)["dtype"])
        attrs, held = {**attrs, **self._given.get(name, {})}, written if held is None else held
        self.fill_values[name] = cf.fill_values(cf.describe_items(name, attrs, held, held))
        adapted = cf.describe_items(name, attrs, held, written)
        if "_FillValue" in adapted:
            adapted["_FillValue"] = cf.encode_zarr_fill_value(adapted["_FillValue"])
        self.dims[name], self.attrs[name] = dims, _plain_attrs(name, adapted)


def _read_coordinate(folder: Path, array: ZarrArray, shape: list[int], dtype: str) -> Array | None:
    """The items of what `Contents.coordinate_file` gave, unless that is missing or damaged."""
    content = read_file(folder / array.key([0] * len(shape))) or b""
    with suppress(BadInput, ValueError):
        if dtype != "string":
            return np.frombuffer(array.decode(content), dtype).reshape(shape)
        file = io.BytesIO(content[4:])
        lengths = (int.from_bytes(it, "little") for it in iter(partial(file.read, 4), b""))
        return np.array([file.read(it).decode() for it in lengths]).reshape(shape)
    return None


def _plain_attrs(name: str, attrs: Attributes) -> dict[str, Any]:
    """An array's attributes as JSON holds them. That has no NaN, so NaN becomes a word."""
    plain = {}
    for key, value in attrs.items():
        try:
            plain[str(key)] = json.loads(
                json.dumps(value, default=_plain), parse_constant=NonFinite
            )
        except (TypeError, ValueError) as error:
            raise BadInput(
                f"an output cannot hold the attribute `{key}` of `{name}`: {error}; make it text, "
                "a number or a list"
            ) from None
    return plain


def _plain(value: Any) -> Any:
    """Takes one step from a value that JSON lacks towards one that it has."""
    if isinstance(value, bytes):
        return value.decode()
    if isinstance(value, os.PathLike):
        return os.fspath(value)
    if isinstance(value, np.datetime64 | np.timedelta64):
        return str(value)
    if hasattr(value, "isoformat"):
        return value.isoformat()
    if isinstance(value, np.generic) and value.dtype.kind in "biuf":
        return float(value) if isinstance(value, np.floating) else value.item()
    if not isinstance(value, np.generic) and (
        hasattr(value, "__array__") or isinstance(value, range)
    ):
        array = np.asarray(value)
        return [*array] if array.ndim else array[()]
    raise TypeError(f"it has the type {type(value).__name__}")
