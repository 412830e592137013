"""The workers' part of an output: the kernels that gather records into shards and write them.

A *shard* is one file of a Zarr array, and holds a rectangle of one record. Its shape follows from
the array alone. Each shard has a *writer*, which is one of the tiles that it overlaps. The others
send it their parts as messages, so no two processes ever write to one file.

Writers put whole files into the store's workspace, from which the driver moves them once their
record is committed. Within a tenure, a write may be repeated, or overlap with a repeat of itself,
since it gives the same file.
"""

import itertools
import json
import os
import queue
import threading
from collections.abc import Iterator, Mapping
from contextlib import suppress
from dataclasses import dataclass
from functools import cache, partial
from math import prod
from pathlib import Path
from typing import Any, NamedTuple, TypeAlias

import numpy as np

from stencil import _native
from stencil._io.disk import until_there_is_room
from stencil._io.tiling import Numbering, Numberings, Tiling
from stencil._io.variables import SHARD_BYTES, Variable
from stencil._io.workspace import STAMP, deposit, note_name
from stencil.errors import BadInput
from stencil.task import Array, List, Outbox, Task

LEFT_OUT = -1
_WAITING_MAX = 4
"""More writers than this in one process wait for the disk."""

Box: TypeAlias = tuple[Any, ...]
"""A slice on each axis, or on that of a mesh perhaps an array of indices."""


class _Part(NamedTuple):
    """The items that a tile has of a shard."""

    shard: tuple[int, ...]
    writer: int
    in_tile: Box
    in_shard: Box


@dataclass(frozen=True, eq=False)
class Plan:
    """What every tile knows about an output."""

    path: str
    workspace: str
    tiling: Tiling | Numberings
    variables: list[Variable]
    writers: list[Array]
    """For each variable, the writer of each shard. One that is all land has none, and no file, if
    Zarr then shows the right value."""
    first_tile: int
    """It writes each record's stamp."""

    def parts(self, tile: int, number: int) -> Iterator[_Part]:
        """The parts of the variable with this number, in the order in which `tile` sends them."""
        variable = self.variables[number]
        tiling, lengths = self.tiling.of(variable.layout), variable.shard
        if isinstance(tiling, Numbering):
            yield from _scattered_parts(tiling.rows(tile), lengths, self.writers[number])
            return
        own = variable.layout.index(tiling.index(tile))
        spans = zip(own, lengths, strict=True)
        for at in itertools.product(*(range(s.start // n, -(-s.stop // n)) for s, n in spans)):
            shard = tuple(slice(i * n, i * n + n) for i, n in zip(at, lengths, strict=True))
            yield _Part(at, int(self.writers[number][at]), _within(shard, own), _within(own, shard))

    def keys(self, record: int) -> list[str]:
        """The paths in the store of all the shards of a record."""
        written = zip(self.variables, self.writers, strict=True)
        return [it.key(record, at) for it, by in written for at in np.argwhere(by >= 0).tolist()]


def _scattered_parts(rows: Array, lengths: list[int], writers: Array) -> Iterator[_Part]:
    """The parts of ascending `rows` of a mesh, in shards of whole rows with these `lengths`."""
    shards, places = np.divmod(rows, lengths[0])
    for start, stop in itertools.pairwise(np.flatnonzero(np.diff(shards, prepend=-1, append=-1))):
        at = (int(shards[start]), *[0] * (len(lengths) - 1))
        yield _Part(at, int(writers[at]), (slice(start, stop),), (places[start:stop],))


def choose_writers(
    tiling: Tiling | Numberings, tiles: list[int], variables: list[Variable]
) -> tuple[list[Array], set[tuple[int, int]]]:
    """`Plan.writers` for a job with these `tiles`, and the pairs of a sender and its writer.

    Variables share a writer until that has a shard's worth of bytes. Then the next tile takes over.
    """
    ids = np.full(tiling.tiles, -1)
    ids.flat[tiles] = tiles
    edges: set[tuple[int, int]] = set()
    writers, assigned_bytes = [], 0
    for variable in variables:
        layout, turn = variable.layout, assigned_bytes // SHARD_BYTES
        split = tiling.of(layout)
        # Several of NetCDF's shards may lie in one row of tiles, and any of a mesh's in one part.
        rotates = variable.is_netcdf or isinstance(split, Numbering)
        chosen = np.full(
            [-(-a // n) for a, n in zip(layout.shape, variable.shard, strict=True)], -1
        )
        for at in np.ndindex(chosen.shape):
            spans = (variable.cells(axis, at[axis]) for axis in layout.split)
            nearby = ids[np.ix_(*itertools.starmap(split.covering, enumerate(spans)))]
            if senders := nearby[nearby >= 0].tolist():
                nth = len(senders) // 2 + turn + sum(at) * rotates
                chosen[at] = writer = senders[nth % len(senders)]
                edges.update((sender, writer) for sender in senders)
            elif variable.dtype.kind != "f" and variable.land_value and tiles:
                chosen[at] = min(tiles)
        writers.append(chosen)
        assigned_bytes += prod(variable.shard) * variable.dtype.itemsize
    return writers, edges


def sample_output(plan: Plan, _: Task, weight: float, total: Array, *arrays: Array) -> None:
    """Adds the fields to the sums of a mean. `arrays` are the sums, and then the fields."""
    count = len(plan.variables)
    total += weight
    for variable, sums, field in zip(plan.variables, arrays[:count], arrays[count:], strict=True):
        items = variable.select(field)
        sums += np.multiply(items, weight, dtype=np.float64)
        for fill in variable.fill_values:
            sums[items == fill] = np.nan


def send_mean(plan: Plan, task: Task, outbox: Outbox, total: Array, *sums: Array) -> None:
    """Sends the means to their writers, and begins new ones."""
    # A tile that was added after the last sample has no mean.
    _send(plan, task, outbox, (each / (total[0] or np.nan) for each in sums))
    for each in (total, *sums):
        each[...] = 0


def send_output(plan: Plan, task: Task, outbox: Outbox, *fields: Array) -> None:
    """Sends the fields to their writers."""
    _send(plan, task, outbox, map(Variable.select, plan.variables, fields))


def _send(plan: Plan, task: Task, outbox: Outbox, tiles: Iterator[Array]) -> None:
    # A partition of another grid has no readers.
    for number, tile in enumerate(tiles if outbox.readers else ()):
        variable = plan.variables[number]
        with np.errstate(over="ignore"):
            items = tile.astype(variable.dtype)
        if items.dtype.kind == "f":
            # As in a fetch, since a NaN's sign and payload may depend on the tiles.
            np.copyto(items, np.nan, where=np.isnan(items))
        np.copyto(items, variable.land_value, where=variable.land(task), casting="unsafe")
        for part in plan.parts(task.partition, number):
            outbox.send(part.writer, items[part.in_tile].ravel().view(np.uint8))


def write_output(
    plan: Plan,
    task: Task,
    record: int,
    time: float,
    inbox: Mapping[int, Array],
    staged: List,
    tenure: int,
) -> None:
    """Settles the record before, then stages this one and starts to write it.

    A staged record begins with doubles: its number, time and iteration, the count of senders, and
    their ids. Their messages follow. One whose number is `LEFT_OUT` is dropped.
    """
    flush_output(plan, task, staged, tenure)
    if record != LEFT_OUT and (inbox or task.partition == plan.first_tile):
        header = np.array([record, time, task.iteration, len(inbox), *inbox], np.float64)
        staged.items = np.concatenate([header.view(np.uint8), *inbox.values()])
        _background().put((plan, tenure, task.partition, staged.items))


def flush_output(plan: Plan, task: Task, staged: List, tenure: int) -> None:
    """Returns once the staged record is on disk, and drops it."""
    if staged.items.size:
        settle(plan, tenure, task.partition, staged.items)
        staged.items = staged.items[:0]


def settle(plan: Plan, tenure: int, writer: int, staged: Array) -> None:
    """Returns once a writer's part of a record is on disk."""
    try:
        until_there_is_room(partial(_save, plan, tenure, writer, staged))
    except OSError as error:
        advice = (
            "; every machine must see that folder" if isinstance(error, FileNotFoundError) else ""
        )
        where = f"{plan.path} on {os.uname().nodename}"
        raise BadInput(
            f"cannot write the output folder {where}: {error.strerror}{advice}"
        ) from None


@cache
def _background() -> queue.Queue[tuple[Plan, int, int, Array]]:
    waiting: queue.Queue[tuple[Plan, int, int, Array]] = queue.Queue(_WAITING_MAX)

    def save_all() -> None:
        while True:
            # Trouble is reported when the record is settled.
            with suppress(Exception):
                _save(*waiting.get())

    threading.Thread(target=save_all, daemon=True).start()
    return waiting


def checksum_of(staged: Array, writer: int) -> bytes:
    """What a writer's note says of a record that it has written."""
    return (1 + int(_native.checksum(staged, writer))).to_bytes(8, "little")


def _save(plan: Plan, tenure: int, writer: int, staged: Array) -> None:
    """Writes and syncs a writer's shards of one record, unless its note says that this was done.

    The note has a checksum for each record. It is on the shared disk since the next task may run in
    any process on any machine.
    """
    record, time, iteration = staged[:24].view(np.float64)
    workspace, offset = Path(plan.path, plan.workspace), 8 * int(record)
    checksum = checksum_of(staged, writer)
    path = workspace / note_name(tenure, writer)
    with open(os.open(path, os.O_RDWR | os.O_CREAT, 0o666), "rb") as note:
        if (noted := os.pread(note.fileno(), 8, offset)) == checksum:
            return
        if any(noted):
            names = " or ".join(variable.name for variable in plan.variables)
            raise BadInput(
                f"a replay gave other values for record {record:.0f} of {plan.path} than were "
                f"written, so a kernel that writes {names} is not deterministic"
            )
        for key, content in assemble(plan, writer, int(record), staged):
            deposit(workspace, tenure, int(record), key, content)
        if writer == plan.first_tile:
            stamp = json.dumps([time, iteration, plan.keys(int(record))])
            deposit(workspace, tenure, int(record), STAMP, stamp.encode())
        os.pwrite(note.fileno(), checksum, offset)


def assemble(plan: Plan, writer: int, record: int, staged: Array) -> Iterator[tuple[str, bytes]]:
    """The key and the file of each of a writer's shards of a record."""
    count = int(staged[24:32].view(np.float64)[0])
    senders, messages = staged[32 : 32 + 8 * count].view(np.float64), staged[32 + 8 * count :]
    shards = {
        (number, tuple(at)): np.full(variable.shard, variable.land_value, variable.dtype)
        for number, variable in enumerate(plan.variables)
        for at in np.argwhere(plan.writers[number] == writer).tolist()
    }
    for sender, (number, variable) in itertools.product(senders, enumerate(plan.variables)):
        for part in (it for it in plan.parts(int(sender), number) if it.writer == writer):
            shard = shards[number, part.shard]
            box = shard[part.in_shard]
            items, messages = messages[: box.nbytes], messages[box.nbytes :]
            shard[part.in_shard] = items.view(variable.dtype).reshape(box.shape)
    if messages.size:
        raise ValueError(f"record {record} has {messages.size} bytes that belong to no field")
    for (number, at), items in shards.items():
        yield plan.variables[number].key(record, at), plan.variables[number].encode(items)


def _within(box: Box, frame: Box) -> Box:
    """The part of `box` that is in `frame`, counted from the corner of `frame`."""
    return tuple(
        slice(max(b.start, f.start) - f.start, min(b.stop, f.stop) - f.start)
        for b, f in zip(box, frame, strict=True)
    )
