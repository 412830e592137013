"""A script that can be read in two ways is refused, where those give different results."""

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
def test_a_second_grids_order_is_not_guessed(other: xr.DataArray) -> None:
    with stencil.Job(reference=True) as job:
        first, second = job.grid((3, 3), (1, 1)), job.grid((3, 3), (1, 1))
        first.field("u", NORTHWARD)
        with pytest.raises(stencil.BadInput, match="another grid of this shape"):
            second.field("v", other)
        np.testing.assert_array_equal(second.field("v", NORTHWARD).fetch(), NORTHWARD)
        for name, like in ("shared", NORTHWARD), ("own", other):
            dims = [*map(str, like.dims)]
            grid = job.grid((3, 3), (1, 1), dims=dims, coords={it: like[it] for it in dims})
            np.testing.assert_array_equal(grid.field(name, other).fetch(), like)
