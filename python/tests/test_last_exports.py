"""An allocation's last export holds its job, so that the tasks' files stay as they were."""

import time
from pathlib import Path

import numpy as np
import pytest
from support import Cluster, start, wait_for

MODEL = """
import os, sys, time, numpy as np, stencil

def step(u, quiet_steps=int(sys.argv[1])):
    time.sleep(0.02)
    u += 1
    if u[0] > quiet_steps:
        last = int(u[0]) - quiet_steps - 1
        np.save(f"total{last + 1}.npy", np.load(f"total{last}.npy") + 1)

with stencil.Job(workers=1) as job:
    u = job.grid((1,), (1,)).field("u")
    for _ in job.steps(int(sys.argv[2]), stencil.State()):
        for _ in range(int(sys.argv[3])):
            job.launch(step, stencil.write(u))
"""


@pytest.mark.parametrize("shape", [(10, 600, 1), (0, 1, 590)], ids=["ahead", "in_first_step"])
@pytest.mark.parametrize("then", ["resume", "rerun"])
def test_no_task_runs_beyond_it(
    cluster: Cluster,
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
    shape: tuple[int, ...],
    then: str,
) -> None:
    monkeypatch.chdir(tmp_path)
    Path("model.py").write_text(MODEL)
    np.save("total0.npy", 0)
    run = "run", "model.py", "--name", tmp_path.name
    driver = start(*run, "--cluster", cluster.folder, "--", *shape)
    try:
        wait_for(Path("total1.npy").exists)
        cluster.run("export", tmp_path.name, "export", "--last")
        held = {*Path().glob("total*")}
        time.sleep(1)
        assert {*Path().glob("total*")} == held
    finally:
        driver.kill()
        driver.communicate()
    if then == "resume":
        cluster.run("cancel", tmp_path.name)
    cluster.run(*run, *["--resume-from", "export"] * (then == "resume"), "--", *shape)
    assert np.load("total590.npy") == 590
