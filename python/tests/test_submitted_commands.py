"""What is submitted is carried to its end, even if it is killed after its job."""

import sys
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import pytest
import xarray
from support import wait_for
from test_exports import EPILOGUE

ADD_IN_PLACE = "import zarr; u = zarr.open_array('out/u', mode='r+'); u[:] = u[:] + 273"
TWO_JOBS = """
import os, sys, numpy as np, stencil

os.chdir(sys.argv[1])
with stencil.Job() as job:
    u = job.grid((1024, 2048), (1, 1)).field("u")
    u.map_overlap(lambda u: np.random.default_rng(0).random((1024, 2048)))
    last = u.fetch()
with stencil.Job() as job:
    v = job.grid((4,), (2,)).field("v")
    v.map_overlap(lambda v: v + 1)
    ones = v.fetch()
if sys.argv[2] == "killed" and not os.path.exists("killed"):
    os.mkdir("killed")
    os.kill(os.getpid(), 9)
(last * ones.sum()).tofile("results")
"""


@pytest.fixture(autouse=True)
def folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    Path("model.py").write_text(EPILOGUE)


def submit(cluster, command, code=0):
    here = Path.cwd()
    line = "submit", "--name", here.name, "--wait", "--", "sh", "-c", f"cd {here}; {command}"
    return cluster.run(*line, code=code)[1]


def records(store):
    return xarray.open_zarr(store, chunks=None).u.values[:, 0, 0].tolist()


@pytest.mark.parametrize("runner", ["model.py", "-m stencil run model.py --"])
@pytest.mark.parametrize("declared", ["", "declared"])
def test_a_whole_command_goes_on_after_its_job_and_spares_its_output(cluster, runner, declared):
    submit(cluster, f"rm -rf out; {sys.executable} {runner} . 1 {declared} > log && mv out kept")
    assert Path("runs").read_text() == "21.0 6.0\n" * 2
    assert records("kept") == [*range(1, 7)]


def test_a_whole_command_cannot_change_twice_an_output_that_it_meant_to_clear(cluster):
    Path("model.py").write_text(EPILOGUE.replace("os.kill(os.getpid(), 9)", "pass"))
    python = sys.executable
    command = f'rm -rf out; {python} model.py . 1 && {python} -c "{ADD_IN_PLACE}" && kill -9 $$'
    assert "Permission denied" in submit(cluster, command, code=1)
    assert records("out") == [*range(274, 280)]


@pytest.mark.parametrize("is_in_place", [True, False])
def test_nor_can_a_script_but_it_may_write_a_file_there_anew(cluster, tmp_path, is_in_place):
    start = f"import os, shutil; os.chdir({str(tmp_path)!r}); shutil.rmtree('out', True)"
    change = ADD_IN_PLACE if is_in_place else "open('out/u/note', 'w').close()"
    Path("model.py").write_text(start + EPILOGUE.replace("\nprint(", f"\n{change}\nprint("))
    line = "submit", "model.py", "--name", tmp_path.name, "--wait", "--", tmp_path, 1
    errors = cluster.run(*line, code=int(is_in_place))[1]
    assert ("made that change already" in errors) == is_in_place
    assert records("out") == [it + 273 * is_in_place for it in range(1, 7)]


@contextmanager
def without_disks(cluster):
    stores = [*cluster.folder.glob("m*/checkpoints")]
    for store in stores:
        store.rename(store.with_name("away"))
        store.touch()
    yield
    for store in stores:
        store.unlink()
        store.with_name("away").rename(store)


@pytest.mark.parametrize("fate", ["killed", "spared"])
def test_a_job_whose_fetch_no_disk_takes_outlasts_its_scripts_next_job(own_cluster, tmp_path, fate):
    Path("model.py").write_text(TWO_JOBS)
    with without_disks(own_cluster):
        own_cluster.run("submit", "model.py", "--name", "job", "--", tmp_path, fate)
        if fate == "spared":
            own_cluster.run("wait", "job")
        wait_for(lambda: Path("killed").exists() or Path("results").exists())
    own_cluster.run("wait", "job")
    assert (np.fromfile("results") == 4 * np.random.default_rng(0).random(2**21)).all()
