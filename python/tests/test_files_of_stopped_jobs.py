"""A job that goes on from its checkpoint must find its tasks' files as they were there."""

import shutil
import signal
import subprocess
from pathlib import Path

import pytest
from support import Cluster, run
from test_rollback_of_files import COUNTS, known_issue
from test_task_files import in_own_folder  # noqa: F401

TAKES = """
import os, sys, stencil
from pathlib import Path
def take(u, task):
    Path("progress").write_text(str(task.iteration))
    if task.iteration == 2 and Path("input").exists():
        u += 1000
        Path("input").unlink()
with stencil.Job("takes", checkpoint_every=3600) as job:
    u = job.grid((1,), (1,)).field("u")
    for step in job.steps(8):
        job.launch(take, stencil.write(u), stencil.TASK)
        job.wait()
        if step == int(sys.argv[1]):
            os.kill(os.getpid(), 9)
"""


def test_a_file_that_has_changed_since_the_checkpoint_is_refused_until_it_is_put_back() -> None:
    Path("count").write_text("0")
    Path("model.py").write_text(COUNTS)
    with Cluster(Path("lab").absolute(), machines=3, cores=1) as cluster:
        cluster.run("run", "model.py", "--", "count", 1, code=-signal.SIGKILL)
    Path("count").write_text("1000")
    with cluster:
        assert "count`" in cluster.run("run", "model.py", "--", "count", -1, code=1)[1]
        for link in Path("lab").glob("*/undo/*"):
            shutil.rmtree(link.resolve(), ignore_errors=True)
        Path("count").write_text("2")
        cluster.run("retry", "counts")
        assert cluster.run("run", "model.py", "--", "count", -1)[0] == "21.0\n"


@pytest.mark.parametrize("last", [6, pytest.param(-1, marks=known_issue("Finished lost history"))])
def test_a_cluster_that_is_put_back_misses_no_input_that_later_tasks_removed(last: int) -> None:
    def drive(last: int, code: int) -> tuple[str, str]:
        with cluster:
            return run("run", "--cluster", "lab", "model.py", "--", last, code=code)

    cluster = Cluster(Path("lab").absolute(), machines=3, cores=1)
    Path("input").touch()
    Path("model.py").write_text(TAKES)
    drive(0, -signal.SIGKILL)
    subprocess.run(["cp", "-a", "lab", "copy"], check=True)
    drive(last, 0 if last < 0 else -signal.SIGKILL)
    # A node does so soon after the job's end, unless it is stopped first.
    for link in Path("lab").glob("*/undo/*") if last < 0 else ():
        shutil.rmtree(link.resolve(), ignore_errors=True)
    shutil.rmtree("lab")
    Path("copy").rename("lab")
    assert "input`" in drive(-1, 1)[1]
