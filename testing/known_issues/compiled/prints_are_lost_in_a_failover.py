"""What kernels print while no controller leads never reaches the driver. With --control the leader is not killed."""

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

with kit.folder() as root, kit.Cluster(root) as cluster:
    kit.write("model.py", SCRIPT)
    driver = cluster.start("run", "model.py", "--name", "sea")
    kit.wait_for(lambda: "step 50" in cluster("logs", "sea").stdout, what="step 50")
    if "--control" not in sys.argv:
        os.kill(next(it["pid"] for it in cluster.status()["processes"] if it["leader"]), signal.SIGKILL)
    said = "".join(driver.communicate(timeout=200))
    if driver.returncode != 0:
        kit.cannot(said)
lost = 200 - len({*re.findall(r"step (\d+)", said)})
kit.verdict(bool(lost) * [f"{lost} of 200 lines never reached the driver"], "every line reached the driver")
