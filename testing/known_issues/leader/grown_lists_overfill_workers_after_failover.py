"""Before any checkpoint has them, a job's lists grow to nine tenths of four workers' `--memory`. One machine
dies together with the leader. Three workers cannot hold what the job will replay, so it should wait.

With `control`, the leader lives."""

import sys
import time

from _kit import Lab, main, need, until

TILE_MIB, TILES, MEMORY_MIB = 8, 16, 36
DRIVER = '''
import time
import numpy as np
import stencil
from stencil import write

def step(u):
    time.sleep(0.01)

def fill(u):
    u.items = np.ones(1 << 20)

with stencil.Job(checkpoint_every=3600, balance=False) as job:
    job.graph(16)
    u = job.list("u")
    for number in job.steps(100_000):
        if number == 5:
            job.launch(fill, write(u))
        job.launch(step, u)
'''


def case():
    with Lab() as lab:
        lab.nodes(4, "--memory", f"{MEMORY_MIB}M")
        lab.run("job", DRIVER)
        need(until(lambda: (lab.job("job") or {}).get("iteration", 0) > 100, 60), "no progress")
        lab.kill("m3", *([] if "control" in sys.argv else [lab.leader()]))
        time.sleep(15)
        job = need(until(lambda: lab.job("job"), 30), "no leader")
        lab.say(job["state"], job["workers"], lab.why("job"))
        most = max(each["partitions"] for each in job["workers"]) * TILE_MIB
        return most <= MEMORY_MIB, f"the fullest worker has {most} MiB of lists, and may hold {MEMORY_MIB} MiB"


main(case)
