"""A leader takes lines while the driver is away, and dies before that returns. With --control it lives."""

import os
import re
import signal

from kit import CONTROL, main, need, send, until, up, write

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


def case():
    cluster = up()

    def kill_leader():
        send(need(cluster.pids("controller", leader=True), "no controller leads")[:1])

    driver = cluster.start("run", write("model.py", SCRIPT), "--name", "sea")
    os.waitid(os.P_PID, driver.pid, os.WSTOPPED)
    kill_leader()
    need(
        until(lambda: "step" in cluster.run("logs", "sea").out, 60, 0.1), "no new leader has lines"
    )
    if not CONTROL:
        cluster.run("up")
        kill_leader()
    driver.send_signal(signal.SIGCONT)
    got = driver.finish().checked()
    if lost := 1000 - len({*re.findall(r"step (\d+)", got.out + got.errors)}):
        return f"{lost} of 1000 lines never reached the driver"


main(case)
