"""One labelled dataset, the many ways in which it may be stored, and weights between those."""

from pathlib import Path
from random import Random
from typing import Any

import numpy as np
import xarray as xr

LAT, LON, DEPTH = np.arange(-70.0, 71, 20), np.arange(20.0, 360, 45), np.array([5.0, 50, 500])
"""The grid is square, so that no shape gives a transposition away."""
NORTH, EAST = {"units": "degrees_north"}, {"units": "degrees_east"}
NAMES = [("lat", "lon"), ("latitude", "longitude"), ("yh", "xh")]
PLANES = [("y", "x"), ("j", "i"), ("row", "column")]
REVERSED = slice(None, None, -1)


def truth(data: xr.DataArray) -> xr.Variable:
    """What the dataset holds at the places that an array's coordinates name, at the time 0."""
    lat, lon = place(data, NORTH), place(data, EAST)
    depth = data["depth"].variable if "depth" in data.coords else 0
    return lat + 100 * np.cos(np.radians(lon - 30)) + depth


def place(data: xr.DataArray, attrs: dict[str, str]) -> xr.Variable:
    return next(it.variable for it in data.coords.values() if attrs.items() <= it.attrs.items())


def check(data: xr.DataArray, day: float = 0) -> None:
    assert float(abs(data.variable - truth(data) - day).max(skipna=False)) < 1e-9


def regular(names: tuple[str, str] = NAMES[0], lon: Any = LON, depth: Any = None) -> xr.DataArray:
    coords = {names[0]: (names[0], LAT, NORTH), names[1]: (names[1], lon, EAST)}
    data = xr.DataArray(np.zeros((LAT.size, len(lon))), coords, names, "v")
    data = data if depth is None else data.expand_dims(depth=depth, axis=-1)
    return data.copy(data=truth(data).values)


def curvilinear(data: xr.DataArray, plane: tuple[str, str] = PLANES[0]) -> xr.DataArray:
    """The same array, with its places in coordinates that have two axes."""
    lats, lons = np.meshgrid(*(data[it] for it in data.dims[:2]), indexing="ij")
    bare = data.drop_vars(data.dims[:2]).rename(dict(zip(data.dims, plane, strict=False)))
    return bare.assign_coords(nav_lat=(plane, lats, NORTH), nav_lon=(plane, lons, EAST))


def stored_somehow(random: Random, has_depth: bool) -> xr.DataArray:
    """The dataset, flipped, rolled, transposed and renamed at random. Any depth comes last."""
    west = random.choice([0, -180, -280])
    lon = np.sort((LON - west) % 360 + west)
    data = regular(random.choice(NAMES), lon, DEPTH if has_depth else None)
    data = data.isel({dim: REVERSED for dim in data.dims if random.random() < 0.4})
    data = curvilinear(data, random.choice(PLANES)) if random.random() < 0.4 else data
    return data.transpose(*random.sample(data.dims[:2], 2), ...)


def save_series(path: Path, data: xr.DataArray, times: Any = (0, 1), **time: str) -> Path:
    """Saves records to each of which its number is added."""
    attrs = {"units": "days since 2000-01-01"} | time
    records = xr.concat([data + nth for nth in range(len(times))], "time")
    records.assign_coords(time=("time", np.array(times, float), attrs)).to_netcdf(path)
    return path


def save_weights(path: Path, source: xr.DataArray, target: xr.DataArray, **more: Any) -> Path:
    """Saves weights in ESMF's form, which give each target cell the nearest source cell."""
    variables, points = {}, []
    for side, word, data in (("a", "src", source), ("b", "dst", target)):
        sizes = {dim: data.sizes[dim] for dim in data.dims[:2]}
        lat, lon = (place(data, it).set_dims(sizes).values.ravel() for it in (NORTH, EAST))
        variables |= {f"yc_{side}": (f"n_{side}", lat), f"xc_{side}": (f"n_{side}", lon)}
        variables[f"{word}_grid_dims"] = f"{word}_grid_rank", [*sizes.values()][::-1]
        points.append(1000 * lat + lon % 360)
    nearest = abs(points[1][:, None] - points[0]).argmin(1)
    links = {"row": np.arange(nearest.size) + 1, "col": nearest + 1, "S": np.ones(nearest.size)}
    variables |= {name: ("n_s", it) for name, it in links.items()}
    xr.Dataset(variables | more).to_netcdf(path)
    return path
