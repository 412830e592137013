"""Tiles do not go on with the records that they hold of a forcing file that was replaced."""

import os
import subprocess
import sys
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import xarray
import zarr
from support import Cluster
from test_input_files import roll_back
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
def test_the_script_replaces_it(job: stencil.Job, path: str) -> None:
    make(1.0, path)
    q = job.grid((2,), (2,)).forcing(path, "q")
    for value, time in (1.0, 0.5), (100.0, 0.5), (7.0, job.variable(0.25)), (1.0, 1):
        job.wait()
        make(value, path)
        assert q.at(time).fetch().tolist() == [value] * 2


def test_the_script_updates_a_store_in_place(job: stencil.Job) -> None:
    make(1.0, "q.zarr")
    q = job.grid((2,), (2,)).forcing("q.zarr", "q")
    q.at(0.5)
    job.wait()
    zarr.open_array("q.zarr/q", mode="r+")[1] = 3.0
    assert q.at(0.5).fetch().tolist() == [2, 2]


def test_an_unchanged_file_is_read_once(monkeypatch: pytest.MonkeyPatch) -> None:
    make(1.0)
    with stencil.Job(reference=True) as job:
        q = job.grid((2,), (2,)).forcing("q.nc", "q")
        q.at(0.5).fetch()
        with unobserved():
            os.remove("q.nc")
        monkeypatch.delattr(File, "read")
        assert q.at(0.75).fetch().tolist() == [1, 1]


@pytest.mark.parametrize("change", ["replaced", "removed"])
def test_a_rollback_gives_the_same(own_cluster: Cluster, change: str) -> None:
    def add(u: Any, q: Any) -> None:
        u += q

    make(1.0)
    with stencil.Job("forced", cluster=own_cluster.folder, checkpoint_every=3600) as job:
        grid = job.grid((2,), (2,))
        q, u = grid.forcing("q.nc", "q"), grid.field("u")
        for step in job.steps(8):
            job.launch(add, stencil.write(u), q.at(step / 8))
            if step in (1, 3):
                job.wait()
            if step == 3:
                with unobserved():
                    make(100.0) if change == "replaced" else os.remove("q.nc")
            if step in (3, 5):
                float(u.sum())
                with unobserved():
                    roll_back(own_cluster, "forced")
        assert u.fetch().tolist() == [404 if change == "replaced" else 8] * 2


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


def test_its_name_may_be_used_for_other_times(job: stencil.Job) -> None:
    make(1.0)
    q = job.grid((2,), (2,)).forcing("q.nc", "q")
    q.at(0.5)
    job.wait()
    later = xarray.load_dataset("q.nc", decode_times=False) * 7
    later.assign_coords(time=later.time.copy(data=[4.0, 5.0])).to_netcdf("q.nc")
    assert q.at(0.75).fetch().tolist() == [1, 1]


def rewrite(days: dict[float, float], units: str = "days since 2000-01-01") -> None:
    values = np.array([*days.values()])[:, None] + np.zeros(2)
    time = "time", [*days], {"units": units}
    xarray.Dataset({"q": (("time", "x"), values)}, {"time": time}).to_netcdf("q.nc")


@pytest.mark.parametrize(
    ("days", "units"),
    [
        ({0: 7, 1: 7}, "days since 2000-01-05"),
        ({0: 1, 24: 7}, "hours since 2000-01-02"),
        ({0: 1, 1: 1, 2: 7}, "days since 2000-01-01"),
    ],
)
def test_or_for_times_that_agree_with_the_held_records(
    job: stencil.Job, days: dict[float, float], units: str
) -> None:
    make(1.0)
    q = job.grid((2,), (2,)).forcing("q.nc", "q")
    q.at(0.5)
    job.wait()
    rewrite(days, units)
    assert [q.at(it).fetch().tolist() for it in (0.75, 1)] == [[1, 1]] * 2


@pytest.mark.parametrize("days", [{0: 7, 1: 7, 2: 7}, {0.5: 7, 1.5: 7}])
def test_but_not_for_other_values_at_their_times(days: dict[float, float]) -> None:
    make(1.0)
    with pytest.raises(stencil.JobFailed, match="other times"), stencil.Job(reference=True) as job:
        q = job.grid((2,), (2,)).forcing("q.nc", "q")
        q.at(0.5).fetch()
        rewrite(days)
        q.at(0.75).fetch()


def test_a_store_is_followed_when_its_link_moves() -> None:
    with stencil.Job(reference=True) as job:
        make(1.0, "old.zarr")
        os.symlink("old.zarr", "q.zarr")
        q = job.grid((2,), (2,)).forcing("q.zarr", "q")
        q.at(0.5).fetch()
        make(5.0, "new.zarr")
        os.remove("q.zarr")
        os.symlink("new.zarr", "q.zarr")
        assert q.at(0.5).fetch().tolist() == [5, 5]
        zarr.open_array("q.zarr/q", mode="r+")[1] = 3.0
        assert q.at(0.5).fetch().tolist() == [4, 4]
