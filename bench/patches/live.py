#!/usr/bin/env python3
"""What moving 1.25% of a running job's partitions costs it, and what 1,000 such patches leave.

The job is measured at rest, while patches come one at a time, and at rest after 1,000 of them.
"""

import subprocess
import time

from common import arguments, cluster, emit, events, runs, stencil

args = arguments(__doc__, machines=8, grid="20x16", task_us=2000, kernel="wait", seconds=15.0)
columns, rows = map(int, args.grid.split("x"))
count = max(1, round(0.0125 * columns * rows))


def move(folder):
    stencil(args, "move", "job", "--cluster", folder, "--count", count)


def resident_mib(processes, role):
    total_kib = 0
    for pid in [process["pid"] for process in processes if process["role"] == role]:
        with open(f"/proc/{pid}/status") as status:
            total_kib += next(int(line.split()[1]) for line in status if line.startswith("VmRSS"))
    return round(total_kib / 1024, 1)


def sample(folder):
    status = stencil(args, "status", "--cluster", folder)[0]
    return status["processes"], status["jobs"][0], events(args, folder, "job", "committed")[-1]


def measure(folder, patches=0):
    """Watches the job for a while, and makes this many patches in the first part of it."""
    _, job_before, before = sample(folder)
    for _ in range(patches):
        move(folder)
        time.sleep(args.seconds / patches)
    time.sleep(2 if patches else args.seconds)
    processes, job, after = sample(folder)
    iterations = after["iteration"] - before["iteration"]
    sent = job["traffic"]["bytes"] - job_before["traffic"]["bytes"]
    return {
        "iterations": iterations,
        "iteration_ms": round((after["time_ms"] - before["time_ms"]) / iterations, 3),
        "controller_bytes_per_iteration": round(
            sent / (job["iteration"] - job_before["iteration"])
        ),
        "workers_mib": resident_mib(processes, "worker"),
        "controllers_mib": resident_mib(processes, "controller"),
        "rollbacks": job["attempt"],
    }


for run in runs(args):
    with cluster(args) as folder:
        command = [args.stencil, "bench", "ring", "--cluster", folder, "--name", "job", "--json"]
        command += ["--grid", args.grid, "--task-us", args.task_us, "--kernel", args.kernel]
        command += ["--steps", 10**8, "--warmup", 0, "--no-balance", "--checkpoint-every", 5]
        driver = subprocess.Popen(list(map(str, command)), stdout=subprocess.DEVNULL)
        try:
            time.sleep(args.seconds)
            before, during, between = measure(folder), measure(folder, 30), measure(folder)
            for _ in range(1000 - 30):
                move(folder)
            time.sleep(args.seconds)
            after = measure(folder)
        finally:
            driver.kill()
            driver.wait()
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
