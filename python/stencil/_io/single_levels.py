"""Compares the levels of files that each have only one, and so no axis to match to a grid's."""

import math
import re
from collections.abc import Iterable, Iterator
from typing import NamedTuple

import numpy as np

from stencil._io import cf
from stencil._io.coordinates import is_vertical
from stencil._io.formats import Stored
from stencil.errors import BadInput

_TOLERANCE = 1e-3
"""It allows for rounding, and tells a model's numbered levels apart."""

_SIZES = {
    r"m|met(er|re)s?|pa|pascals?": 1.0,
    r"cm|centimet(er|re)s?": 1e-2,
    r"hpa|hectopascals?|mb|mbar|millibars?": 1e2,
    r"km|kilomet(er|re)s?|kpa": 1e3,
    r"dbar|decibars?": 1e4,
    r"bars?": 1e5,
}
"""By their spellings, those of units in metres or pascals."""


class Level(NamedTuple):
    """A vertical coordinate with one item."""

    name: str
    value: float
    units: str
    path: str

    def __str__(self) -> str:
        return f"{self.value:g} {self.units}".rstrip() + f" in {self.path}"

    def may_be(self, other: "Level") -> bool:
        """Depths may count either way. Units are converted if both are known."""
        ours, theirs = abs(self.value), abs(other.value)
        if (own := _size(self.units)) and (its := _size(other.units)):
            ours, theirs = ours * own, theirs * its
        return math.isclose(ours, theirs, rel_tol=_TOLERANCE)


def _size(units: str) -> float | None:
    return next((it for names, it in _SIZES.items() if re.fullmatch(names, units, re.I)), None)


def levels_of(stored: Stored, record_dim: str, path: str) -> Iterator[Level]:
    """Those of a variable, whether they are scalars or lie along axes of length one."""
    for name in dict.fromkeys([*stored.dims, *str(stored.attrs.get("coordinates", "")).split()]):
        it = stored.find(name)
        if not it or math.prod(it.shape) != 1 or not {*it.dims} <= {*stored.dims} - {record_dim}:
            continue
        if it.dtype.kind in "iuf" and is_vertical(name, it.attrs):
            item = np.asarray(it.items[(0,) * len(it.shape)]).reshape(1)
            value = float(cf.decode_items(item, it.attrs, f"`{name}` in {path}")[0])
            if math.isfinite(value):
                yield Level(name, value, str(it.attrs.get("units", "")), path)


def check_alike(variable: str, levels: Iterable[Level]) -> None:
    """Fails if two of one name differ."""
    firsts: dict[str, Level] = {}
    for level in levels:
        if not (first := firsts.setdefault(level.name, level)).may_be(level):
            raise BadInput(
                f"the `{level.name}` of `{variable}` is {first}, but {level}; give the files of "
                "one level, or go by position with align=False"
            )
