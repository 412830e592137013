"""An upload that goes by position is refused if its labels show another order."""

from collections.abc import Iterator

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


def test_a_later_array_is_put_in_a_tables_order(job: stencil.Job) -> None:
    grid = job.grid((3, 3), (1, 1))
    u, v = grid.field("u", TABLE.iloc[::-1]), grid.field("v", xr.DataArray(TABLE))
    np.testing.assert_array_equal(u.fetch(), v.fetch())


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
