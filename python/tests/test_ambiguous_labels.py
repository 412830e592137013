"""A script that can be read in two ways is told so, where those give different results."""

from datetime import date
from pathlib import Path

import numpy as np
import pytest
import xarray as xr

import stencil

NORTHWARD = xr.DataArray(np.arange(9.0).reshape(3, 3), {"lat": [-9, 0, 9], "lon": [0, 20, 40]})


@pytest.mark.parametrize(
    ("days", "calendar"), [([58, 59, 60], "noleap"), ([0, 30, 60], "360_day"), ([-9, 0], "360_day")]
)
def test_a_calendar_is_not_guessed(tmp_path: Path, days: list[int], calendar: str) -> None:
    time = "time", days, {"units": "days since 2000-01-01"}
    records = xr.Dataset({"v": (("time", "x"), np.c_[days] * 1.0)}, {"time": time})
    records.to_netcdf(path := tmp_path / "v.nc")
    with stencil.Job(reference=True) as job:
        grid = job.grid((1,), (1,))
        with pytest.raises(stencil.BadInput, match="names no calendar"):
            grid.forcing(path, "v", calendar=calendar)
        own = grid.forcing(path, "v", calendar=calendar, file_calendar=calendar)
        assert [own.at(it)[0] for it in days] == days
        alike = grid.forcing(path, "w", variable="v", calendar="proleptic_gregorian")
        assert alike.at(date.fromordinal(date(2000, 1, 1).toordinal() + days[0]))[0] == days[0]


@pytest.mark.parametrize("other", [NORTHWARD[::-1], NORTHWARD.T])
def test_a_second_grid_says_that_it_shares_nothing(
    other: xr.DataArray, tmp_path: Path, capsys: pytest.CaptureFixture[str]
) -> None:
    with stencil.Job(reference=True) as job:
        first, second = job.grid((3, 3), (1, 1)), job.grid((3, 3), (1, 1))
        first.field("u", NORTHWARD)
        job.grid((3, 3), (1, 1)).field("alike", NORTHWARD)
        assert "another grid" not in capsys.readouterr().err
        job.output(tmp_path / "out", second.field("plain"))
        assert "does not get the axes" in capsys.readouterr().err
        np.testing.assert_array_equal(job.grid((3, 3), (1, 1)).field("v", other).fetch(), other)
        assert "keeps its order" in capsys.readouterr().err
        for name, like in ("shared", NORTHWARD), ("own", other):
            dims = [*map(str, like.dims)]
            grid = job.grid((3, 3), (1, 1), dims=dims, coords={it: like[it] for it in dims})
            np.testing.assert_array_equal(grid.field(name, other).fetch(), like)


def bounds(path: Path, first_day: int, start: int | None) -> list[list[float]]:
    """Those of the means of February and March, and of January if the run begins by then."""
    attrs = {"time": {"units": "days since 2001-01-01"}}
    with stencil.Job(reference=True) as job:
        u = job.grid((1,), (1,)).field("u")
        output = job.output(path, u, mean=True, attrs=attrs, start=start, overwrite=True)
        for day in range(first_day + 1, 91):
            output.sample()
            if day in (31, 59, 90):
                output.write(day)
    return [*xr.load_dataset(path, decode_times=False).time_bounds.values.tolist()]


def test_a_first_mean_does_not_begin_before_its_run(tmp_path: Path) -> None:
    path = tmp_path / "u.nc"
    assert bounds(path, 0, None) == [[0, 31], [31, 59], [59, 90]]
    with pytest.raises(stencil.BadInput, match="began at about 31"):
        bounds(path, 31, None)
    assert bounds(path, 31, 31) == [[31, 59], [59, 90]]
