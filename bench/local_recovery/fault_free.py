#!/usr/bin/env python3
"""What the log for local recovery costs while nothing fails. Prints JSON lines.

Besides speed it gives the workers' CPU time for each task, which a busy host disturbs less.
"""

import argparse
import json
import os
import tempfile

from compare import peak_mib, stencil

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
    with tempfile.TemporaryDirectory(dir=args.folder) as cluster:
        where = ["--cluster", cluster]
        stencil(args, "up", *where, "--machines", machines, "--cores", cores)
        try:
            options = ["--recovery", recovery, "--checkpoint-every", args.checkpoint_every]
            result = stencil(args, "bench", *bench.split(), *where, *options, "--no-balance")[0]
            processes = stencil(args, "status", *where)[0]["processes"]
            workers = [p["pid"] for p in processes if p["role"] == "worker"]
            cpu_s, peak = sum(map(cpu_seconds, workers)), max(map(peak_mib, workers))
        finally:
            stencil(args, "down", *where)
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
        digest = stencil(args, "bench", *bench.split(), "--reference")[0]["digest"]
        for _ in range(args.runs):
            for recovery in ["rollback", "local:2048"]:
                result = run(args, case, recovery)
                assert result["digest"] == digest, "the answer is wrong"
                print(json.dumps({**result, "host_load": round(os.getloadavg()[0], 1)}), flush=True)


if __name__ == "__main__":
    main()
