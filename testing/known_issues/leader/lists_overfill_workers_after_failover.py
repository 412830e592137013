"""A job's lists fill four workers to nine tenths of their `--memory`. One machine dies together with
the leader, as when both run on one host. Three workers cannot hold the job, so it should wait.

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

with stencil.Job(checkpoint_every=5, balance=False) as job:
    job.graph(16)
    u = job.list("u")
    job.launch(fill, write(u))
    for _ in job.steps(100_000):
        job.launch(step, u)
'''


def case():
    with Lab() as lab:
        lab.nodes(4, "--memory", f"{MEMORY_MIB}M")
        lab.run("job", DRIVER)
        lab.await_checkpoint("job")
        lab.kill("m3", *([] if "control" in sys.argv else [lab.leader()]))
        time.sleep(15)
        job = need(until(lambda: lab.job("job"), 30), "no leader")
        lab.say(job["state"], job["workers"], lab.why("job"))
        most = max(each["partitions"] for each in job["workers"]) * TILE_MIB
        return most <= MEMORY_MIB, f"the fullest worker has {most} MiB of lists, and may hold {MEMORY_MIB} MiB"


main(case)
