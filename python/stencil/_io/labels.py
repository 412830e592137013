"""What an xarray object or a variable in a file says about its axes."""

from __future__ import annotations

from collections.abc import Callable, Mapping, Sequence
from functools import partial
from typing import Any, NamedTuple

import numpy as np

from stencil._io.cf import Attributes
from stencil.task import Array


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
        return Coordinate(dim, (dim,), values.shape, attrs, partial(_items, values))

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
    return dict(getattr(values, "attrs", {}))


def _items(values: Any, indices: Sequence[Array]) -> Array:
    return np.asarray(values[tuple(indices)])
