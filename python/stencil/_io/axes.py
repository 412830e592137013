"""Named axes and their coordinates, by which xarray objects and files are matched to a grid."""

from __future__ import annotations

from collections.abc import Collection, Iterator, Mapping, Sequence
from contextlib import contextmanager
from copy import copy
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
    seen: dict[tuple[str, str, int], Array | None] = field(default_factory=dict)
    """The coordinates of the first array that was laid along an axis, in the grid's order, by the
    axis's name, the array's name for it, and its length. They may be those of staggered points, so
    they label nothing, but later arrays must agree with them."""

    @staticmethod
    def declared(shape: tuple[int, ...], dims: Sequence[str], coords: Mapping[str, Any]) -> Axes:
        """The axes of a grid that is declared with names."""
        if len(set(dims)) != len(dims) or len(dims) != len(shape):
            raise BadInput(f"dims needs a different name for each axis of {shape}, not {dims}")
        axes = Axes(len(shape), tuple(dims))
        axes.add_coords(dict(zip(dims, shape, strict=True)), coords)
        axes.given = Labels(axes.dims, dict(axes.coords))
        return axes

    @contextmanager
    def undone_on_error(self) -> Iterator[None]:
        """Forgets what a call has taught it, if that call is refused."""
        before = {name: copy(value) for name, value in vars(self).items()}
        try:
            yield
        except Exception:
            vars(self).update(before)
            raise

    def add_coords(self, lengths: Mapping[str, int], coords: Mapping[str, Any]) -> None:
        """Notes the coordinates along some axes that have these lengths, by name."""
        for name, values in coords.items():
            if np.shape(values) != (lengths.get(name),):
                raise BadInput(f"the coordinate `{name}` needs an item for each cell of an axis")
            given = np.array(values)
            if name not in self.coords and self._is_reordered(name, given):
                raise BadInput(f"`{name}` is in another order on the grid; give it in that order")
            known = self.coords.setdefault(name, given)
            if known.shape != given.shape or not _match(known, given):
                raise BadInput(f"the grid has other coordinates along `{name}`; rename that axis")
            self.attrs.setdefault(name, attrs_of(values))

    def align(
        self,
        labels: Labels,
        own_dims: tuple[str, ...],
        what: str,
        relabelled: Collection[str] = (),
    ) -> Alignment:
        """Matches an array to a field whose axes are called `own_dims`, if they have names yet.

        The caller gives coordinates of its own to the `relabelled` axes.
        """
        if len(labels.dims) < self.count or (own_dims and len(own_dims) != len(labels.dims)):
            raise BadInput(f"{what} has the axes {labels.dims}, which do not suit its shape")
        dims = own_dims or self._first_dims(labels)
        order = self._order(dims, labels, what)
        pairs = [(dim, labels.dims[axis]) for dim, axis in zip(dims, order, strict=True)]
        picks = tuple(self._pick(*pair, labels, what, pair[0] in relabelled) for pair in pairs)
        self.dims = self.dims or dims[: self.count]
        self.add_dims(dims)
        for (ours, theirs), pick in zip(pairs, picks, strict=True):
            if (given := labels.coords.get(theirs)) is None:
                self.seen.setdefault((ours, theirs, 0), None)
                continue
            given = given.copy() if pick is None else given[pick]
            self.seen.setdefault((ours, theirs, given.size), given)
            if ours == theirs:
                self.coords.setdefault(ours, given)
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

    def align_tiles(self, labels: Labels, array: Array) -> Array:
        """Puts an array that has an item for each tile into the grid's order."""
        order = self._order(self.dims, labels, "the mask")
        array = array.transpose(order)
        for axis, dim in enumerate(self.dims):
            if self._is_reordered(dim, labels.coords.get(labels.dims[order[axis]])):
                array = np.flip(array, axis)
        return array

    def record_axis(
        self, labels: Labels, own_dims: tuple[str, ...], fitting: Sequence[int], what: str
    ) -> int:
        """The axis of an array that a field with `own_dims` lacks. Without one of the `fitting`
        axes, the array has the field's lengths."""
        own = self._matches(own_dims or self.dims, labels)
        others = [axis for axis in range(len(labels.dims)) if axis not in own]
        others = [axis for axis in others if axis in fitting] or others
        timed = [axis for axis in others if "time" in labels.dims[axis].lower()]
        levels = {self._find(dim, labels) for dim in self.extra_dims}
        unknown = [axis for axis in others if axis not in levels]
        if not timed and unknown and others[0] in levels and others[0] in fitting:
            first, second = labels.dims[others[0]], labels.dims[unknown[0]]
            raise BadInput(
                f"the records of {what} could lie along `{first}` or `{second}`; give the field "
                "the file's names for its own axes, with grid.field(..., dims=...)"
            )
        return (timed or unknown or others or [0])[0]

    def check_output(self, labels: Labels) -> None:
        """Fails if an output's labels would transpose or flip the data."""
        for ours, theirs in zip(self.dims, labels.dims, strict=False):
            if theirs != ours and theirs in self.dims:
                raise BadInput(f"the grid's axes are {self.dims}, so dims cannot be {labels.dims}")
            given = labels.coords.get(theirs)
            if given is not None and any(_nearest(known, given) for known in self._known(ours)[:1]):
                raise BadInput(f"`{theirs}` is in another order on the grid; give it in that order")

    def default_dims(self) -> Sequence[str]:
        """The usual names for the axes, unless one of them means another axis here."""
        usual = tuple("uvwzyx"[-self.count :])
        return self.dims if _are_transposed(self.dims, usual) else usual

    def order_along(self, dim: str) -> str:
        """How the coordinates along an axis run, in words. Mending their values keeps that."""
        known = [it for it in self._known(dim) if it.size > 1 and it.dtype.kind in "iuf"]
        if not known or np.array_equal(known[0], np.arange(known[0].size)):
            return ""
        values = known[0][np.isfinite(known[0])].astype(float)
        is_longitude = dim.lower().startswith("lon") and np.all(abs(values) <= 720)
        if is_longitude:
            values = np.unwrap(values, period=360)
        elif not self._split(dim) and np.all(values <= 0):
            # Depth may be counted in either direction.
            values = -values
        if not values.size or values[0] == values[-1]:
            return ""
        order = "ascending" if _ascends(values) else "descending"
        is_global = is_longitude and np.isfinite(known[0][0]) and np.ptp(values) >= 270
        return f"{order} with its seam near {values[0]:.0f} degrees" if is_global else order

    def conflict(self, other: Axes) -> str | None:
        """What the labels show if one index means different places on the two grids."""
        if _are_transposed(self.dims, other.dims):
            return f"have the axes {self.dims} and {other.dims}"
        for dim in self.dims:
            names = [it for it in other.dims if _is_variant(dim, it)]
            theirs = other._known(names[0] if len(names) == 1 else dim)
            if theirs and self._is_reordered(dim, theirs[0]):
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

    def _known(self, dim: str) -> list[Array]:
        """All coordinates that have been laid along an axis, with its own first. The cells and the
        faces of one of the grid's axes count as one."""
        split = self._split(dim)
        names = (dim,) if split is None else (dim, split, f"{split}_face")
        seen = (it for (ours, *_), it in self.seen.items() if ours in names and it is not None)
        return [*(self.coords[name] for name in names if name in self.coords), *seen]

    def _split(self, dim: str) -> str | None:
        """The grid's axis whose cells or faces have this name, if any."""
        return next((it for it in self.dims if dim in (it, f"{it}_face")), None)

    def _is_reordered(self, dim: str, given: Array | None) -> bool:
        """Whether these coordinates are in another order than those known along an axis."""
        if given is None or given.size < 2:
            return False
        known = [each for each in self._known(dim) if each.size > 1]
        for each in known:
            if (picks := _nearest(each, given)) is not None:
                return bool(picks)
        # Levels that share no values may be different measures, such as height and pressure.
        return bool(known and self._split(dim)) and _ascends(known[0]) != _ascends(given)

    def _find(self, dim: str, labels: Labels) -> int | None:
        """The array's axis with this name. Failing that, its only unknown one that has a name or
        coordinates which an earlier array had along `dim`."""
        if dim in labels.dims:
            return labels.dims.index(dim)
        named = (*self.dims, *self.extra_dims)
        unknown = [(axis, name) for axis, name in enumerate(labels.dims) if name not in named]
        # Names such as `dim_0` are made up for each array.
        aliases = [it for ours, it, _ in self.seen if ours == dim and "dim_" not in it]
        same = [axis for axis, name in unknown if name in aliases and self._split(dim)]
        alike = [
            axis
            for axis, name in unknown
            if _permutation(self.coords.get(dim), labels.coords.get(name)) is not None
        ]
        return next((axes[0] for axes in (alike, same) if len(axes) == 1), None)

    def _matches(self, dims: tuple[str, ...], labels: Labels) -> list[int | None]:
        """For each of `dims`, the array's axis that its labels show to be the same, if any."""
        found = [self._find(dim, labels) for dim in dims]
        found = [axis if found.count(axis) == 1 else None for axis in found]
        for at, dim in enumerate(dims):
            alike = [axis for axis, name in enumerate(labels.dims) if _is_variant(dim, name)]
            if found[at] is None and len(alike) == 1 and alike[0] not in found:
                found[at] = alike[0]
        return found

    def _order(self, dims: tuple[str, ...], labels: Labels, what: str) -> tuple[int, ...]:
        """Axes that match nothing, such as staggered ones, fill the gaps in their own order."""
        found = self._matches(dims, labels)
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

    def _pick(
        self, ours: str, theirs: str, labels: Labels, what: str, is_relabelled: bool
    ) -> Array | None:
        """The array's index of each item along the axis `ours`, unless they are in order."""
        if (given := labels.coords.get(theirs)) is None:
            return None
        is_split, own = self._split(ours) is not None, self.coords.get(ours)
        if own is not None and own.shape != given.shape:
            own = None
        # An array of any other length is refused for its shape, or has levels of its own.
        known = [it for it in self._known(ours) if abs(it.size - given.size) <= is_split]
        if not known:
            return None
        if ours == theirs and own is not None:
            picks = _permutation(own, given)
        else:
            found = (_permutation(each, given) for each in known)
            picks = next((it for it in found if it is not None), _nearest(known[0], given))
        if picks is not None:
            return np.array(picks) if picks else None
        if not is_split and (own is None or (is_relabelled and ours != theirs)):
            # No label comes from these levels, so it is enough that arrays run the same way.
            earlier = self.seen.get(
                (ours, theirs, given.size), given if is_relabelled else known[0]
            )
            if earlier is None or _ascends(earlier) == _ascends(given):
                return None
        raise BadInput(
            f"`{theirs}` of {what} runs from {given[0]} to {given[-1]}, and does not match the "
            f"grid's `{ours}`, from {known[0][0]} to {known[0][-1]}; interpolate it, or go by "
            "position with the array's .values or with read(..., align=False)"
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


def _nearest(known: Array, given: Array) -> list[int] | None:
    """Like `_permutation`, for points that may be staggered: each is less than a spacing from its
    counterpart. Either may be the faces of the other's cells, and so have one more."""
    if (exact := _permutation(known, given)) is not None:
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
    limit = 1 - _TOLERANCE if known.size == given.size else 1 + _TOLERANCE
    if not _distance(known, given[best]) < limit:
        return None
    return [] if best is in_order else best.tolist()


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
        apart = (apart + 180) % 360 - 180
    with np.errstate(all="ignore"):
        return float(np.max(np.where(apart == 0, 0, abs(apart) / spacing)))


def _by_rank(known: Array, given: Array) -> Array:
    """Where in `given` the item is that has the rank of each of `known`."""
    return np.argsort(given, kind="stable")[np.argsort(np.argsort(known, kind="stable"))]


def _permutation(known: Array | None, given: Array | None) -> list[int] | None:
    """Where in `given` each of `known` is: empty if they are in order, None if they differ."""
    if known is None or given is None or known.shape != given.shape:
        return None
    if _match(known, given):
        return []
    picks = _by_rank(known, given)
    return picks.tolist() if _match(known, given[picks]) else None


def _match(known: Array, given: Array) -> bool:
    if known.dtype.kind not in "iuf" or given.dtype.kind not in "iuf" or known.size < 2:
        return bool(np.array_equal(known, given))
    spacing = np.diff(np.sort(known.astype(np.float64))).min()
    return bool(np.allclose(known, given, rtol=0, atol=_TOLERANCE * spacing, equal_nan=True))
