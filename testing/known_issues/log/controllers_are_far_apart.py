"""Every link between controllers gets a lasting delay of 230 ms each way.

With --control, only the leader's links get it. It uses the audit's hosts, so it needs root, nftables and loop devices.
"""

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
WATCH_S = 45


def settled_leader(lab):
    for _ in range(120):
        status = json.loads(lab.command("op", "status", "--json").stdout or "{}")
        if status.get("leader") and len(status["witnesses"]) == len(lab.machines):
            return next(host for host in lab.controllers if status["leader"] == f"{lab.ip(host)}:7070")
        time.sleep(0.5)
    raise RuntimeError("the cluster did not form")


def case(lab):
    slow = settled_leader(lab)
    hosts = [slow] if "--control" in sys.argv else lab.controllers
    with lab.cut(hosts, lab.controllers, True, "meta mark set 2"):
        time.sleep(5)
        end = time.monotonic() + WATCH_S
        while time.monotonic() < end:
            done = lab.command("op", "submit", "--workers", 1, "--", "sleep", 1)
            if done.returncode == 0:
                return "HELD: a request was accepted"
    return f"BROKEN: no request was accepted in {WATCH_S} s: {' '.join(done.stderr.split())}"


if os.getpid() != 1:
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
        sys.exit(subprocess.run([*PRIVATE, sys.executable, __file__, *sys.argv[1:], folder]).returncode)

verdict = case(Lab(Path(sys.argv[-1]), str(Path(sys.executable).with_name("stencil")), "four"))
print(verdict, flush=True)
os._exit(verdict.startswith("BROKEN"))  # The namespaces' processes and mounts end with this one.
