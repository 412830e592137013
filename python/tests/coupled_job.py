"""Two grids and a mesh: `coupled_job.py STEPS OCEAN_TILES AIR_TILES [declared] [hold=STEP]`.

Tiles are `auto` or like `3x4`. It needs `up.nc`, `across.nc` and `down.nc`, and saves `t.npy`.
At step `hold` it creates the file `held`, and crawls from then on.
"""

import sys
import time
from pathlib import Path

import numpy as np

import stencil

SEA = np.ones((12, 16), bool)
SEA[:7, :9] = False
OCEAN, AIR, ICE = (np.random.default_rng(0).random(shape) for shape in (SEA.shape, (9, 10), 72))


def triangles(rows, columns):
    nodes = np.arange(rows * columns).reshape(rows, columns)
    a, b, c, d = (
        it.ravel() for it in (nodes[:-1, :-1], nodes[:-1, 1:], nodes[1:, 1:], nodes[1:, :-1])
    )
    return np.concatenate([np.stack([a, b, c], 1), np.stack([a, c, d], 1)])


def mix(u, flux):
    around = u[:-2, 1:-1] + u[2:, 1:-1] + u[1:-1, :-2] + u[1:-1, 2:]
    u[1:-1, 1:-1] += 0.01 * (around - 4 * u[1:-1, 1:-1]) + 0.01 * flux / (1 + flux * flux)


class Model:
    def __init__(self, job, ocean_tiles, air_tiles):
        ocean = job.grid(SEA.shape, ocean_tiles, periodic=True, mask=SEA)
        air = job.grid(AIR.shape, air_tiles, periodic=True)
        self.t, self.heat = ocean.field("t", OCEAN), ocean.field("heat", scratch=True)
        self.q, self.sst = air.field("q", AIR), air.field("sst")
        self.up = job.regridder(ocean, air, weights="up.nc", land=2)
        mesh = job.mesh(triangles(8, 9), "auto" if ocean_tiles == "auto" else ocean_tiles[1] + 1)
        self.ice = mesh.field("ice", ICE, on="nodes")
        self.across = job.regridder(air, mesh, weights="across.nc")
        self.down = job.regridder(mesh, ocean, weights="down.nc")

    def step(self, job):
        self.up(self.t, self.sst)
        self.down(self.ice, self.heat)
        self.across(self.q, self.ice)
        job.launch(mix, stencil.write(stencil.halo(self.t)), self.heat)
        job.launch(mix, stencil.write(stencil.halo(self.q)), self.sst)


def serial(steps, up, across, down, t=OCEAN, q=AIR, ice=ICE):
    for _ in range(steps):
        sst, heat, ice = up(np.where(SEA, t, 2)), down(ice), across(q)
        t, q = np.pad(np.where(SEA, t, 0), 1, "wrap"), np.pad(q, 1, "wrap")
        mix(t, heat)
        mix(q, sst)
        t, q = t[1:-1, 1:-1], q[1:-1, 1:-1]
    return np.where(SEA, t, np.nan), q, ice


def main(steps, ocean_tiles, air_tiles, *words):
    options = dict(word.partition("=")[::2] for word in words)
    tiles = (it if it == "auto" else [*map(int, it.split("x"))] for it in (ocean_tiles, air_tiles))
    with stencil.Job(checkpoint_every=0.2) as job:
        model = Model(job, *tiles)
        state = stencil.State(model=model) if "declared" in options else None
        for step in job.steps(int(steps), state):
            model.step(job)
            float(model.t.sum())
            if step >= int(options.get("hold", sys.maxsize)):
                Path("held").touch()
                time.sleep(0.1)
        np.save("t.npy", model.t.fetch())


if __name__ == "__main__":
    main(*sys.argv[1:])
