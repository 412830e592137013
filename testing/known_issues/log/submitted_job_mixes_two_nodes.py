"""Each node has its own value of a variable that a kernel reads, and the machine of a submitted driver with a `State` dies.

With --control the nodes have the same environment.
"""
from _kit import *

SCRIPT = '''
import os, sys, time
import stencil

def option(name):
    return float(os.environ[name])

def force(u):
    time.sleep(0.05)
    u += option("RATE")

with stencil.Job(checkpoint_every=1) as job:
    u = job.grid((8, 8), tiles=(1, 1)).field("u")
    for step in job.steps(300, stencil.State()):
        job.launch(force, stencil.write(u))
        job.wait()
    total = u.fetch()[0, 0]
print(total, file=open(sys.argv[1], "w"))
'''


def case():
    with Cluster(controllers=1, nodes=4) as c:
        c.start("c0")
        for at, name in enumerate(c.nodes):
            c.env["RATE"] = "1" if CONTROL else str(1 + at)
            c.start(name)
        del c.env["RATE"]
        (c.root / "model.py").write_text(SCRIPT)
        need(lambda: sum(it["role"] == "worker" for it in c.status()["processes"]) == 4, 90, "the workers")
        c.ok("submit", "model.py", "--name", "sea", "--workers", 1, "--", c.root / "answer")
        need(lambda: (c.job("sea").get("checkpoint") or 0) > 50, 90, "a checkpoint")
        c.kill(next(name for name in c.nodes if any(c.data_of(name).glob("drivers/*"))))
        c.ok("wait", "sea", timeout=200)
        answer = float((c.root / "answer").read_text())
        is_right = answer in (300, 600, 900, 1200)
        return is_right, f"{answer} is {'a' if is_right else 'no'} node's answer"


main(case)
