"""Converts times between the units and the calendars of the CF conventions."""

from __future__ import annotations

from collections.abc import Iterator
from contextlib import contextmanager, suppress
from datetime import UTC, date, timedelta
from typing import Any, NamedTuple

import numpy as np

from stencil.errors import BadInput
from stencil.task import Array

_PARTS = ("year", "month", "day", "hour", "minute", "second", "microsecond")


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


class Clock(NamedTuple):
    """What numbers that stand for times count. Its units need not have a date."""

    units: str
    calendar: str
    is_arbitrary: bool = False
    """Whether the units are one file's among several, so that no script can mean them."""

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
            return self._count(cftime, cftime.num2date(times, own.units, own.calendar))

    def time(self, time: Any, what: str) -> float:
        """A number, a date, or a duration since the date of the units, as a number."""
        if isinstance(time, np.datetime64):
            time = time.astype("datetime64[us]").item()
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
        # NumPy's years and months have average lengths, which no calendar has.
        if isinstance(duration, np.timedelta64) and np.datetime_data(duration.dtype)[0] not in "YM":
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
