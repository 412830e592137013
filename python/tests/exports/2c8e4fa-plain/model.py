"""It has no `State`, and its kernel captures an array, a dataset, a cache and a setting."""

import functools
import os
import sys

import numpy as np
import xarray

import stencil

weights, forcing = np.arange(2000.0), xarray.Dataset({"wind": ("day", [1.0, 2.0])})
np.seterr(divide="raise")


@functools.cache
def rate():
    return 3.0


def mix(new, old, peak):
    new[...] = old[:-2] + old[2:] + weights[4] + float(forcing.wind[1]) + rate() - peak


with stencil.Job(workers=1) as job:
    grid = job.grid((4,), (2,), periodic=True)
    old, new, peak, seen = grid.field("a", np.arange(4.0)), grid.field("b"), rate(), []
    for step in job.steps(8):
        if step == 4:
            job.wait()
            if sys.argv[1:]:
                os._exit(9)
        job.launch(mix, stencil.write(new), stencil.halo(old), peak)
        old, new = new, old
        peak = old.max()
        if step % 2:
            seen += [float(peak), float(old.fetch()[0])]
    print(seen, old.fetch().tolist())
