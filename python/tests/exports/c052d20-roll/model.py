import os
import sys

import numpy as np

import stencil

# The job that was exported began at Greenwich.
lon = np.arange(0.0, 360, 90) - (0 if sys.argv[1:] else 180)
with stencil.Job(workers=1) as job:
    u = job.grid((4,), (1,), coords={"lon": lon}).field("u", lon % 360)
    for step in job.steps(5, stencil.State()):
        job.launch(lambda u: None, stencil.write(u))
        job.wait()
        if step == 2 and sys.argv[1:]:
            os._exit(9)
    print(u.fetch().tolist())
