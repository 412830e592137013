"""How many four-launch iterations a second a Python driver sustains, by the number of partitions.

`issued_per_s` is the driver alone, over a burst that never has to wait for room. `committed_per_s`
is the whole system, over a run several times longer than a driver can get ahead. Workers cannot
run four tasks in each of many partitions that fast, so there the launches cover a subset.
"""

import time

import support

import stencil
from stencil import write

BURST, LONG, ACTIVE = 4000, 30_000, 4


def measure(folder, kernels, tiles):
    with stencil.Job(cluster=folder) as job:
        job.grid(tiles, tiles)
        state, few = job.array("state", 1), job.subset(range(ACTIVE))

        def run(count):
            for step in job.steps(count):
                for stage in range(4):
                    job.launch(kernels.nothing, write(state), step, stage * 0.5, over=few)

        support.seconds(job, lambda: run(10))
        start = time.perf_counter()
        run(BURST)
        figures = {"issued_per_s": BURST / (time.perf_counter() - start)}
        return {**figures, "committed_per_s": LONG / support.seconds(job, lambda: run(LONG))}


def main():
    parser = support.options(__doc__, machines=3, cores=2)
    parser.add_argument("--grids", nargs="+", default=["2x2", "20x12", "200x120"])
    args = parser.parse_args()
    kernels = support.kernels()
    with support.cluster(args) as folder:
        for grid in args.grids * args.repeats:
            x, y = map(int, grid.split("x"))
            support.report(args, partitions=x * y, **measure(folder, kernels, (y, x)))


if __name__ == "__main__":
    main()
