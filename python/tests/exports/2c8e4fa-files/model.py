"""Its kernel reads one file that the set-up writes, and the loop has changed another."""

import sys
import time
from pathlib import Path

import stencil


def blow(u):
    u += float(Path("wind.txt").read_text())


with stencil.Job(workers=1) as job:
    u = job.grid((4,), (2,)).field("u")
    Path("wind.txt").write_text("2")
    Path("phase.txt").write_text("spin-up")
    for step in job.steps(20, stencil.State()):
        job.launch(blow, stencil.write(u))
        if step == 1:
            job.wait()
            Path("phase.txt").write_text("run")
        if sys.argv[1:]:
            job.wait()
            time.sleep(1)
    print(u.fetch().tolist(), Path("phase.txt").read_text())
