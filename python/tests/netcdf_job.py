"""A job with NetCDF outputs: `netcdf_job.py STEPS [declared] [rate=R] [hold=STEP] [peek]`.

Each step is a day, and adds the rate to `u`. At step `hold` the driver creates the file `held`, and
crawls from then on. With `peek` it reads its files in the middle of the run.
"""

import sys
import time
from pathlib import Path

import netCDF4
import numpy as np

import stencil

INITIAL = np.random.default_rng(0).random((3, 40, 50))
ATTRS = {"time": {"units": "days since 2000-01-01", "calendar": "360_day"}}


def add(u, rate):
    u += rate


def simulate(job, steps, *words):
    options = dict(word.partition("=")[::2] for word in words)
    u = job.grid((40, 50), (2, 2), dims=("y", "x")).field("u", INITIAL, dims=("z", "y", "x"))
    shared = {"attrs": ATTRS, "overwrite": "overwrite" in options}
    outputs = [job.output(path, u, **shared) for path in ("all.nc", "u_{year}-{month}.nc")]
    for step in job.steps(int(steps), stencil.State() if "declared" in options else None):
        job.launch(add, stencil.write(u), float(options.get("rate", 0.1)))
        for output in outputs:
            output.write(step)
        job.wait()
        if step == 5 and "peek" in options:
            for output, path in zip(outputs, ("all.nc", "u_2000-01.nc"), strict=True):
                output.flush()
                with netCDF4.Dataset(path) as file:
                    assert file["time"][5] == 5
        if step >= int(options.get("hold", sys.maxsize)):
            Path("held").touch()
            time.sleep(0.05)


if __name__ == "__main__":
    with stencil.Job(checkpoint_every=0.5) as job:
        simulate(job, *sys.argv[1:])
