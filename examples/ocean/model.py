"""A shallow-water model: its fields, and one time step. The arithmetic is in kernels.f90."""

from dataclasses import dataclass
from functools import partial

import numpy as np

from stencil import halo, out, write

GRAVITY = 9.81
DEPTH = 4000.0
TOLERANCE = 1e-8


@dataclass
class Basin:
    """A map that wraps from east to west, in metres. Every array but `sea` is by row."""

    sea: np.ndarray
    dx: np.ndarray
    dx_north: np.ndarray
    dy: float
    coriolis: np.ndarray


class Model:
    def __init__(self, job, kernels, basin, eta, u=0.0):
        self.job, self.kernels, self.dy = job, kernels, basin.dy
        sea = basin.sea
        grid = job.grid(sea.shape, "auto", periodic=(False, True), corners=True, mask=sea)
        self.grid = grid

        def by_row(name, values):
            return grid.field(name, np.broadcast_to(values[:, None], sea.shape))

        open_east = sea & np.roll(sea, -1, axis=1)
        open_north = sea & np.pad(sea[1:], ((0, 1), (0, 0)))
        self.east = grid.field("east gate", open_east * DEPTH * basin.dy)
        self.north = grid.field("north gate", open_north * DEPTH * basin.dx_north[:, None])
        self.dx, self.area = by_row("dx", basin.dx), by_row("area", basin.dx * basin.dy)
        self.coriolis = by_row("coriolis", basin.coriolis)
        self.eta, self.u = grid.field("eta", eta * sea), grid.field("u", u * open_east)
        self.v = grid.field("v")
        # Each step makes these afresh, so checkpoints need not hold them.
        scratch = partial(grid.field, scratch=True)
        self.flux_east, self.flux_north = scratch("east flux"), scratch("north flux")
        self.x, self.r, self.p, self.q = map(scratch, "xrpq")
        self.time, self.solver_rounds = job.variable(0), job.variable(0)

    def step(self, courant):
        """Issues one step. The driver waits for nothing: even `dt` goes from worker to worker."""
        launch, k = self.job.launch, self.kernels
        eta, u, v, f, dx, dy = self.eta, self.u, self.v, self.coriolis, self.dx, self.dy
        dt = courant / launch(k.signal_rate, eta, u, v, dx, dy, DEPTH, reduce="max")
        launch(k.push_east, write(u), out(self.flux_east), halo(v), halo(eta), self.east, f, dx, dt)
        launch(
            k.push_north,
            write(v),
            out(self.flux_north),
            halo(u),
            halo(eta),
            self.north,
            f,
            dy,
            dt,
        )
        self.solve(dt)
        geometry = (self.east, self.north, self.area, dx, dy)
        launch(k.end_step, write(eta), write(u), write(v), halo(self.x), self.r, *geometry, dt)
        self.time.set(self.time + dt)

    def solve(self, dt):
        """Finds the rise of the surface by conjugate gradients, in a loop that the workers run."""
        job, k = self.job, self.kernels
        x, r, p, q, area = self.x, self.r, self.p, self.q, self.area
        fluxes = (halo(self.flux_east), halo(self.flux_north))
        geometry = (halo(self.east), halo(self.north), area, self.dx, self.dy)
        first = job.launch(k.begin_solve, out(x), out(r), out(p), *fluxes, area, dt, reduce="sum")
        error = job.variable(first)
        with job.repeat(max_rounds=500) as loop:
            curvature = job.launch(k.apply_operator, out(q), halo(p), *geometry, dt, reduce="sum")
            left = job.launch(
                k.descend, write(x), write(r), p, q, area, error / curvature, reduce="sum"
            )
            job.launch(k.redirect, write(p), r, area, left / error)
            error.set(left)
            self.solver_rounds.set(self.solver_rounds + 1)
            loop.until(left <= TOLERANCE**2 * first)

    def volume(self):
        """The water above the level of rest, in cubic metres."""
        return self.job.launch(self.kernels.volume, self.eta, self.area, reduce="sum")
