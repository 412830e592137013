"""A job with `work_lost_max=5` has one kernel, which is quick at first and then takes 4 s.
A worker is killed 3 s into the second long step. That should undo at most 5 s, but both steps were granted
before the first proved long, so no checkpoint lies between them. With `control`, no step is quick."""

import sys
import time

from _kit import Lab, main, need, signal_all, until

DRIVER = '''
import os, sys, time
import stencil
from stencil import TASK, write

HOME = os.getcwd()
QUICK = int(sys.argv[1])

def step(u, task):
    if task.iteration >= QUICK:
        time.sleep(4)
    if task.iteration >= QUICK and task.partition == 0:
        with open(f"{HOME}/ran", "a") as log:
            log.write(f"{task.iteration}\\n")
    u += 1

with stencil.Job(work_lost_max=5) as job:
    job.graph(4)
    u = job.array("u", 4)
    for n in job.steps(100_000):
        job.launch(step, write(u), TASK)
'''


def case():
    with Lab() as lab:
        lab.nodes(4)
        lab.run("job", DRIVER, 0 if "control" in sys.argv else 500)
        ran = lambda: [int(each) for each in (lab.home / "ran").read_text().split()]
        need(until(lambda: (lab.home / "ran").exists() and ran(), 90), lab.output("job"))
        time.sleep(3)
        furthest = max(ran())
        signal_all([lab.workers()[-1]["pid"]], 9)
        resumed = need(until(lambda: lab.events("job", "resumed"), 30), "no rollback")[0]
        undone = (furthest + 1 - max(resumed["iteration"], ran()[0])) * 4 + 3
        return undone <= 5, f"one failure undid {undone:.0f} s of work, with a cap of 5 s"


main(case)
