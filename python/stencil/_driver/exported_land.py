"""A tile of land that shares its partition with another grid is exported as zeros.

A resumed job must not take those for data. An export lists such tiles with their grid's fields.
Earlier versions listed them only in the name of the axis of a field that is never written, which
knows a grid as the nth of its shape. Their running jobs' records hold that field, so it stays.
"""

from __future__ import annotations

import json
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from stencil import _native
from stencil._io.disk import read_file
from stencil._io.tiling import Tiling
from stencil._shipping.files import unobserved

_PREFIX = "stencil derived: land "


def declare(job: _native.Job, serial: str, nth: int, tiling: Tiling, tiles: frozenset[int]) -> None:
    """Lists some `tiles` of the nth grid of its shape. `serial` is unique in the job."""
    listed = json.dumps([nth, tiling.shape, tiling.tiles, sorted(tiles)])
    job.local((_PREFIX + serial, (listed,), False), "uint8", (1,))


def boxes_of(job: _native.Job, name: str, shape: tuple[int, ...]) -> Iterator[tuple[slice, ...]]:
    """The cells that the job's export lists for the field of this `name`, on a grid of `shape`."""
    topologies, fields = _exported(job)
    land = [tile for it in topologies if name in it["fields"] for tile in it["foreign"]]
    for field in fields:
        if field["name"] == name and len(field["tiles"]) == len(shape):
            yield from (Tiling(shape, tuple(field["tiles"])).index(tile) for tile in land)


def boxes(job: _native.Job, nth: int, shape: tuple[int, ...]) -> Iterator[tuple[slice, ...]]:
    """The cells of the nth grid of this `shape` that an export of an earlier version lists."""
    topologies, fields = _exported(job)
    for field in () if any(it["foreign"] for it in topologies) else fields:
        if field["name"].startswith(_PREFIX):
            number, cells, counts, tiles = json.loads(field["dims"][0])
            if (number, tuple(cells)) == (nth, shape):
                yield from map(Tiling(shape, tuple(counts)).index, tiles)


def _exported(job: _native.Job) -> tuple[list[Any], list[Any]]:
    """The topologies and the fields of the job's export, if that remains."""
    if not (exported := job.exported()) or not any(it.startswith(_PREFIX) for it in exported[2]):
        return [], []
    with unobserved():
        found = read_file(Path(exported[-1], "stencil.json"))
    if not found:
        return [], []
    description = json.loads(found)["description"]
    return description["graph"].get("topologies", []), description["fields"]
