"""A submitted driver moves, and is lent a variable. A later kernel names another, which is its new node's.

The first kernel may read any variable. The other looks like a secret, or with --login is a login's.
With --in-script the script reads it for the kernel. With --sound the kernel only checks that it is set. With --control the nodes agree on it.
"""

import sys

from _kit import CONTROL, Cluster, main, need

SCRIPT = """
import os, sys, time
import stencil

def option(name):
    return float(os.environ[name])

def force(u):
    time.sleep(0.05)
    u += option("RATE")

def shift(u):
    u += float(os.environ["SHIFT_KEY"])

with stencil.Job(checkpoint_every=1) as job:
    u = job.grid((8, 8), tiles=(1, 1)).field("u")
    for step in job.steps(300):
        job.launch(force, stencil.write(u))
        job.wait()
    job.launch(shift, stencil.write(u))
    total = u.fetch()[0, 0]
print(total, file=open(sys.argv[1], "w"))
"""
SHIFT = "SLURM_NODEID" if "--login" in sys.argv else "SHIFT_KEY"
SOUND = "--sound" in sys.argv
if SOUND:
    SCRIPT = SCRIPT.replace('float(os.environ["SHIFT_KEY"])', 'os.environ["SHIFT_KEY"] != ""')
if "--in-script" in sys.argv:
    SCRIPT = SCRIPT.replace('float(os.environ["SHIFT_KEY"])', "by").replace("    job.launch(shift", '    by = float(os.environ["SHIFT_KEY"])\n    job.launch(shift')
SCRIPT = SCRIPT.replace("SHIFT_KEY", SHIFT)


def case():
    with Cluster(controllers=1, nodes=4) as c:
        c.start("c0")
        answers = []
        for rate, name in enumerate(c.nodes, 1):
            shift = 1 if CONTROL else rate
            c.env |= {"RATE": str(rate), SHIFT: str(shift)}
            c.start(name)
            answers.append(300 * rate + (1 if SOUND else shift))
        (c.root / "model.py").write_text(SCRIPT)
        need(lambda: sum(it["role"] == "worker" for it in c.status()["processes"]) == 4, 90, "the workers")
        c.ok("submit", "model.py", "--name", "sea", "--workers", 1, "--", c.root / "answer")
        need(lambda: c.job("sea").get("checkpoint"), 90, "a checkpoint")
        c.kill(next(name for name in c.nodes if any(c.data_of(name).glob("drivers/*"))))
        c.ok("wait", "sea", timeout=200)
        answer = float((c.root / "answer").read_text())
        return answer in answers, f"{answer} is {'a' if answer in answers else 'no'} node's answer"


main(case)
