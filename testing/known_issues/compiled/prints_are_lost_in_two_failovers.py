"""A leader takes lines while the driver is away, and dies before that returns. With --control it lives."""

import os
import re
import signal
import sys

import _kit as kit

SCRIPT = """
import time, stencil

def talk(u, task):
    time.sleep(0.05)
    print(f"step {task.iteration}")

with stencil.Job() as job:
    u = job.grid((4,), (1,)).field("u")
    for step in job.steps(200):
        job.launch(talk, stencil.write(u), stencil.TASK)
"""


def kill_leader(cluster):
    os.kill(next(it["pid"] for it in cluster.status()["processes"] if it["leader"]), signal.SIGKILL)


with kit.folder() as root, kit.Cluster(root) as cluster:
    kit.write("model.py", SCRIPT)
    driver = cluster.start("run", "model.py", "--name", "sea")
    kit.wait_for(lambda: "step 50" in cluster("logs", "sea").stdout, what="step 50")
    kill_leader(cluster)
    driver.send_signal(signal.SIGSTOP)
    kit.wait_for(lambda: "step" in cluster("logs", "sea").stdout, what="a new leader's first lines")
    if "--control" not in sys.argv:
        cluster("up")
        kill_leader(cluster)
    driver.send_signal(signal.SIGCONT)
    said = "".join(driver.communicate(timeout=200))
    if driver.returncode != 0:
        kit.cannot(said)
lost = 200 - len({*re.findall(r"step (\d+)", said)})
kit.verdict(
    bool(lost) * [f"{lost} of 200 lines never reached the driver"], "every line reached the driver"
)
