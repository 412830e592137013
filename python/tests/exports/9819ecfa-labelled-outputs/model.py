"""Its first driver was given `die`. With `swap`, the outputs list their fields in another order."""

import os
import sys
import time

import numpy as np

import stencil


def step(temp, salt):
    temp += 1
    salt += 1


with stencil.Job(workers=1) as job:
    coords = {"yh": [10.0, -10.0], "xh": [180.0, 270.0, 0.0, 90.0]}
    grid = job.grid((2, 4), (1, 2), coords=coords)
    temp = grid.field("temp", np.arange(8.0).reshape(2, 4), attrs={"units": "K"})
    salt = grid.field("salt", 100.0)
    fields = (salt, temp) if "swap" in sys.argv else (temp, salt)
    days = {"time": {"units": "days since 2000-01-01", "calendar": "360_day"}}
    records = job.output("sea_{year}-{month}.nc", *fields, attrs=days)
    means = job.output("means", *fields, attrs=days, mean=True)
    for day in job.steps(60, stencil.State()):
        if day >= 25 and "die" in sys.argv:
            job.wait()
            open(".stencil-held", "w").close()
            time.sleep(1.5)
            if day == 28:
                os._exit(9)
        job.launch(step, stencil.write(temp), stencil.write(salt))
        means.sample()
        if day % 10 == 9:
            records.write(day + 1)
            means.write(day + 1)
