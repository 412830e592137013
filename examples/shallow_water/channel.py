"""A mound of water collapses in a windy channel with islands: split-explicit shallow water in C.

Each step computes the slow terms once. Gravity waves then take many short steps, which are cheap
and each need two exchanges.
"""

import argparse
import hashlib
import sys
import time
from pathlib import Path

import numpy as np

import stencil
from stencil import halo, out, write

CELL_M, FAST_STEP_S, FAST_STEPS = 5e3, 10.0, 20

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("--cells", type=int, nargs=2, default=(96, 192), help="rows and columns")
parser.add_argument("--steps", type=int, default=20)
args = parser.parse_args()

y, x = np.meshgrid(*((np.arange(n) + 0.5) / n for n in args.cells), indexing="ij")
floor = 1500 - 2500 * np.sin(3 * np.pi * y) * np.sin(4 * np.pi * x)
floor[floor < 100] = 0
mound = np.exp(-200 * ((y - 0.5) ** 2 + 4 * (x - 0.6) ** 2)) * (floor > 0)
kernels = stencil.build(Path(__file__).with_name("kernels.c"), flags=["-fno-trapping-math"])

with stencil.Job() as job:
    grid = job.grid(floor.shape, tiles="auto", periodic=(False, True), mask=floor > 0)
    depth, eta = grid.field("depth", floor), grid.field("eta", mound)
    u, v = grid.field("u"), grid.field("v")
    du, dv = grid.field("du", scratch=True), grid.field("dv", scratch=True)
    flow = halo(u), halo(v), halo(depth)
    forces = halo(eta), halo(depth), du, dv
    job.wait()
    began = time.perf_counter()
    for _ in job.steps(args.steps):
        job.launch(kernels.slow_terms, out(du), out(dv), *flow, CELL_M)
        for _ in range(FAST_STEPS):
            job.launch(kernels.raise_surface, write(eta), *flow, FAST_STEP_S / CELL_M)
            job.launch(kernels.push_flow, write(u), write(v), *forces, FAST_STEP_S, CELL_M)
    job.wait()
    print(f"{args.steps} steps took {time.perf_counter() - began:.3f} s", file=sys.stderr)
    surface = eta.fetch(0)

assert abs(surface.sum() / mound.sum() - 1) < 1e-9, "water was lost"
assert abs(surface).max() < mound.max(), "the mound did not spread"
print(f"highest wave {surface.max():.4f} m")
print("digest", hashlib.sha256(surface).hexdigest())
