import os
import sys

import stencil


def add(u):
    u += 1


with stencil.Job(workers=1) as job:
    u = job.grid((4,), (2,)).field("u", 1.0, staggered=(0,))
    for step in job.steps(5, stencil.State()):
        if step == 0:
            job.edit(remove=[1])
        job.launch(add, stencil.write(u))
        job.wait()
        if step == 2 and sys.argv[1:]:
            os._exit(9)
    print(u.fetch().tolist())
