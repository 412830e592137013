"""Says how the coordinates along an axis run, so that a resume can tell whether that has changed.

An *order* is clauses that are joined by "; ". The first is on the axis's own coordinate, and each
other begins with its subject. `crates/client/src/job/orders.rs` compares them. Mending the values
of coordinates changes no clause in a way that counts there.
"""

from __future__ import annotations

import hashlib
from collections.abc import Iterator, Sequence
from urllib.parse import quote

import numpy as np

from stencil._io.auxiliary import Landmark, direction
from stencil._io.coordinates import as_text, ascends, is_text
from stencil.task import Array

_NAMES_MAX = 100


def describe(
    dim: str, split: str | None, known: Sequence[Array], landmarks: Sequence[Landmark]
) -> str:
    """The order of the axis `dim`, which is the grid's axis `split` or else a field's own.

    `known` has the coordinates along it alone, and `landmarks` all those of its grid.
    """
    axis, clauses = split or dim, dict[str, str]()
    for landmark in (it for it in landmarks if axis in it.axes):
        for subject, words in _clauses(landmark, axis):
            clauses.setdefault(subject, f"{subject} {words}")
    numbers = (it for it in known if it.size > 1 and it.dtype.kind in "iuf")
    own, first = next(numbers, np.arange(0)), ""
    if not np.array_equal(own, np.arange(own.size)):
        first = _course(own, dim.lower().startswith("lon"), is_level=split is None)
    return "; ".join([first, *clauses.values()])


def _clauses(landmark: Landmark, axis: str) -> Iterator[tuple[str, str]]:
    values, name = landmark.values, quote(landmark.name)
    if is_text(values) and values.ndim == 1:
        values = as_text(values)
        yield f"names:{name}", " ".join(quote(it) or "%" for it in values[:_NAMES_MAX])
    elif landmark.kind and landmark.is_numeric and (way := direction(landmark, axis)):
        line, words = landmark.line(axis), "ascending" if way > 0 else "descending"
        course = _course(line, landmark.kind == "longitude", is_level=False)
        yield f"{landmark.kind}s", course if course.startswith(words) else words
    if values.ndim == 2 and landmark.is_numeric:
        # Sorted along the other axis, they show only how this one is arranged.
        values = np.sort(landmark.samples(sorted(landmark.axes, key=lambda it: it != axis)))
    if values.dtype.kind == "O":
        values = values.astype(str)
    yield f"items:{name}", f"{_digest(np.sort(values, axis=None))} {_digest(values)}"


def _course(given: Array, is_longitude: bool, is_level: bool) -> str:
    values = given[np.isfinite(given)].astype(float)
    if is_longitude := is_longitude and bool(np.all(abs(values) <= 720)):
        values = np.unwrap(values, period=360)
    elif is_level and np.all(values <= 0):
        # Depth may be counted in either direction.
        values = -values
    if not values.size or values[0] == values[-1]:
        return ""
    order = "ascending" if ascends(values) else "descending"
    is_global = is_longitude and np.isfinite(given[0]) and np.ptp(values) >= 270
    return f"{order} with its seam near {values[0]:.0f} degrees" if is_global else order


def _digest(values: Array) -> str:
    return hashlib.sha256(values.tobytes()).hexdigest()[:12]
