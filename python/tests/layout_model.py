"""A small model with a field of every layout, and the same model on whole arrays in plain NumPy.

`layout_kernels.f90` and `layout_kernels.c` have the same kernels. As a script it runs until the
file `enough` appears in the folder that it is given, and then compares its fields with NumPy's.
"""

import math
import sys
import time
from pathlib import Path
from types import SimpleNamespace

import numpy as np

import stencil
from stencil import TASK, halo, out, padded, write

TRACERS, LEVELS, ROWS, COLUMNS = 2, 3, 24, 30
HALO = 2
FIELDS = {
    "t": {"dims": ("tracer", "z", "y", "x"), "extra": (TRACERS, LEVELS), "ghosts": True},
    "u": {
        "dims": ("z", "y", "x"),
        "extra": (LEVELS,),
        "staggered": "x",
        "halo": 1,
        "ghosts": False,
    },
    "v": {"dims": ("y", "z", "x"), "extra": (LEVELS,), "staggered": "y", "ghosts": True},
    "h": {"dims": ("y", "x"), "halo": 1, "ghosts": False},
    "flux": {"dims": ("z", "y", "x"), "extra": (LEVELS,), "halo": 1, "scratch": True},
}
STATE = "tuvh"


def continent():
    """Has inland, which is large enough to leave tiles out, and land on a wall and on the seam."""
    sea = np.ones((ROWS, COLUMNS), bool)
    sea[:17, 6:27] = sea[20:, -2:] = sea[21, 9] = sea[8:11, 0] = False
    return sea


def bounds(task, t, wraps):
    """Sets ghost cells from what they held and from the nearest cell, and smooths the rest."""
    old, (rows, columns) = t.copy(), task.index
    y, x = (np.arange(span.start - 2, span.stop + 2) for span in (rows, columns))
    nearest_x = x if wraps else x.clip(0, COLUMNS - 1)
    t[...] = 0.25 * old + 0.5 * old[..., y.clip(0, ROWS - 1) - y[0], :][..., nearest_x - x[0]]
    t[..., 2:-2, 2:-2] = 0.5 * old[..., 2:-2, 2:-2] + 0.25 * (
        old[..., :-4, 4:] + old[..., 4:, 1:-3]
    )


def accelerate(u, v, t, h):
    """Computes every face of the tile. `u` is padded, and `t` and `h` have halos."""
    u[:, 1:-1, 1:-1] = 0.5 * u[:, 1:-1, 1:-1] + (t[0, :, 2:-2, 2:-1] - t[1, :, 2:-2, 1:-2])
    v[...] = 0.5 * v + (h[1:, None, 1:-1] - h[:-1, None, 1:-1])


def transport(flux, u, v):
    """Computes on a ring around the tile, and then uses that."""
    flux[...] = u[:, :, 1:] - u[:, :, :-1]
    across = (v[5:, :, 2:-2] - v[:-5, :, 4:]).transpose(1, 0, 2)
    flux[:, 1:-1, 1:-1] = 0.125 * (flux[:, :-2, :-2] + flux[:, 2:, 2:]) + 0.0625 * across


def surface(h, flux, u, v):
    """Reads the last faces of its tile with no exchange, and gives terms in four layouts."""
    inner = flux[:, 1:-1, 1:-1]
    h[...] = 0.5 * h + 0.125 * (inner[0] + inner[-1] + u[1, :, 1:] + v[1:, 2, :])
    return h, inner, u, v


PYTHON = SimpleNamespace(bounds=bounds, accelerate=accelerate, transport=transport, surface=surface)


def initial(name, wraps):
    declared = FIELDS[name]
    lengths = {"tracer": TRACERS, "z": LEVELS, "y": ROWS, "x": COLUMNS}
    shape = [lengths[dim] + (dim == declared.get("staggered")) for dim in declared["dims"]]
    values = np.random.default_rng(ord(name[0])).random(shape)
    if name == "u" and wraps:
        values[..., -1] = values[..., 0]
    return values


class Model:
    def __init__(self, job, tiles, wraps, sea, kernels=PYTHON):
        self.job, self.kernels, self.wraps = job, kernels, int(wraps)
        options = {"halo": HALO, "periodic": (False, wraps), "mask": sea, "ghosts": True}
        self.grid = job.grid((ROWS, COLUMNS), tiles, dims=("y", "x"), **options)
        self.fields = {name: self.grid.field(name, **how) for name, how in FIELDS.items()}
        for name in STATE:
            self.fields[name].upload(initial(name, wraps))

    def step(self):
        launch, kernels, (t, u, v, h, flux) = self.job.launch, self.kernels, self.fields.values()
        launch(kernels.bounds, TASK, write(halo(t)), self.wraps)
        launch(kernels.accelerate, write(padded(u)), write(v), halo(t), halo(h))
        launch(kernels.transport, out(padded(flux)), halo(u), halo(v))
        return launch(kernels.surface, write(h), padded(flux), u, v, reduce=("sum",) * 4)

    def fetch(self):
        return {name: self.fields[name].fetch() for name in STATE}


class Whole:
    """The same steps on whole arrays. Each is kept with a margin, and knows nothing of tiles."""

    def __init__(self, wraps, sea):
        self.wraps = wraps
        self.sea = np.ones((ROWS, COLUMNS), bool) if sea is None else sea
        self.arrays = {
            name: np.pad(initial(name, wraps), [(n, n) for n in self.margins(name)])
            for name in FIELDS
        }

    def margins(self, name):
        return [FIELDS[name].get("halo", HALO) * (dim in "yx") for dim in FIELDS[name]["dims"]]

    def interior(self, name):
        return self.arrays[name][tuple(slice(n, -n or None) for n in self.margins(name))]

    def is_sea(self, y, x):
        return self.sea[y.clip(0, ROWS - 1), x % COLUMNS if self.wraps else x.clip(0, COLUMNS - 1)]

    def indices(self, name):
        """The row and the column of each stored item."""
        each = zip(np.indices(self.arrays[name].shape), self.margins(name), strict=True)
        by_dim = dict(zip(FIELDS[name]["dims"], (at - n for at, n in each), strict=True))
        return by_dim["y"], by_dim["x"]

    def land(self, name):
        (y, x), faces = self.indices(name), FIELDS[name].get("staggered")
        return ~(self.is_sea(y, x) | self.is_sea(y - (faces == "y"), x - (faces == "x")))

    def inland(self, name):
        y, x = self.indices(name)
        y, x = y.clip(0, ROWS - 1), x if self.wraps else x.clip(0, COLUMNS - 1)
        reach = range(-HALO - 1, HALO + 2)
        return ~np.any([self.is_sea(y + dy, x + dx) for dy in reach for dx in reach], axis=0)

    def with_halos(self, name):
        array, (y, x), declared = self.arrays[name].copy(), self.indices(name), FIELDS[name]
        rows, columns = (
            n + (declared.get("staggered") == d) for n, d in ((ROWS, "y"), (COLUMNS, "x"))
        )
        beyond_x = (x < 0) | (x >= columns)
        if self.wraps:
            array[x < 0] = np.roll(array, -COLUMNS, -1)[x < 0]
            array[x >= columns] = np.roll(array, COLUMNS, -1)[x >= columns]
        if declared["ghosts"]:
            array[self.inland(name)] = 0
        else:
            array[self.land(name) | (y < 0) | (y >= rows) | (beyond_x & (not self.wraps))] = 0
        return array

    def at_sea(self, name, land=np.nan):
        margins = tuple(slice(n, -n or None) for n in self.margins(name))
        return np.where(self.land(name), land, self.arrays[name])[margins]

    def step(self):
        arrays, task = self.arrays, SimpleNamespace(index=(slice(0, ROWS), slice(0, COLUMNS)))
        arrays["t"] = self.with_halos("t")
        bounds(task, arrays["t"], self.wraps)
        accelerate(arrays["u"], self.interior("v"), self.with_halos("t"), self.with_halos("h"))
        transport(arrays["flux"], self.with_halos("u"), self.with_halos("v"))
        surface(self.interior("h"), arrays["flux"], self.interior("u"), self.interior("v"))
        # On a periodic axis the last face is the first.
        columns = slice(COLUMNS if self.wraps else None)
        terms = (self.at_sea(name, 0.0)[..., columns] for name in ("h", "flux", "u", "v"))
        return [math.fsum(each.flat) for each in terms]

    def fetch(self):
        return {name: self.at_sea(name) for name in STATE}


def main(folder, tiles, language):
    tiles = tiles if tiles == "auto" else tuple(map(int, tiles.split("x")))
    source = Path(__file__).with_name(f"layout_kernels.{language}")
    kernels = PYTHON if language == "py" else stencil.build(source)
    with stencil.Job(checkpoint_every=0.2) as job:
        model, state = Model(job, tiles, True, continent(), kernels), stencil.State(sums=[])
        for _ in job.steps(state=state):
            state.sums.append([float(total) for total in model.step()])
            time.sleep(0.01)
            if (Path(folder) / "enough").exists():
                break
        fetched = model.fetch()
    whole = Whole(True, continent())
    assert state.sums == [whole.step() for _ in state.sums]
    np.testing.assert_equal(fetched, whole.fetch())
    print("matched after", len(state.sums), "steps")


if __name__ == "__main__":
    main(*sys.argv[1:])
