"""Workers sync the files that tasks change, and a job that changes none pays nothing for that."""

import re
import subprocess
import sys
from pathlib import Path

import pytest
from support import PATIENCE_S

MODEL = """
import sys, stencil
mode = sys.argv[1]
def step(u):
    u += 1
    if mode != "none":
        open("data", mode).close()
with stencil.Job() as job:
    u = job.grid((1,), (1,)).field("u")
    for _ in job.steps(3):
        job.launch(step, stencil.write(u))
"""


@pytest.mark.parametrize("mode", ["none", "r", "w"])
def test_only_a_task_that_changes_a_file_syncs(tmp_path: Path, mode: str) -> None:
    (work := tmp_path / "work").mkdir()
    (work / "model.py").write_text(MODEL)
    (work / "data").touch()
    calls = "--trace=fsync,fdatasync,syncfs,sync"
    tracer = "strace", "-fyqq", "--seccomp-bpf", "--signal=none", calls, "-o", tmp_path / "calls"
    line = *tracer, sys.executable, "-m", "stencil", "run", "model.py", "--", mode
    subprocess.run(line, cwd=work, check=True, timeout=PATIENCE_S)
    synced = re.findall(r"\(\d+<(.*?)>", (tmp_path / "calls").read_text())
    for_files = [it for it in synced if ".stencil-undo" in it or it.startswith(str(work))]
    assert synced, "the controller's own syncs were not seen"
    assert (
        sum(it.startswith(f"{work}/.stencil-draft") for it in for_files) >= 3
        if mode == "w"
        else not for_files
    )
    assert for_files.count(str(work)) >= 3 * (mode == "w")
