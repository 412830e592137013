"""A forced job: `forcing_job.py STEPS PATTERN ROWS_OF_TILES [declared] [hold=STEP]`.

It saves its result in `u.npy`. At step `hold` it creates the file `held`, and crawls from then on.
"""

import sys
import time
from pathlib import Path

import numpy as np

import stencil


def force(u, wind):
    u += wind - 0.01 * u


class Model:
    def __init__(self, grid, pattern):
        self.u = grid.field("u")
        self.wind = grid.forcing(pattern, "wind", period=12, weights="weights.nc")


def main(steps, pattern, rows, *words):
    options = dict(word.partition("=")[::2] for word in words)
    with stencil.Job(checkpoint_every=0.2) as job:
        model = Model(job.grid((9, 10), (int(rows), 2), dims=("y", "x")), pattern)
        state = stencil.State(model=model) if "declared" in options else None
        for step in job.steps(int(steps), state):
            wind = model.wind.at(step / 7)
            job.launch(force, stencil.write(model.u), wind)
            float(model.u.sum())
            if step >= int(options.get("hold", sys.maxsize)):
                Path("held").touch()
                time.sleep(0.1)
        np.save("u.npy", model.u.fetch())


if __name__ == "__main__":
    main(*sys.argv[1:])
