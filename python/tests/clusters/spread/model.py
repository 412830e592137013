"""The Python job in the stored cluster of this folder. Never change it."""

import os
import sys
import time

import numpy as np

import stencil


def step(temp, depth):
    temp += depth
    return temp


def stop(mark):
    """Waits until `make.py` has done what is due here."""
    job.wait()
    open(path := f".stencil-{mark}", "w").close()
    while os.path.exists(path):
        time.sleep(0.05)


with stencil.Job(workers=3, checkpoint_every=3600, driver_grace=3600) as job:
    grid = job.grid((4, 6), (2, 3))
    temp = grid.field("temp", np.arange(24.0).reshape(4, 6), attrs={"units": "K"})
    depth = grid.field("depth", np.arange(24.0, 0.0, -1.0).reshape(4, 6))
    days = {"time": {"units": "days since 2000-01-01", "calendar": "360_day"}}
    records = job.output("sea_{year}-{month}.nc", temp, attrs=days)
    means = job.output("means", temp, attrs=days, mean=True)
    state = stencil.State(total=0.0)
    for day in job.steps(60, state):
        if "first" in sys.argv and day in (15, 35, 45):
            stop(day)
        state.total += float(job.launch(step, stencil.write(temp), depth, reduce="sum"))
        means.sample()
        if day % 10 == 9:
            records.write(day + 1)
            means.write(day + 1)
    print(state.total)
