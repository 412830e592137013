"""What it costs a five-point kernel that halos have corners, unless its grid says `star=True`."""

import math

import numpy as np
import support

import stencil
from stencil import halo, write


def five_points(new, u):
    new[...] = (u[:-2, 1:-1] + u[2:, 1:-1] + u[1:-1, :-2] + u[1:-1, 2:]) / 4


def run(folder, kernel, side, steps, star):
    """The microseconds that a step took, and the sum afterwards."""
    with stencil.Job(cluster=folder) as job:
        grid = job.grid((8 * side, 8 * side), (8, 8), periodic=True, star=star)
        a, b = grid.field("a", np.random.default_rng(0).random(grid.shape)), grid.field("b")

        def advance(count):
            for _ in job.steps(count):
                job.launch(kernel, write(b), halo(a))
                job.launch(kernel, write(a), halo(b))

        advance(steps // 10)
        seconds = support.seconds(job, lambda: advance(steps))
        return 1e6 * seconds / steps, math.fsum(a.fetch().flat)


def main():
    args = support.options(__doc__, machines=3, cores=2).parse_args()
    kernels = {"C": support.kernels().five_points, "NumPy": five_points}
    with support.cluster(args) as folder:
        for language, side, steps in [("C", 32, 2000), ("C", 256, 300), ("NumPy", 128, 300)]:
            for _ in range(args.repeats):
                (box_us, box_sum), (star_us, star_sum) = (
                    run(folder, kernels[language], side, steps, star) for star in (False, True)
                )
                assert box_sum == star_sum
                figures = {"corners_us": box_us, "star_us": star_us, "ratio": box_us / star_us}
                support.report(args, kernel=language, side=side, **figures)


if __name__ == "__main__":
    main()
