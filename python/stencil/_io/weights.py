"""Files of weights that map one grid onto another, as ESMF, xESMF, SCRIP, NCO and CDO write them.

A file is a list of *links*, each with a target cell, a source cell and a factor. Cells are numbered
in row-major order, and here from 0. A target cell's terms are added in the order of the file, so
its bits do not depend on which other cells are computed with it.
"""

from __future__ import annotations

import hashlib
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from math import prod
from typing import NamedTuple

import numpy as np

from stencil._io import cf
from stencil._io.axes import Alignment, Axes
from stencil._io.formats import Stored, open_variable
from stencil._io.labels import Coordinate, Labels
from stencil.errors import BadInput
from stencil.task import Array

_BLOCK_LINKS = 1 << 16
"""Links are read so many at a time, so that no process holds a whole file."""
_LAT, _LON = "lat of the weights", "lon of the weights"


class _Convention(NamedTuple):
    """What a family of programs calls the variables. Pairs are for the source and the target."""

    factors: str
    cells: tuple[str, str]
    latitudes: tuple[str, str]
    longitudes: tuple[str, str]


_ESMF = _Convention("S", ("col", "row"), ("yc_a", "yc_b"), ("xc_a", "xc_b"))
_SCRIP = _Convention(
    "remap_matrix",
    ("src_address", "dst_address"),
    ("src_grid_center_lat", "dst_grid_center_lat"),
    ("src_grid_center_lon", "dst_grid_center_lon"),
)


class Side(NamedTuple):
    """What a file says of one of its two grids. xESMF's give neither shapes nor places."""

    what: str
    cells_min: int
    """How many cells the grid must have, for the links to fit."""
    shape: tuple[int, ...] | None
    places: tuple[Array, ...] = ()
    """The latitudes and the longitudes of the cells, flattened."""

    @property
    def labels(self) -> Labels | None:
        """Those places, if the cells lie on two axes."""
        if not (self.places and self.shape and len(self.shape) == 2):
            return None
        return _labels(*(it.reshape(self.shape) for it in self.places))

    def recorded_dims(self, suffix: str) -> tuple[str, ...]:
        """What a forcing's kernel calls its axes. A rerun must ship the same names."""
        if (labels := self.labels) is None:
            return ()
        return (f"lat_{suffix}", f"lon_{suffix}") if labels.dims == (_LAT, _LON) else ("j", "i")

    def shaped_like(self, shape: tuple[int, ...]) -> Side:
        """Gives it this shape if its own is only a count of as many cells, or has spare ones."""
        if not self.shape or prod(self.shape) != prod(shape) or sorted(self.shape) == sorted(shape):
            return self
        own = tuple(it for it in self.shape if it != 1)
        if len(own) > 1 and own != tuple(it for it in shape if it != 1):
            return self._replace(shape=own)
        if len(shape) == 2 and self.places:
            # Its cells may run along the other axis first. Neighbours lie close together.
            def spread(shape: tuple[int, ...]) -> float:
                return float(np.median(abs(np.diff(points.reshape(-1, *shape), axis=1)).sum(0)))

            points = np.exp(1j * np.radians(self.places))
            shape = min(shape, shape[::-1], key=spread)
        return self._replace(shape=shape)

    def check(self, shape: tuple[int, ...], other: str) -> None:
        """Fails unless it can be the grid of `other`, which has this shape."""
        if self.shape and self.cells_min > prod(self.shape):
            cells = f"cell {self.cells_min} of {self.what}, which has {prod(self.shape)}"
            raise BadInput(f"a weight names {cells}; make the file again")
        if self.shape not in (None, shape) or self.cells_min > prod(shape):
            own = f"shape {self.shape}" if self.shape else f"at least {self.cells_min} cells"
            raise BadInput(f"{self.what} has {own}, but {other} has {shape}")

    def match(
        self, shape: tuple[int, ...], axes: Axes | None, other: str, is_centred: bool = False
    ) -> tuple[tuple[int, ...], Alignment]:
        """Its own shape, and how to rearrange it to suit `other`. With no `axes`, by position.

        Unless it `is_centred`, its points may be staggered from the grid's.
        """
        side = self.shaped_like(shape)
        alignment = Alignment((), tuple(range(len(shape))), (None,) * len(shape))
        if axes and (labels := side.labels) and len(shape) == 2:
            alignment = axes.fit(labels, self.what, is_centred)
        elif side.shape != self.shape and side.shape == shape[::-1]:
            side = self._replace(places=()).shaped_like(shape)
        own = tuple(shape[alignment.order.index(it)] for it in range(len(shape)))
        side.check(own, other)
        return own, alignment


class Links(NamedTuple):
    """The links that lead to some target cells, in the order of their file."""

    shape: tuple[int, ...]
    """That of the array of those cells."""
    targets: Array
    """Each link's place in that array, flattened."""
    sources: Array
    factors: Array

    @property
    def nbytes(self) -> int:
        return self.targets.nbytes + self.sources.nbytes + self.factors.nbytes

    def unlinked(self) -> Array:
        """Whether each cell, flattened, has no link."""
        counts: Array = np.bincount(self.targets, minlength=prod(self.shape))
        return ~counts.astype(bool)

    def sums(self, items: Array) -> Array:
        """Maps the last axis of `items`, which `sources` indexes, to the flattened cells."""
        mapped = np.empty((*items.shape[:-1], count := prod(self.shape)))
        for level in np.ndindex(items.shape[:-1]):
            terms = self.factors * items[level].take(self.sources)
            mapped[level] = np.bincount(self.targets, terms, count)
        return mapped

    def apply(self, items: Array) -> Array:
        """Like `sums`, but the cells have their shape, and one with no link gets NaN."""
        mapped = self.sums(items)
        mapped[..., self.unlinked()] = np.nan
        return mapped.reshape(*items.shape[:-1], *self.shape)


class _Block(NamedTuple):
    """A run of links, with the least and the greatest of their target cells."""

    start: int
    first: int
    last: int
    digest: bytes


@dataclass(frozen=True)
class Weights:
    """An index of a file of weights. It is small, so a kernel may capture it."""

    path: str
    blocks: tuple[_Block, ...]

    @staticmethod
    def scan(path: str) -> tuple[Weights, Side, Side]:
        """Checks a file, and returns its index, its source and its target."""
        blocks, counts, masked = [], [0, 0], []
        refusal = BadInput(f"{path} must count its cells from 1, and have finite weights")
        with _open(path) as file:
            for start in range(0, file.factors.shape[0], _BLOCK_LINKS):
                (*cells, factors), digest = file.block(start)
                # xESMF gives each masked target one weight, of NaN, from the first source cell.
                is_mask = np.isnan(factors) & (cells[0] == 0)
                if min(it.min() for it in cells) < 0 or not np.isfinite(factors[~is_mask]).all():
                    raise refusal
                masked.append(cells[1][is_mask])
                counts = [max(n, int(it.max()) + 1) for n, it in zip(counts, cells, strict=True)]
                blocks.append(_Block(start, int(cells[1].min()), int(cells[1].max()), digest))
            if not blocks:
                raise BadInput(f"{path} holds no weights")
            for block in blocks if (gaps := np.concatenate(masked)).size else ():
                (_, targets, factors), _ = file.block(block.start)
                if np.isin(targets[abs(factors) > 0], gaps).any():
                    raise refusal
            return Weights(path, tuple(blocks)), file.side(0, counts[0]), file.side(1, counts[1])

    def links_to(self, cells: Array) -> Links:
        """Reads the links to these distinct target cells, but for factors of zero or NaN."""
        order = np.argsort(cells, axis=None)
        wanted = cells.ravel()[order]
        found = [(order[:0], order[:0], np.zeros(0))]
        with _open(self.path) as file:
            for block in self.blocks:
                if wanted.searchsorted(block.first) == wanted.searchsorted(block.last, "right"):
                    continue
                (sources, targets, factors), digest = file.block(block.start)
                if digest != block.digest:
                    raise BadInput(f"{self.path} has changed since the job began; put it back")
                places = wanted.searchsorted(targets).clip(max=wanted.size - 1)
                kept = (wanted[places] == targets) & (abs(factors) > 0)
                found.append((order[places[kept]], sources[kept], factors[kept]))
        return Links(cells.shape, *map(np.concatenate, zip(*found, strict=True)))


@contextmanager
def _open(path: str) -> Iterator[_File]:
    with open_variable(path, _ESMF.factors, _SCRIP.factors) as factors:
        yield _File(path, factors)


class _File:
    """An open file of weights."""

    def __init__(self, path: str, factors: Stored) -> None:
        self._path, self.factors = path, factors
        self._names = _ESMF if factors.find(_ESMF.factors) else _SCRIP
        self._cells = [it for it in map(factors.find, self._names.cells) if it]
        if [it.shape for it in self._cells] != [factors.shape[:1]] * 2 or not factors.shape:
            raise BadInput(f"{path} needs an item of each of {self._names.cells} for each weight")
        if prod(factors.shape[1:]) != 1:
            raise BadInput(
                f"{path} has weights for gradients too, as SCRIP's bicubic and second-order "
                "methods need; make bilinear or first-order weights, or use ESMF's"
            )
        method = str(getattr(factors.items.group(), "map_method", ""))
        if "largest" in method.lower():
            raise BadInput(f"{path} is for the method `{method}`, which is no weighted sum")

    def block(self, start: int) -> tuple[list[Array], bytes]:
        """The source cells, target cells and factors of some links, and a digest of those."""
        span = slice(start, start + _BLOCK_LINKS)
        given = [np.asarray(it.items[span]) for it in self._cells]
        if any(it.dtype.kind == "f" and (it != np.round(it)).any() for it in given):
            raise BadInput(f"{self._path} must count its cells from 1, in whole numbers")
        arrays = [it.astype(np.int64) - 1 for it in given]
        factors = np.ravel(self.factors.items[span])
        arrays.append(cf.decode_items(factors, self.factors.attrs, self._path).astype(float))
        return arrays, hashlib.sha256(b"".join(it.tobytes() for it in arrays)).digest()

    def side(self, nth: int, cells_min: int) -> Side:
        what = f"the {('source', 'target')[nth]} grid of {self._path}"
        if (lengths := self.factors.find(("src_grid_dims", "dst_grid_dims")[nth])) is None:
            return Side(what, cells_min, None)
        # The file has them in Fortran's order.
        shape = tuple(int(it) for it in np.ravel(lengths.items[:])[::-1])
        found = [self.factors.find(it[nth]) for it in self._names[2:]]
        places = tuple(_degrees(it) for it in found if it and it.shape == (prod(shape),))
        return Side(what, cells_min, shape, places if len(places) == 2 else ())


def _degrees(angles: Stored) -> Array:
    items = np.asarray(angles.items[:], float)
    return np.degrees(items) if str(angles.attrs.get("units")).startswith("rad") else items


def _labels(latitudes: Array, longitudes: Array) -> Labels:
    """No grid has these names for its axes, so only the places tell which is which."""
    lat, lon = _LAT, _LON
    attrs = {lat: {"units": "degrees_north"}, lon: {"units": "degrees_east"}}
    for dims, (lats, lons) in (
        ((lat, lon), (latitudes, longitudes)),
        ((lon, lat), (latitudes.T, longitudes.T)),
    ):
        if np.allclose(lats, lats[:, :1]) and np.allclose(lons, lons[:1]):
            return Labels(dims, {lat: lats[:, 0], lon: lons[0]}, attrs)
    plane, places = ("(dim_0)", "(dim_1)"), {lat: latitudes, lon: longitudes}
    return Labels(
        plane, {}, {}, [Coordinate.holding(k, plane, it, attrs[k]) for k, it in places.items()]
    )
