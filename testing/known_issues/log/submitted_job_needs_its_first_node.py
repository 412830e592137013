"""Each node has its own value of a secret that a kernel names, and the machine of a submitted driver dies.

The answer does not depend on that value. With --control the nodes have the same environment.
"""
from _kit import *

SCRIPT = '''
import os, time
import stencil
from stencil import write

def force(u):
    time.sleep(0.05)
    u += os.environ["ARCHIVE_TOKEN"] != ""

with stencil.Job(checkpoint_every=1) as job:
    u = job.grid((8, 8), tiles=(1, 1)).field("u")
    for step in job.steps(300):
        job.launch(force, write(u))
        job.wait()
'''


def case():
    with Cluster(controllers=1, nodes=4) as c:
        c.start("c0")
        for name in c.nodes:
            c.env["ARCHIVE_TOKEN"] = "one" if CONTROL else name
            c.start(name)
        del c.env["ARCHIVE_TOKEN"]
        (c.root / "model.py").write_text(SCRIPT)
        need(lambda: sum(it["role"] == "worker" for it in c.status()["processes"]) == 4, 90, "the workers")
        c.ok("submit", "model.py", "--name", "sea", "--workers", 1)
        need(lambda: c.job("sea").get("checkpoint"), 90, "a checkpoint")
        c.kill(next(name for name in c.nodes if any(c.data_of(name).glob("drivers/*"))))
        need(lambda: c.job("sea").get("state") in ("failed", "finished"), 150, "the job to end")
        job = c.job("sea")
        return job["state"] == "finished", f"the job has {job['state']}: {job['reason']}"


main(case)
