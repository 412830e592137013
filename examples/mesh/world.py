"""A mesh of triangles on a sphere with continents."""

import numpy as np
from numpy.typing import NDArray


def triangulate(rows: int) -> tuple[NDArray[np.int64], NDArray[np.float64], NDArray[np.float64]]:
    """The three nodes of each triangle, and each node's longitude and latitude."""
    lon, lat = np.meshgrid(np.arange(2 * rows) * 180 / rows, np.linspace(-80, 80, rows))
    node = np.arange(lon.size).reshape(lon.shape)
    east = np.roll(node, -1, axis=1)
    quads = np.stack([node[:-1], east[:-1], east[1:], node[1:]], axis=-1).reshape(-1, 4)
    # Either diagonal may divide a quadrilateral, so nodes have up to eight neighbours.
    is_turned = np.random.default_rng(0).random((len(quads), 1)) < 0.5
    quads = np.where(is_turned, np.roll(quads, 1, axis=1), quads)
    triangles = quads[:, [[0, 1, 2], [0, 2, 3]]].reshape(-1, 3)
    is_sea = (np.sin(np.radians(2 * lon)) * np.cos(np.radians(3 * lat)) < 0.4).ravel()
    used, triangles = np.unique(triangles[is_sea[triangles].all(axis=1)], return_inverse=True)
    return triangles.reshape(-1, 3), lon.ravel()[used], lat.ravel()[used]
