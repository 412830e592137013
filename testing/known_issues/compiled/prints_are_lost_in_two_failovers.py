"""A leader takes lines while the driver is away, and dies before that returns. With --control it lives."""

import os
import re
import signal
import sys

import _kit as kit

SCRIPT = """
import os, signal, time, stencil

def talk(u, task):
    time.sleep(0.05)
    print(f"step {task.iteration}")

with stencil.Job() as job:
    u = job.grid((4,), (1,)).field("u")
    for step in job.steps(1000):
        job.launch(talk, stencil.write(u), stencil.TASK)
        if step == 20:
            total = u.sum()
    float(total)
    os.kill(os.getpid(), signal.SIGSTOP)
"""


def kill_leader(cluster):
    os.kill(next(it["pid"] for it in cluster.status()["processes"] if it["leader"]), signal.SIGKILL)


with kit.folder() as root, kit.Cluster(root) as cluster:
    kit.write("model.py", SCRIPT)
    driver = cluster.start("run", "model.py", "--name", "sea")
    os.waitid(os.P_PID, driver.pid, os.WSTOPPED)
    kill_leader(cluster)
    kit.wait_for(lambda: "step" in cluster("logs", "sea").stdout, what="a new leader's first lines")
    if "--control" not in sys.argv:
        cluster("up")
        kill_leader(cluster)
    driver.send_signal(signal.SIGCONT)
    said = "".join(driver.communicate(timeout=150))
    if driver.returncode != 0:
        kit.cannot(said)
lost = 1000 - len({*re.findall(r"step (\d+)", said)})
kit.verdict(
    bool(lost) * [f"{lost} of 1000 lines never reached the driver"], "every line reached the driver"
)
