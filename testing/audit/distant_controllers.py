"""Every link between controllers gets a lasting delay of 600 ms each way, and then the leader dies.

Run it by hand. With --control, the delay is 230 ms. It needs root, nftables and loop devices.
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from lab import Lab

PRIVATE = ["unshare", "--net", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child"]
WATCH_S = 60


def settled_leader(lab):
    for _ in range(120):
        status = json.loads(lab.command("op", "status", "--json").stdout or "{}")
        if status.get("leader") and len(status["witnesses"]) == len(lab.machines):
            return next(
                host for host in lab.controllers if status["leader"] == f"{lab.ip(host)}:7070"
            )
        time.sleep(0.5)
    raise RuntimeError("the cluster did not form")


def case(lab):
    leader = settled_leader(lab)
    mark = 2 if "--control" in sys.argv else 3
    with lab.cut(lab.controllers, lab.controllers, True, f"meta mark set {mark}"):
        time.sleep(5)
        lab.kill("controller", leader)
        end = time.monotonic() + WATCH_S
        while time.monotonic() < end:
            done = lab.command("op", "submit", "--workers", 1, "--", "sleep", 1)
            if done.returncode == 0:
                return "HELD: a request was accepted"
    return f"BROKEN: no request was accepted in {WATCH_S} s: {' '.join(done.stderr.split())}"


if os.getpid() != 1:
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
        sys.exit(
            subprocess.run([*PRIVATE, sys.executable, __file__, *sys.argv[1:], folder]).returncode
        )

verdict = case(Lab(Path(sys.argv[-1]), str(Path(sys.executable).with_name("stencil")), "four"))
print(verdict, flush=True)
os._exit(verdict.startswith("BROKEN"))  # The namespaces' processes and mounts end with this one.
