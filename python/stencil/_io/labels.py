"""What an xarray object or a variable in a file says about its axes."""

from __future__ import annotations

from collections.abc import Callable, Iterable, Mapping, Sequence
from functools import partial
from typing import Any, NamedTuple

import numpy as np

from stencil._io.cf import Attributes, without_packed_limits
from stencil.task import Array

OF_A_NEIGHBOUR = " (of another variable)"
"""Ends the name of a coordinate that shows how an array runs, but not where its points are."""


class Coordinate(NamedTuple):
    """A coordinate along any of an array's axes. It may be large, so it is read only on demand."""

    name: str
    dims: tuple[str, ...]
    shape: tuple[int, ...]
    attrs: Attributes
    read: Callable[[Sequence[Array]], Array]
    """Returns the items at these ascending indices along each axis."""

    @staticmethod
    def along(dim: str, values: Array, attrs: Attributes) -> Coordinate:
        """The coordinate that has the name of its axis."""
        return Coordinate.holding(dim, (dim,), values, attrs)

    @staticmethod
    def holding(name: str, dims: Sequence[str], values: Array, attrs: Attributes) -> Coordinate:
        """One whose items are in memory."""
        return Coordinate(name, tuple(dims), values.shape, attrs, partial(_outer_items, values))

    def whole(self) -> Array:
        return self.read([*map(np.arange, self.shape)])

    def at(self, fixed: Mapping[str, int]) -> Coordinate:
        """What is left of it when one index is taken along each of some axes."""
        kept = [axis for axis, dim in enumerate(self.dims) if dim not in fixed]

        def read(indices: Sequence[Array]) -> Array:
            given = iter(indices)
            every = [np.array([fixed[it]]) if it in fixed else next(given) for it in self.dims]
            return self.read(every).reshape([it.size for it in indices])

        dims, shape = tuple(self.dims[it] for it in kept), tuple(self.shape[it] for it in kept)
        return Coordinate(self.name, dims, shape, self.attrs, read)


class Labels(NamedTuple):
    """The names of an array's axes, and the coordinates along some of them."""

    dims: tuple[str, ...]
    coords: Mapping[str, Array]
    attrs: Mapping[str, Attributes] = {}
    """Those of the coordinates."""
    auxiliary: Sequence[Coordinate] = ()
    """The coordinates that do not have the name of an axis, such as `nav_lat(y, x)`."""

    @staticmethod
    def of(values: Any) -> Labels | None:
        """Those of an xarray object, or None for anything else."""
        dims = getattr(values, "dims", None)
        if not isinstance(dims, tuple) or not dims:
            return None
        coords, attrs, auxiliary = {}, {}, []
        for name, it in getattr(values, "coords", {}).items():
            if it.dims == (name,):
                coords[str(name)], attrs[str(name)] = np.asarray(it), attrs_of(it)
            else:
                own, read = tuple(map(str, it.dims)), partial(_items, it.variable)
                auxiliary.append(Coordinate(str(name), own, it.shape, attrs_of(it), read))
        return Labels(tuple(map(str, dims)), coords, attrs, auxiliary)

    @staticmethod
    def holding(dims: Sequence[str], every: Iterable[Coordinate]) -> Labels:
        """Those of an array with these axes, and with the coordinates that lie along them."""
        fitting = [it for it in every if it.dims and {*it.dims} <= {*dims}]
        own = {it.name: it for it in fitting if it.dims == (it.name,)}
        coords = {name: it.whole() for name, it in own.items()}
        attrs = {name: it.attrs for name, it in own.items()}
        return Labels(tuple(dims), coords, attrs, [it for it in fitting if it.name not in own])

    def equals(self, other: Labels) -> bool:
        """Whether the two have the same axes, and the same items in the same coordinates."""
        ours, theirs = self.every, other.every
        if (self.dims, [it[:3] for it in ours]) != (other.dims, [it[:3] for it in theirs]):
            return False
        pairs = ((one.whole(), two.whole()) for one, two in zip(ours, theirs, strict=True))
        return all(
            a.dtype == b.dtype and np.array_equal(a, b, a.dtype.kind == "f") for a, b in pairs
        )

    def rearranged(self, order: Sequence[int], picks: Sequence[Array | None]) -> Labels:
        """Those of the array once its axes are in this `order`, and each has its `picks` taken."""
        taken = {self.dims[axis]: pick for axis, pick in zip(order, picks, strict=True)}

        def moved(it: Coordinate) -> Coordinate:
            values = it.whole()
            for axis, dim in enumerate(it.dims):
                values = values if (pick := taken[dim]) is None else values.take(pick, axis)
            return Coordinate.holding(it.name, it.dims, values, it.attrs)

        return Labels.holding([*taken], map(moved, self.every))

    @property
    def every(self) -> list[Coordinate]:
        """All its coordinates, of either sort."""
        own = (
            Coordinate.along(dim, it, self.attrs.get(dim, {})) for dim, it in self.coords.items()
        )
        return [*own, *self.auxiliary]

    def at(self, fixed: Mapping[str, int]) -> Labels:
        """What is left of them when one index is taken along each of some axes."""
        dims = tuple(dim for dim in self.dims if dim not in fixed)
        coords = {dim: it for dim, it in self.coords.items() if dim in dims}
        return Labels(dims, coords, self.attrs, [it.at(fixed) for it in self.auxiliary])


def attrs_of(values: Any) -> Attributes:
    """The attributes of an xarray object. Anything else has none."""
    return without_packed_limits(getattr(values, "attrs", {}), getattr(values, "encoding", {}))


def _outer_items(values: Array, indices: Sequence[Array]) -> Array:
    return _items(values, np.ix_(*indices))


def _items(values: Any, indices: Sequence[Array]) -> Array:
    return np.asarray(values[tuple(indices)])
