"""Draws the last record of the model's output."""

import matplotlib.pyplot as plt
import numpy as np
import xarray
from world import JOIN, POLE_LONGITUDE, SOUTH, locate

LAND = "#d8d2c4"


def draw(store, degrees, picture):
    record = xarray.open_zarr(store, chunks=None).isel(time=-1).load()
    latitude, longitude = locate(degrees, 1)
    figure = plt.figure(figsize=(12, 4.5), layout="constrained")
    world, arctic = figure.subplots(1, 2, width_ratios=(2.5, 1))
    figure.suptitle(
        f"The ocean example at {degrees:g}°, {float(record.time) / 86400:.0f} days after rest"
    )

    # South of the join, the grid's rows and columns are parallels and meridians.
    rows = round((JOIN - SOUTH) / degrees)
    shift = round((POLE_LONGITUDE - 20) / degrees)
    speed = np.roll(record.speed.values[:rows], shift, axis=1)
    colours = plt.get_cmap("magma").with_extremes(bad=LAND)
    extent = 20, 380, SOUTH, JOIN
    image = world.imshow(speed, colours, origin="lower", extent=extent, vmin=0, vmax=0.8)
    world.set_xticks(range(60, 361, 60), ["60°E", "120°E", "180°", "120°W", "60°W", "0°"])
    world.set_yticks(range(-60, 61, 30), ["60°S", "30°S", "0°", "30°N", "60°N"])
    bar = {"location": "bottom", "shrink": 0.6, "aspect": 30}
    figure.colorbar(image, label="speed of the surface current (m/s)", extend="max", **bar)

    radius, angle = 90 - latitude, np.radians(longitude)
    x, y = radius * np.sin(angle), -radius * np.cos(angle)
    north = np.s_[round(115 / degrees) :]
    colours = plt.get_cmap("viridis").with_extremes(bad=LAND)
    image = arctic.pcolormesh(x[north], y[north], record.celsius[north], cmap=colours, vmax=16)
    every = round(6 / degrees)
    arctic.plot(x[north][:, :: every * 2], y[north][:, :: every * 2], "k", lw=0.3, alpha=0.5)
    arctic.plot(x[::-every].T, y[::-every].T, "k", lw=0.3, alpha=0.5)
    arctic.plot(x[-1], y[-1], "r", lw=1.5, label="the fold")
    arctic.set(xlim=(-37, 37), ylim=(-37, 37), aspect="equal", xticks=[], yticks=[])
    arctic.legend(loc="upper left")
    figure.colorbar(image, label="surface temperature (°C)", extend="max", **bar | {"shrink": 0.9})
    figure.savefig(picture, dpi=100)
