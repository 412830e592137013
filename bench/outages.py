#!/usr/bin/env python3
"""Times `up` and `down`, and how long each kind of fault holds up a job, on a local cluster.

The gap between two commits includes the replay after a rollback, of up to a second's work.

usage: outages.py STENCIL [--machines M] [--workers W] [--repeats N] [--faults NAME ...]
"""

import argparse
import itertools
import json
import os
import signal
import tempfile
import threading
import time

from harness import Stencil, emit

FAULTS = {
    "kill-leader": ("controller", signal.SIGKILL),
    "stop-leader": ("controller", signal.SIGSTOP),
    "kill-worker": ("worker", signal.SIGKILL),
    "stop-worker": ("worker", signal.SIGSTOP),
    "kill-node": ("node", signal.SIGKILL),
    "stop-node": ("node", signal.SIGSTOP),
}
SETTLE_S, WATCH_S = 2, 6


def seconds(cluster, *words):
    start = time.monotonic()
    cluster.ask(*words)
    return round(time.monotonic() - start, 2)


def gaps(cluster, fault):
    """Follows the job's commits, before the fault and after it."""
    commits = []
    with cluster.running("events", "j", "--follow") as follower:

        def follow():
            events = map(json.loads, follower.stdout)
            commits.extend(e["time_ms"] / 1000 for e in events if e["event"] == "committed")

        reader = threading.Thread(target=follow, daemon=True)
        reader.start()
        while not commits:
            time.sleep(0.1)
        time.sleep(SETTLE_S)
        role, how = FAULTS[fault]
        processes = [p for p in cluster.status()["processes"] if p["role"] == role]
        os.kill(max(reversed(processes), key=lambda p: p["leader"])["pid"], how)
        first = len(commits) - 1
        time.sleep(WATCH_S)
        times = [*commits[first:], time.time()]
        follower.kill()
        reader.join()
    return {
        "longest_gap_s": round(max(b - a for a, b in itertools.pairwise(times)), 2),
        "usual_gap_s": round((commits[first] - commits[0]) / max(first, 1), 2),
    }


def trial(args, fault, cluster):
    shape = ["--machines", args.machines, "--workers", args.workers, "--cores", 1]
    job = ["bench", "ring", "--grid", f"{args.machines}x{2 * args.workers}", "--kernel", "wait"]
    job += ["--steps", 10**7, "--task-us", args.task_us, "--checkpoint-every", 1]
    result = {}
    try:
        result["up_s"] = seconds(cluster, "up", *shape)
        cluster.ask("submit", "--name", "j", "--", "stencil", *job)
        result |= gaps(cluster, fault)
        result["rollbacks"] = len(cluster.events("j", "resumed"))
    finally:
        result["down_s"] = seconds(cluster, "down")
    return result


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("stencil")
    parser.add_argument("--machines", type=int, default=4)
    parser.add_argument("--workers", type=int, default=1)
    parser.add_argument("--task-us", type=int, default=2000)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=list(FAULTS))
    args = parser.parse_args()
    for fault in args.faults:
        for _ in range(args.repeats):
            with tempfile.TemporaryDirectory() as folder:
                emit(fault=fault, **trial(args, fault, Stencil(args.stencil, folder)))


if __name__ == "__main__":
    main()
