#!/usr/bin/env python3
"""Runs `at_scale.py` once, on a fresh cluster on this host, and prints one JSON line.

  checkpoints      the ocean on 3 workers of 8 real cores, with default checkpoints
  no-checkpoints   the same without; run the two in turn
  shape            the ring on 1,200 workers (emulated): 300 partitions move, and a machine dies

Check the digests afterwards with `at_scale.py STENCIL verify FILE`.
"""

import argparse
import contextlib
import json
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

from harness import Stencil, pace_ms, pids

WORKERS_EACH = 20
MOVE_AT, KILL_AT = 0.2, 0.65


def plan(args):
    """The machines and the workers on each, and the options of `at_scale.py`."""
    if args.figure == "shape":
        size = args.machines, WORKERS_EACH
        job = ["shape", "--workers", args.machines * WORKERS_EACH, "--steps", args.steps or 150]
        options = args.options
    else:
        size = 3, 1
        job = ["ocean", "--workers", 3, "--steps", args.steps or 2900]
        options = args.options if args.figure == "checkpoints" else "--checkpoint-every 100000"
    return size, [*job, "--seeds", args.seed, f"--options={options}"]


def watch(running, cluster, disturb):
    """Follows the job to its end, and returns what only `status` could tell."""
    policy, moved, killed_at = None, False, None
    while running.poll() is None:
        time.sleep(2)
        status = cluster.status()
        for job in status["jobs"]:
            policy = job["checkpoint_policy"] or policy
            if not disturb or not job["iterations"]:
                continue
            done = job["iteration"] / job["iterations"]
            if done >= MOVE_AT and not moved:
                moved = cluster.ask("move", job["name"], "--count", 300)
            elif done >= KILL_AT and not killed_at:
                killed_at = job["iteration"]
                for pid in pids(status, machine="m1"):
                    with contextlib.suppress(ProcessLookupError):
                        os.kill(pid, signal.SIGKILL)
    return {"checkpoint_policy": policy, "killed_at_iteration": killed_at}


def timeline(events):
    """The median time of an iteration, and the seconds from the start at which things happened."""
    others = [e for e in events if e["event"] != "committed"]
    return {
        "median_pace_ms": pace_ms(events),
        "timeline": [[e["event"], (e["time_ms"] - events[0]["time_ms"]) / 1000] for e in others],
    }


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("stencil", help="the stencil binary")
    parser.add_argument("figure", choices=["checkpoints", "no-checkpoints", "shape"])
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--steps", type=int)
    parser.add_argument(
        "--machines", type=int, default=60, help="of 20 workers each, for the shape"
    )
    parser.add_argument("--options", default="", help="more for `stencil bench`")
    args = parser.parse_args()
    size, job = plan(args)
    with Stencil(args.stencil).cluster(*size, cores=8) as cluster:
        script = Path(__file__).with_name("at_scale.py")
        words = [sys.executable, script, args.stencil, *job, "--cluster", cluster.folder]
        running = subprocess.Popen(map(str, words), stdout=subprocess.PIPE)
        seen = watch(running, cluster, disturb=args.figure == "shape")
        result = json.load(running.stdout)
        result |= seen | timeline(cluster.ask("events", result["name"]))
        print(json.dumps(result), flush=True)


if __name__ == "__main__":
    main()
