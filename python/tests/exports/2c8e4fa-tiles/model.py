"""It has automatic tiles and land, and its export was cut exactly at a restart point."""

import sys
import time

import numpy as np

import stencil


def add(u):
    u += 1


with stencil.Job() as job:
    grid = job.grid((30, 42), "auto", mask=~np.eye(30, 42, dtype=bool))
    u = grid.field("u")
    for _ in job.steps(30, stencil.State()):
        job.launch(add, stencil.write(u))
        if sys.argv[1:]:
            time.sleep(0.4)
    print(grid.tiles, float(u.sum()))
