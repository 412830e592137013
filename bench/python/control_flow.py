"""Microseconds for control flow on reduced values, decided by the workers and by the driver.

Each round or step is a halo exchange and one launch in C with a reduction, on small tiles.

- `while` is a round of a loop with its test first, which records a value.
- `if` is a step with a branch on the reduced value.
- `min` is a step that passes on the lesser of the reduced value and a constant.
- `history` is a step whose loop of one round records a value, with room for so many.
"""

from functools import partial

import numpy as np
import support

import stencil
from stencil import halo, write

CELLS, TILES = 32, (4, 4)


def measure(folder, k, count):
    with stencil.Job(cluster=folder) as job:
        r, p, q = map(job.grid([CELLS * n for n in TILES], TILES, star=True).field, "rpq")
        job.launch(k.begin, write(r), write(p), reduce="sum")

        def work():
            return job.launch(k.apply, write(q), halo(p), reduce="sum")

        def adjust(by):
            job.launch(k.redirect, write(p), r, by)

        def while_workers():
            error, rounds = job.variable(1.0), job.variable(0)
            with job.repeat(count + 1) as loop:
                loop.break_if((error < 0) | (rounds >= count))
                error.set(work())
                adjust(0.5 / error)
                rounds += 1
                errors = loop.record(error, limit=count)
            return errors.fetch().tolist()

        def while_driver():
            errors = []
            while len(errors) < count and (not errors or errors[-1] >= 0):
                adjust(0.5 / (error := work()))
                errors.append(float(error))
            return errors

        def if_workers():
            for _ in job.steps(count):
                with job.when((error := work()) > 0):
                    adjust(0.5 / error)

        def if_driver():
            for _ in job.steps(count):
                if (error := work()) > 0:
                    adjust(0.5 / error)

        def least(minimum):
            for _ in job.steps(count):
                adjust(minimum(0.5 / work(), 0.5))

        def history(limit):
            for _ in job.steps(count):
                with job.repeat(1) as loop:
                    loop.record(error := work(), limit=limit)
                    adjust(0.5 / error)
                    loop.until(error > 0)

        def time_us(way):
            job.launch(k.begin, write(r), write(p), reduce="sum")
            told = []
            seconds = support.seconds(job, lambda: told.append(way()))
            return seconds / count * 1e6, (told, float(work()))

        groups = [
            {"while_workers": while_workers, "while_driver": while_driver},
            {"if_workers": if_workers, "if_driver": if_driver},
            {"min_workers": partial(least, np.minimum), "min_driver": partial(least, min)},
            {f"history_{limit}": partial(history, limit) for limit in (1, 100, 1000, 10_000)},
        ]
        figures = {}
        for group in groups:
            results = {f"{name}_us": time_us(way) for name, way in group.items()}
            first, *others = (answer for _, answer in results.values())
            assert all(other == first for other in others)
            figures |= {name: us for name, (us, _) in results.items()}
        return figures


def main():
    parser = support.options(__doc__, machines=3, cores=2)
    parser.add_argument("--count", type=int, default=1000, help="of rounds or steps")
    args = parser.parse_args()
    kernels = support.kernels()
    with support.cluster(args) as folder:
        for _ in range(args.repeats):
            support.report(args, **measure(folder, kernels, args.count))


if __name__ == "__main__":
    main()
