"""Opens a variable in a NumPy, Zarr or NetCDF file, with its items as they are stored.

`xarray.open_dataset` would load every index in the file for each tile, and cannot open a Zarr array
that has no names for its axes.
"""

from __future__ import annotations

import json
import os
import unicodedata
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from stencil._io import cf, classic
from stencil._io.coordinates import geographic_attrs, geographic_kind
from stencil._io.labels import OF_A_NEIGHBOUR, Coordinate, Labels
from stencil.errors import BadInput
from stencil.task import Array


class Stored(NamedTuple):
    """A variable in an open file."""

    items: Any
    """Indexing it reads the file. Arrays of indices apply to each axis separately."""
    shape: tuple[int, ...]
    dtype: np.dtype[Any]
    attrs: cf.Attributes
    dims: tuple[str, ...] = ()
    """The names of its axes, unless some have none."""
    find: Callable[[str], Stored | None] = lambda _: None
    """Returns the variable of a given name that lies beside it, or in a group around it."""
    attrs_around: Callable[[], Iterable[cf.Attributes]] = tuple
    """Returns the attributes of its group, and of the variables in that."""

    def labels(self, what: str, unused: Collection[str]) -> Labels:
        """The labels that xarray would give it, without the coordinates of the `unused` axes."""
        coords, attrs, auxiliary = {}, {}, []
        named = [*self.dims, *_named_in([self.attrs])]
        # Beside its own, these would be the places of other points, as in a staggered model's file.
        own = {*self._places(named).values()}
        others = [] if len(own) == 2 else _named_in(self.attrs_around())
        # A path would lead from the other variable's group.
        around = self._places(it for it in others if "/" not in it)
        borrowed = {name: kind for name, kind in around.items() if kind not in own}
        are_rivals = len({*borrowed.values()}) < len(borrowed)
        for name in dict.fromkeys([*named, *borrowed]):
            if name in unused or (found := self.find(name)) is None:
                continue
            dims, its = found.dims or (name,), f"the coordinate `{name}` of {what}"
            if found.dtype == "S1":
                # Text has one more axis, for its characters.
                dims = dims[:-1]
            if dims == (name,) and name in self.dims:
                stored = np.asarray(found.items[:])
                coords[name], attrs[name] = cf.decode_coordinate(stored, found.attrs, its)
            elif dims and {*dims} <= {*self.dims} and all(found.shape):
                _, remaining = found._decode(its, [np.arange(1)] * len(dims))
                shape, read = found.shape[: len(dims)], partial(found._read, its)
                if are_rivals and name in borrowed:
                    name, remaining = name + OF_A_NEIGHBOUR, geographic_attrs(name, remaining)
                auxiliary.append(Coordinate(name, dims, shape, remaining, read))
        return Labels(self.dims, coords, attrs, auxiliary)

    def _places(self, names: Iterable[str]) -> dict[str, str]:
        """The kinds of those that are latitudes or longitudes along its axes."""
        places = {}
        for name in names:
            found = self.find(name)
            if not found or found.dtype.kind not in "iuf" or len({*found.dims}) != len(found.dims):
                continue
            kind = geographic_kind(name, found.attrs)
            if kind and {*(found.dims or (name,))} <= {*self.dims}:
                places[name] = kind
        return places

    def _decode(self, what: str, indices: Sequence[Array]) -> tuple[Array, cf.Attributes]:
        return cf.decode_coordinate(np.asarray(self.items[tuple(indices)]), self.attrs, what)

    def _read(self, what: str, indices: Sequence[Array]) -> Array:
        return self._decode(what, indices)[0]


def _named_in(every: Iterable[cf.Attributes]) -> list[str]:
    return [*dict.fromkeys(name for it in every for name in str(it.get("coordinates", "")).split())]


@contextmanager
def open_variable(path: str, name: str, *other_names: str) -> Iterator[Stored]:
    """`name` may lead through groups, as in `observed/sst`. A file of one array ignores it.

    A NetCDF file may have the variable under one of the `other_names` instead.
    """
    try:
        if path.lower().endswith(".npy"):
            yield _open_npy(path)
        elif os.path.isdir(path):
            yield _open_zarr(path, name)
        else:
            size = os.stat(path).st_size
            import netCDF4

            with netCDF4.Dataset(path) as dataset:
                variables = dict(_netcdf_variables(dataset))
                # The NetCDF library composes the accents in names.
                names = name, unicodedata.normalize("NFC", name), *other_names
                name = next((it for it in names if it in variables), name)
                if name.lstrip("/") not in variables:
                    raise _no_variable(path, name, variables)
                if dataset.disk_format == "NETCDF3":
                    needed = classic.needed_bytes(path, dataset)
                    if size < needed:
                        raise OSError(f"it is cut short, with {size} of {needed} bytes")
                yield _from_netcdf(variables[name.lstrip("/")])
    except OSError as error:
        raise BadInput(f"cannot read {path} on {os.uname().nodename}: {error}") from None


def _open_npy(path: str) -> Stored:
    try:
        array = np.lib.format.open_memmap(path, mode="r")
    except ValueError as error:
        raise OSError(f"it is cut short, or no array of numbers from np.save ({error})") from None
    return Stored(array, array.shape, array.dtype, {})


def _no_variable(path: str, name: str, names: Collection[str]) -> BadInput:
    return BadInput(f"{path} has no variable `{name}`, only {', '.join(sorted(names))}")


def _netcdf_variables(group: Any, prefix: str = "") -> Iterator[tuple[str, Any]]:
    yield from ((prefix + name, variable) for name, variable in group.variables.items())
    for name, inner in group.groups.items():
        yield from _netcdf_variables(inner, f"{prefix}{name}/")


def _from_netcdf(variable: Any) -> Stored:
    import netCDF4

    def find(name: str) -> Stored | None:
        group = variable.group()
        while group is not None and name not in group.variables:
            group = group.parent
        return None if group is None else _from_netcdf(group.variables[name])

    def attrs_around() -> list[cf.Attributes]:
        return [vars(it) for it in (variable.group(), *variable.group().variables.values())]

    variable.set_auto_maskandscale(False)
    variable.set_auto_chartostring(False)
    dtype, attrs = np.dtype(variable.dtype), dict(vars(variable))
    if dtype.kind == "f":
        # The NetCDF library puts this in the items that were never written.
        attrs.setdefault("_FillValue", netCDF4.default_fillvals["f8"])
    return Stored(variable, variable.shape, dtype, attrs, variable.dimensions, find, attrs_around)


def _open_zarr(path: str, name: str) -> Stored:
    import zarr

    root = zarr.open(path, mode="r")
    if isinstance(root, zarr.Array):
        return _from_zarr(root, path)
    if not isinstance(array := root.get(name), zarr.Array):
        members = root.members(max_depth=None)
        raise _no_variable(path, name, [key for key, it in members if isinstance(it, zarr.Array)])
    return _from_zarr(array, f"{path}/{name}")


def _is_group(folder: Path) -> bool:
    return any((folder / it).is_file() for it in ("zarr.json", ".zgroup"))


def _from_zarr(array: Any, folder: str) -> Stored:
    import zarr

    def find(name: str) -> Stored | None:
        for parent in Path(os.path.abspath(folder)).parents:
            if not _is_group(parent):
                break
            if isinstance(found := zarr.open_group(parent, mode="r").get(name), zarr.Array):
                return _from_zarr(found, str(parent / name))
        return None

    def attrs_around() -> list[cf.Attributes]:
        # Opening each array would be slow, and would fail on one of a kind that zarr cannot read.
        if not _is_group(parent := Path(os.path.abspath(folder)).parent):
            return []
        name = "zarr.json" if array.metadata.zarr_format == 3 else ".zattrs"
        paths = [*parent.glob(name), *sorted(parent.glob(f"*/{name}"))]
        found = [json.loads(it.read_bytes()) for it in paths]
        return [it.get("attributes") or {} for it in found] if name == "zarr.json" else found

    attrs = dict(array.attrs)
    dims = attrs.pop("_ARRAY_DIMENSIONS", None)
    if dims and array.metadata.zarr_format == 2 and array.fill_value is not None:
        # In version 2, xarray keeps this in the array's own metadata.
        attrs.setdefault("_FillValue", array.fill_value)
    elif "_FillValue" in attrs:
        attrs["_FillValue"] = cf.decode_zarr_fill_value(attrs["_FillValue"], array.dtype)
    dims = getattr(array.metadata, "dimension_names", None) or dims or ()
    named = () if None in dims else tuple(dims)
    return Stored(array.oindex, array.shape, array.dtype, attrs, named, find, attrs_around)
