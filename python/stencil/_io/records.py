"""The workers' part of a Zarr store: the kernels that write records.

Chunks are all of one size and tiles need not be, so a chunk can be shared by several tiles. Chunks
are uncompressed, and each tile writes its own bytes in place. Any write may be repeated, or overlap
with a repeat of itself, since it always puts the same bytes in the same places.

The exception is a job that was resumed from an export, which writes the exported job's later
records again. Those stay visible while it writes the same bytes, and are withdrawn before it
changes any.
"""

import itertools
import json
import os
import queue
import threading
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from functools import cache, partial
from math import prod
from pathlib import Path
from typing import TypeAlias

import numpy as np

from stencil import _native
from stencil._io.input import no_data
from stencil._io.tiling import Tiling
from stencil.errors import BadInput
from stencil.task import Array, Task

TIME_CHUNK = 1024
STAMP_ITEMS = 3
"""A staged record's number plus one, its iteration and its time; zeros before the first."""
WITHDRAWAL = "withdrawal"
"""The folder in the workspace with the metadata that withdraws an earlier job's later records."""
_WAITING_MAX = 64
"""Tiles beyond this many are not written in the background, but when the next record is taken."""

Box: TypeAlias = tuple[slice, ...]
_OnChange: TypeAlias = Callable[[], None] | None
"""Called before a write that changes what the file holds."""


@dataclass(frozen=True, eq=False)
class Plan:
    """What every tile knows about an output."""

    path: str
    workspace: str
    names: tuple[str, ...]
    tiling: Tiling
    sea: Array
    """Whether each tile is in the job."""


def chunk_shape(tiling: Tiling) -> list[int]:
    """The shape of the largest tile."""
    return [-(-cells // tiles) for cells, tiles in zip(tiling.shape, tiling.tiles, strict=True)]


def records_shown(root: Path) -> int:
    """How many records readers see."""
    arrays = json.loads((root / "zarr.json").read_text())["consolidated_metadata"]["metadata"]
    return int(arrays["time"]["shape"][0])


def write_output(
    plan: Plan, task: Task, record: int, time: float, stamp: Array, *tiles: Array
) -> None:
    """Settles the record before, then stages this one and starts to write it."""
    staged, fields = tiles[: len(plan.names)], tiles[len(plan.names) :]
    flush_output(plan, task, stamp, *staged)
    stamp[:] = record + 1, task.iteration, time
    for copy, field in zip(staged, fields, strict=True):
        copy[...] = field
        copy[~task.sea] = no_data(copy.dtype)
    with suppress(queue.Full):
        _background().put_nowait((plan, task.partition, stamp.copy(), [t.copy() for t in staged]))


def flush_output(plan: Plan, task: Task, stamp: Array, *staged: Array) -> None:
    """Returns once the staged record is on disk."""
    try:
        _save(plan, task.partition, stamp, staged)
    except OSError as error:
        advice = (
            "; every machine must see that folder" if isinstance(error, FileNotFoundError) else ""
        )
        where = f"{plan.path} on {os.uname().nodename}"
        raise BadInput(
            f"cannot write the output folder {where}: {error.strerror}{advice}"
        ) from None


@cache
def _background() -> queue.Queue[tuple[Plan, int, Array, list[Array]]]:
    waiting: queue.Queue[tuple[Plan, int, Array, list[Array]]] = queue.Queue(_WAITING_MAX)

    def save_all() -> None:
        while True:
            # Trouble is reported when the record is settled.
            with suppress(OSError, BadInput):
                _save(*waiting.get())

    threading.Thread(target=save_all, daemon=True).start()
    return waiting


def _save(plan: Plan, partition: int, stamp: Array, tiles: Sequence[Array]) -> None:
    """Writes and syncs one tile of one record, unless the tile's note says that this was done.

    The note is on the shared disk since the next task may run in any process on any machine.
    """
    records = int(stamp[0])
    if records == 0:
        return
    with ExitStack() as stack:
        # Opened before the note, which is gone if another job has taken the folder.
        names = (*plan.names, "time", "iteration")
        folders = [_open(stack, f"{plan.path}/{name}/c", os.O_RDONLY) for name in names]
        note = _open(stack, f"{plan.path}/{plan.workspace}/{partition}", os.O_RDWR | os.O_CREAT)
        hashes = (_native.checksum(tile.tobytes(), partition) for tile in tiles)
        checksum = 1 + int(sum(hashes))
        if _read_note(note, 0) >= records:
            if _read_note(note, records) not in (0, checksum):
                raise BadInput(
                    f"a replay gave other values for record {records - 1} of {plan.path} than were "
                    f"written, so a kernel that writes {' or '.join(plan.names)} is not "
                    "deterministic"
                )
            return
        root, on_change = Path(plan.path), None
        if (root / plan.workspace / WITHDRAWAL).exists() and records <= records_shown(root):
            on_change = cache(partial(_withdraw, root, plan.workspace, names))
        for folder, tile in zip(folders, tiles, strict=False):
            _write_tile(plan, folder, records - 1, partition, tile, on_change)
        if partition == plan.sea.argmax():
            chunk, at = divmod(records - 1, TIME_CHUNK)
            for folder, item in zip(
                folders[-2:], (stamp[2:], stamp[1:2].astype("int64")), strict=True
            ):
                _write_chunk(
                    folder, [chunk], [TIME_CHUNK], [((slice(at, at + 1),), item)], on_change
                )
        os.pwrite(note, checksum.to_bytes(8, "little"), 8 * records)
        os.pwrite(note, records.to_bytes(8, "little"), 0)


def _withdraw(root: Path, workspace: str, arrays: Sequence[str]) -> None:
    """Each file can be moved only once, so a worker that comes late takes nothing back."""
    for name in (*arrays, ""):
        with suppress(FileNotFoundError):
            (root / workspace / WITHDRAWAL / name / "zarr.json").replace(root / name / "zarr.json")


def _read_note(note: int, index: int) -> int:
    """A note holds the number of records that are written, and then the checksum of each."""
    return int.from_bytes(os.pread(note, 8, 8 * index), "little")


def _write_tile(
    plan: Plan, folder: int, record: int, partition: int, tile: Array, on_change: _OnChange
) -> None:
    own, sizes = plan.tiling.index(partition), chunk_shape(plan.tiling)
    extra = tile.shape[len(own) :]
    touched = [range(s.start // n, (s.stop - 1) // n + 1) for s, n in zip(own, sizes, strict=True)]
    for at in itertools.product(*touched):
        chunk = tuple(
            slice(i * n, min(i * n + n, cells))
            for i, n, cells in zip(at, sizes, plan.tiling.shape, strict=True)
        )
        parts = [(_within(own, chunk), tile[_within(chunk, own)])]
        for land in _land_in(plan, chunk):
            shape = [span.stop - span.start for span in land]
            parts.append((land, np.full([*shape, *extra], no_data(tile.dtype), tile.dtype)))
        _write_chunk(folder, [record, *at, *(0 for _ in extra)], [*sizes, *extra], parts, on_change)


def _land_in(plan: Plan, chunk: Box) -> Iterator[Box]:
    """The parts of `chunk` that no tile of the job holds."""
    tiling = plan.tiling
    for tile in itertools.product(*(tiling.covering(*each) for each in enumerate(chunk))):
        if not plan.sea[tile]:
            yield _within(tuple(tiling.span(*each) for each in enumerate(tile)), chunk)


def _within(box: Box, frame: Box) -> Box:
    """The part of `box` that is in `frame`, counted from the corner of `frame`."""
    return tuple(
        slice(max(b.start, f.start) - f.start, min(b.stop, f.stop) - f.start)
        for b, f in zip(box, frame, strict=True)
    )


def _write_chunk(
    folder: int,
    key: list[int],
    shape: list[int],
    parts: list[tuple[Box, Array]],
    on_change: _OnChange,
) -> None:
    with ExitStack() as stack:
        to_sync = [folder]
        for name in map(str, key[:-1]):
            with suppress(FileExistsError):
                os.mkdir(name, dir_fd=to_sync[-1])
            to_sync.append(_open(stack, name, os.O_RDONLY, to_sync[-1]))
        file = _open(stack, str(key[-1]), os.O_RDWR | os.O_CREAT, to_sync[-1])
        os.ftruncate(file, prod(shape) * parts[0][1].itemsize)
        for box, items in parts:
            _write_box(file, shape, box, items, on_change)
        for descriptor in (file, *to_sync):
            os.fsync(descriptor)


def _write_box(file: int, shape: list[int], box: Box, items: Array, on_change: _OnChange) -> None:
    strides = [prod(shape[axis + 1 :]) * items.itemsize for axis in range(len(shape))]
    corner = sum(span.start * stride for span, stride in zip(box, strides, strict=False))
    # The axes after the last that the box does not fill are one run of bytes.
    outer = max((axis for axis, n in enumerate(items.shape) if n != shape[axis]), default=0)
    for row in np.ndindex(items.shape[:outer]):
        offset = corner + sum(at * stride for at, stride in zip(row, strides, strict=False))
        run = np.ascontiguousarray(items[row]).data.cast("B")
        if on_change and os.pread(file, len(run), offset) != run:
            on_change()
        while run:
            written = os.pwrite(file, run, offset)
            run, offset = run[written:], offset + written


def _open(stack: ExitStack, path: str, flags: int, folder: int | None = None) -> int:
    descriptor = os.open(path, flags, 0o666, dir_fd=folder)
    stack.callback(os.close, descriptor)
    return descriptor
