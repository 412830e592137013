"""Named axes and their coordinates, by which xarray objects and files are matched to a grid."""

from __future__ import annotations

from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import numpy as np

from stencil.errors import BadInput
from stencil.task import Array

_TOLERANCE = 1e-2
"""Coordinates match to within this part of their spacing, so that float32 matches float64."""


class Labels(NamedTuple):
    """The names of an array's axes, and the coordinates along some of them."""

    dims: tuple[str, ...]
    coords: Mapping[str, Array]
    attrs: Mapping[str, Mapping[str, Any]] = {}
    """Those of the coordinates."""

    @staticmethod
    def of(values: Any) -> Labels | None:
        """Those of an xarray object, or None for anything else."""
        dims = getattr(values, "dims", None)
        if not isinstance(dims, tuple) or not dims:
            return None
        coords = getattr(values, "coords", {})
        found = {str(dim): np.asarray(coords[dim]) for dim in dims if dim in coords}
        return Labels(tuple(map(str, dims)), found, {it: attrs_of(coords[it]) for it in found})


@dataclass(frozen=True, eq=False)
class Alignment:
    """How to rearrange an array to suit a field."""

    dims: tuple[str, ...]
    """The names of the field's axes."""
    order: tuple[int, ...]
    """For each of them, the array's axis."""
    picks: tuple[Array | None, ...]
    """For each of them, the array's index of each item, unless they are in order."""

    def take(
        self, array: Any, box: tuple[slice, ...] = (), record: tuple[int, int] | None = None
    ) -> Array:
        """Reads the part of `array` that goes to `box` of the field.

        `record` gives one more axis that the array has, and the index to take on it.
        """
        box += (slice(None),) * (len(self.order) - len(box))
        wanted = [
            None if pick is None else pick[s] for pick, s in zip(self.picks, box, strict=True)
        ]
        index: list[slice | int] = list(box)
        for axis, span, items in zip(self.order, box, wanted, strict=True):
            index[axis] = span if items is None else slice(int(items.min()), int(items.max()) + 1)
        if record is not None:
            index.insert(*record)
        part = np.asarray(array[tuple(index)]).transpose(self.order)
        for axis, items in enumerate(wanted):
            if items is not None:
                part = part.take(items - items.min(), axis)
        return part


@dataclass(eq=False)
class Axes:
    """What is known of a grid's axes. The first labelled array supplies what was not declared."""

    count: int
    dims: tuple[str, ...] = ()
    extra_dims: list[str] = field(default_factory=list)
    """The names of its fields' further axes, in order of appearance."""
    coords: dict[str, Array] = field(default_factory=dict)
    given: Labels | None = None
    """What the grid was declared with."""
    attrs: dict[str, Mapping[str, Any]] = field(default_factory=dict)
    """Those of the coordinates."""

    @staticmethod
    def declared(shape: tuple[int, ...], dims: Sequence[str], coords: Mapping[str, Any]) -> Axes:
        """The axes of a grid that is declared with names."""
        if len(set(dims)) != len(dims) or len(dims) != len(shape):
            raise BadInput(f"dims needs a different name for each axis of {shape}, not {dims}")
        axes = Axes(len(shape), tuple(dims))
        axes.add_coords(dict(zip(dims, shape, strict=True)), coords)
        axes.given = Labels(axes.dims, dict(axes.coords))
        return axes

    def add_coords(self, lengths: Mapping[str, int], coords: Mapping[str, Any]) -> None:
        """Notes the coordinates along some axes that have these lengths, by name."""
        for name, values in coords.items():
            if np.shape(values) != (lengths.get(name),):
                raise BadInput(f"the coordinate `{name}` needs an item for each cell of an axis")
            if not _match(self.coords.setdefault(name, np.array(values)), np.asarray(values)):
                raise BadInput(f"the grid has other coordinates along `{name}`; rename that axis")
            self.attrs.setdefault(name, attrs_of(values))

    def align(self, labels: Labels, own_dims: tuple[str, ...], what: str) -> Alignment:
        """Matches an array to a field whose axes are called `own_dims`, if they have names yet."""
        if len(labels.dims) < self.count or (own_dims and len(own_dims) != len(labels.dims)):
            raise BadInput(f"{what} has the axes {labels.dims}, which do not suit its shape")
        dims = own_dims or self._first_dims(labels)
        order = self._order(dims, labels, what)
        pairs = [(dim, labels.dims[axis]) for dim, axis in zip(dims, order, strict=True)]
        picks = tuple(self._pick(ours, theirs, labels, what) for ours, theirs in pairs)
        self.dims = self.dims or dims[: self.count]
        self.add_dims(dims)
        for ours, theirs in pairs:
            if ours == theirs and ours in labels.coords:
                self.coords.setdefault(ours, labels.coords[ours])
                self.attrs.setdefault(ours, labels.attrs.get(ours, {}))
        return Alignment(dims, order, picks)

    def staggered_dims(self, labels: Labels, faces: Collection[int]) -> tuple[str, ...]:
        """Names the axes of a field with `faces` after its first labelled array, if that can be."""
        if not (faces and self.dims):
            return ()
        split = [dim + "_face" * (axis in faces) for axis, dim in enumerate(self.dims)]
        rest = [it for it in labels.dims if not any(_is_variant(dim, it) for dim in self.dims)]
        if len(split) + len(rest) != len(labels.dims):
            rest = list(self._first_dims(labels)[self.count :])
        return (*split, *rest)

    def add_dims(self, dims: Sequence[str]) -> None:
        """Notes the names of a field's axes."""
        self.extra_dims += [dim for dim in dims if dim not in (*self.dims, *self.extra_dims)]

    def record_axis(self, labels: Labels) -> int:
        """Of an array with one axis more than a field, the first that the grid does not know."""
        known = {self._find(dim, labels) for dim in (*self.dims, *self.extra_dims)}
        return next((axis for axis in range(len(labels.dims)) if axis not in known), 0)

    def check_output(self, labels: Labels) -> None:
        """Fails if an output's labels would transpose or flip the data."""
        for ours, theirs in zip(self.dims, labels.dims, strict=False):
            if theirs != ours and theirs in self.dims:
                raise BadInput(f"the grid's axes are {self.dims}, so dims cannot be {labels.dims}")
            if _permutation(self.coords.get(ours), labels.coords.get(theirs)) not in (None, []):
                raise BadInput(f"`{theirs}` is in another order on the grid; give it in that order")

    def default_dims(self) -> Sequence[str]:
        """The usual names for the axes, unless one of them means another axis here."""
        usual = tuple("uvwzyx"[-self.count :])
        return self.dims if _are_transposed(self.dims, usual) else usual

    def conflict(self, other: Axes) -> str | None:
        """What the labels show if one index means different places on the two grids."""
        if _are_transposed(self.dims, other.dims):
            return f"have the axes {self.dims} and {other.dims}"
        for dim in self.dims:
            ours, theirs = self.coords.get(dim), other.coords.get(dim)
            if ours is None or theirs is None or min(ours.size, theirs.size) < 2:
                continue
            if _permutation(ours, theirs) or _ascends(ours) != _ascends(theirs):
                return f"have `{dim}` in different orders"
        return None

    def _first_dims(self, labels: Labels) -> tuple[str, ...]:
        """Names the axes of a field that is given its first labelled array."""
        if not self.dims:
            return labels.dims
        taken = [self._find(dim, labels) for dim in self.dims]
        rest = [dim for axis, dim in enumerate(labels.dims) if axis not in taken]
        strangers = [dim for dim in rest if dim not in self.extra_dims]
        extra = [dim for dim in self.extra_dims if dim in rest] + strangers[taken.count(None) :]
        return (*self.dims, *extra)[: len(labels.dims)]

    def _find(self, dim: str, labels: Labels) -> int | None:
        """The array's axis with this name, or else its only unknown one with these coordinates."""
        if dim in labels.dims:
            return labels.dims.index(dim)
        alike = [
            axis
            for axis, name in enumerate(labels.dims)
            if name not in (*self.dims, *self.extra_dims)
            and _permutation(self.coords.get(dim), labels.coords.get(name)) is not None
        ]
        return alike[0] if len(alike) == 1 else None

    def _order(self, dims: tuple[str, ...], labels: Labels, what: str) -> tuple[int, ...]:
        """Axes that match nothing, such as staggered ones, fill the gaps in their own order."""
        found = [self._find(dim, labels) for dim in dims]
        found = [axis if found.count(axis) == 1 else None for axis in found]
        for at, dim in enumerate(dims):
            alike = [axis for axis, name in enumerate(labels.dims) if _is_variant(dim, name)]
            if found[at] is None and len(alike) == 1 and alike[0] not in found:
                found[at] = alike[0]
        spare = [axis for axis in range(len(dims)) if axis not in found]
        is_lacking = any(
            at is None and dim in self.dims for at, dim in zip(found, dims, strict=True)
        )
        if is_lacking and any(labels.dims[at] in self.extra_dims for at in spare):
            raise BadInput(
                f"{what} has the axes {labels.dims}, but the grid's are {self.dims}; rename "
                "them, or name the grid's with job.grid(..., dims=...)"
            )
        return tuple(spare.pop(0) if axis is None else axis for axis in found)

    def _pick(self, ours: str, theirs: str, labels: Labels, what: str) -> Array | None:
        known, given = self.coords.get(ours), labels.coords.get(theirs)
        if known is None or given is None or known.shape != given.shape:
            return None
        permutation = _permutation(known, given)
        if permutation is not None:
            return np.array(permutation) if permutation else None
        if ours != theirs and _ascends(known) == _ascends(given) and not _is_turned(known, given):
            return None
        raise BadInput(
            f"`{theirs}` of {what} runs from {given[0]} to {given[-1]}, and does not match the "
            f"grid's `{ours}`, from {known[0]} to {known[-1]}; interpolate it, or go by position "
            "with the array's .values or with read(..., align=False)"
        )


def attrs_of(values: Any) -> Mapping[str, Any]:
    """The attributes of an xarray object. Anything else has none."""
    return dict(getattr(values, "attrs", {}))


def _are_transposed(first: Sequence[str], second: Sequence[str]) -> bool:
    """Whether a name stands for different axes in the two."""
    return any(dim in second and second.index(dim) != axis for axis, dim in enumerate(first))


def _is_variant(first: str, second: str) -> bool:
    """Whether two names are like `lat` and `Latitude`, or `x` and `x_u`."""
    short, long = sorted((first.lower(), second.lower()), key=len)
    return long.startswith(short) and (len(short) > 1 or len(long) <= 2 or long[1] == "_")


def _ascends(coordinates: Array) -> bool:
    return bool(coordinates[0] < coordinates[-1])


def _is_turned(known: Array, given: Array) -> bool:
    """Whether these are the same longitudes, counted from different meridians."""
    are_numbers = known.dtype.kind in "iuf" and given.dtype.kind in "iuf"
    return are_numbers and bool(_permutation(known % 360.0, given % 360.0))


def _permutation(known: Array | None, given: Array | None) -> list[int] | None:
    """Where in `given` each of `known` is: empty if they are in order, None if they differ."""
    if known is None or given is None or known.shape != given.shape:
        return None
    if _match(known, given):
        return []
    picks = np.argsort(given, kind="stable")[np.argsort(np.argsort(known, kind="stable"))]
    return picks.tolist() if _match(known, given[picks]) else None


def _match(known: Array, given: Array) -> bool:
    if known.dtype.kind not in "iuf" or given.dtype.kind not in "iuf" or known.size < 2:
        return bool(np.array_equal(known, given))
    spacing = np.diff(np.sort(known.astype(np.float64))).min()
    return bool(np.allclose(known, given, rtol=0, atol=_TOLERANCE * spacing, equal_nan=True))
