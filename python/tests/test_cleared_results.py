"""A script that clears old results before it opens its job does not clear them in a rerun."""

import os
import subprocess
import sys
from pathlib import Path

import pytest
from support import PATIENCE_S, Cluster

SCRIPT = """
import os, shutil, sys
import numpy as np
import stencil

def step(u, task):
    np.save(f"out/{task.iteration}", u)

%s
os.makedirs("out", exist_ok=True)
with stencil.Job(os.path.basename(os.getcwd()), workers=1) as job:
    u = job.grid((2,), (1,)).field("u")
    for n in job.steps(4):
        job.launch(step, u, stencil.TASK)
        if n == 2 and not os.path.exists(".stencil-died"):
            job.wait()
            os.mkdir(".stencil-died")
            os._exit(9)
"""
BY_PROGRAM = "os.system('rm -rf out')"


def python(cluster: Cluster, folder: Path, *words: str) -> subprocess.CompletedProcess[str]:
    variables = {"STENCIL_CLUSTER": str(cluster.folder), "XDG_CACHE_HOME": f"{folder}/.stencil"}
    return subprocess.run(
        [sys.executable, *words],
        cwd=folder,
        env=os.environ | variables,
        capture_output=True,
        text=True,
        timeout=PATIENCE_S,
    )


@pytest.mark.parametrize("line", ["model.py", "-m stencil run model.py"])
@pytest.mark.parametrize("clear", [BY_PROGRAM, "shutil.rmtree('out', ignore_errors=True)"])
def test_the_same_command_keeps_them(
    cluster: Cluster, tmp_path: Path, clear: str, line: str
) -> None:
    (tmp_path / "model.py").write_text(SCRIPT % clear)
    for code in 9, 0:
        done = python(cluster, tmp_path, *line.split())
        assert done.returncode == code, done.stderr
    assert sorted(it.stem for it in tmp_path.glob("out/*")) == [*"0123"]


def test_another_command_that_has_cleared_them_is_refused(cluster: Cluster, tmp_path: Path) -> None:
    (tmp_path / "model.py").write_text(SCRIPT % BY_PROGRAM)
    assert python(cluster, tmp_path, "model.py").returncode == 9
    done = python(cluster, tmp_path, "model.py", "again")
    assert done.returncode and "the script has removed" in done.stderr
