"""A hot spot spreads over a plate whose edges are held at zero."""

import hashlib

import numpy as np

import stencil


def diffuse(u, rate):
    """`u` is one tile, with a border one cell deep from its neighbours."""
    centre = u[1:-1, 1:-1]
    return centre + rate * (u[:-2, 1:-1] + u[2:, 1:-1] + u[1:-1, :-2] + u[1:-1, 2:] - 4 * centre)


initial = np.zeros((256, 256))
initial[96:160, 96:160] = 100.0

with stencil.Job() as job:
    heat = job.grid(initial.shape, tiles="auto").field("heat", initial)
    for step in job.steps(500):
        heat.map_overlap(diffuse, 0.2)
        if step % 100 == 0:
            print(f"step {step}: hottest {heat.max():.3f}")
    print("digest", hashlib.sha256(heat.fetch()).hexdigest())
