"""A job with several outputs.

    output_job.py STEPS OUTPUT... [declared] [rate=R] [level=N] [hold=STEP] [overwrite]
        [start=TIME] [dtype=TYPE]

An output is `u=PATH` or `v=PATH` for every third step of that field, or `meanN=PATH` for the means
of `u` over N steps. Each step adds the rate to both fields. At step `hold` the driver creates the
file `held`, and crawls from then on.
"""

import sys
import time
from pathlib import Path

import numpy as np

import stencil

DEPTHS = [5.0, 50.0, 500.0]


def add(u, v, rate):
    u += rate
    v += rate


def main(steps, *words):
    options = dict(word.partition("=")[::2] for word in words)
    hold = int(options.get("hold", sys.maxsize))
    with stencil.Job(workers=1) as job:
        grid = job.grid((2, 2), (2, 1), dims=("y", "x"))
        axes = {"dims": ("depth", "y", "x"), "coords": {"depth": DEPTHS}}
        u, v = (
            grid.field(name, np.full((3, 2, 2), at), **axes)
            for name, at in (("u", 0.0), ("v", 1e3))
        )
        if "dtype" in options:
            grid.field("extra", dtype=options["dtype"])
        shared = {"levels": [int(options.get("level", 0))], "overwrite": "overwrite" in options}
        start = {"start": float(options["start"])} if options.get("start") else {}
        outputs, means = [], []
        for kind, path in options.items():
            if kind in ("u", "v"):
                outputs.append((job.output(path, u if kind == "u" else v, **shared), 3))
            elif kind.startswith("mean"):
                means.append(job.output(path, u, mean=True, **shared, **start))
                outputs.append((means[-1], int(kind.removeprefix("mean"))))
        for step in job.steps(int(steps), stencil.State() if "declared" in options else None):
            job.launch(add, stencil.write(u), stencil.write(v), float(options.get("rate", 1)))
            for output in means:
                output.sample()
            for output, every in outputs:
                if step % every == every - 1:
                    output.write(step + 1)
            job.wait()
            if step >= hold:
                Path("held").touch()
                time.sleep(0.1)


if __name__ == "__main__":
    main(*sys.argv[1:])
