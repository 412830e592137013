#!/usr/bin/env python3
"""What moving 1.25% of a running job's partitions costs it, and what 1,000 such patches leave.

The job is measured at rest, while patches come one at a time, and at rest after 1,000 of them.
"""

import time

from harness import Stencil, arguments, emit, memory_kib, pids, runs

args = arguments(
    __doc__, machines=8, cores=8, grid="20x16", task_us=2000, kernel="wait", seconds=15.0
)
columns, rows = map(int, args.grid.split("x"))
count = max(1, round(0.0125 * columns * rows))


def move(cluster):
    cluster.ask("move", "job", "--count", count)


def resident_mib(status, role):
    return round(sum(memory_kib(pid, "VmRSS") for pid in pids(status, role=role)) / 1024, 1)


def sample(cluster):
    status = cluster.status()
    return status, status["jobs"][0], cluster.events("job", "committed")[-1]


def measure(cluster, patches=0):
    """Watches the job for a while, and makes this many patches in the first part of it."""
    _, job_before, before = sample(cluster)
    for _ in range(patches):
        move(cluster)
        time.sleep(args.seconds / patches)
    time.sleep(2 if patches else args.seconds)
    status, job, after = sample(cluster)
    iterations = after["iteration"] - before["iteration"]
    sent = job["traffic"]["bytes"] - job_before["traffic"]["bytes"]
    return {
        "iterations": iterations,
        "iteration_ms": round((after["time_ms"] - before["time_ms"]) / iterations, 3),
        "controller_bytes_per_iteration": round(
            sent / (job["iteration"] - job_before["iteration"])
        ),
        "workers_mib": resident_mib(status, "worker"),
        "controllers_mib": resident_mib(status, "controller"),
        "rollbacks": job["attempt"],
    }


for run in runs(args):
    with Stencil(args.stencil).cluster(args.machines, 2, args.cores) as cluster:
        ring = ["--grid", args.grid, "--task-us", args.task_us, "--kernel", args.kernel]
        ring += ["--steps", 10**8, "--warmup", 0, "--no-balance", "--checkpoint-every", 5]
        with cluster.running("bench", "ring", "--name", "job", *ring):
            time.sleep(args.seconds)
            before, during, between = measure(cluster), measure(cluster, 30), measure(cluster)
            for _ in range(1000 - 30):
                move(cluster)
            time.sleep(args.seconds)
            after = measure(cluster)
    rest_ms = (before["iteration_ms"] + between["iteration_ms"]) / 2
    lost = during["iterations"] * (during["iteration_ms"] / rest_ms - 1) / 30
    emit(
        run=run,
        kernel=args.kernel,
        moved=count,
        iterations_lost_per_patch=round(lost, 2),
        before=before,
        during=during,
        between=between,
        after_1000=after,
    )
