"""A script that can be read in two ways is told so, where those give different results."""

from contextlib import nullcontext
from datetime import date
from pathlib import Path

import numpy as np
import pytest
import xarray as xr
from support import Cluster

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


@pytest.mark.parametrize("is_reference", [True, False])
@pytest.mark.parametrize("first_day", [0, 31])
def test_nor_does_it_if_the_workers_choose_the_steps(
    cluster: Cluster, tmp_path: Path, is_reference: bool, first_day: int
) -> None:
    attrs = {"time": {"units": "days since 2001-01-01"}}
    refusal = pytest.raises(stencil.BadInput, match="began at about 31")
    job = stencil.Job(tmp_path.name, cluster=cluster.folder, reference=is_reference)
    with refusal if first_day else nullcontext(), job:
        u, time = job.grid((1,), (1,)).field("u", [1.0]), job.variable(first_day)
        output = job.output(tmp_path / "u.nc", u, mean=True, attrs=attrs)
        for count in 7, 28:
            for _ in range(count):
                time += (step := u.sum() * 28 / count)
                output.sample(step)
                job.end_iteration()
            output.write(time)


def test_a_weight_that_is_no_step_says_nothing_of_the_start(tmp_path: Path) -> None:
    attrs = {"time": {"units": "days since 2001-01-01"}}
    with stencil.Job(reference=True) as job:
        u, time = job.grid((1,), (1,)).field("u", [1.0]), job.variable(0.0)
        output = job.output(tmp_path / "u.nc", u, mean=True, attrs=attrs)
        for step in 1, 0.3:
            for _ in range(3):
                time += u.sum() * step
                output.sample(4 * u.sum())
            output.write(time)


def test_a_first_mean_may_have_one_sample_fewer(tmp_path: Path) -> None:
    attrs = {"time": {"units": "days since 2001-01-01"}}
    with stencil.Job(reference=True) as job:
        output = job.output(
            tmp_path / "u.nc", job.grid((1,), (1,)).field("u"), mean=True, attrs=attrs
        )
        for day in range(1, 21):
            if day % 4 == 0:
                output.sample()
            if day % 10 == 0:
                output.write(day)
    found = xr.load_dataset(tmp_path / "u.nc", decode_times=False).time_bounds
    assert found.values.tolist() == [[0, 10], [10, 20]]
