#!/usr/bin/env python3
"""The job time that is lost by moving partitions of 119 MiB, over a link of limited rate.

Three workers of two cores run five partitions each. First two workers exchange a partition. Then
one is drained to a spare. It needs eight CPUs, and makes a network namespace of its own, whose
loopback carries all traffic at one rate. `--stencil` must have the Python package for `memory`.
With STENCIL_LIVE_MOVES=off, partitions stop while they move.
"""

import json
import os
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1]))
from harness import Stencil, arguments, commits, emit, memory_kib, pids, runs

args = arguments(__doc__, kernel="spin", steps=2200, megabytes_per_s=150, label="")
if "INSIDE_NAMESPACE" not in os.environ:
    os.environ["INSIDE_NAMESPACE"] = "1"
    os.execvp("unshare", ["unshare", "--user", "--map-root-user", "--net", *sys.orig_argv])
subprocess.check_call(["ip", "link", "set", "lo", "up"])
limit = f"tc qdisc add dev lo root tbf rate {args.megabytes_per_s}mbps burst 256kb latency 30ms"
subprocess.check_call(limit.split())

REST_S = 3.0
JOBS = {
    "spin": f"bench ring --name job --grid 15x1 --state-mib 119 --steps {args.steps} --no-balance "
    "--use-workers 3 --spares 1 --checkpoint-every 100000 --work-lost-max 100000".split(),
    "memory": ["run", Path(__file__).with_name("diffuse.py"), "--", args.steps],
}


def shares(cluster):
    jobs = cluster.status()["jobs"]
    workers = jobs[0]["workers"] if jobs else []
    return {each["worker"].split("/")[0]: each["partitions"] for each in workers}


def latest(cluster):
    return commits(cluster.ask("events", "job"))[-1]


def pace_ms(cluster):
    """Lets the job run undisturbed, and returns the time of an iteration."""
    began = latest(cluster)
    time.sleep(REST_S)
    ended = latest(cluster)
    return (ended[0] - began[0]) / (ended[1] - began[1])


def measure(cluster, requests, partitions):
    """Makes these requests, and waits until this many partitions have moved and run again."""
    before_ms, earlier, began = pace_ms(cluster), cluster.events("job", "patched"), latest(cluster)
    for request in requests:
        cluster.ask(*request.split())
    while True:
        time.sleep(0.5)
        assert shares(cluster), "the job has ended too soon; give it more --steps"
        patches, ended = cluster.events("job", "patched")[len(earlier) :], latest(cluster)
        is_ordered = sum(patch["partitions"] for patch in patches) >= partitions
        if is_ordered and ended[1] > patches[-1]["iteration"] + 500 / before_ms:
            break
    rest_ms, took_ms = (before_ms + pace_ms(cluster)) / 2, ended[0] - began[0]
    lost_ms = took_ms - (ended[1] - began[1]) * rest_ms
    figures = {"lost_s": lost_ms / 1e3, "took_s": took_ms / 1e3, "iteration_ms": rest_ms}
    return {name: round(figure, 2) for name, figure in figures.items()}


for run in runs(args):
    stencil = Stencil(args.stencil)
    with stencil.cluster(4, 1, 2) as cluster, cluster.running(*JOBS[args.kernel]) as driver:
        while not (shares(cluster) and cluster.status()["jobs"][0]["iteration"] > 20):
            time.sleep(0.5)
        first, _, last = sorted(shares(cluster))
        requests = [f"move job --partitions {p} --to {to}/0" for p, to in [(0, last), (14, first)]]
        exchange = measure(cluster, requests, 2)
        assert list(shares(cluster).values()) == [5, 5, 5]
        drain = measure(cluster, [f"drain {last}"], 5)
        status = cluster.status()
        peak_mib = max(memory_kib(pid, "VmHWM") for pid in pids(status, role="worker")) // 1024
        digest = json.loads(driver.stdout.readlines()[-1])["digest"]
    figures = {"exchange": exchange, "drain": drain, "peak_mib": peak_mib, "digest": digest}
    emit(
        label=args.label,
        run=run,
        kernel=args.kernel,
        attempt=status["jobs"][0]["attempt"],
        **figures,
    )
