"""A tile of land that shares its partition with another grid is exported as zeros.

A resumed job must not take those for data. So the job lists such tiles in the name of the axis of a
field that is never written, which exports describe like any other.
"""

from __future__ import annotations

import json
from collections.abc import Iterator
from pathlib import Path

from stencil import _native
from stencil._io.disk import read_file
from stencil._io.tiling import Tiling
from stencil._shipping.files import unobserved

_PREFIX = "stencil derived: land "


def declare(job: _native.Job, serial: str, nth: int, tiling: Tiling, tiles: frozenset[int]) -> None:
    """Lists some `tiles` of the nth grid of its shape. `serial` is unique in the job."""
    listed = json.dumps([nth, tiling.shape, tiling.tiles, sorted(tiles)])
    job.local((_PREFIX + serial, (listed,), False), "uint8", (1,))


def boxes(job: _native.Job, nth: int, shape: tuple[int, ...]) -> Iterator[tuple[slice, ...]]:
    """The cells of the nth grid of this `shape` that the job's export lists, if that remains."""
    if not (exported := job.exported()):
        return
    with unobserved():
        found = read_file(Path(exported[-1], "stencil.json"))
    for field in json.loads(found)["description"]["fields"] if found else ():
        if field["name"].startswith(_PREFIX):
            number, cells, counts, tiles = json.loads(field["dims"][0])
            if (number, tuple(cells)) == (nth, shape):
                yield from map(Tiling(shape, tuple(counts)).index, tiles)
