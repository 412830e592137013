"""Its state shares objects with the script in every way that 2c8e4fa could save."""

import array
import random
import sys
import time
from collections import deque
from functools import partial

import numba
import numpy as np
import xarray

import stencil


class Series(list):
    total = 0.0


class Model:
    def __init__(self, grid):
        self.grid, self.history, self.levels = grid, [], np.zeros(3)
        self.surface = self.levels[:1]


def add(u, amount):
    u += amount


def locked(items):
    items.setflags(write=False)
    return items


def closed_over(thing):
    return lambda: thing


random.seed(1)
np.random.seed(2)
table, whole, phases = np.ones((5, 4)), np.ones(6), {"spin-up": {"dt": 1}, "run": {"dt": 2}}
winds = [np.full(7, 1.0), np.full(7, 2.0)]
masked = np.ma.array(np.ones((2, 2)), mask=np.eye(2), fill_value=1e20)
labelled = xarray.DataArray(np.ones(8), {"depth": 5.0, "lat": ("x", np.arange(8.0))}, "x")
noted = xarray.DataArray([1.0], attrs={"levels": [1, 2, 3, 4, 5]})
fixed, hidden = locked(np.ones((9, 2))), closed_over(locked(np.ones((10, 2))))
column, schemes = array.array("d", [1]), [partial(dict, dt=1), partial(dict, dt=2)]
late, double = np.ma.zeros(11), numba.njit(lambda x: 2 * x)

with stencil.Job(workers=1) as job:
    grid = job.grid((4,), (2,))
    model, series, clock = Model(grid), Series(), job.variable(0.0)
    history, rng, seeds = model.history, np.random.default_rng(3), np.random.SeedSequence(4)
    state = stencil.State(
        old=grid.field("a"),
        new=grid.field("b"),
        model=model,
        series=series,
        clock=clock,
        rng=rng,
        seeds=seeds,
        seen=set(),
        recent=deque(maxlen=2),
        late={"late": late},
        draws=0.0,
        held={},
    )
    for step in job.steps(30, state):
        job.launch(add, stencil.write(state.new), 1.0 + step)
        state.old, state.new = state.new, state.old
        state.peak = state.old.max()
        clock += state.peak
        model.levels += 1
        model.history.append(model.surface[0])
        series.append(step)
        series.total += step
        state.seen.add(step)
        state.recent.append(step)
        state.draws += rng.spawn(1)[0].random() + rng.random() + seeds.spawn(1)[0].spawn_key[0]
        state.draws += random.random() + np.random.random()
        if not step:
            state.root, state.variable = job.variable(16.0) ** 0.5, job.variable(3.0)
            state.held = {
                "view": table[1],
                "whole": whole,
                "dict": phases["run"],
                "item": winds[0],
                "view of an item": winds[1][1:],
                "fill": masked * 2,
                "mask": -masked,
                "no fill": np.ma.array([7.0]),
                "coordinates": labelled * 2,
                "some coordinates": labelled[1:] * 2,
                "attribute": noted.copy(False, [2.0]),
                "locked": fixed[0],
                "locked in a closure": hidden()[1],
                "library's": column,
                "scheme": schemes[1],
                "own view": np.arange(12.0)[7::2],
                "code": double,
            }
        if step == 29:
            fixed.setflags(write=True)
            hidden().setflags(write=True)
            table[1] = whole[0] = phases["run"]["dt"] = winds[0][0] = winds[1][1] = 7
            masked.fill_value, masked[0, 1] = 7, np.ma.masked
            labelled.depth.data[...] = labelled.lat.data[1] = noted.levels[0] = 7
            fixed[0] = hidden()[1] = column[0] = schemes[1].keywords["dt"] = late[0] = 7
        if sys.argv[1:]:
            job.wait()
            time.sleep(1)
    held = state.held
    firsts = "view", "whole", "item", "view of an item", "no fill", "locked", "locked in a closure"
    print([int(held[name][0]) for name in (*firsts, "library's", "own view")])
    print(held["dict"], held["scheme"](), held["attribute"].levels[0], state.late["late"][0])
    print(held["fill"].fill_value, held["mask"].count(), held["code"] is double)
    print(float(held["coordinates"].depth), float(held["some coordinates"].lat[0]))
    print(sum(history), sum(series), series.total, sum(state.seen), state.recent, state.draws)
    print(float(clock), float(state.root), float(state.variable), state.old.fetch()[0])
