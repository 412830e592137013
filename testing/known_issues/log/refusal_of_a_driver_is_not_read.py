"""A submitted driver moves to a node with another environment and is refused, but its output does not end within 2 s.

A hung disk has that effect. Here a program of the script's holds the output open. With --control there is no such program.
"""

from _kit import CONTROL, Cluster, main, need

SCRIPT = """
import os, subprocess, sys, time
import stencil
from stencil import write

if sys.argv[1] == "held":
    subprocess.Popen(["sleep", "15"], start_new_session=True)

def force(u, number):
    time.sleep(0.05)
    u += len(os.environ.get(f"FORCING_{number}", ""))

with stencil.Job(checkpoint_every=1) as job:
    u = job.grid((8, 8), tiles=(1, 1)).field("u")
    for step in job.steps(200):
        job.launch(force, write(u), 1)
        job.wait()
"""


def case():
    with Cluster(controllers=1, nodes=4) as c:
        c.start("c0")
        for name in c.nodes:
            c.env["RACK"] = name
            c.start(name)
        del c.env["RACK"]
        (c.root / "model.py").write_text(SCRIPT)
        need(lambda: sum(it["role"] == "worker" for it in c.status()["processes"]) == 4, 90, "the workers")
        c.ok("submit", "model.py", "--name", "sea", "--workers", 1, "--", "free" if CONTROL else "held")
        need(lambda: c.job("sea").get("checkpoint"), 90, "a checkpoint")
        c.kill(next(name for name in c.nodes if any(c.data_of(name).glob("drivers/*"))))
        need(lambda: c.job("sea").get("state") in ("failed", "finished"), 150, "the job to end")
        job = c.job("sea")
        return job["state"] == "finished", f"the job has {job['state']}: {job['reason']}"


main(case)
