"""The jobs in the stored cluster folder. Their first drivers died at the step in the arguments."""

import os
import sys
import time

import numpy as np

import stencil


def smooth(u, gain):
    u[1:-1] = (u[:-2] + u[2:]) / 2 + gain
    return u[1:-1].max()


is_declared, last_step = sys.argv[1] == "declared", int(sys.argv[2])
with stencil.Job(checkpoint_every=1) as job:
    u = job.grid((24,), tiles=(3,)).field("u", np.arange(24.0))
    state = stencil.State(total=0.0)
    for step in job.steps(400, state if is_declared else None):
        if step == last_step:
            time.sleep(3)
            os._exit(0)
        peak = job.launch(smooth, stencil.write(stencil.halo(u)), step / 7, reduce="max")
        state.total += float(peak)
    print(state.total, u.fetch().sum())
