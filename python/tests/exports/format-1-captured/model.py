import os
import sys

import numpy as np
import xarray

import stencil

forcing = xarray.Dataset({"wind": ("x", np.ones(4))}, {"x": np.arange(4)})
work = np.zeros(8)
half = work[:4]
stencil.scratch(work, half)


def blow(u):
    half[:] = forcing.wind.values
    u += half + 0 * work[4:]


with stencil.Job(workers=1) as job:
    u = job.grid((4,), (1,)).field("u")
    for step in job.steps(5):
        job.launch(blow, stencil.write(u))
        job.wait()
        if step == 2 and sys.argv[1:]:
            os._exit(9)
    print(u.fetch().tolist())
