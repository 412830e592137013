"""A rerun does not mistake an earlier run's change for its own, however its clock is set."""

import os
import subprocess
import sys
from pathlib import Path

from support import PATIENCE_S, Cluster

SLOW_CLOCK = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
  int outcome = syscall(SYS_clock_gettime, clock, time);
  if (clock == CLOCK_REALTIME) time->tv_sec -= 600;
  return outcome;
}
"""
MODEL = """
import os, sys, stencil
with stencil.Job("skewed") as job:
    float(job.grid((1,), (1,)).field("u").sum())
    with open("data/year", "r+") as file:
        year = int(file.read())
        file.seek(0)
        file.write(str(year + 1))
    if not os.path.exists(".stencil-again"):
        os._exit(9)
"""


def test_its_clock_may_be_behind_that_of_its_files(own_cluster: Cluster, tmp_path: Path) -> None:
    def run(**variables: str) -> subprocess.CompletedProcess[str]:
        variables = os.environ | {"STENCIL_CLUSTER": str(own_cluster.folder)} | variables
        options = {"cwd": tmp_path, "env": variables, "capture_output": True, "text": True}
        return subprocess.run([sys.executable, "model.py"], timeout=PATIENCE_S, **options)

    build = "cc", "-shared", "-fPIC", "-xc", "-", "-o", tmp_path / "slow.so"
    subprocess.run(build, input=SLOW_CLOCK.encode(), check=True)
    (tmp_path / "model.py").write_text(MODEL)
    (tmp_path / "data").mkdir()
    (tmp_path / "data/year").write_text("2000")
    assert run().returncode == 9
    (tmp_path / ".stencil-again").touch()
    assert "year`, which its earlier run" in run(LD_PRELOAD=str(tmp_path / "slow.so")).stderr
