"""On automatic parts, a kernel adds up its part's rows in order. With --control it does not."""

from _compare import silently_wrong
from kit import CONTROL, main

MODEL = f"""
import stencil

def sweep(t):
    t[:] = {"1000" if CONTROL else "t.cumsum()"}

with stencil.Job(workers=3) as job:
    mesh = job.mesh([[n, n + 1, n + 2] for n in range(998)], parts="auto", halo=1)
    t = mesh.field("t", 1.0, on="nodes")
    job.launch(sweep, stencil.write(t))
    print("ANSWER", t.fetch().max())
"""

main(lambda: silently_wrong(MODEL, 1000.0))
