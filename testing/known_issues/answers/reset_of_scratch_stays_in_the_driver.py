"""A kernel fills a solver's cache, which the script resets before a launch that needs another."""

from _compare import silently_wrong
from kit import main

MODEL = """
import stencil

class Solver:
    lu = None

solver = stencil.scratch(Solver())
solver.lu = None

def step(u, dt):
    if solver.lu is None:
        solver.lu = float(dt)
    u += solver.lu

with stencil.Job(workers=1) as job:
    u = job.grid((4,), (1,)).field("u")
    for dt in (1.0, 2.0):
        solver.lu = None
        job.launch(step, stencil.write(u), dt)
    print("ANSWER", u.fetch()[0])
"""

main(lambda: silently_wrong(MODEL, 3.0))
