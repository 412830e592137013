#!/usr/bin/env python3
"""What the log for local recovery costs while nothing fails. Prints JSON lines.

Besides speed it gives the workers' CPU time for each task, which a busy host disturbs less.
"""

import argparse
import os

from harness import Stencil, emit, memory_kib, pids

# Machines, cores in each, and the benchmark.
CASES = {
    "ring, 2 ms": (8, 8, "ring --grid 16x10 --steps 700 --kernel wait"),
    "ocean, 2 ms": (8, 8, "ocean --grid 19x12 --steps 700 --kernel wait --state-mib 16"),
    "ring, empty tasks": (4, 1, "ring --grid 8x6 --steps 12000 --task-us 0"),
}


def cpu_seconds(pid):
    with open(f"/proc/{pid}/stat") as stat:
        user, system = stat.read().rsplit(")")[-1].split()[11:13]
    return (int(user) + int(system)) / os.sysconf("SC_CLK_TCK")


def run(args, case, recovery):
    machines, cores, bench = CASES[case]
    with Stencil(args.stencil).cluster(machines, 1, cores, args.folder) as cluster:
        options = ["--recovery", recovery, "--checkpoint-every", args.checkpoint_every]
        result = cluster.bench(*bench.split(), *options, "--no-balance")
        workers = pids(cluster.status(), role="worker")
        cpu_s = sum(map(cpu_seconds, workers))
        peak = max(memory_kib(pid, "VmHWM") for pid in workers) >> 10
    kept = {key: result[key] for key in ["label", "digest", "efficiency", "tasks_per_s"]}
    costs = {"cpu_us_per_task": round(cpu_s * 1e6 / result["tasks"], 2), "peak_mib": peak}
    return {"case": case, "recovery": recovery, **kept, **costs}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--stencil", default="target/release/stencil")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--checkpoint-every", type=float, default=5)
    parser.add_argument("--folder", help="where the clusters keep their data")
    args = parser.parse_args()
    for case, (_, _, bench) in CASES.items():
        digest = Stencil(args.stencil).bench(*bench.split(), "--reference")["digest"]
        for _ in range(args.runs):
            for recovery in ["rollback", "local:2048"]:
                result = run(args, case, recovery)
                assert result["digest"] == digest, "the answer is wrong"
                emit(**result)


if __name__ == "__main__":
    main()
