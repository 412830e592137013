"""On automatic parts, a kernel subtracts its part's mean. With --control it takes the mesh's."""

from _compare import silently_wrong
from kit import CONTROL, main

MODEL = f"""
import numpy as np
import stencil

def centre(t):
    t -= {"499.5" if CONTROL else "t.mean()"}

with stencil.Job(workers=3) as job:
    mesh = job.mesh([[n, n + 1, n + 2] for n in range(998)], parts="auto", halo=1)
    t = mesh.field("t", np.arange(1000.0), on="nodes")
    job.launch(centre, stencil.write(t))
    print("ANSWER", t.fetch().max())
"""

main(lambda: silently_wrong(MODEL, 499.5))
