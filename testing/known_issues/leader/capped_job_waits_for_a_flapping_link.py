"""Capped jobs run on four machines, and the link from the leader's to the one with no controller is
down for 5 s in every 6. The other three could hold every checkpoint, so each job should commit
within 60 s. With --control, the link stays down.

It uses the audit's hosts, so it needs root, nftables and loop devices.
"""

import itertools
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "audit"))
from lab import Lab

PRIVATE = ["unshare", "--net", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child"]
JOBS, WATCH_S, BOUND_S = 4, 100, 60

DRIVER = """
import sys
import time
import stencil
from stencil import write

def step(u):
    time.sleep(0.05)
    u += 1
    return u[0]

with stencil.Job(workers=3, work_lost_max=2) as job, open(sys.argv[1], "a", buffering=1) as times:
    job.graph(6)
    u = job.array("u", 1 << 17)
    for _ in job.steps(100_000):
        float(job.launch(step, write(u), reduce="max"))
        print(time.monotonic(), file=times)
"""


def settled_leader(lab):
    for _ in range(120):
        status = json.loads(lab.command("op", "status", "--json").stdout or "{}")
        if status.get("leader") and len(status["witnesses"]) == len(lab.machines):
            return next(
                host for host in lab.controllers if status["leader"] == f"{lab.ip(host)}:7070"
            )
        time.sleep(0.5)
    raise RuntimeError("the cluster did not form")


def steps(path):
    return [float(line) for line in path.read_text().split()] if path.exists() else []


def case(lab):
    settled_leader(lab)
    script, logs = lab.folder / "model.py", [lab.folder / f"times-{n}" for n in range(JOBS)]
    script.write_text(DRIVER)
    drivers = [lab.spawn("op", "run", script, "--name", log.name, "--", log) for log in logs]
    end = time.monotonic() + 120
    while min(len(steps(log)) for log in logs) < 10:
        assert time.monotonic() < end, "the jobs did not start"
        time.sleep(0.5)
    leader, began = settled_leader(lab), time.monotonic()
    while time.monotonic() < began + WATCH_S:
        with lab.cut([leader], ["m3"]):
            time.sleep(WATCH_S if "--control" in sys.argv else 5)
        time.sleep(1)
    assert all(driver.poll() is None for driver in drivers), "a driver ended"
    times = [[began, *(it for it in steps(log) if it > began), time.monotonic()] for log in logs]
    stalls = [round(max(b - a for a, b in itertools.pairwise(each))) for each in times]
    verdict = "BROKEN" if max(stalls) > BOUND_S else "HELD"
    return f"{verdict}: the jobs committed nothing for up to {stalls} s"


if os.getpid() != 1:
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
        sys.exit(
            subprocess.run([*PRIVATE, sys.executable, __file__, *sys.argv[1:], folder]).returncode
        )

verdict = case(Lab(Path(sys.argv[-1]), str(Path(sys.executable).with_name("stencil")), "four"))
print(verdict, flush=True)
os._exit(verdict.startswith("BROKEN"))  # The namespaces' processes and mounts end with this one.
