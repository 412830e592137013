import os
import subprocess
import sys

import stencil


def add(u, rate):
    u += rate


for rate in (1, 100):
    with stencil.Job() as job:
        u = job.grid((4,), (2,)).field("u", dtype="int64")
        for step in job.steps(5):
            if (rate, step) == (100, 3) and not os.path.exists("exports"):
                job.wait()
                subprocess.run([sys.executable, "-m", "stencil", "export", job.name, "exports"])
                raise RuntimeError("it stops here")
            job.launch(add, stencil.write(u), rate)
        print(u.fetch()[0])
