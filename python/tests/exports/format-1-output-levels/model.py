import sys
import time

import numpy as np

import stencil


def add(u):
    u += 1


with stencil.Job(workers=1) as job:
    start = np.array([[0.0] * 2, [1e3] * 2])
    u = job.grid((2,), (1,), dims=("x",)).field("u", start, dims=("z", "x"))
    means = [job.output(it, u, mean=True, levels=[int(it)]) for it in sys.argv[1]]
    for step in job.steps(100):
        job.launch(add, stencil.write(u))
        for it in means:
            it.sample()
        job.wait()
        if step > 8 and sys.argv[2:]:
            open("held", "w").close()
            time.sleep(0.5)
    for it in means:
        it.write()
