"""A driver that has been replaced changes no file, whether it was paused or only busy."""

import os
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest
from support import PATIENCE_S, Cluster, finish, wait_for

import stencil

SCRIPT = """
import os, subprocess, sys, time
from pathlib import Path
import stencil

mine = sys.argv[-1]

def stall():
    if mine == "old":
        Path(".stencil-stalled").touch()
        while not os.path.exists(".stencil-woken"):
            time.sleep(0.02)

def whole():
    Path("result").write_text("early")
    stall()
    Path("result").write_text(mine)

def first():
    stall()
    Path("result").write_text(mine)

def removal():
    Path("result").write_text(mine)
    stall()
    mine == "old" and os.remove("result")

def program():
    os.system("echo early >result")
    stall()
    os.system(f"printf {mine} >result")

def midway():
    with open("result", "w") as file:
        stall()
        file.write(mine)

def cleanup():
    stall()
    job.launch(lambda: None)

try:
    with stencil.Job(os.path.basename(os.getcwd()), workers=1) as job:
        job.grid((2,), (1,)).field("u").fetch()
        globals()[sys.argv[1]]()
finally:
    if sys.argv[1] == "cleanup":
        Path("result").write_text(mine)
"""


@pytest.mark.parametrize("is_paused", [False, True], ids=["busy", "paused"])
@pytest.mark.parametrize("how", ["python", "run"])
@pytest.mark.parametrize("change", ["whole", "first", "removal", "program", "midway", "cleanup"])
def test_the_result_stays_the_new_drivers(
    cluster: Cluster, tmp_path: Path, change: str, how: str, is_paused: bool
) -> None:
    def start(which: str) -> subprocess.Popen[str]:
        words = ["-m", "stencil", "run", "model.py", "--"] if how == "run" else ["model.py"]
        return subprocess.Popen(
            [sys.executable, *words, change, which],
            cwd=tmp_path,
            env=os.environ | {"STENCIL_CLUSTER": str(cluster.folder)},
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
        )

    (tmp_path / "model.py").write_text(SCRIPT)
    old = start("old")
    try:
        wait_for((tmp_path / ".stencil-stalled").exists)
        if is_paused:
            old.send_signal(signal.SIGSTOP)
        finish(start("new"))
        (tmp_path / ".stencil-woken").touch()
        old.send_signal(signal.SIGCONT)
        errors = old.communicate(timeout=PATIENCE_S)[1]
    finally:
        old.kill()
    assert (tmp_path / "result").read_text() == "new"
    assert old.returncode and "another driver has taken over" in errors


def test_a_driver_can_save_its_results_when_its_cluster_is_gone(tmp_path: Path) -> None:
    with Cluster(tmp_path / "cluster", machines=1, cores=1) as cluster:
        job = stencil.Job(cluster=cluster.folder)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as elsewhere:
        assert Path(elsewhere, "result").write_text("saved")
    job._is_open = False
    job._native.leave(None)
