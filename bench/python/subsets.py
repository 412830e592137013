"""Times a launch with a halo over a few tiles, as the rest of the grid grows.

    STENCIL_CLUSTER=DIR python bench/python/subsets.py

The kernel is in C and takes about a microsecond. Each run is checked against NumPy.
"""

import argparse
import json
import os
import tempfile
import time
from pathlib import Path

import numpy as np

import stencil
from stencil import halo, write

TILE = 8
SOURCE = """
#include <stencil.h>
int relax(stencil_task *task) {
  stencil_array new = stencil_write(task, 0, STENCIL_F64, 2);
  stencil_array old = stencil_read(task, 1, STENCIL_F64, 2);
  int64_t row = old.shape[1] + 2;
  for (int64_t i = 0; i < old.shape[0]; i++)
    for (int64_t j = 0; j < old.shape[1]; j++) {
      const double *at = (double *)old.data + i * row + j;
      ((double *)new.data)[i * row + j] = 0.25 * (at[-row] + at[row] + at[-1] + at[1]);
    }
  return STENCIL_OK;
}
"""


def expected(start, window, steps):
    """The window after some steps, with the cells around it left as they began."""
    part = start[tuple(slice(each.start - 1, each.stop + 1) for each in window)].copy()
    for _ in range(steps):
        part[1:-1, 1:-1] = 0.25 * (
            part[:-2, 1:-1] + part[2:, 1:-1] + part[1:-1, :-2] + part[1:-1, 2:]
        )
    return part[1:-1, 1:-1]


def launch_us(job, relax, side, steps):
    """Relaxes the four middle tiles of `side` by `side`, which usually lie on several workers."""
    start = np.random.default_rng(side).random((side * TILE,) * 2)
    grid = job.grid(start.shape, (side, side), star=True)
    old, new = grid.field("old", start), grid.field("new", start)
    middle = (side // 2 - 1, side // 2)
    few = job.subset(row * side + column for row in middle for column in middle)
    for count in (steps // 4, steps):
        job.wait()
        began = time.perf_counter()
        for _ in job.steps(count):
            job.launch(relax, write(new), halo(old), over=few)
            old, new = new, old
    job.wait()
    seconds = time.perf_counter() - began
    window = (slice(middle[0] * TILE, (middle[1] + 1) * TILE),) * 2
    assert np.array_equal(old.fetch()[window], expected(start, window, steps // 4 + steps))
    return round(seconds / steps * 1e6, 1)


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--sides", type=int, nargs="+", default=[4, 64, 128])
    parser.add_argument("--steps", type=int, default=20_000)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "relax.c").write_text(SOURCE)
        relax = stencil.build(Path(folder, "relax.c")).relax
    for side in args.sides:
        with stencil.Job(f"subsets-{side}-{os.getpid()}") as job:
            figure = launch_us(job, relax, side, args.steps)
        print(json.dumps({"tiles": side**2, "launch_us": figure}))


if __name__ == "__main__":
    main()
