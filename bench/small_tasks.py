#!/usr/bin/env python3
"""Finds how short a task can be: the ring's efficiency on 16 cores of this host, by task length.

METG is the task length at which efficiency falls to 50%. Every run's digest is checked against the
reference. A rival is any command with {grid}, {task_us} and {steps} in it that runs the same
workload on 16 cores and prints a JSON line with `efficiency`, `tasks_per_s` and `digest`.
"""

import argparse
import itertools
import json
import math
import shlex
import subprocess

from harness import Stencil

CORES = 16
# The grid, and the workers and cores that share it. With one core a worker, every halo that leaves
# a core goes through a socket.
SHAPES = {"2x8": ("8x5", 2, 8), "16x1": ("8x6", 16, 1)}
LENGTHS_US = [2000, 400, 200, 100, 50, 32, 20, 13, 8, 5, 3]
# A system that is under 50% at the first of those is tried on longer tasks, up to this.
LENGTH_US_MAX = 50_000
STEPS_MIN, STEPS_MAX = 10, 6000
RING = "ring --grid {grid} --task-us {task_us} --steps {steps}"


def crossing(curve, level):
    """The task length at which efficiency first falls below `level`, on a log scale."""
    for (long, high), (short, low) in itertools.pairwise(curve.items()):
        if high >= level > low:
            return round(short * (long / short) ** ((level - low) / (high - low)), 1)
    return None


def sweep(args, system, shape, command):
    grid = SHAPES[shape][0]
    tasks_per_step = 4 * math.prod(map(int, grid.split("x")))

    def measure(task_us, steps):
        words = [word.format(grid=grid, task_us=task_us, steps=steps) for word in command]
        done = subprocess.run(words, check=True, capture_output=True)
        result = json.loads(done.stdout.splitlines()[-1])
        right = Stencil(args.stencil).bench("ring", "--reference", "--grid", grid, "--steps", steps)
        if result["digest"] != right["digest"]:
            raise SystemExit(f"{system} gave a wrong digest")
        return result

    def steps_for(task_us, rate):
        step_s = tasks_per_step * (1 / rate + task_us / 1e6 / CORES)
        steps = round(args.seconds * (4 if task_us >= 1000 else 1) / step_s)
        return max(STEPS_MIN, min(STEPS_MAX, steps))

    def efficiency(task_us):
        return round(measure(task_us, steps_for(task_us, rate))["efficiency"], 4)

    rate = measure(0, 3 * STEPS_MIN)["tasks_per_s"]
    rate, curve = measure(0, steps_for(0, rate))["tasks_per_s"], {}
    for task_us in LENGTHS_US:
        curve[task_us] = efficiency(task_us)
        if curve[task_us] < 0.5:
            break
    while max(curve.values()) < 0.5 and max(curve) < LENGTH_US_MAX:
        longer = 3 * max(curve)
        curve = {longer: efficiency(longer), **curve}
    found = {"metg_us": crossing(curve, 0.5), "keeps_90_us": crossing(curve, 0.9)}
    result = {"system": system, "shape": shape, **found, "empty_tasks_per_s": round(rate)}
    print(json.dumps({**result, "efficiency": curve}, separators=(",", ":")), flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("stencil", help="the stencil binary")
    parser.add_argument("--shapes", nargs="+", default=list(SHAPES), choices=list(SHAPES))
    parser.add_argument("--seconds", type=float, default=1.0, help="the length of a run")
    parser.add_argument(
        "--rival", nargs=2, action="append", default=[], metavar=("NAME", "COMMAND")
    )
    parser.add_argument("--rivals-only", action="store_true")
    args = parser.parse_args()
    for shape in args.shapes:
        if not args.rivals_only:
            _, machines, cores = SHAPES[shape]
            with Stencil(args.stencil).cluster(machines, 1, cores) as cluster:
                sweep(args, "stencil", shape, cluster.line("bench", *RING.split()))
        for name, command in args.rival:
            sweep(args, name, shape, shlex.split(command))


if __name__ == "__main__":
    main()
