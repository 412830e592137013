"""A partition costs more away from its first worker, as if it read that machine's own disk. With --control it costs the same."""

import sys

import _kit as kit

SCRIPT = """
import os, sys, time, stencil

away_s = float(sys.argv[2])

def work(u, task):
    worker, note = os.environ["STENCIL_WORKER"], f"{sys.argv[1]}-{task.partition}"
    if not os.path.islink(note):
        os.symlink(worker, note)
    time.sleep((0.015 if worker == "m1/0" else 0.005) + away_s * (os.readlink(note) != worker))

with stencil.Job(balance=sys.argv[1] == "on", placement="compact", checkpoint_every=1000) as job:
    u = job.grid((64,), (32,)).field("u")
    for step in job.steps(150):
        job.launch(work, stencil.write(u), stencil.TASK)
        if step == 0:
            float(u.sum())
            began = time.monotonic()
    float(u.sum())
    print(time.monotonic() - began)
"""

took = {}
with kit.folder() as root, kit.Cluster(root, machines=4) as cluster:
    kit.write("model.py", SCRIPT)
    for balance in ("off", "on"):
        got = cluster("run", "model.py", "--", balance, 0 if "--control" in sys.argv else 0.05)
        if got.returncode != 0:
            kit.cannot(got.stderr)
        took[balance] = float(kit.last(got))
times = f"the job took {took['on']:.0f} s with the balancer, and {took['off']:.0f} s without"
kit.verdict((took["on"] > 1.5 * took["off"]) * [times], times)
