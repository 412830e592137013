"""The real coastlines, and a picture of a wave between them."""

import os
from pathlib import Path

import numpy as np
from model import Basin

RADIUS = 6.371e6
ROTATION = 7.292e-5
LATITUDE_MAX = 70


def coordinates(degrees):
    """The latitudes and longitudes of the cells' centres."""
    latitude = np.arange(-LATITUDE_MAX + degrees / 2, LATITUDE_MAX, degrees)
    return latitude, np.arange(degrees / 2, 360, degrees)


def sea_mask(degrees):
    """True where most of a cell is sea. The source takes 1 GB of memory, so this is done once."""
    folder = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache"), "stencil")
    cached = folder / f"sea-{degrees}.npy"
    if not cached.exists():
        from global_land_mask import globe

        latitude, longitude = coordinates(degrees / 5)
        fine = globe.is_ocean(latitude[:, None], (longitude + 180) % 360 - 180)
        folder.mkdir(parents=True, exist_ok=True)
        draft = folder / f"{os.getpid()}.npy"
        np.save(draft, fine.reshape(len(latitude) // 5, 5, -1, 5).mean(axis=(1, 3)) > 0.5)
        draft.replace(cached)
    return np.load(cached)


def basin(degrees):
    latitude, dy = np.radians(coordinates(degrees)[0]), RADIUS * np.radians(degrees)
    north = latitude + np.radians(degrees) / 2
    coriolis = 2 * ROTATION * np.sin(latitude)
    return Basin(sea_mask(degrees), dy * np.cos(latitude), dy * np.cos(north), dy, coriolis)


def bump(degrees, latitude, longitude, width):
    """A round hill of water, one metre high and `width` degrees wide."""
    y, x = coordinates(degrees)
    east = (x - longitude) * np.cos(np.radians(latitude))
    return np.exp(-((y[:, None] - latitude) ** 2 + east**2) / width**2)


def draw(store, degrees, picture):
    """Draws four of the records in `store`."""
    import matplotlib.pyplot as plt
    import xarray

    eta = xarray.open_zarr(store, chunks=None).eta
    colours = plt.get_cmap("RdBu_r").with_extremes(bad="#55524c")
    figure, panels = plt.subplots(2, 2, figsize=(12, 5.2), layout="constrained")
    for quarter, panel in enumerate(panels.flat, 1):
        record = eta[len(eta) * quarter // 4 - 1]
        centimetres = np.where(sea_mask(degrees), 100 * record, np.nan)
        image = panel.imshow(centimetres, colours, origin="lower", vmin=-4, vmax=4)
        panel.set_title(f"after {float(record.time) / 3600:.0f} hours", fontsize=11)
        panel.set_axis_off()
    figure.colorbar(image, ax=panels, label="surface height (cm)", shrink=0.8, extend="both")
    figure.savefig(picture, dpi=100)
