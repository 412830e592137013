"""What outputs and captured data still get wrong. `docs/known-issues.md` describes each."""

import os
from contextlib import suppress
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest
import xarray as xr
from test_last_records import pair

import stencil
from stencil._shipping import contents

wrong = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")


@wrong
def test_the_start_of_a_single_mean_is_not_guessed(tmp_path: Path) -> None:
    attrs = {"time": {"units": "days since 2001-01-01"}}
    with suppress(stencil.BadInput):
        with stencil.Job(reference=True) as job:
            february = job.output(tmp_path / "u.nc", pair(job), mean=True, attrs=attrs)
            february.sample()
            february.write(59)
        assert xr.load_dataset(tmp_path / "u.nc", decode_times=False).time_bounds[0, 0] >= 31


@wrong
def test_an_edit_to_huge_data_is_seen(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    def digest(number: float) -> bytes:
        xr.DataArray(np.full(200, number), name="tau").to_netcdf(path := tmp_path / "tau.nc")
        os.utime(path, (1e9, 1e9))
        with xr.open_dataset(path) as data:
            return contents.of_variable(data.tau.variable)

    monkeypatch.setattr(contents, "_READ_BYTES_MAX", 64)
    assert digest(1.0) != digest(2.0)


@wrong
def test_a_reset_of_scratch_reaches_the_workers() -> None:
    def solve(step: float) -> float:
        solver.lu = solver.lu or step
        return float(solver.lu)

    solver = stencil.scratch(SimpleNamespace(lu=None))
    with stencil.Job(reference=True) as job:
        job.graph(1)
        job.launch(solve, 1.0, reduce="max")
        solver.lu = None
        found = float(job.launch(solve, 2.0, reduce="max"))
    assert found == 2
