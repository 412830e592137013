"""An upload that goes by position is refused if its labels show another order."""

from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import stencil

COORDS = {"lat": [-9.0, 0, 9], "lon": [0.0, 20, 40]}
TABLE = xr.DataArray(np.arange(9.0).reshape(3, 3), COORDS).to_pandas()
UNNAMED = TABLE.rename_axis(index=None, columns=None)


@pytest.fixture
def job() -> Iterator[stencil.Job]:
    with stencil.Job(reference=True) as job:
        yield job


@pytest.mark.parametrize("wrong", [TABLE.iloc[::-1], TABLE.T, UNNAMED.iloc[:, ::-1], UNNAMED.T])
def test_a_table_in_another_order_is_refused(job: stencil.Job, wrong: pd.DataFrame) -> None:
    grid = job.grid((3, 3), (1, 1), coords=COORDS)
    with pytest.raises(stencil.BadInput, match="the table for `u`"):
        grid.field("u", wrong)
    u = grid.field("u", TABLE)
    with pytest.raises(stencil.BadInput, match="the table for `u`"):
        u.upload(wrong)
    unrelated = pd.DataFrame(TABLE.values, columns=[*"cab"]).iloc[::-1]
    for sound in UNNAMED, unrelated, np.asarray(wrong):
        u.upload(sound)
        np.testing.assert_array_equal(u.fetch(), sound)


@pytest.mark.parametrize("wrong", [TABLE.iloc[::-1], TABLE.T, UNNAMED.iloc[:, ::-1], UNNAMED.T])
@pytest.mark.parametrize("is_overwritten", [False, True])
def test_so_is_one_that_comes_before_the_coordinates(
    job: stencil.Job, tmp_path: Path, wrong: pd.DataFrame, is_overwritten: bool
) -> None:
    grid = job.grid((3, 3), (1, 1))
    u, copy = grid.field("u", wrong), grid.field("copy")
    if is_overwritten:
        job.launch(lambda to, u: np.copyto(to, u), stencil.write(copy), u)
        u.upload(TABLE)
    with pytest.raises(stencil.BadInput, match="the table for `u`"):
        grid.field("v", xr.DataArray(TABLE))
    with pytest.raises(stencil.BadInput, match="the table for `u`"):
        job.output(tmp_path / "out", copy, dims=[*COORDS], coords=COORDS)


def test_so_is_one_that_follows_an_outputs_coordinates(job: stencil.Job, tmp_path: Path) -> None:
    u = job.grid((3, 3), (1, 1)).field("u", UNNAMED)
    job.output(tmp_path / "out", u, dims=[*COORDS], coords=COORDS)
    u.upload(TABLE)
    with pytest.raises(stencil.BadInput, match="the table for `u`"):
        u.upload(TABLE.iloc[::-1])


def test_so_is_one_that_comes_before_a_file(job: stencil.Job, tmp_path: Path) -> None:
    grid = job.grid((3, 3), (1, 1))
    grid.field("u").upload(TABLE.iloc[::-1])
    xr.DataArray(TABLE, name="v").to_netcdf(tmp_path / "v.nc")
    with pytest.raises(stencil.BadInput, match="the table for `u`"):
        grid.field("v").read(tmp_path / "v.nc", "v")


@pytest.mark.parametrize("sound", [TABLE, UNNAMED, pd.DataFrame(TABLE.values).iloc[::-1]])
def test_one_in_the_order_of_later_coordinates_is_not(
    job: stencil.Job, tmp_path: Path, sound: pd.DataFrame
) -> None:
    grid = job.grid((3, 3), (1, 1))
    job.output(tmp_path / "out", grid.field("u", sound), dims=[*COORDS], coords=COORDS)
    grid.field("v", xr.DataArray(TABLE))


def test_a_table_teaches_its_grid_nothing(job: stencil.Job) -> None:
    grid = job.grid((3, 3), (1, 1))
    grid.field("u", TABLE.iloc[::-1]).upload(TABLE)
    v = grid.field("v", xr.DataArray(TABLE))
    np.testing.assert_array_equal(v.fetch(), TABLE)
    v.upload(TABLE.set_axis(["b", None, "a"]))


def test_pieces_in_other_orders_are_refused(job: stencil.Job) -> None:
    job.graph(2)
    u, table = job.array("u", 2), pd.DataFrame([[5.0, 6], [7, 8]])
    u.upload(table)
    assert [it.tolist() for it in u.fetch().values()] == [[5, 6], [7, 8]]
    with pytest.raises(stencil.BadInput, match="partitions in another order"):
        u.upload(table.iloc[::-1])
    piece = pd.Series({"heat": 1.0, "salt": 2.0})
    with pytest.raises(stencil.BadInput, match="in different orders"):
        u.upload([piece, piece.iloc[::-1]])
    u.upload([piece, 2 * piece])
