"""The workers' part of a forcing: the kernel that interpolates its records (`journal/forcing.md`).

Each tile holds two records in fields, and a *tag* for each that says which record it is. A task
reads only the records that its tile lacks. So the driver keeps no account of them, which a restart,
a resume, a branch or a new tile could make wrong.

A tag does not say which version of its file a record came from. So a process also reads a held
record once, to compare it, and again whenever the driver renews the kernel.
"""

from __future__ import annotations

import hashlib
import io
import os
import pickle
from dataclasses import dataclass
from functools import lru_cache
from typing import Any, Literal, NamedTuple, TypeAlias
from weakref import WeakKeyDictionary

import numpy as np

from stencil import _native
from stencil._io import recent
from stencil._io.axes import Alignment
from stencil._io.layout import Layout
from stencil._io.series import File, Series
from stencil._io.weights import Links, Weights
from stencil._shipping.resets import Renewable
from stencil.errors import BadInput
from stencil.task import Array, Task

Method: TypeAlias = Literal["linear", "nearest", "previous"]
Box: TypeAlias = tuple[slice, ...]
Seen: TypeAlias = dict[object, tuple[int, float]]
"""For each slot of a tile, the tag and the checksum of the record that a process last read."""

_GAP_SPACINGS = 1.5
"""Months differ by less than this factor, and a missing record makes more."""
_tiles = recent.Recent(8 * recent.BYTES_MAX)
_seen: WeakKeyDictionary[Packed, Seen] = WeakKeyDictionary()


@dataclass(frozen=True, eq=False)
class Timeline:
    """Which of a series' records give its value at each time."""

    name: str
    series: Series
    method: Method
    period: float | None
    """After so long, the records begin again."""

    def check_gaps(self, gap_max: float | None) -> None:
        """Fails if two records are further apart than `gap_max`, or than is usual among them."""
        series, times = self.series, self.series.times
        if self.period is not None and not times[-1] - times[0] < self.period < np.inf:
            raise BadInput(
                f"the period of `{self.name}` is {self.period:.15g}, but must be longer than from "
                f"{series.show(0)} to {series.show(-1)}"
            )
        gaps = np.diff(times if self.period is None else [*times, times[0] + self.period])
        if not gaps.size:
            return
        usual = np.quantile(gaps, 0.5, method="lower")
        limit = _GAP_SPACINGS * usual if gap_max is None else gap_max
        for at in np.flatnonzero(~(gaps <= limit))[:1].tolist():
            raise BadInput(
                f"`{self.name}` has no record between {series.show(at)} and "
                f"{series.show((at + 1) % times.size)}, though most are {usual:.15g} apart; add "
                f"what is missing, or interpolate across it with gap_max={gaps[at]}"
            )

    def around(self, time: float) -> tuple[list[int], float]:
        """The one or two records that are needed at a time, and the weight of the second."""
        series, times = self.series, self.series.times
        first, last = float(times[0]), float(times[-1])
        if self.period is not None and np.isfinite(time):
            time = time if first <= time <= last else self._wrapped(time, self.period)
        elif not first <= time <= last:
            raise BadInput(
                f"`{self.name}` has no value at {series.clock.show(time)}: its records run from "
                f"{series.show(0)} to {series.show(-1)}"
            )
        before = int(times.searchsorted(time, "right")) - 1
        after = (before + 1) % times.size
        end = times[after] if after else first + (self.period or np.inf)
        weight = float((time - times[before]) / (end - times[before]))
        if self.method == "linear" and weight:
            return [before, after], weight
        return [after if self.method == "nearest" and weight >= 0.5 else before], 0.0

    def _wrapped(self, time: float, period: float) -> float:
        """The same time in the records' own period. Rounding must not cost it a record."""
        first = float(self.series.times[0])
        slack = 4 * np.spacing(abs(time) + abs(first) + period) if self.method == "previous" else 0
        return first + float(time - first + slack) % period


class _Footprint(NamedTuple):
    """The box of the source grid that a tile needs, and the links from the cells of that box."""

    box: Box
    links: Links
    nbytes: int


@dataclass(frozen=True, eq=False)
class Regridding:
    """How to map records onto a field. Their levels come first, and then their own grid's axes."""

    weights: Weights
    source_shape: tuple[int, ...]
    target_shape: tuple[int, ...]
    alignment: Alignment
    """From the target grid of the weights to the field's."""

    def digest(self) -> bytes:
        """It differs if any result may."""
        blocks = [it.digest for it in self.weights.blocks]
        return _digest(blocks, self.source_shape, self.target_shape, _plain(self.alignment))

    def footprint(self, cells: Box) -> _Footprint:
        """Reads the weights of a tile."""
        along = np.broadcast_arrays(*np.indices(self.target_shape, sparse=True))
        places = [self.alignment.take(it, cells) for it in along]
        links = self.weights.links_to(np.asarray(np.ravel_multi_index(places, self.target_shape)))
        indices = np.unravel_index(links.sources, self.source_shape)
        box = [
            slice(int(it.min()), int(it.max()) + 1) if it.size else slice(0, 1) for it in indices
        ]
        within = [it - span.start for it, span in zip(indices, box, strict=True)]
        sources = np.asarray(np.ravel_multi_index(within, [it.stop - it.start for it in box]))
        return _Footprint(tuple(box), links._replace(sources=sources), links.nbytes)


class Interpolator:
    """Called as a kernel, it gives a tile its values at a time."""

    def __init__(
        self, timeline: Timeline, layout: Layout, regridding: Regridding | None, fill: float
    ) -> None:
        self._timeline, self._layout, self._fill = timeline, layout, fill
        self._regridding, self._mapping = regridding, regridding and regridding.digest()
        shared = self._mapping, fill
        digests = (
            _digest(it.path, it.variable, it.header, _plain(it.layout.alignment), *shared)
            for it in timeline.series.files
        )
        self._first_tags = np.array([1 + int.from_bytes(it[:7]) for it in digests])
        """For each file, the tag of its first record. A new tile's tags are zero."""

    def __call__(
        self, seen: Seen, task: Task, time: float, tile: Array, tags: Array, *held: Array
    ) -> float:
        """Returns a checksum of what is new to the tile, so a replay that reads other values fails.

        Every cell has its own tags, since a resumed job may have other tiles.
        """
        series, checksum = self._timeline.series, 0.0
        records, weight = self._timeline.around(time)
        wanted = [int(self._first_tags[file]) + at for file, at in series.places[records].tolist()]
        found = [int(it.flat[0]) if (it == it.flat[0]).all() else 0 for it in tags]
        cells = tuple((it.start, it.stop) for it in task.index)
        for record, tag in zip(records, wanted, strict=True):
            is_held, (file, at) = tag in found, series.locate(record)
            slot = found.index(tag) if is_held else int(found[0] in wanted)
            before = (tag, _checksum(held[slot], task)) if is_held else None
            if is_held and (seen.get((cells, slot)) == before or _is_gone(file.path)):
                continue
            if before and self._outlasts_its_file(record, held[slot], task):
                seen[cells, slot] = before
                continue
            held[slot][...] = self._read(file, at, task)
            tags[slot] = found[slot] = tag
            after = seen[cells, slot] = tag, _checksum(held[slot], task)
            if after != before:
                checksum += after[1]
                file, at = series.locate((record + 1) % series.times.size)
                file.read_ahead(at)
        first, last = held[found.index(wanted[0])], held[found.index(wanted[-1])]
        tile[...] = (1 - weight) * first + weight * last if weight else first
        return checksum

    def _outlasts_its_file(self, record: int, held: Array, task: Task) -> bool:
        """Whether the name of a held record's file has gone to one that does not contradict it."""
        series = self._timeline.series
        if (file := series.locate(record)[0]).present_header() == file.header:
            return False
        place = series.relocate(record)
        return not place or np.array_equal(self._read(*place, task).astype(held.dtype), held, True)

    def _read(self, file: File, record: int, task: Task) -> Array:
        box, split = self._layout.index(task.index), self._layout.split
        if (regridding := self._regridding) is None:
            items = file.read(record, box)
        else:
            cells, levels = tuple(box[it] for it in split), len(box) - len(split)
            key = self._mapping, *((it.start, it.stop) for it in cells)
            source, links, _ = _tiles.get(key, lambda: regridding.footprint(cells))
            items = file.read(record, (slice(None),) * levels + source)
            items = links.apply(items.reshape(*items.shape[:levels], -1))
            items = np.moveaxis(items, range(levels, len(box)), split)
        return np.where(np.isnan(items), self._fill, items)


class Packed(Renewable):
    """An `Interpolator` as bytes. All that a kernel captures is checked for changes at each launch
    and after each task, which would take longer with every file. Bytes cannot change."""

    def __init__(self, name: str, interpolator: Interpolator) -> None:
        self.__name__ = f"interpolate {name}"
        pickler = pickle.Pickler(buffer := io.BytesIO(), 4)
        # A rerun must give the same bytes, whichever of its equal objects are identical.
        pickler.fast = True
        pickler.dump(interpolator)
        self._pickled = buffer.getvalue()

    def __call__(self, *arguments: Any) -> float:
        return _unpacked(self._pickled)(_seen.setdefault(self, {}), *arguments)


@lru_cache(256)
def _unpacked(pickled: bytes) -> Interpolator:
    interpolator: Interpolator = pickle.loads(pickled)
    return interpolator


def _checksum(record: Array, task: Task) -> float:
    return _native.checksum(record.tobytes(), task.partition)


def _is_gone(path: str) -> bool:
    """A file may be deleted once its records are held, so asking is no use of it."""
    was_paused = _native.Host.pause_notes(True)
    try:
        return not os.path.exists(path)
    finally:
        _native.Host.pause_notes(was_paused)


def _plain(alignment: Alignment) -> object:
    return alignment.order, [None if it is None else it.tobytes() for it in alignment.picks]


def _digest(*parts: object) -> bytes:
    return hashlib.sha256(repr(parts).encode()).digest()
