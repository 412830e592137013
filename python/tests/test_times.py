"""A time means what it does in xarray, or is refused."""

from datetime import date, datetime, timedelta
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import xarray as xr
from labelled_data import save_series
from test_places import job  # noqa: F401

import stencil
from stencil import BadInput

ZERO = xr.DataArray([0.0], dims="x", name="v")


@pytest.fixture
def grid(job: stencil.Job) -> Any:  # noqa: F811
    return job.grid((1,), (1,))


def numbered(name: str, times: Any, **time: str) -> Path:
    """A file whose records hold their own numbers."""
    return save_series(Path(name), ZERO, times, **time)


def written(grid: Any, path: str, times: Any, units: str, **options: Any) -> dict[str, Any]:
    """The times, or their bounds, in each file of an output."""
    attrs = {"time": {"units": units, "calendar": options.pop("calendar", "standard")}}
    output = grid._job.output(path, grid.field("v"), attrs=attrs, **options)
    for time in times:
        if options:
            output.sample()
        output.write(time)
    output.flush()
    files = {it.name: xr.load_dataset(it, decode_times=False) for it in Path().glob("*.nc")}
    return {name: it.get("time_bounds", it.time).values.tolist() for name, it in files.items()}


def test_a_reference_time_keeps_its_hour(grid: Any) -> None:
    for nth, end in enumerate([" 12", "T12Z", " 1200", ", 12:00:00", "  12:00", " 6:00 -6:00"]):
        path = numbered(f"{nth}.nc", range(40), units=f"hours since 2000-01-01{end}")
        assert grid.forcing(path, f"v{nth}", variable="v").at(date(2000, 1, 3))[0] == 36


@pytest.mark.parametrize(
    ("end", "calendar"), [("noon", "standard"), ("12:00 EST", "standard"), ("12", "noleap")]
)
def test_text_that_readers_drop_is_refused(grid: Any, end: str, calendar: str) -> None:
    path = numbered("v.nc", [0, 1], units=f"hours since 2000-01-01 {end}", calendar=calendar)
    with pytest.raises(BadInput, match="would drop a part"):
        grid.forcing(path, "v")


def test_words_that_change_no_time_are_accepted(grid: Any) -> None:
    for nth, end in enumerate(["UTC 00:00:00", "00:00 (UTC)", "00:00:00, UTC", "00:00 (noleap)"]):
        path = numbered(
            f"{nth}.nc", [0, 1], units=f"days since 2000-01-01 {end}", calendar="noleap"
        )
        assert grid.forcing(path, f"v{nth}", variable="v").at(date(2000, 1, 2))[0] == 1


def test_a_records_file_goes_by_that_hour(grid: Any) -> None:
    files = written(grid, "{year}.nc", [datetime(2001, 1, 1, 3)], "hours since 2000-12-31 12")
    assert files == {"2001.nc": [15]}


def test_months_are_no_durations(grid: Any) -> None:
    with pytest.raises(BadInput, match="whose length varies"):
        written(grid, "v.nc", [np.timedelta64(2, "M")], "days since 2000-01-01")


def test_a_time_that_goes_back_captures_no_later_records(grid: Any) -> None:
    files = written(grid, "{year}.nc", [400, 10, 401], "days since 2000-01-01")
    assert files == {"2001.nc": [400, 10, 401]}


def test_a_first_mean_does_not_reach_back_to_a_distant_date(grid: Any) -> None:
    ends = [date(2000, 2, 1), date(2000, 3, 1)]
    files = written(grid, "{year}-{month}.nc", ends, "days since 1900-01-01", mean=True)
    assert files == {"2000-01.nc": [[36555, 36555]], "2000-02.nc": [[36555, 36584]]}


def test_a_duration_needs_one_date_to_count_from(grid: Any) -> None:
    first = numbered("a.nc", [0, 1])
    later = numbered("b.nc", [0, 1], units="days since 2000-01-03")
    with pytest.raises(BadInput, match="different dates"):
        grid.forcing([later, first], "v").at(timedelta(1))
    hourly = numbered("c.nc", [48, 72], units="hours since 2000-01-01")
    assert grid.forcing([hourly, first], "w", variable="v").at(timedelta(1))[0] == 1


@pytest.mark.parametrize("year", [0, 10_000])
def test_numpys_dates_may_lie_beyond_pythons(grid: Any, year: int) -> None:
    units, march = "days since 0000-01-01", np.datetime64(f"{year:04}-03-01")
    assert written(grid, "out.nc", [march], units, calendar="noleap")["out.nc"] == [365 * year + 59]
    path = numbered("in.nc", range(4, 365, 5), units=units, calendar="noleap")
    assert grid.forcing(path, "w", variable="v", period=365).at(march)[0] == 11


def test_a_file_that_names_no_calendar_has_the_standard_one(grid: Any) -> None:
    path = numbered("a.nc", 1753152 + 24 * np.arange(60), units="hours since 1800-01-01")
    forcing = grid.forcing(path, "v", calendar="noleap", file_calendar="standard")
    assert forcing.at(date(2000, 2, 25))[0] == 55
    path = numbered("b.nc", range(61), units="days since 0000-01-01")
    assert grid.forcing(path, "w", variable="v", calendar="noleap").at(60)[0] == 60


def test_records_at_whole_hours_stay_there_in_other_units(grid: Any) -> None:
    path = numbered("v.nc", 730_121 + np.arange(24) / 24, units="days since 0001-01-01")
    forcing = grid.forcing(path, "v", time_units="hours since 2000-01-01", method="previous")
    assert forcing.times.tolist() == [*range(24)]


def test_the_working_folder_is_no_pattern(grid: Any, monkeypatch: pytest.MonkeyPatch) -> None:
    for folder, times in (("run[1]", [0, 1]), ("run1", [5, 6])):
        Path(folder).mkdir()
        numbered(f"{folder}/v_1.nc", times)
    monkeypatch.chdir("run[1]")
    assert grid.forcing("v_*.nc", "v").times.tolist() == [0, 1]
