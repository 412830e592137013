"""Runs `fragment.py`, a piece of a document, with the fields and kernels that it assumes."""

import ast
import types
from contextlib import suppress
from functools import cache
from importlib import import_module
from pathlib import Path

import numpy as np

import stencil

SHAPE, LEVELS = (24, 32), 3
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


@cache
def grid():
    return job.grid(SHAPE, (2, 2), dims=("lat", "lon"))


CONSTANTS = {
    **dict.fromkeys(["advect", "advance", "copy", "diffuse", "find_flux"], nothing),
    **dict.fromkeys(["mix_columns", "nudge", "spawn", "stir"], nothing),
    **dict.fromkeys(["relax", "residual", "speed"], tiny),
    **dict.fromkeys(["dt", "dt_max", "target", "volume"], 2.0),
    **dict(zip(["nz", "ny", "nx"], (LEVELS, *SHAPE), strict=True)),
    "np": np,
    "shape": SHAPE,
    "dz": np.ones(LEVELS),
    "sea": np.ones(SHAPE, bool),
    "lengths": np.ones(SHAPE),
    "initial": np.ones((2, LEVELS, *SHAPE)),
    "radiation": types.SimpleNamespace(read_tables=nothing),
}


def assumed(name, text):
    """What a fragment means by a name that it uses before it assigns to it."""
    match name:
        case "u" | "v" | "p" | "rhs" | "old" | "new" | "saved" | "salt" | "heat":
            return grid().field(name, 1.0)
        case "t":
            return grid().field(name, 1.0, extra=(LEVELS,))
        case "particles":
            return job.list(name)
        case "dt" if "job.when" in text:
            return job.variable(2.0)
        case "grid":
            return grid()
        case "job":
            return job
        case "stencil" | "xarray":
            return import_module(name)
    return getattr(stencil, name) if name in stencil.__all__ else CONSTANTS[name]


def names(text):
    """The names that a fragment assumes. Those that are left out must be built in, or local."""
    found, assigned = {"__name__": "__main__"}, set()
    nodes = [it for it in ast.walk(ast.parse(text)) if isinstance(it, ast.Name)]
    for node in sorted(nodes, key=lambda it: (it.lineno, isinstance(it.ctx, ast.Store))):
        if isinstance(node.ctx, ast.Store):
            assigned.add(node.id)
        elif node.id not in assigned | found.keys():
            with suppress(KeyError):
                found[node.id] = assumed(node.id, text)
    return found


with stencil.Job() as job:
    text = Path("fragment.py").read_text()
    Path("physics.f90").write_text(FORTRAN)
    if "forcing.nc" in text:
        forcing = {"u10": (("time", "lat", "lon"), np.ones((10, *SHAPE)))}
        import_module("xarray").Dataset(forcing).to_netcdf("forcing.nc")
    if "u10_*.nc" in text:
        forcing = {"u10": (("time", "lat", "lon"), np.ones((10, *SHAPE)))}
        days = {"time": ("time", range(10), {"units": "days since 2000-01-01"})}
        import_module("xarray").Dataset(forcing, days).to_netcdf("u10_2000.nc")
        links = {name: ("link", [1]) for name in ("row", "col", "S")}
        import_module("xarray").Dataset(links).to_netcdf("bilinear.nc")
    exec(compile(text, "fragment.py", "exec"), names(text))
