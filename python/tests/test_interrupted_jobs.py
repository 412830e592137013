"""Ctrl-C keeps a job's last checkpoint."""

import signal
import subprocess
from pathlib import Path

from support import Cluster, finish, start

import stencil

MODEL = """
import os, sys, time
import stencil
from stencil._driver import venue

def add(u):
    u += 1

with stencil.Job("sea", checkpoint_every=0.2) as job:
    print(job.is_catching_up, flush=True)
    u = job.grid((4,), (2,)).field("u")
    for step in job.steps(10):
        job.launch(add, stencil.write(u))
        job.wait()
        if step == 5 and "waits" in sys.argv:
            while not venue.saved_iteration(job._cluster.temporary_folder(), "sea"):
                pass
            print("saved", flush=True)
            while True:
                time.sleep(0.1)
    print(u.fetch())
"""


def interrupt(folder: Path, *where: object) -> str:
    (folder / "model.py").write_text(MODEL)
    driver = start("run", "model.py", *where, "--", "waits", cwd=folder, stdin=subprocess.DEVNULL)
    assert [driver.stdout.readline() for _ in range(2)] == ["False\n", "saved\n"]
    driver.send_signal(signal.SIGINT)
    return str(finish(driver, 130)[1])


def test_the_job_can_be_retried(own_cluster: Cluster, tmp_path: Path) -> None:
    said = interrupt(tmp_path, "--cluster", own_cluster.folder)
    assert own_cluster.job("sea")["state"] == "cancelled"
    own_cluster.run("retry", "sea")
    assert own_cluster.run("run", "model.py", cwd=tmp_path)[0] == "True\n[10. 10. 10. 10.]\n"
    assert "stencil retry sea" in said


def test_or_begun_afresh_or_freed(own_cluster: Cluster, tmp_path: Path) -> None:
    interrupt(tmp_path, "--cluster", own_cluster.folder)
    interrupt(tmp_path, "--cluster", own_cluster.folder)
    own_cluster.run("export", "sea", tmp_path / "out")
    own_cluster.run("cancel", "sea")
    assert "no checkpoint" in own_cluster.run("retry", "sea", code=3)[1]


def test_one_on_a_cluster_of_its_own_is_exported(tmp_path: Path) -> None:
    assert "--resume-from" in interrupt(tmp_path, "--machines", 3, "--cores", 1)
    assert stencil.open_checkpoint(tmp_path / "sea.restart").u.values.min() >= 1
