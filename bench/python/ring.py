"""The ring's efficiency with a Python driver and a C kernel, and in turn with the Rust driver."""

import hashlib
import json

import numpy as np
import support

import stencil
from stencil import halo, write

STAGES, WORDS = 4, 128


def python_ring(folder, kernels, tiles, steps, task_us):
    """The seconds that the steps after the warm-up took, and the digest."""
    with stencil.Job(cluster=folder) as job:
        torus = job.grid(tiles, tiles, periodic=True, star=True)
        block = job.array("block", WORDS, np.uint64)
        job.launch(kernels.ring_start, write(block))

        def run(count):
            for _ in job.steps(count):
                for stage in range(STAGES):
                    job.launch(kernels.ring_stage, write(block), halo(block, torus), stage, task_us)

        run(steps // 10)
        seconds = support.seconds(job, lambda: run(steps - steps // 10))
        return seconds, hashlib.sha256(b"".join(block.fetch().values())).hexdigest()


def main():
    parser = support.options(__doc__, machines=4, cores=4)
    parser.add_argument("--grid", default="8x6")
    parser.add_argument("--steps", type=int, default=200)
    parser.add_argument("--task-us", type=float, default=2000.0)
    args = parser.parse_args()
    kernels, tiles = support.kernels(), [int(n) for n in reversed(args.grid.split("x"))]
    same = ["--grid", args.grid, "--steps", args.steps, "--task-us", args.task_us, "--json"]
    with support.cluster(args) as folder:
        for _ in range(args.repeats):
            rust = json.loads(support.command("bench", "ring", "--cluster", folder, *same))
            seconds, digest = python_ring(folder, kernels, tiles, args.steps, args.task_us)
            assert digest == rust["digest"]
            ratio = rust["timed_wall_s"] / seconds
            support.report(
                args,
                grid=args.grid,
                task_us=args.task_us,
                rust_efficiency=rust["efficiency"],
                python_efficiency=rust["efficiency"] * ratio,
                python_over_rust=ratio,
            )


if __name__ == "__main__":
    main()
