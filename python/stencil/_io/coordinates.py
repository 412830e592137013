"""Compares the coordinates that two arrays have along one axis."""

from __future__ import annotations

import re

import numpy as np

from stencil._io.cf import Attributes
from stencil.task import Array

TOLERANCE = 1e-2
"""Coordinates match to within this part of their spacing, or within the precision of their type."""
_PRESSURE_UNITS = ("Pa", "hPa", "kPa", "mb", "mbar", "millibar", "millibars", "dbar", "decibar")


def geographic_kind(name: str, attrs: Attributes) -> str | None:
    """Whether a coordinate is "latitude" or "longitude", by its CF attributes or a usual name."""
    for kind, direction in (("latitude", "n"), ("longitude", "e")):
        # These are names such as lat, Latitude, nav_lat, lat_v, geolat, TLAT and XLONG.
        usual = rf"(nav_|geo|[tuvx])?({kind[:3]}|{kind[:4]}|{kind})(_[a-z]|_rho|_psi|_face)?"
        has_units = re.match(f"degrees?_?{direction}", str(attrs.get("units")).lower())
        standard = attrs.get("standard_name")
        if has_units or standard == kind or (not standard and re.fullmatch(usual, name.lower())):
            return kind
    return None


def geographic_attrs(name: str, attrs: Attributes) -> Attributes:
    """`attrs`, completed if they are a latitude's or a longitude's, so that CDO knows the grid."""
    if (kind := geographic_kind(name, attrs)) is None:
        return attrs
    units = "degrees_north" if kind == "latitude" else "degrees_east"
    return {"standard_name": kind, "units": units, **attrs}


def is_text(values: Array) -> bool:
    """Whether these coordinates are names."""
    return bool(values.size) and isinstance(values.flat[0], str | bytes)


def as_text(values: Array) -> Array:
    """Names as strings, whether a file holds them as bytes or pads them with blanks."""
    names = (it.decode(errors="replace") if isinstance(it, bytes) else it for it in values.flat)
    return np.array([str(it).rstrip() for it in names]).reshape(values.shape)


def as_depths(levels: Array) -> Array:
    """Levels that lie mostly below zero, counted downwards instead. Others stay as they are."""
    return -levels if _is_below_zero(levels) else levels


def runs_down(levels: Array, attrs: Attributes) -> bool | None:
    """Whether the last level lies below the first, if their sign or their attributes tell."""
    if levels.size < 2 or levels.dtype.kind not in "iuf":
        return None
    if _is_below_zero(levels):
        return not ascends(levels)
    usual = "down" if str(attrs.get("units")) in _PRESSURE_UNITS else ""
    positive = str(attrs.get("positive", usual)).lower()
    return ascends(levels) == (positive == "down") if positive in ("up", "down") else None


def _is_below_zero(levels: Array) -> bool:
    return levels.dtype.kind in "if" and bool(levels.size) and bool(-levels.min() > levels.max())


def within_half_a_turn(degrees: Array) -> Array:
    """The same angles, from -180 to 180."""
    return np.asarray((degrees + 180) % 360 - 180)


def ascends(coordinates: Array) -> bool:
    """Whether the last is greater than the first."""
    return bool(coordinates[0] < coordinates[-1])


def nearest(known: Array, given: Array, is_longitude: bool) -> list[int] | None:
    """Like `permutation`, for points that may be staggered: each is less than a spacing from its
    counterpart. Either may be the faces of the other's cells, and so have one more."""
    if (exact := permutation(known, given)) is not None:
        return exact
    if abs(known.size - given.size) > 1 or not {known.dtype.kind, given.dtype.kind} <= set("iuf"):
        return None
    if min(known.size, given.size) < 2:
        return []
    known, given, in_order = known.astype(float), given.astype(float), np.arange(given.size)
    orders = [in_order, in_order[::-1]]
    if known.size == given.size:
        orders.append(_by_rank(known, given))
    best = min(orders, key=lambda order: _distance(known, given[order]))
    # Cells and their faces may both be numbered from one start.
    limit = 1 - TOLERANCE if known.size == given.size else 1 + TOLERANCE
    if not _distance(known, given[best]) < limit:
        return permutation(known, given, is_longitude)
    return [] if best is in_order else best.tolist()


def are_misplaced(known: Array, given: Array) -> bool:
    """Whether levels that differ still show that position pairs them wrongly: a name is in
    another place, or they are in other units and run the other way."""
    if known.shape != given.shape or known.size < 2:
        return False
    if is_text(known) and is_text(given):
        ours, theirs = as_text(known), as_text(given)
        return bool((np.isin(theirs, ours) & (ours != theirs)).any())
    if not {known.dtype.kind, given.dtype.kind} <= set("iuf"):
        return False
    with np.errstate(all="ignore"):
        ours, theirs = (it / it.sum() for it in (known, given))
    return bool(np.allclose(ours, theirs[::-1]) and not np.allclose(ours, theirs))


def tiles_by_longitude(cells: Array, given: Array | None) -> Array | None:
    """Where in `given` each of as many equal tiles is, if each has one of those near its middle."""
    if given is None or cells.size < 2 or not {cells.dtype.kind, given.dtype.kind} <= set("iuf"):
        return None
    line = np.unwrap(cells.astype(float), period=360)
    spacing = (line[-1] - line[0]) / (cells.size - 1)
    from_edge = ((given - line[0]) * np.sign(spacing) + abs(spacing) / 2) % 360
    with np.errstate(all="ignore"):
        tiles, within = np.divmod(from_edge * given.size / (abs(spacing) * cells.size), 1)
    # A longitude near an edge may be meant for either tile.
    is_clear = np.array_equal(np.sort(tiles), range(given.size)) and all(abs(within - 0.5) < 0.24)
    return np.argsort(tiles) if is_clear else None


def _distance(known: Array, given: Array) -> float:
    """The greatest distance between counterparts, in spacings of the cells there."""
    cells, points = sorted((known, given), key=len)
    # A periodic axis may repeat its first and last columns.
    distinct, ranks = np.unique(cells, return_inverse=True)
    gaps = np.pad(np.diff(distinct), 1)
    spacing = np.maximum(gaps[:-1], gaps[1:])[ranks]
    apart = np.array([points[: cells.size], points[-cells.size :]]) - cells
    if max(abs(known).max(), abs(given).max()) <= 720 and np.median(spacing) <= 90:
        # These may be longitudes, which are the same if they differ by a whole turn.
        apart = within_half_a_turn(apart)
    with np.errstate(all="ignore"):
        return float(np.max(np.where(apart == 0, 0, abs(apart) / spacing)))


def _by_rank(known: Array, given: Array) -> Array:
    """Where in `given` the item is that has the rank of each of `known`."""
    return np.argsort(given, kind="stable")[np.argsort(np.argsort(known, kind="stable"))]


def permutation(
    known: Array | None, given: Array | None, is_longitude: bool = False
) -> list[int] | None:
    """Where in `given` each of `known` is: empty if they are in order, None if they differ."""
    if known is None or given is None or known.shape != given.shape:
        return None
    if match(known, given):
        return []
    picks = _by_rank(known, given)
    if match(known, given[picks]):
        return [*picks.tolist()]
    if is_longitude and {known.dtype.kind, given.dtype.kind} <= set("iuf"):
        return _permutation_of_meridians(known, given)
    return None


def _permutation_of_meridians(known: Array, given: Array) -> list[int] | None:
    """Longitudes that differ by whole turns are the same."""
    tolerance = np.max(_tolerance(known, given))
    seam = float(known.min()) - 2 * tolerance
    ours, theirs = ((it.astype(float) - seam) % 360 for it in (known, given))
    if np.all(abs(ours - theirs) <= tolerance):
        return []
    picks = _by_rank(ours, theirs)
    return picks.tolist() if np.all(abs(ours - theirs[picks]) <= tolerance) else None


def match(known: Array, given: Array) -> bool:
    """Whether coordinates of one shape are the same, in the same order."""
    if is_text(known) and is_text(given):
        return bool(np.array_equal(as_text(known), as_text(given)))
    if not {known.dtype.kind, given.dtype.kind} <= set("iuf"):
        try:
            return bool(np.array_equal(known, given))
        except TypeError:
            # Dates of different calendars cannot be compared.
            return False
    return bool(np.allclose(known, given, rtol=0, atol=_tolerance(known, given), equal_nan=True))


def _tolerance(known: Array, given: Array) -> Array:
    """How far each coordinate may be from its counterpart."""
    gaps = np.diff(np.unique(known[np.isfinite(known)].astype(float)))
    tolerance = np.full(known.shape, TOLERANCE * gaps.min() if gaps.size else 0.0)
    for each in (it for it in (known, given) if it.dtype.kind == "f"):
        rounding = np.finfo(each.dtype).eps / 2 * abs(np.where(np.isfinite(each), each, 0))
        tolerance = tolerance + rounding
    return tolerance
