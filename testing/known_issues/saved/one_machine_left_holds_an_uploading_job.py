"""A job saves a checkpoint on three machines, and loses two. It uploads 8 MiB in each of 150 steps.

It needs about 4 GB of memory and of disk. Pass --control to lose only one.
"""
import sys
from _kit import *

MODEL = """
    import os, time
    import numpy as np
    import stencil
    with stencil.Job(checkpoint_every=1) as job:
        wind = job.grid((1024, 1024), tiles=(2, 2)).field("wind")
        for step in job.steps(150):
            wind.upload(np.full(wind.shape, float(step)))
            job.wait()
            while step == 1 and not os.path.exists("go"):
                time.sleep(0.1)
"""


def case():
    lab = Cluster(start=False)
    cleanup.callback(lab.down)
    lab.up("--controllers", 1, "--machines", 3, "--cores", 1)
    driver = lab.start(script("model.py", MODEL), "sea")
    wait_for(lambda: lab.job("sea").get("checkpoint"), 60, "a checkpoint")
    for machine in ["m2"] if "--control" in sys.argv else ["m2", "m1"]:
        send(lab.pids(machine=machine))
        time.sleep(8)
    Path("go").touch()
    at, since = 0, time.monotonic()
    for _ in range(300):
        if driver.wait(1) is not None:
            return need(driver.wait() == 0, driver.text)
        if (now := lab.job("sea").get("iteration", at)) > at:
            at, since = now, time.monotonic()
        if time.monotonic() > since + 70:
            return f"the job stood at iteration {at} of 150 for 70 s: {driver.text.splitlines()[-1]}"
    need(False, "the job is too slow")


main(case)
