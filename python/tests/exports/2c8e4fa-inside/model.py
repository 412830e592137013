"""It has no `State`, and its driver died in the middle of an iteration."""

import os
import sys

import numpy as np

import stencil

amounts = np.arange(8.0)


def add(u, step):
    u += amounts[step]


def double(u, total):
    u[...] = 2 * u + total % 3


with stencil.Job(workers=1) as job:
    u = job.grid((4,), (2,)).field("u")
    for step in job.steps(8):
        job.launch(add, stencil.write(u), step)
        total = float(u.sum())
        if step == 4 and sys.argv[1:]:
            os._exit(9)
        job.launch(double, stencil.write(u), total)
    print(u.fetch().tolist())
