"""The ocean on Stencil: its fields, and one time step. mpi_ocean.f90 does the same with MPI."""

from pathlib import Path

from world import EXCHANGES_A_ROUND, FLAGS, HALO, ROUNDS_MAX, TOLERANCE, WIDE_HALO

import stencil
from stencil import halo, out, padded, write

SOURCES = [Path(__file__).with_name(name) for name in ("physics.f90", "kernels.f90")]


def build():
    return stencil.build(*SOURCES, flags=FLAGS)


class Model:
    def __init__(self, job, kernels, world, tiles="auto"):
        self.job, self.kernels, self.dz, self.dt = job, kernels, world.dz, world.dt
        options = {"periodic": (False, True), "fold": "F", "mask": world.sea, "dims": ("y", "x")}
        self.grid = grid = job.grid(world.sea.shape, tiles, halo=WIDE_HALO, **options)

        def field(name, *axes, initial=None, halo=HALO, **options):
            """A field whose leading `axes` are not split. In Fortran they come last."""
            return grid.field(name, initial, dims=(*axes, "y", "x"), halo=halo, **options)

        def constant(name, *axes, **options):
            return field(name, *axes, initial=getattr(world, name), **options)

        levels = len(world.dz)
        self.t = field("t", "tracer", "z", extra=(2, levels))
        self.u = field("u", "z", extra=(levels,), point="U", vector=True)
        self.v = field("v", "z", extra=(levels,), point="V", vector=True)
        self.eta = field("eta")
        self.cells = constant("cells", "cell_item")
        self.east = constant("east", "face_item", point="U")
        self.north = constant("north", "face_item", point="V")
        self.corners = constant("corners", "corner_item", point="F")
        self.matrix = (
            constant("pivots", "pair", halo=WIDE_HALO),
            constant("gate_east", point="U", halo=WIDE_HALO),
            constant("gate_north", point="V", halo=WIDE_HALO),
        )
        # Each step makes the scratch fields afresh, so checkpoints need not hold them.
        self.flow_east = field("flow_east", point="U", vector=True, scratch=True)
        self.flow_north = field("flow_north", point="V", vector=True, scratch=True)
        self.inflow = field("inflow", halo=WIDE_HALO, scratch=True)
        self.rise = field("rise", "pair", extra=(2,), halo=WIDE_HALO, scratch=True)
        self.solver_rounds = job.variable(0)
        job.launch(kernels.start, write(padded(self.t)), halo(self.cells), self.dz)

    def step(self):
        """Issues one step. The driver waits for nothing, not even for the solver."""
        launch, k, dz, dt = self.job.launch, self.kernels, self.dz, self.dt
        t, u, v, eta, rise = self.t, self.u, self.v, self.eta, self.rise
        flows = self.flow_east, self.flow_north
        cells, east, north, corners = map(halo, (self.cells, self.east, self.north, self.corners))

        changed = write(halo(u)), write(halo(v)), *map(out, map(padded, flows))
        launch(k.momentum, *changed, halo(t), halo(eta), cells, east, north, corners, dz, dt)
        launch(k.begin_solve, out(padded(self.inflow)), out(rise), *map(halo, flows), dt)
        with self.job.repeat(ROUNDS_MAX) as loop:
            for _ in range(EXCHANGES_A_ROUND):
                launch(k.sweeps, write(halo(rise)), halo(self.inflow), *map(halo, self.matrix))
            self.solver_rounds += 1
            loop.until(launch(k.change, padded(rise), reduce="max") < TOLERANCE)
        launch(k.end_solve, write(padded(u)), write(padded(v)), halo(rise), east, north, dt)
        changed = write(halo(t)), write(padded(eta))
        launch(k.tracers, *changed, halo(u), halo(v), cells, east, north, dz, dt)

    def inventory(self):
        """The volume, heat and salt of each level, as three vectors."""
        arguments = self.t, self.eta, self.cells, self.dz
        by_level = stencil.Bins(len(self.dz))
        return self.job.launch(self.kernels.inventory, *arguments, reduce=(by_level,) * 3)
