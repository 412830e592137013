"""The cluster, export and outputs of commit 82057b98 open whole.

`clusters/spread/make.py` made them. The job ran on three of four machines. It was exported after
step 15, saved after 35, and cut off at 45.
"""

import shutil
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pytest
import xarray
from stored_clusters import unpacked
from support import HERE, Cluster

import stencil

FIRST = np.arange(24.0).reshape(4, 6)
DEPTH = 24 - FIRST


@pytest.fixture
def home(tmp_path: Path) -> Iterator[Path]:
    shutil.copy(HERE / "clusters/spread/model.py", tmp_path)
    with unpacked("spread/82057b98", tmp_path):
        yield tmp_path


def check_export(folder: Path, day: int) -> None:
    saved = stencil.open_checkpoint(folder)
    np.testing.assert_array_equal(saved.temp, FIRST + day * DEPTH)
    np.testing.assert_array_equal(saved.depth, DEPTH)


def check_outputs(home: Path, last_day: int) -> None:
    months = [xarray.load_dataset(it, decode_times=False) for it in sorted(home.glob("*.nc"))]
    means = xarray.open_zarr(home / "means", chunks=None, decode_times=False)
    days = [*range(10, last_day + 1, 10)]
    for data, lag in (xarray.concat(months, "time"), 0), (means, 4.5):
        assert data.time.values.tolist() == days
        np.testing.assert_array_equal(data.temp, [FIRST + (it - lag) * DEPTH for it in days])


def resume(cluster: Cluster, home: Path, export: str, name: str) -> None:
    out, _ = cluster.run("run", "model.py", "--name", name, "--resume-from", export, cwd=home)
    assert float(out) == sum((FIRST + day * DEPTH).sum() for day in range(1, 61))
    check_outputs(home, 60)


def test_its_export_and_outputs_are_read_and_carried_on(cluster: Cluster, home: Path) -> None:
    check_export(home / "exports", 15)
    check_outputs(home, 40)
    resume(cluster, home, "exports", "stored-by-82057b98")


@pytest.mark.parametrize("lost", [(), ("m0", "m1")])
def test_its_checkpoint_is_whole_even_with_one_copy(home: Path, lost: tuple[str, ...]) -> None:
    for machine in lost:
        packs = [*(home / "lab" / machine).rglob("*.pack")]
        assert packs
        for pack in packs:
            pack.unlink()
    with Cluster(home / "lab", machines=4, cores=1) as cluster:
        assert cluster.job("sea")["checkpoint"] == 35
        cluster.run("export", "sea", home / "later")
        check_export(home / "later", 35)
        resume(cluster, home, "later", "sea")


def test_its_job_is_run_again_only_once_it_is_cancelled(home: Path) -> None:
    line = "run", "model.py", "--name", "sea"
    for _ in range(2):
        with Cluster(home / "lab", machines=4, cores=1) as cluster:
            assert "stencil export sea DIR" in cluster.run(*line, cwd=home, code=3)[1]
    check_outputs(home, 40)
    shutil.copy(home / "model.py", home / "lab")
    with cluster:
        cluster.run("cancel", "sea")
        cluster.run(*line, cwd=home / "lab")
    check_outputs(home / "lab", 60)
