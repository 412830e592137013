"""What a task costs beyond its kernel, in microseconds of one core, for NumPy kernels and for C.

Each takes one written tile, one read tile and a float. A kernel that is busy for a while finds the
worker's thread asleep when it returns, so that case is measured too.
"""

import time

import support

import stencil
from stencil import write

TILES_PER_CORE = 16


def numpy_kernel(out, u, busy_s):
    if busy_s:
        end = time.thread_time() + busy_s
        while time.thread_time() < end:
            pass


def overhead_us(folder, kernel, cores, busy_us):
    tiles = TILES_PER_CORE * cores
    steps = int(2e6 / TILES_PER_CORE / (busy_us + 20))
    with stencil.Job(cluster=folder) as job:
        grid = job.grid((64 * tiles, 64), (tiles, 1))
        out, u = grid.field("out"), grid.field("u")

        def run(count):
            for _ in job.steps(count):
                job.launch(kernel, write(out), u, busy_us / 1e6)

        run(steps // 2)
        return support.seconds(job, lambda: run(steps)) / (steps * TILES_PER_CORE) * 1e6 - busy_us


def main():
    args = support.options(__doc__, machines=1, cores=8).parse_args()
    kernels, cores = support.kernels(), args.machines * args.cores
    with support.cluster(args) as folder:
        for _ in range(args.repeats):
            support.report(
                args,
                c_us=overhead_us(folder, kernels.nothing, cores, 0),
                numpy_us=overhead_us(folder, numpy_kernel, cores, 0),
                numpy_at_50_us=overhead_us(folder, numpy_kernel, cores, 50),
                numpy_at_500_us=overhead_us(folder, numpy_kernel, cores, 500),
            )


if __name__ == "__main__":
    main()
