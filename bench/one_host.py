#!/usr/bin/env python3
"""Runs `at_scale.py` once, on a fresh cluster on this host, and prints one JSON line.

  checkpoints      the ocean on 3 workers of 8 real cores, with default checkpoints
  no-checkpoints   the same without; run the two in turn
  shape            the ring on 1,200 workers (emulated): 300 partitions move, and a machine dies

Check the digests afterwards with `at_scale.py STENCIL verify FILE`.
"""

import argparse
import contextlib
import itertools
import json
import os
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from at_scale import ask

WORKERS_EACH = 20
MOVE_AT, KILL_AT = 0.2, 0.65


def plan(args):
    """The options of `stencil up`, and those of `at_scale.py`."""
    if args.figure == "shape":
        size = ["--machines", args.machines, "--workers", WORKERS_EACH]
        job = ["shape", "--workers", args.machines * WORKERS_EACH, "--steps", args.steps or 150]
        options = args.options
    else:
        size = ["--machines", 3]
        job = ["ocean", "--workers", 3, "--steps", args.steps or 2900]
        options = args.options if args.figure == "checkpoints" else "--checkpoint-every 100000"
    return [*size, "--cores", 8], [*job, "--seeds", args.seed, f"--options={options}"]


def watch(running, stencil, disturb):
    """Follows the job to its end, and returns what only `status` could tell."""
    policy, moved, killed_at = None, False, None
    while running.poll() is None:
        time.sleep(2)
        [status] = stencil("status")
        for job in status["jobs"]:
            policy = job["checkpoint_policy"] or policy
            if not disturb or not job["iterations"]:
                continue
            done = job["iteration"] / job["iterations"]
            if done >= MOVE_AT and not moved:
                moved = stencil("move", job["name"], "--count", 300)
            elif done >= KILL_AT and not killed_at:
                killed_at = job["iteration"]
                for process in status["processes"]:
                    if process["machine"] == "m1":
                        with contextlib.suppress(ProcessLookupError):
                            os.kill(process["pid"], signal.SIGKILL)
    return {"checkpoint_policy": policy, "killed_at_iteration": killed_at}


def timeline(events):
    """The median time of an iteration, and the seconds from the start at which things happened."""
    commits = [(e["time_ms"], e["iteration"]) for e in events if e["event"] == "committed"]
    paces = [(b[0] - a[0]) / (b[1] - a[1]) for a, b in itertools.pairwise(commits)]
    others = [e for e in events if e["event"] != "committed"]
    return {
        "median_pace_ms": statistics.median(paces),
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
    with tempfile.TemporaryDirectory() as cluster:

        def stencil(*command):
            return ask(args.stencil, *command, "--cluster", cluster, "--json")

        script = Path(__file__).with_name("at_scale.py")
        command = map(str, [sys.executable, script, args.stencil, *job, "--cluster", cluster])
        try:
            stencil("up", *size)
            running = subprocess.Popen(command, stdout=subprocess.PIPE)
            seen = watch(running, stencil, disturb=args.figure == "shape")
            result = json.load(running.stdout)
            result |= seen | timeline(stencil("events", result["name"]))
            print(json.dumps(result), flush=True)
        finally:
            stencil("down")


if __name__ == "__main__":
    main()
