"""What the fragments of Python in the documents take for granted. `test_documents.py` runs them."""

import types
from dataclasses import dataclass

import jax
import numpy as np
import xarray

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


def names(job):
    """The names that a fragment may use. This also writes the files that it may read."""
    forcing = xarray.DataArray(np.ones((10, *SHAPE)), dims=("time", "lat", "lon"))
    forcing.to_dataset(name="u10").to_netcdf("forcing.nc")
    with open("physics.f90", "w") as file:
        file.write(FORTRAN)

    grid = job.grid(SHAPE, (2, 2), dims=("lat", "lon"))
    fields = "u v p rhs old new saved salt heat"
    return {
        **{it.__name__: it for it in (jax, stencil, xarray, halo, out, write, Parameters)},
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
        "dt": 2.0,
        "dt_max": 1.0,
        "radiation": types.SimpleNamespace(read_tables=nothing),
    }
