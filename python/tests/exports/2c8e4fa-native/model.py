"""It has a native kernel and automatic tiles, and its driver died some steps after a point."""

import os
import sys

import numpy as np

import stencil

amounts = np.arange(12.0)


def add(u, step):
    u += amounts[step]


with stencil.Job(workers=1) as job:
    grid = job.grid((4, 6), "auto", periodic=True)
    start = np.arange(24.0).reshape(4, 6)
    state = stencil.State(
        old=grid.field("a", start), new=grid.field("b"), kernels=stencil.build("mix.c"), total=0.0
    )
    for step in job.steps(12, state):
        job.launch(state.kernels.mix, stencil.write(state.new), stencil.halo(state.old))
        job.launch(add, stencil.write(state.new), step)
        state.old, state.new = state.new, state.old
        state.total += float(state.old.max())
        if step == 6 and sys.argv[1:]:
            os._exit(9)
    print(state.total, state.old.fetch()[0].tolist())
