"""How an output holds a field: its levels, its type, its shards and its CF metadata."""

from __future__ import annotations

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace
from math import prod
from typing import TYPE_CHECKING, Any, TypeAlias

import numpy as np

from stencil._io import netcdf
from stencil._io.cf import decode_zarr_fill_value, fill_values, no_data
from stencil._io.contents import Contents, describe_array, encode
from stencil._io.layout import Layout
from stencil._native import ZarrArray
from stencil.errors import BadInput
from stencil.task import Array, Task

if TYPE_CHECKING:
    from stencil.fields import TiledField

SHARD_BYTES = 64 << 20
"""A shard holds about this much at most before it is compressed. One task gathers it."""
_CHUNK_BYTES = 1 << 20
"""And so does a chunk, which is the least that a reader must decompress."""
_BANDS_WANTED, _BAND_BYTES_MIN = 16, 1 << 20
"""Readers of NetCDF never see shards. So those are small, for many tiles to share the writing."""

Levels: TypeAlias = Sequence[int] | slice


@dataclass(frozen=True, eq=False)
class Variable:
    """A field in an output."""

    name: str
    layout: Layout
    """With only the chosen levels."""
    levels: dict[int, Array]
    """Their indices, by axis."""
    dtype: np.dtype[Any]
    shard: list[int]
    face_land: Array | None
    """If it is staggered and has land, whether each face is. A task knows only its cells."""
    description: str
    """For `ZarrArray`."""
    is_netcdf: bool
    fill_values: tuple[Any, ...] = ()
    """The field's items that stand for missing ones."""

    @staticmethod
    def of(
        field: TiledField,
        dims: Sequence[str],
        levels: Mapping[str, Levels],
        dtype: np.dtype[Any],
        is_netcdf: bool,
    ) -> Variable:
        """`dims` names all the field's axes."""
        layout, land = field._layout, field.grid._land
        chosen = {}
        for axis, dim in enumerate(dims):
            if dim in levels and axis not in layout.split:
                chosen[axis] = _indices(dim, field.shape[axis], levels[dim])
        shape = tuple(len(chosen.get(axis, range(n))) for axis, n in enumerate(field.shape))
        layout = replace(layout, shape=shape, halo=0, has_ghosts=False)
        shard, chunk = _shard_and_chunk(layout, dtype.itemsize)
        if is_netcdf:
            shard = chunk = _band(layout, dtype.itemsize)
        face_land = None
        if land is not None and "faces" in layout.kinds:
            flat = tuple(n if axis in layout.split else 1 for axis, n in enumerate(shape))
            face_land = replace(layout, shape=flat).land(land).copy()
        description = describe_array([0, *shape], [1, *shard], dtype.name, [1, *chunk])
        return Variable(field.name, layout, chosen, dtype, shard, face_land, description, is_netcdf)

    @staticmethod
    def in_netcdf(contents: Contents, name: str) -> Variable:
        """As much of a stored one as it takes to copy its shards into a NetCDF file."""
        metadata = contents.metadata()[name]
        shape, dtype = metadata["shape"][1:], np.dtype(metadata["data_type"])
        shard = metadata["chunk_grid"]["configuration"]["chunk_shape"][1:]
        banded = int(np.argmax(np.not_equal(shape, shard)))
        kinds = tuple("cells" if axis == banded else "whole" for axis in range(len(shape)))
        layout = Layout(tuple(shape), kinds, (False,), 0, False)
        fills = (decode_zarr_fill_value(it, dtype) for it in fill_values(contents.attrs[name]))
        description = describe_array([0, *shape], [1, *shard], dtype.name, [1, *shard])
        return Variable(name, layout, {}, dtype, shard, None, description, True, tuple(fills))

    def key(self, record: int, shard: Sequence[int]) -> str:
        """The path in the store of one of its shards."""
        return f"{self.name}/{ZarrArray(self.description).key([record, *shard])}"

    def encode(self, items: Array) -> bytes:
        """The file of a shard with these items."""
        if self.is_netcdf:
            return netcdf.encode(items, self.fill_values)
        return encode(ZarrArray(self.description), items)

    def select(self, tile: Array) -> Array:
        """The chosen levels of a tile of the field."""
        for axis, indices in self.levels.items():
            tile = tile.take(indices, axis)
        return tile

    @property
    def land_value(self) -> Any:
        """What is written for land."""
        return no_data(self.dtype, self.fill_values)

    def land(self, task: Task) -> Array:
        """Whether each item of the task's tile is land."""
        if self.face_land is not None:
            return np.broadcast_to(self.face_land, self.layout.shape)[self.layout.index(task.index)]
        if "faces" in self.layout.kinds or self.layout.is_on_mesh:
            return np.array(False)
        unsplit = [axis for axis, kind in enumerate(self.layout.kinds) if kind == "whole"]
        return np.expand_dims(~task.sea, unsplit)

    def cells(self, axis: int, nth: int) -> slice:
        """The grid's cells that have items of the nth shard along one of the variable's axes."""
        has_faces, length = self.layout.kinds[axis] == "faces", self.shard[axis]
        end = min((nth + 1) * length, self.layout.shape[axis] - has_faces)
        return slice(max(nth * length - has_faces, 0), end)


def _indices(dim: str, length: int, levels: Levels) -> Array:
    try:
        indices = np.arange(length)[levels if isinstance(levels, slice) else list(levels)]
    except (IndexError, TypeError):
        indices = np.arange(0)
    if not indices.size:
        raise BadInput(f"`{dim}` takes a slice or a list of its {length} indices, not {levels}")
    return indices


def _band(layout: Layout, item_bytes: int) -> list[int]:
    """A shard of whole rows, each of whose levels is one run of bytes in a NetCDF file."""
    shard, axis = [max(length, 1) for length in layout.shape], layout.split[0]
    size = prod(shard) * item_bytes
    bands = max(-(-size // SHARD_BYTES), min(size // _BAND_BYTES_MIN, _BANDS_WANTED))
    shard[axis] = -(-shard[axis] // bands)
    return shard


def _shard_and_chunk(layout: Layout, item_bytes: int) -> tuple[list[int], list[int]]:
    """A shard has whole columns. A chunk is one level of it, unless levels are the last axes."""
    shard = [max(length, 1) for length in layout.shape]
    while prod(shard) * item_bytes > SHARD_BYTES and max(shard[it] for it in layout.split) > 1:
        longest = max(layout.split, key=shard.__getitem__)
        shard[longest] = -(-shard[longest] // 2)
    if prod(shard) * item_bytes <= _CHUNK_BYTES:
        return shard, shard
    for axis in layout.split:
        # Chunks must divide a shard, so it grows by up to an eighth to a length that can be halved.
        unit = 1 << max(shard[axis].bit_length() - 4, 0)
        shard[axis] = -(-shard[axis] // unit) * unit
    chunk = list(shard)
    while prod(chunk) * item_bytes > _CHUNK_BYTES:
        levels = (it for it in range(layout.split[-1]) if it not in layout.split and chunk[it] > 1)
        even = [axis for axis in layout.split if chunk[axis] % 2 == 0]
        if (axis := next(levels, -1)) >= 0:
            chunk[axis] = 1
        elif even:
            chunk[max(even, key=chunk.__getitem__)] //= 2
        else:
            break
    return shard, chunk
