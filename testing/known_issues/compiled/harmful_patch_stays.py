"""A partition costs more away from its first worker, as if it read that machine's own disk. With --control it costs the same."""

from kit import CONTROL, main, up, write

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


def case():
    cluster, script = up(machines=4), write("model.py", SCRIPT)
    runs = (cluster.run("run", script, "--", it, 0 if CONTROL else 0.05) for it in ("off", "on"))
    off, on = (float(it.checked().out.split()[-1]) for it in runs)
    if on > 1.5 * off:
        return f"the job took {on:.0f} s with the balancer, and {off:.0f} s without"


main(case)
