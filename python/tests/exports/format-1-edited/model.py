"""Its export was made after step 2, before edited star grids gained diagonal links."""

import os
import sys

import stencil


def add(u):
    u += 1


with stencil.Job(workers=1) as job:
    u = job.grid((4, 4), (2, 2), star=True).field("u", 1.0, staggered=(0, 1))
    job.edit(remove=[3])
    job.graph(3, [(0, 1), (1, 2)])
    for step in job.steps(5, stencil.State()):
        job.launch(add, stencil.write(u))
        job.wait()
        if step == 2 and sys.argv[1:]:
            os._exit(9)
    print(u[0, 0])
