"""A script cannot be resumed from its own export, since tasks have gone on to update a file.

With --control that file is put back.
"""

from pathlib import Path

from kit import CONTROL, STENCIL, Process, main, need, up, write

MODEL = """
import os, sys
import numpy as np
import stencil

def force(u):
    u += np.loadtxt("rate").sum()
    np.savetxt("rate", u)

with stencil.Job("sea", workers=1) as job:
    u = job.grid((1,), (1,)).field("u")
    for step in job.steps(4):
        if step == 2:
            job.wait()
            if "die" in sys.argv:
                os._exit(9)
        job.launch(force, stencil.write(u))
    u.fetch()
"""


def case() -> str | None:
    cluster, rate = up("--controllers", 1), Path(write("rate", "1\n"))
    script = write("model.py", MODEL)
    line = STENCIL, "run", script, "--"
    first = Process(*line, "die").finish()
    need(first.code == 9, first)
    cluster.run("export", "sea", "export").checked()
    exported = rate.read_bytes()
    Process(*line).finish().checked()
    if CONTROL:
        rate.write_bytes(exported)
    cluster.run("resume", "export").checked()
    found = Process(*line).finish()
    return f"the resume was refused: {found.errors}" if found.code else None


main(case)
