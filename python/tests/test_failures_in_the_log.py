"""The controllers, and not a driver's host, know whether anybody has heard of a job's failure."""

import os
import shutil
import signal
from pathlib import Path

import pytest
from support import Cluster, run, start, wait_for

SCRIPT = """
import os, subprocess, sys, time
import stencil

home = sys.argv[1]

def step(u, is_last):
    if is_last and not os.path.exists(f"{home}/.stencil-mended"):
        open(f"{home}/.stencil-begun", "w").close()
        while not os.path.exists(f"{home}/.stencil-fail"):
            time.sleep(0.02)
        raise OSError("a passing fault")
    u += 1

with stencil.Job(workers=1) as job:
    u = job.grid((2,), (1,)).field("u")
    for n in job.steps(3):
        if n == 2 and not os.path.exists(f"{home}/.stencil-export"):
            saving = "-m", "stencil", "export", job.name, f"{home}/.stencil-export"
            subprocess.run([sys.executable, *saving], check=True, capture_output=True)
        job.launch(step, stencil.write(u), n == 2)
        job.wait()
    print(u.fetch()[0])
"""


@pytest.fixture
def words(tmp_path: Path) -> tuple[str | Path, ...]:
    (tmp_path / "model.py").write_text(SCRIPT)
    return tmp_path / "model.py", "--name", tmp_path.name, "--", tmp_path


def fail(cluster: Cluster, folder: Path) -> None:
    (folder / ".stencil-fail").touch()
    wait_for(lambda: cluster.job(folder.name)["state"] == "failed")
    (folder / ".stencil-mended").touch()


def test_a_rerun_from_another_host_is_told(
    cluster: Cluster, tmp_path: Path, words: tuple[str | Path, ...]
) -> None:
    with start("run", "--cluster", cluster.folder, *words) as driver:
        wait_for((tmp_path / ".stencil-begun").exists)
        os.kill(driver.pid, signal.SIGKILL)
    fail(cluster, tmp_path)
    (other := tmp_path / "other").mkdir(0o700)
    for name in "client.access", "controllers":
        shutil.copy(cluster.folder / name, other)
    failed = cluster.job(tmp_path.name)["id"]
    errors = run("run", "--cluster", other, *words, code=3)[1]
    assert "a passing fault" in errors and f"stencil retry {tmp_path.name}" in errors
    cluster.run("retry", tmp_path.name)
    assert run("run", "--cluster", other, *words)[0] == "3.0\n"
    assert cluster.job(tmp_path.name)["id"] == failed


@pytest.mark.parametrize("again", [["run"], ["submit", "--wait"]], ids=["run", "submit"])
def test_so_is_whoever_follows_a_submitted_job_once(
    cluster: Cluster, tmp_path: Path, words: tuple[str | Path, ...], again: list[str]
) -> None:
    cluster.run("submit", *words)
    fail(cluster, tmp_path)
    assert "has failed since" in cluster.run(*again, *words, code=3)[1]
    cluster.run(*again, *words)


@pytest.mark.parametrize("verb", [["run"], ["submit", "--wait"]], ids=["run", "submit"])
def test_a_user_who_has_seen_the_failure_is_not_told_again(
    cluster: Cluster, tmp_path: Path, words: tuple[str | Path, ...], verb: list[str]
) -> None:
    (tmp_path / ".stencil-fail").touch()
    cluster.run(*verb, *words, code=1)
    (tmp_path / ".stencil-mended").touch()
    cluster.run(*verb, *words)
