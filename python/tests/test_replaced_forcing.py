"""Tiles do not go on with the records that they hold of a forcing file that was replaced."""

import os
import subprocess
import sys
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import xarray
from support import Cluster
from test_resumed_topologies import Model

import stencil
from stencil._io.series import File
from stencil._shipping.files import unobserved


def make(value: float, path: str = "q.nc") -> None:
    days = "time", [0.0, 1.0], {"units": "days since 2000-01-01"}
    records = xarray.Dataset({"q": (("time", "x"), np.full((2, 2), value))}, {"time": days})
    if path.endswith(".zarr"):
        records.to_zarr(path, mode="w", consolidated=False)
    else:
        records.to_netcdf(path)


@pytest.fixture(autouse=True)
def in_own_folder(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)


@pytest.mark.parametrize("path", ["q.nc", "q.zarr"])
def test_the_script_may_not_replace_it(venue: dict[str, Any], path: str) -> None:
    make(1.0, path)
    with pytest.raises(stencil.Refused, match="the job has read"), stencil.Job(**venue) as job:
        job.grid((2,), (2,)).forcing(path, "q").at(0.5)
        make(100.0, path)
    assert xarray.load_dataset(path).q.max() == 1


def test_nor_may_a_kernel() -> None:
    make(1.0)
    refusal = pytest.raises(stencil.JobFailed, match="the job has read")
    with refusal, stencil.Job(reference=True) as job:
        job.grid((2,), (2,)).forcing("q.nc", "q").at(0.5)
        job.launch(lambda: make(100.0), over=job.subset([0]))


def test_an_unchanged_file_is_read_once(monkeypatch: pytest.MonkeyPatch) -> None:
    make(1.0)
    with stencil.Job(reference=True) as job:
        q = job.grid((2,), (2,)).forcing("q.nc", "q")
        q.at(0.5).fetch()
        with unobserved():
            os.remove("q.nc")
        monkeypatch.delattr(File, "read")
        assert q.at(0.75).fetch().tolist() == [1, 1]


RESUMED = """
    import shutil

    def add(u, q):
        u += q

    if "writes" in how:
        shutil.copy("other.nc", "q.nc")
    grid = job.grid((2,), (2,))
    q, u = grid.forcing("q.nc", "q"), grid.field("u")
    for step in job.steps(8, stencil.State()):
        pause(step)
        job.launch(add, write(u), q.at(step / 8))
    print(q.at(0.5).fetch(), u.fetch()[0] > 8)
"""


def test_a_resumed_script_writes_another(cluster: Cluster, tmp_path: Path) -> None:
    make(1.0, "other.nc")
    model = Model(cluster, tmp_path, RESUMED, "first+writes")
    make(100.0, "other.nc")
    assert model.resume("writes")[0].strip() == "[100. 100.] True"


def test_another_programs_change_is_named_in_a_resume(cluster: Cluster, tmp_path: Path) -> None:
    make(1.0)
    model = Model(cluster, tmp_path, RESUMED)
    make(100.0)
    assert "q.nc`, which tasks had read before the export" in model.resume("same", code=1)[1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Forcing changed unseen")
def test_another_program_updates_a_store_in_place() -> None:
    make(1.0, "q.zarr")
    with stencil.Job(reference=True) as job:
        q = job.grid((2,), (2,)).forcing("q.zarr", "q")
        q.at(0.5)
        job.wait()
        edit = "import zarr; zarr.open_array('q.zarr/q', mode='r+')[1] = 3.0"
        subprocess.run([sys.executable, "-c", edit], check=True)
        found = q.at(0.5).fetch().tolist()
    assert found == [2, 2]
