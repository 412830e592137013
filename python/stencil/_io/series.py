"""A variable's records in many files, put in the order of their times."""

from __future__ import annotations

import hashlib
import os
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from stencil._io import cf, recent
from stencil._io.axes import Axes
from stencil._io.calendars import Clock, calendar_named
from stencil._io.formats import Stored, open_variable
from stencil._io.input import Source, Target, _Layout
from stencil.errors import BadInput
from stencil.task import Array

_DESCRIPTIONS = ("units", "long_name", "standard_name")
_GREGORIAN = {"standard", "proleptic_gregorian"}


class File(NamedTuple):
    """One of a series' files, as the driver found it."""

    path: str
    variable: str
    layout: _Layout
    records: int
    header: bytes
    """A digest of all that the driver has relied on."""

    def read(self, record: int, box: tuple[slice, ...]) -> Array:
        """A box of a record, unpacked, in double precision."""
        if self.present_header() != self.header:
            raise BadInput(
                f"{self.path} has other times, coordinates or units on {os.uname().nodename} than "
                "the driver found there; put it back, and give a new version a name of its own"
            )
        with recent.open_items(self.path, self.variable) as stored:
            items = self.layout.take(stored, box, record)
        what = f"`{self.variable}` in {self.path}"
        return cf.decode_items(items, stored.attrs, what).astype(float)

    def read_ahead(self, record: int) -> None:
        """Has the system fetch a record in the background, supposing that they lie in order.

        A thread could not read it, since the NetCDF library may be in use by a kernel.
        """
        with suppress(OSError), open(self.path, "rb", buffering=0) as file:
            if (size := os.fstat(file.fileno()).st_size // self.records) <= recent.BYTES_MAX:
                start = max(record * size - size // 2, 0)
                os.posix_fadvise(file.fileno(), start, 2 * size + 1, os.POSIX_FADV_WILLNEED)

    def present_header(self) -> bytes:
        """That of the file that has this name now."""
        return recent.remembered(self.path, ("header", self.variable), self._header)

    def _header(self) -> bytes:
        with open_variable(self.path, self.variable) as stored:
            return _header(stored)


class _Scan(NamedTuple):
    """A file, and what only the driver needs of it."""

    file: File
    times: Array
    clock: Clock
    attrs: cf.Attributes


@dataclass(frozen=True, eq=False)
class Series:
    """Records with distinct, ascending times."""

    files: list[File]
    clock: Clock
    times: Array
    places: Array
    """For each record, the number of its file, and its own number there."""
    attrs: cf.Attributes
    """Those that describe the unpacked items."""

    @staticmethod
    def scan(
        paths: Sequence[str],
        variable: str,
        target: Target,
        axes: Axes | None,
        units: str | None,
        calendar: str | None,
        file_calendar: str | None,
    ) -> tuple[Series, bool]:
        """Checks that each file suits `target`. Times are counted in `units` and `calendar`, which
        are the first file's by default. Also says whether they all count from one date."""
        calendar = calendar and calendar_named(calendar, f"`{target.name}`")
        scans = [_scan(path, variable, target, axes, calendar, file_calendar) for path in paths]
        first = scans[0]
        for each in scans:
            _check_alike(first, each, has_calendar=bool(calendar))
        is_arbitrary = not units and any(it.clock.units != first.clock.units for it in scans)
        clock = Clock.of(units or first.clock.units, calendar or first.clock.calendar, is_arbitrary)
        times = np.concatenate([clock.convert(it.times, it.clock, it.file.path) for it in scans])
        files = [it.file for it in scans]
        places = np.array([(n, at) for n, it in enumerate(files) for at in range(it.records)])
        order = np.argsort(times, kind="stable")[: np.count_nonzero(~np.isnan(times))]
        if not order.size:
            raise BadInput(f"no record of {paths[0]} has a date in the calendar {clock.calendar}")
        every = Series(files, clock, times[order], places[order], first.attrs)
        order = np.delete(order, every._repeats())
        has_epoch = not is_arbitrary or len({str(it.clock.date(0)) for it in scans}) == 1
        return Series(files, clock, times[order], places[order], first.attrs), has_epoch

    def locate(self, record: int) -> tuple[File, int]:
        """A record's file, and its number there."""
        file, at = self.places[record].tolist()
        return self.files[file], at

    def relocate(self, record: int) -> tuple[File, int] | None:
        """The same in the file that has that name now, unless its times do not reach the record."""
        file, time = self.locate(record)[0], self.times[record]
        with open_variable(file.path, file.variable) as stored:
            times, attrs = _times(stored, stored.dims[file.layout.record_axis], file.path)
        clock = _clock(file.path, attrs, times, None, self.clock.calendar)
        times = self.clock.convert(times, clock, file.path)
        if not ((times <= time).any() and (times >= time).any()):
            return None
        return file._replace(header=file.present_header()), int(np.nanargmin(abs(times - time)))

    def show(self, record: int) -> str:
        """A record's time and file, for a message."""
        return f"{self.clock.show(self.times[record])} in {self.locate(record)[0].path}"

    def _repeats(self) -> list[int]:
        """The records that repeat the one before, as in files that are padded with the next's."""
        repeats: list[int] = (np.flatnonzero(np.diff(self.times) == 0) + 1).tolist()
        for record in repeats:
            (file, at), (other, other_at) = self.locate(record - 1), self.locate(record)
            if file is other or not np.array_equal(
                file.read(at, ()), other.read(other_at, ()), equal_nan=True
            ):
                raise BadInput(
                    f"`{file.variable}` has two records for one time: {self.show(record - 1)}, "
                    f"and {self.show(record)}; leave one out"
                )
        return repeats


def _scan(
    path: str,
    variable: str,
    target: Target,
    axes: Axes | None,
    calendar: str | None,
    file_calendar: str | None,
) -> _Scan:
    what = f"`{variable}` in {path}"
    with open_variable(path, variable) as stored:
        if len(stored.dims) <= len(target.layout.shape):
            raise BadInput(f"{what} needs named axes, with one for time, but has {stored.dims}")
        layout = Source(path, variable, target, axes).checked_layout(stored, 0)
        dim = stored.dims[layout.record_axis]
        times, attrs = _times(stored, dim, what)
        return _Scan(
            File(path, variable, layout, times.size, _header(stored)),
            times,
            _clock(path, attrs, times, calendar, file_calendar),
            {name: stored.attrs[name] for name in _DESCRIPTIONS if name in stored.attrs},
        )


def _times(stored: Stored, dim: str, what: str) -> tuple[Array, cf.Attributes]:
    """Those of the records along `dim`, and their attributes."""
    along = [it for it in _coordinates(stored) if it.dims == (dim,)]
    if not along:
        raise BadInput(f"{what} has no coordinate that gives the times along `{dim}`")
    axis = next((it for it in along if " since " in str(it.attrs.get("units"))), along[0])
    times = cf.decode_items(np.asarray(axis.items[:]), axis.attrs, what).astype(float)
    if not np.isfinite(times).all():
        raise BadInput(f"some records of {what} have no time")
    return times, axis.attrs


def _clock(
    path: str, attrs: cf.Attributes, times: Array, calendar: str | None, file_calendar: str | None
) -> Clock:
    """That of a file's times. `calendar` is the model's.

    If the file names none, CF says that it has the standard one, but a file that was made for the
    model has the model's. So it is refused if the two give different dates.
    """
    units = str(attrs.get("units", ""))
    if (named := attrs.get("calendar", file_calendar)) is not None or calendar is None:
        return Clock.of(units, calendar_named("standard" if named is None else str(named), path))
    readings: dict[tuple[str, ...], Clock] = {}
    for each in ("standard", calendar):
        # A calendar may lack the date of the units, as the standard one lacks the year 0.
        with suppress(BadInput):
            clock = Clock.of(units, each)
            readings[tuple(str(clock.date(it)) for it in times)] = clock
    if len(readings) > 1:
        ours, theirs = next(it for it in zip(*readings, strict=True) if it[0] != it[1])
        raise BadInput(
            f"{path} names no calendar, and a record is at {ours} in the standard one, but at "
            f'{theirs} in {calendar}; give file_calendar="standard", as xarray would assume, or '
            f'file_calendar="{calendar}"'
        )
    return next(iter(readings.values()), None) or Clock.of(units, calendar)


def _coordinates(stored: Stored) -> list[Stored]:
    """Those that are numbers along one axis. ROMS names the times in an attribute `time`."""
    named = " ".join(str(stored.attrs.get(it, "")) for it in ("time", "coordinates")).split()
    found = map(stored.find, dict.fromkeys([*stored.dims, *named]))
    return [it for it in found if it and len(it.shape) == 1 and it.dtype.kind in "iuf"]


def _header(stored: Stored) -> bytes:
    digest = hashlib.sha256(repr((stored.dims, stored.shape, stored.attrs.get("units"))).encode())
    for each in _coordinates(stored):
        digest.update(repr([each.attrs.get(it) for it in ("units", "calendar")]).encode())
        digest.update(np.asarray(each.items[:]).tobytes())
    return digest.digest()


def _check_alike(first: _Scan, other: _Scan, has_calendar: bool) -> None:
    one, two = first.file.path, other.file.path
    ours, theirs = (str(it.attrs.get("units", "")) for it in (first, other))
    if not cf.are_same_units(ours, theirs):
        raise BadInput(
            f"`{first.file.variable}` has the units `{ours}` in {one}, but `{theirs}` in {two}; "
            "convert one of the files"
        )
    ours, theirs = first.clock.calendar, other.clock.calendar
    if not (has_calendar or ours == theirs or {ours, theirs} == _GREGORIAN):
        raise BadInput(
            f"{one} has the calendar {ours}, but {two} has {theirs}; name the model's with "
            "calendar=..."
        )
