"""Runs `fragment.py`, a piece of a document, with the fields and kernels that it assumes."""

import types
from dataclasses import dataclass
from importlib import import_module
from pathlib import Path

import numpy as np

import stencil
from stencil import halo, out, write

SHAPE = (12, 16)
FORTRAN = """
subroutine my_old_subroutine(nx, ny, u, new, dt)
  integer :: nx, ny
  double precision :: u(0:nx+1, 0:ny+1), new(nx, ny), dt
  new = u(1:nx, 1:ny) + dt * u(0:nx-1, 1:ny)
end subroutine
"""


def nothing(*_):
    pass


def tiny(*_):
    return 1e-12


@dataclass
class Parameters:
    rate: float


def names(job, text):
    """The names that a fragment may use. This also writes the files that it may read."""
    if "forcing.nc" in text:
        forcing = {"u10": (("time", "lat", "lon"), np.ones((10, *SHAPE)))}
        import_module("xarray").Dataset(forcing).to_netcdf("forcing.nc")
    Path("physics.f90").write_text(FORTRAN)

    grid = job.grid(SHAPE, (2, 2), dims=("lat", "lon"))
    fields = "u v p rhs old new saved salt heat"
    return {
        **{it.__name__: it for it in (stencil, halo, out, write, Parameters)},
        **{name: import_module(name) for name in ("jax", "xarray") if f"{name}." in text},
        **{name: grid.field(name, 1.0) for name in fields.split()},
        **dict.fromkeys(["advect", "advance", "copy", "diffuse", "find_flux"], nothing),
        **dict.fromkeys(["mix_columns", "nudge", "spawn", "stir"], nothing),
        **dict.fromkeys(["relax", "residual", "speed"], tiny),
        "np": np,
        "job": job,
        "grid": grid,
        "shape": SHAPE,
        "particles": job.list("particles"),
        "t": grid.field("t", 1.0, extra=(3,)),
        "dz": np.ones(3),
        "volume": 2.0,
        "target": 1.0,
        "dt": job.variable(2.0) if "job.when" in text else 2.0,
        "dt_max": 1.0,
        "radiation": types.SimpleNamespace(read_tables=nothing),
    }


with stencil.Job() as job:
    text = Path("fragment.py").read_text()
    exec(compile(text, "fragment.py", "exec"), names(job, text) | {"__name__": "__main__"})
