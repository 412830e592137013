#!/usr/bin/env python3
"""Kills and then silences the leader of many workers on this host, and prints a line for each.

The processes, connections and logs are real. Each worker has one partition of tasks that sleep, so
that the host has time left for them all to connect again (emulated).
"""

import itertools
import json
import os
import signal
import time

from harness import Stencil, arguments, commits, emit, pids, runs

WORKERS_EACH, TASK_US = 20, 50_000
FAULTS = {"killed": signal.SIGKILL, "silent": signal.SIGSTOP}
CALM_S = 12
# Just before a grant ends, so that the next commit waits only for every worker to be back.
AFTER_COMMIT_S = 1.6


def inject(cluster, fault):
    """Hits the leader, brings it back later, and returns when it was hit."""
    [leader] = pids(cluster.status(), leader=True)
    last = cluster.events("j", "committed")[-1]
    while (latest := cluster.events("j", "committed")[-1]) == last:
        time.sleep(0.1)
    time.sleep(max(0, latest["time_ms"] / 1000 + AFTER_COMMIT_S - time.time()))
    hit_s = time.time()
    os.kill(leader, FAULTS[fault])
    time.sleep(CALM_S)
    if fault == "silent":
        os.kill(leader, signal.SIGKILL)
    cluster.ask("up")
    return hit_s


def cost(events, hit_s):
    """The seconds from the fault to a new leader and to its first commit, and the longest gap."""
    events = [event for event in events if 0 < event["time_ms"] / 1000 - hit_s < CALM_S]
    led_ms = next(event["time_ms"] for event in events if event["event"] == "leader_changed")
    times = [at_ms / 1000 for at_ms, _ in commits(events) if at_ms >= led_ms]
    return {
        "leader_s": round(led_ms / 1000 - hit_s, 2),
        "commit_s": round(times[0] - hit_s, 2),
        "later_gap_s": round(max(b - a for a, b in itertools.pairwise(times)), 2),
        "rollbacks": sum(event["event"] == "resumed" for event in events),
    }


def main():
    args = arguments(__doc__, machines=60, steps=220)
    job = ["bench", "ring", "--grid", f"{args.machines}x{WORKERS_EACH}", "--steps", args.steps]
    job += ["--kernel", "wait", "--task-us", TASK_US, "--name", "j", "--check"]
    for _ in runs(args):
        with (
            Stencil(args.stencil).cluster(args.machines, WORKERS_EACH, 1) as cluster,
            cluster.running(*job) as running,
        ):
            time.sleep(CALM_S)
            hits = {fault: inject(cluster, fault) for fault in FAULTS}
            report = json.load(running.stdout)
            events = cluster.ask("events", "j")
        kept = {key: report[key] for key in ("cores", "wall_s", "matches_reference")}
        for fault, hit_s in hits.items():
            emit(leader=fault, **cost(events, hit_s), **kept)


if __name__ == "__main__":
    main()
