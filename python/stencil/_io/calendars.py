"""Converts times between the units and the calendars of the CF conventions."""

from __future__ import annotations

import re
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from datetime import UTC, date, timedelta
from functools import cache
from typing import Any, NamedTuple

import numpy as np

from stencil._io import cf
from stencil.errors import BadInput
from stencil.task import Array

_PARTS = ("year", "month", "day", "hour", "minute", "second", "microsecond")
_ALIASES = {"standard": ["gregorian"], "noleap": ["365_day"], "all_leap": ["366_day"]}
_DAY, _UNIVERSAL = r"[+-]?\d+-\d\d?-\d\d?", r"\s*(?:Z|UTC?|GMT)"
_PLAIN_DATE = re.compile(
    rf"{_DAY}([ T_]\d\d?:\d\d?(:\d\d?(\.\d*)?)?( ?[+-]\d\d:\d\d| [+-]?0[0:]*)?)?({_UNIVERSAL})?",
    re.IGNORECASE,
)
"""The dates in units that cftime reads whole. It silently drops the ends of others."""
_ANY_DATE = re.compile(
    rf"({_DAY}|\d{{4}}(?:-\d\d?|\d{{4}})?|\d\d?-[a-z]{{3}}-\d{{4}})"
    r"(?:[\s,T_:-]+(\d\d?)(?::?(\d\d?)(?::?(\d\d?(?:\.\d*)?))?)?)?"
    rf"(?:{_UNIVERSAL})?(?:\s*([+-])(\d\d?):?(\d\d)?)?",
    re.IGNORECASE,
)


@contextmanager
def _cftime(task: str) -> Iterator[Any]:
    """Yields cftime, and turns its errors into refusals."""
    try:
        import cftime
    except ImportError:
        raise BadInput(f"cftime is needed to {task}; install Stencil's `io` extra") from None
    try:
        yield cftime
    except (ArithmeticError, TypeError, ValueError) as error:
        raise BadInput(f"cannot {task}: {error}") from None


def calendar_named(name: str, what: str) -> str:
    """The usual one of a calendar's names."""
    with _cftime(f"use the calendar of {what}") as cftime:
        return str(cftime.datetime(2000, 1, 1, calendar=name.strip().lower()).calendar)


@cache
def plain_units(units: str, calendar: str) -> str:
    """Units of time as cftime must have them, to read the date in them as xarray does.

    Both drop what they do not understand. So a date is refused unless all of its text counts.
    """
    unit, *rest = re.split(r"\s+since\s+", units.strip(), maxsplit=1, flags=re.IGNORECASE)
    if not rest or _PLAIN_DATE.fullmatch(rest[0]):
        return units
    # These words change no time.
    remarks = rf",?\s*\(?\b(UTC|GMT|{'|'.join([calendar, *_ALIASES.get(calendar, ())])})\b\)?"
    if found := _ANY_DATE.fullmatch(re.sub(remarks, "", rest[0], flags=re.IGNORECASE)):
        _, *clock, sign, zone_hours, zone_minutes = found.groups("0")
        zone = (int(zone_hours) * 3600 + int(zone_minutes) * 60) * (-1 if sign == "-" else 1)
        meant = np.dot([*map(float, clock)], [3600, 60, 1]) - zone
        start = _with_parts(cf.decode_date(0, f"days since {rest[0]}", calendar))
        year, month, day, *clock, microsecond = (getattr(start, it) for it in _PARTS)
        if np.dot(clock, [3600, 60, 1]) == int(meant % 86400):
            time = ":".join(f"{it:02}" for it in clock) + f".{microsecond:06}" * bool(microsecond)
            return f"{unit} since {year:04}-{month:02}-{day:02} {time}"
    raise BadInput(
        f"cannot find the date in the units `{units}`, since readers of the calendar {calendar} "
        f"would drop a part of it; write it as in `{unit} since 2000-01-31 12:00:00 +00:00`"
    )


@cache
def unit_of(units: str) -> timedelta | None:
    """What some units count, if that has one length in all calendars."""
    with suppress(BadInput), _cftime(f"read `{units}`") as cftime:
        start, end = cftime.num2date([0, 1], f"{units.partition(' since ')[0]} since 2000-01-01")
        return timedelta() + (end - start)  # type: ignore[no-any-return]
    return None


def count_alike(first: str, second: str, calendar: str) -> bool:
    """Whether two units of time differ at most in their spelling."""
    with suppress(BadInput):
        clocks = (Clock.of(it, calendar) for it in (first, second))
        return first == second or len({(it.date(0), it.date(1)) for it in clocks}) == 1
    return False


def encode_time(time: Any, attrs: cf.Attributes, what: str) -> float:
    """A number, a date or a duration, as a number on a time axis that has these attributes."""
    values = np.ravel(np.asarray(time))
    if values.size != 1 or not cf.is_time(values):
        try:
            return float(values.item())
        except (TypeError, ValueError):
            raise BadInput(f"{what} is one number, date or duration, not {time!r}") from None
    time, units = values[0], str(attrs.get("units", ""))
    is_duration = isinstance(time, timedelta | np.timedelta64)
    if not units or not (is_duration or " since " in units):
        example = 'attrs={"time": {"units": "days since 2000-01-01"}}'
        raise BadInput(f"{what} is a number, unless the output's time has units, as in {example}")
    encoding = {"units": units.partition(" since ")[0]}
    if is_duration:
        _check_length(time, what)
        if isinstance(time, np.timedelta64) and not np.isnat(time):
            if (unit := np.datetime_data(time.dtype))[0] == "generic" and time:
                raise BadInput(f"{what} cannot be {time!r}, which has no unit; give it one")
            if time.astype(np.promote_types(time.dtype, "m8[us]")).astype(time.dtype) != time:
                # It has overflowed.
                one = np.timedelta64(unit[1], unit[0])  # type: ignore[call-overload]
                return float(time / one) * encode_time(one, attrs, what)
    else:
        calendar = calendar_named(str(attrs.get("calendar", "standard")), "the output's time")
        if (own := getattr(time, "calendar", None)) and own != calendar:
            raise BadInput(
                f"{what} is in the calendar {own}, but the output's time is in {calendar}; "
                f'add "calendar": "{own}" to its attrs'
            )
        encoding = {"units": plain_units(units, calendar), "calendar": calendar}
        if not own and not 1678 < getattr(_with_parts(time), "year", 2000) < 2262:
            # xarray counts in nanoseconds, or by way of Python's dates, and neither reaches far.
            return Clock.of(units, calendar).time(time, what)
    values = values.astype("datetime64[us]") if type(time) is date else values
    if values.dtype.kind in "mM":
        # xarray cannot count a finer unit than the type's own.
        values = values.astype(np.promote_types(values.dtype, f"{values.dtype.kind}8[us]"))
    numbers, _ = cf.encode_times(values, f"{what} as {units}", dtype=np.dtype(float), **encoding)
    return float(numbers[0])


def _with_parts(time: Any) -> Any:
    """One of NumPy's dates as an object that has a year, a month and so on. Others stay."""
    if not isinstance(time, np.datetime64) or np.isnat(time):
        return time
    month = time.astype("datetime64[M]")
    years, months = divmod(int(month.astype(np.int64)), 12)
    with _cftime(f"read the date {time}") as cftime:
        first = cftime.datetime(1970 + years, 1 + months, 1, calendar="proleptic_gregorian")
        days, rest = (day := time.astype("datetime64[D]")) - month, time - day
        return first + (days + rest).astype("timedelta64[us]").item()


def _check_length(duration: Any, what: str) -> None:
    """NumPy's years and months have average lengths, which no calendar has."""
    if isinstance(duration, np.timedelta64) and np.datetime_data(duration.dtype)[0] in "YM":
        raise BadInput(f"{what} cannot be {duration!r}, whose length varies; give a date, or days")


class Clock(NamedTuple):
    """What numbers that stand for times count. Its units need not have a date."""

    units: str
    calendar: str
    is_arbitrary: bool = False
    """Whether the units are one file's among several, so that no script can mean them."""

    @staticmethod
    def of(units: str, calendar: str, is_arbitrary: bool = False) -> Clock:
        """One with the units that a file or a script has given."""
        return Clock(plain_units(units, calendar), calendar, is_arbitrary)

    def date(self, time: float) -> Any:
        """The date that a number stands for."""
        with _cftime(f"find the date of {time} in `{self.units}`") as cftime:
            if not np.isfinite(time):
                raise ValueError("it is not finite")
            return cftime.num2date(time, self.units, self.calendar)

    def convert(self, times: Array, own: Clock, what: str) -> Array:
        """Counts times of another clock on this one. Each keeps its date and its time of day, and
        is NaN if this calendar lacks that date."""
        if (own.units, own.calendar) == (self.units, self.calendar):
            return times
        with _cftime(f"convert the times of {what} from `{own.units}` to `{self.units}`") as cftime:
            dates = cftime.num2date(times, own.units, own.calendar)
            # Days since a distant date cannot hold a whole hour, and miss it by microseconds.
            slack = 2 * np.spacing(abs(times)) * (own.date(1) - own.date(0)).total_seconds() * 1e6
            for at, each in enumerate(dates):
                if abs(off := (each.microsecond + 500_000) % 1_000_000 - 500_000) <= slack[at]:
                    dates[at] = each - timedelta(microseconds=off)
            return self._count(cftime, dates)

    def time(self, time: Any, what: str, has_epoch: bool = True) -> float:
        """A number, a date, or a duration since the date of the units, as a number.

        Without `has_epoch`, that date is one file's among several.
        """
        time = _with_parts(time)
        if isinstance(time, timedelta | np.timedelta64) and not has_epoch:
            raise BadInput(
                f"{what} is a duration, but the files count time from different dates; say from "
                f'which it counts, as in time_units="{self.units}"'
            )
        if getattr(time, "tzinfo", None):
            time = time.astimezone(UTC)
        if not (isinstance(time, date) or hasattr(time, "calendar")):
            return self.duration(time, what)
        with _cftime(f"count {what} in `{self.units}`") as cftime:
            (number,) = self._count(cftime, [time])
        if np.isnan(number):
            raise BadInput(f"{what} is {time}, which the calendar {self.calendar} lacks")
        return float(number)

    def duration(self, duration: Any, what: str) -> float:
        """A number or a duration, as a number."""
        _check_length(duration, what)
        if isinstance(duration, np.timedelta64):
            duration = duration.astype("timedelta64[us]").item()
        if isinstance(duration, timedelta):
            with _cftime(f"count {what} in `{self.units}`") as cftime:
                start, end = cftime.num2date([0, 1], self.units, self.calendar)
                return float(duration / (end - start))
        if np.ndim(duration) or np.asarray(duration).dtype.kind not in "iuf":
            raise BadInput(f"{what} cannot be {duration!r}")
        self.check_number(what)
        return float(duration)

    def check_number(self, what: str) -> None:
        """Fails unless it is clear what a script means by a number."""
        if self.is_arbitrary:
            raise BadInput(
                f"{what} is a number, but the files count time in different units; say what it "
                f'counts, as in time_units="{self.units}"'
            )

    def show(self, time: float) -> str:
        """A time, for a message."""
        with suppress(BadInput):
            return f"{time:.15g} ({self.date(time)})"
        return f"{time:.15g}"

    def _count(self, cftime: Any, dates: Any) -> Array:
        start, end = cftime.num2date([0, 1], self.units, self.calendar)
        times, unit = np.full(len(dates), np.nan), end - start
        for at, each in enumerate(dates):
            with suppress(ValueError):
                parts = (getattr(each, part, 0) for part in _PARTS)
                times[at] = (cftime.datetime(*parts, calendar=self.calendar) - start) / unit
        return times
