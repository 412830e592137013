import functools
import os
import sys
import time

import numpy as np

import stencil


@functools.cache
def rate():
    return float(np.load("wind.npy"))


def blow(u):
    u += np.load("wind.npy")


def add(u, x):
    u += x


np.save("wind.npy", 2.0)
with stencil.Job(workers=1) as job:
    u = job.grid((4,), (1,)).field("u")
    for step in job.steps(5, stencil.State()):
        job.launch(blow, stencil.write(u))
        job.launch(add, stencil.write(u), rate())
        job.wait()
        if step == 2 and sys.argv[1:]:
            os._exit(9)
        time.sleep(1.1 if sys.argv[1:] else 0)
    print(u.fetch().tolist())
