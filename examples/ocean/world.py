"""The world that the model runs in: a tripolar grid with real coasts, and its winds and climate.

Nothing here knows of Stencil or of MPI. Arrays are indexed `[row, column]`, from the south-west.
The coasts are real, but the sea floor is not: it slopes away from them to a flat abyss.
"""

import hashlib
import os
from pathlib import Path

import numpy as np

RADIUS, ROTATION, GRAVITY, DENSITY = 6.371e6, 7.292e-5, 9.81, 1026
SOUTH, JOIN, POLE_LONGITUDE = -78, 66, 80
"""North of `JOIN`, the grid's rows curve between two poles, which are in Siberia and in Canada."""
DEPTH = 4500
HALO, WIDE_HALO = 2, 4
"""As `h` and `wide` in physics.f90."""
EXCHANGES_A_ROUND, ROUNDS_MAX, TOLERANCE = 8, 100, 1e-6
"""The solver stops after a round whose last sweep has moved the surface by under a micrometre."""
FLAGS = ["-fno-trapping-math"]
"""This lets gfortran vectorise loops with a `merge` in them. It changes no result."""


def locate(degrees, parts):
    """The latitudes and longitudes of the corners that cut each cell into `parts` by `parts`."""
    rows, columns = round((90 - SOUTH) / degrees), round(360 / degrees)
    latitude = np.radians(np.linspace(SOUTH, 90, rows * parts + 1))[:, None]
    angle = np.linspace(0, 2 * np.pi, columns * parts + 1)
    # Seen from the south pole, the cap is a disc. A Möbius map gives it two poles on its rim.
    rim = np.tan(np.radians(90 - JOIN) / 2)
    turn = np.exp(2j * np.arctan(np.tan(np.pi / 4 - latitude / 2) / rim))
    across, along = np.cos(angle / 2), np.sin(angle / 2)
    turned = np.abs(across) * np.where(across > 0, turn, turn.conj())
    disc = (turned - along) / (turned + along)
    is_cap = latitude > np.radians(JOIN)
    latitude = np.where(is_cap, np.pi / 2 - 2 * np.arctan(rim * np.abs(disc)), latitude)
    longitude = np.where(is_cap, np.angle(disc), angle)
    return np.degrees(latitude), (np.degrees(longitude) + POLE_LONGITUDE + 180) % 360 - 180


def sea_mask(degrees):
    """True where most of a cell is sea. The source takes 1 GB of memory, so this is done once."""
    folder = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache"), "stencil")
    cached = folder / f"tripolar-sea-{degrees}.npy"
    if not cached.exists():
        from global_land_mask import globe

        fine = globe.is_ocean(*(each[1::2, 1::2] for each in locate(degrees, 6)))
        folder.mkdir(parents=True, exist_ok=True)
        draft = folder / f"{os.getpid()}.npy"
        np.save(draft, fine.reshape(len(fine) // 3, 3, -1, 3).mean(axis=(1, 3)) > 0.5)
        draft.replace(cached)
    return np.load(cached)


def to_east(cells):
    """What each cell's eastern neighbour holds."""
    return np.roll(cells, -1, axis=1)


def to_north(cells):
    """What each cell's northern neighbour holds. The top row is folded onto itself."""
    return np.vstack([cells[1:], cells[-1, ::-1]])


def to_west(cells):
    return np.roll(cells, 1, axis=1)


def to_south(cells):
    return np.vstack([0 * cells[0], cells[:-1]])


def rounded(values):
    """Drops the last bits, in which the sines of different processors differ."""
    return values.astype(np.float32).astype(float)


def digest(arrays):
    """A hash of every bit of the state: eta, u, v and t."""
    hasher = hashlib.sha256()
    for array in arrays:
        hasher.update(array)
    return hasher.hexdigest()


class World:
    """All that the model is given. physics.f90 names the planes of each array."""

    def __init__(self, degrees, levels):
        self.dt = min(3600.0, 2400.0 * degrees)
        weights = 1 + 9 * (np.arange(levels) / levels) ** 2
        self.dz = rounded(DEPTH * weights / weights.sum())
        self.sea = sea_mask(degrees)
        self.sea[0] = False
        latitude, longitude = locate(degrees, 2)
        self.latitude, self.longitude = latitude[1::2, 1::2], longitude[1::2, 1::2]
        dx, dy = spacings(np.radians(latitude), np.radians(longitude))
        centre, east, north, corner = (np.s_[j::2, i::2] for j in (0, 1) for i in (0, 1))
        self.area, sine = dx[centre] * dy[centre], np.sin(np.radians(self.latitude))
        # Wide enough to resolve western boundary currents, unless the time step forbids that.
        limit = 0.1 / self.dt / (1 / dx**2 + 1 / dy**2)
        viscosity = np.minimum(0.25 * np.sqrt(degrees * dx * dy), limit)

        count = self._count_levels(degrees)
        climate = rounded(np.maximum(-1.5, 29 - 36 * sine**2))
        coriolis = rounded(2 * ROTATION * sine)
        self.cells = self._stack(count, 1 / self.area, viscosity[centre], coriolis, climate)
        count_east, count_north = (np.minimum(count, to(count)) for to in (to_east, to_north))
        self.east = self._faces(count_east, dy[east], dx[east], wind(latitude[1::2, 2::2]))
        self.north = self._faces(count_north, dx[north], dy[north], 0 * count)
        count_corner = np.minimum(count_north, to_east(count_north))
        self.corners = self._stack(count_corner, 1 / (dx * dy)[corner], viscosity[corner])

        # A gate is the volume that one metre of difference in the rise drives through a face.
        depth = np.concatenate([[0], np.cumsum(self.dz)])
        self.gate_east = GRAVITY * self.dt**2 * depth[count_east] * dy[east] / dx[east]
        self.gate_north = GRAVITY * self.dt**2 * depth[count_north] * dx[north] / dy[north]
        gates = self.gate_east + to_west(self.gate_east) + self.gate_north
        diagonal = self.area + gates + to_south(self.gate_north)
        jacobi_radius = 1 - self.area / diagonal
        self.pivots = self._stack(1 / diagonal, 2 / (1 + np.sqrt(1 - jacobi_radius**2)))

    def _count_levels(self, degrees):
        """How many levels each column has, from how far it is from land."""
        openness = self.sea.astype(float)
        for _ in range(round(8 / degrees**2)):
            around = to_east(openness) + to_west(openness) + to_north(openness) + to_south(openness)
            openness = openness / 2 + around / 8
        depth = DEPTH * np.clip(2.2 * openness - 1.1, 0, 1) ** 2
        count = np.searchsorted(np.cumsum(self.dz) - self.dz / 2, depth)
        return self.sea * np.maximum(count, 2)

    def _faces(self, count, length, distance, stress):
        return self._stack(count, length, 1 / length, distance, 1 / distance, stress / DENSITY)

    def _stack(self, *planes):
        return np.where(self.sea, np.stack(planes), 0.0)


def spacings(latitude, longitude):
    """The size of a cell around every centre, east face, north face and corner, interleaved."""
    ring = np.cos(latitude)
    points = RADIUS * np.stack(
        [ring * np.cos(longitude), ring * np.sin(longitude), np.sin(latitude)]
    )
    points = np.concatenate([points, points[:, -2:-1, ::-1]], axis=1)
    points = np.concatenate([points, points[:, :, 1:2]], axis=2)
    dx = np.linalg.norm(points[:, 1:-1, 2:] - points[:, 1:-1, :-2], axis=0)
    dy = np.linalg.norm(points[:, 2:, 1:-1] - points[:, :-2, 1:-1], axis=0)
    for each in (dx, dy):
        # Both copies of a point on the fold must have the same bits.
        each[-1, :-1] = (each[-1, :-1] + each[-1, -2::-1]) / 2
    # Lengths vanish at the poles, which are on land.
    return rounded(np.maximum(dx, 1)), rounded(np.maximum(dy, 1))


def wind(latitude):
    """The eastward stress in pascals: trade winds, westerlies, and calm under the Arctic ice."""
    degrees = [-78, -66, -50, -30, -17, 0, 17, 30, 45, 62, 90]
    pascals = [0, 0, 0.18, 0, -0.08, -0.03, -0.08, 0, 0.12, 0, 0]
    return rounded(np.interp(latitude, degrees, pascals))
