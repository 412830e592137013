"""It writes records and means, and was exported in the middle of a mean."""

import sys
import time

import numpy as np

import stencil


def add(u):
    u += 1


with stencil.Job(workers=1) as job:
    grid = job.grid((2, 2), (2, 1), dims=("y", "x"))
    levels = {"dims": ("depth", "y", "x"), "coords": {"depth": [5.0, 50.0]}}
    u = grid.field("u", np.arange(8.0).reshape(2, 2, 2), **levels)
    records, means = job.output("records", u), job.output("means", u, mean=True, levels=[1])
    for step in job.steps(24, stencil.State()):
        job.launch(add, stencil.write(u))
        means.sample()
        if step % 4 == 3:
            records.write(step + 1)
        if step in (1, 23):
            means.write(step + 1)
        if sys.argv[1:]:
            job.wait()
            time.sleep(1)
