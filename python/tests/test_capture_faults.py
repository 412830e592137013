"""Captured data that changes, and is discarded, while workers and the driver are killed."""

import os
import signal

from support import finish, start, wait_for

SCRIPT = """
import pathlib, sys, time
import numpy as np
import stencil

enough, now, forcing = pathlib.Path(sys.argv[1]), 0.0, np.zeros(1 << 16)

def force(u):
    u[...] = u * 0.99 + now + forcing[40_000]

def slowly(u):
    time.sleep(0.002)
    force(u)

wanted = np.zeros(8)
with stencil.Job(checkpoint_every=0.5, workers=3, spares=1) as job:
    u = job.grid((8,), (8,)).field("u")
    for step in job.steps(300):
        now, forcing[:] = np.sin(step), step % 70
        job.launch(slowly, stencil.write(u))
        force(wanted)
        while step == 250 and not enough.exists():
            time.sleep(0.05)
    assert np.array_equal(u.fetch(), wanted)
"""


def test_changing_captures_survive_kills(own_cluster, tmp_path):
    (tmp_path / "model.py").write_text(SCRIPT)
    line = ["run", tmp_path / "model.py", "--cluster", own_cluster.folder, "--name", "forced"]
    line += ["--", tmp_path / "enough"]
    driver = start(*line)
    try:
        wait_for(lambda: own_cluster.job("forced").get("iteration", 0) > 100)
        os.kill(own_cluster.pids("worker", job="forced")[0], signal.SIGKILL)
        wait_for(lambda: own_cluster.job("forced")["iteration"] > 200)
    finally:
        driver.kill()
    (tmp_path / "enough").touch()
    finish(start(*line))
    job = own_cluster.job("forced")
    assert job["attempt"] > 0
