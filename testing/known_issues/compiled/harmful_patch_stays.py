"""A partition costs more away from its first worker, as if it read that machine's own disk. With --control it costs the same."""

import os

from kit import CONTROL, cleanup, main, up, write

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


def cluster_in(folder):
    os.makedirs(folder)
    os.chdir(folder)
    cluster = up(machines=4)
    cleanup.callback(cluster.run, "down", "--cluster", cluster.folder)
    return cluster


def case():
    # The jobs run side by side, so that the host's other work slows both alike.
    script = os.path.abspath(write("model.py", SCRIPT))
    clusters = {it: cluster_in(f"{os.path.dirname(script)}/{it}/work") for it in ("off", "on")}
    runs = [
        cluster.start("run", "--cluster", cluster.folder, script, "--", it, 0 if CONTROL else 0.05)
        for it, cluster in clusters.items()
    ]
    off, on = (float(it.finish().checked().out.split()[-1]) for it in runs)
    if on > 1.5 * off:
        return f"the job took {on:.0f} s with the balancer, and {off:.0f} s without"


main(case)
