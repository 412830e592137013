"""On automatic tiles, a kernel takes its tile's mean in one step. With --control it never does."""

from _compare import silently_wrong
from kit import CONTROL, main

MODEL = f"""
import numpy as np
import stencil

def centre(u, step):
    if step == {-1 if CONTROL else 50}:
        u -= u.mean()

with stencil.Job(workers=3) as job:
    u = job.grid((64, 64), "auto").field("u", np.arange(4096.0).reshape(64, 64))
    for step in job.steps(60):
        job.launch(centre, stencil.write(u), step)
    print("ANSWER", u.fetch().max())
"""

main(lambda: silently_wrong(MODEL, 4095.0 if CONTROL else 2047.5))
