"""Ordinary uses of common packages, in the driver and in kernels alike, are not refused."""

import pytest
from support import run

SCRIPT = """
import numpy as np
import stencil
{}
with stencil.Job() as job:
    job.graph(2)
    # The first launch finds the package unused, and the others find what the driver has left in it.
    for x in 1.0, 2.0, 3.0:
        got = float(job.launch(kernel, x, reduce="max"))
        assert got == float(kernel(x)), (got, kernel(x))
"""

USES = {
    "gsw": """
import gsw
def kernel(x):
    salt = gsw.SA_from_SP(np.full(3, 35.0), 100 * x, -30, 40)
    return gsw.rho(salt, gsw.CT_from_t(salt, x, 100), 100).sum()
""",
    "cftime": """
import cftime, datetime
start = cftime.DatetimeNoLeap(2000, 2, 27)
def kernel(x):
    date = start + datetime.timedelta(x)
    return float(cftime.date2num(date, "days since 1990-01-01") + date.dayofyr)
""",
    "xgcm": """
import xarray as xr, xgcm
data = xr.Dataset(coords={"c": np.arange(4) + 0.5, "g": np.arange(4.0)})
axes = {"X": {"center": "c", "left": "g"}}
grid = xgcm.Grid(data, coords=axes, padding="periodic", autoparse_metadata=False)
def kernel(x): return float(grid.interp(grid.diff(data.c**x, "X"), "X").max())
""",
    "xarray": """
import xarray as xr
@xr.register_dataarray_accessor("sea")
class Sea:
    def __init__(self, array): self.array = array
    def anomaly(self): return self.array - self.array.mean()
forcing = xr.DataArray(np.arange(4.0) ** 2, coords={"time": np.arange(4.0)})
def kernel(x): return float((forcing * x).sea.anomaly().interp(time=x - 0.5))
""",
    "cffi": """
import cffi, functools
@functools.cache
def maths():
    ffi = cffi.FFI()
    ffi.cdef("double floor(double);")
    return ffi.dlopen("libm.so.6")
def kernel(x): return maths().floor(1.5 * x)
""",
    "numba": """
import numba
@numba.njit
def total(x): return (np.arange(4) * x).sum()
def kernel(x): return total(x)
""",
    "jax": """
import jax, jax.numpy as jnp
slope = jax.jit(jax.grad(lambda x: jnp.einsum("i,i", jnp.ones(2) * x, jnp.ones(2) * x)))
def kernel(x): return float(slope(x))
""",
    "scipy": """
from scipy import constants, interpolate, sparse, stats
from scipy.sparse.linalg import spsolve
curve = interpolate.CubicSpline(np.arange(5.0), np.arange(5.0) ** 2)
def kernel(x):
    solved = spsolve(sparse.eye(3, format="csr") * x, np.ones(3))
    return float(curve(x) + solved[0] + stats.norm.cdf(x) * constants.g)
""",
    "pandas": """
import pandas as pd
rivers = pd.DataFrame({"flow": np.arange(60.0)}, pd.date_range("2000-01-01", periods=60, tz="UTC"))
def kernel(x): return (rivers.flow * x).resample("MS").mean().loc["1 February 2000"]
""",
    "yaml and dateutil": """
import dateutil.parser, yaml
def kernel(x): return yaml.safe_load(f"dt: {x}")["dt"] + dateutil.parser.parse("3 May 2000").day
""",
}


@pytest.mark.parametrize("package", USES)
def test_a_package_serves_the_driver_and_its_kernels(tmp_path, package):
    (tmp_path / "model.py").write_text(SCRIPT.format(USES[package]))
    run("run", tmp_path / "model.py", "--reference")
