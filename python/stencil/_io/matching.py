"""Compares the labels of an array with what is known of a grid's axes."""

from __future__ import annotations

from collections.abc import Collection, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from typing import Any

import numpy as np

from stencil._io import auxiliary
from stencil._io.auxiliary import Landmark
from stencil._io.cf import Attributes
from stencil._io.coordinates import (
    as_depths,
    ascends,
    geographic_kind,
    is_text,
    nearest,
    permutation,
    runs_down,
    tiles_by_longitude,
)
from stencil._io.labels import OF_A_NEIGHBOUR, Coordinate, Labels
from stencil.errors import BadInput
from stencil.task import Array


@dataclass(frozen=True, eq=False)
class Match:
    """Where an array has each of a field's axes and items."""

    dims: tuple[str, ...]
    """The names of the field's axes."""
    order: tuple[int, ...]
    """For each of them, the array's axis."""
    picks: tuple[Array | None, ...]
    """For each of them, the array's index of each item, unless they are in order."""

    @property
    def is_in_order(self) -> bool:
        """Whether it leaves an array as it is."""
        return self.order == tuple(sorted(self.order)) and all(it is None for it in self.picks)


@dataclass(eq=False)
class KnownAxes:
    """The names and coordinates that have been laid on a grid. It is the base of `Axes`."""

    count: int
    dims: tuple[str, ...] = ()
    extra_dims: list[str] = field(default_factory=list)
    """The names of its fields' further axes, in order of appearance."""
    coords: dict[str, Array] = field(default_factory=dict)
    attrs: dict[str, Mapping[str, Any]] = field(default_factory=dict)
    """Those of the coordinates."""
    seen: dict[tuple[str, str, int], Array | None] = field(default_factory=dict)
    """The coordinates of the first array that was laid along an axis, in the grid's order, by the
    axis's name, the array's name for it, and its length. They may be those of staggered points, so
    they label nothing, but later arrays must agree with them."""
    landmarks: list[Landmark] = field(default_factory=list)
    """The first coordinate of each name that was laid along any axes, auxiliary ones included."""

    def _match(
        self,
        labels: Labels,
        own_dims: tuple[str, ...],
        what: str,
        relabelled: Collection[str],
        may_stagger: bool = False,
    ) -> Match:
        """Compares labels with what is known, and learns nothing. All matching comes here.

        With `may_stagger`, names bind nothing: a coordinate may lie beside its namesake.
        """
        if len(labels.dims) < self.count or (own_dims and len(own_dims) != len(labels.dims)):
            raise BadInput(f"{what} has the axes {labels.dims}, which do not suit its shape")
        dims = own_dims or self._first_dims(labels)
        order = self._order(dims, labels, what)
        attempt = partial(self._arrange, labels, dims, what, relabelled, may_stagger)
        if (
            swapped := self._swapped(dims, labels, order, () if may_stagger else labels.dims)
        ) is None:
            return attempt(order)
        tried = [it for it in (order, swapped) if self._has_lengths(dims, labels, it)] or [order]
        with suppress(BadInput):
            return attempt(tried[0])
        return attempt(tried[-1])

    def _swapped(
        self, dims: tuple[str, ...], labels: Labels, order: tuple[int, ...], named: Collection[str]
    ) -> tuple[int, ...] | None:
        """The other order, if places can tell which axis is which, and neither is `named`."""
        free = [at for at, dim in enumerate(dims) if dim in self._splits and dim not in named]
        ours = {it.kind for it in self.landmarks if it.kind}
        theirs = {geographic_kind(it.name, it.attrs) for it in labels.every} - {None}
        if not len(free) == len(ours) == len(theirs) == 2:
            return None
        other = dict(zip(free, reversed(free), strict=True))
        return tuple(order[other.get(at, at)] for at in range(len(order)))

    def _has_lengths(self, dims: tuple[str, ...], labels: Labels, order: tuple[int, ...]) -> bool:
        """Whether an array's coordinates, in this order, are about as long as the known ones."""
        ours = {at: n for it in self.landmarks for at, n in zip(it.axes, it.shape, strict=True)}
        theirs = {at: n for it in labels.every for at, n in zip(it.dims, it.shape, strict=True)}
        pairs = zip(map(self._splits.get, dims), (labels.dims[it] for it in order), strict=True)
        return all(abs(ours[a] - theirs[b]) <= 1 for a, b in pairs if a in ours and b in theirs)

    def _arrange(
        self,
        labels: Labels,
        dims: tuple[str, ...],
        what: str,
        relabelled: Collection[str],
        may_stagger: bool,
        order: tuple[int, ...],
    ) -> Match:
        """Finds the order of the items along each axis, given that of the axes."""
        pairs = [(dim, labels.dims[axis]) for dim, axis in zip(dims, order, strict=True)]
        found = {
            it[0]: self._pick(*it, labels, what, it[0] in relabelled, may_stagger) for it in pairs
        }
        turns = {dim: pick for dim, pick in found.items() if pick is not None}
        settled = [ours for ours, theirs in pairs if theirs in labels.coords and self._known(ours)]
        names = {theirs: ours for ours, theirs in pairs}
        auxiliary.orient(self.landmarks, labels.every, names, self._splits, turns, settled, what)
        return Match(dims, order, tuple(map(turns.get, dims)))

    def _learn(
        self, labels: Labels, alignment: Match, is_own: bool = True, keep: bool = True
    ) -> None:
        """Notes the labels of an array. Unless they are its `own`, they only serve to compare."""
        dims, picks = alignment.dims, alignment.picks
        pairs = [(dim, labels.dims[axis]) for dim, axis in zip(dims, alignment.order, strict=True)]
        self.dims = self.dims or dims[: self.count]
        names = {theirs: ours for ours, theirs in pairs}
        turns = {dim: pick for dim, pick in zip(dims, picks, strict=True) if pick is not None}
        for each in (it for it in labels.every if len(it.dims) in (1, 2) and all(it.shape)):
            laid = {names[it] for it in each.dims}
            if not any(it.name == each.name and {*it.dims} == laid for it in self.landmarks):
                self.landmarks.append(Landmark.of(each, names, self._splits, turns, keep))
        self.add_dims(dims)
        for (ours, theirs), pick in zip(pairs, picks, strict=True):
            if (given := labels.coords.get(theirs)) is None:
                self.seen.setdefault((ours, theirs, 0), None)
                continue
            given = given.copy() if pick is None else given[pick]
            self.seen.setdefault((ours, theirs, given.size), given)
            if ours == theirs and is_own:
                self.coords.setdefault(ours, given)
                self.attrs.setdefault(ours, labels.attrs.get(ours, {}))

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
            given, known = labels.coords.get(labels.dims[order[axis]]), self._known(dim)
            is_round = given is not None and known and self._is_longitude(dim)
            if is_round and (picks := tiles_by_longitude(known[0], given)) is not None:
                array = array.take(picks, axis)
            elif self._is_reordered(dim, given):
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

    def default_dims(self) -> Sequence[str]:
        """The names of the axes, or the usual ones if they have none."""
        return self.dims or tuple("uvwzyx"[-self.count :])

    def coordinates(
        self, lengths: Mapping[str, int]
    ) -> dict[str, tuple[tuple[str, ...], Array, Attributes]]:
        """By name, the axes, values and attributes of the coordinates that suit a field.

        If an axis has no coordinates of its own name, those of the first array that was laid along
        it are given under that array's name for them.
        """
        found: dict[str, tuple[tuple[str, ...], Array, Attributes]] = {
            dim: ((dim,), self.coords[dim], self.attrs[dim])
            for dim, length in lengths.items()
            if np.shape(self.coords.get(dim, ())) == (length,) and length
        }
        labelled = {*found}
        for it in (it for it in self.landmarks if not it.name.endswith(OF_A_NEIGHBOUR)):
            fits = it.is_whole and it.shape == tuple(map(lengths.get, it.dims))
            if fits and it.name not in lengths and (it.is_auxiliary or it.dims[0] not in labelled):
                found.setdefault(it.name, (it.dims, it.values, it.attrs))
                labelled.update(() if it.is_auxiliary else it.dims)
        return found

    def labels_along(self, dims: Sequence[str]) -> Labels:
        """Those of some further axes."""
        whole = (it for it in self.landmarks if it.is_whole)
        return Labels.holding(
            dims, (Coordinate.holding(it.name, it.dims, it.values, it.attrs) for it in whole)
        )

    def _known_difference(self, other: KnownAxes) -> str | None:
        if are_transposed(self.dims, other.dims):
            return f"have the axes {self.dims} and {other.dims}"
        for dim in self.dims:
            names = [it for it in other.dims if _is_variant(dim, it)]
            theirs = other._known(names[0] if len(names) == 1 else dim)
            if theirs and self._is_reordered(dim, theirs[0]):
                return f"have `{dim}` in different orders"
        if name := auxiliary.disagree(self.landmarks, other.landmarks):
            return f"have `{name}` in different orders"
        return None

    def _first_dims(self, labels: Labels) -> tuple[str, ...]:
        """Names the axes of a field that is given its first labelled array."""
        if not self.dims:
            return labels.dims
        taken = self._matches(self.dims, labels)
        rest = [dim for axis, dim in enumerate(labels.dims) if axis not in taken]
        placed = {
            dim for it in labels.every if geographic_kind(it.name, it.attrs) for dim in it.dims
        }
        strangers = [dim for dim in rest if dim not in self.extra_dims]
        if None in taken:
            strangers.sort(key=lambda dim: dim not in placed)
        extra = [dim for dim in self.extra_dims if dim in rest] + strangers[taken.count(None) :]
        return (*self.dims, *extra)[: len(labels.dims)]

    def _known(self, dim: str) -> list[Array]:
        """All coordinates that have been laid along an axis, with its own first. The cells and the
        faces of one of the grid's axes count as one."""
        split = self._splits.get(dim)
        names = (dim,) if split is None else (dim, split, f"{split}_face")
        seen = (it for (ours, *_), it in self.seen.items() if ours in names and it is not None)
        return [*(self.coords[name] for name in names if name in self.coords), *seen]

    @property
    def _splits(self) -> dict[str, str]:
        """The grid's axes, by the names of their cells and of their faces."""
        return {f"{it}_face": it for it in self.dims} | {it: it for it in self.dims}

    def _along(self, dim: str) -> list[Landmark]:
        """The coordinates that were laid along only this axis."""
        return [it for it in self.landmarks if it.axes == (self._splits.get(dim, dim),)]

    def _kind(self, dim: str) -> str | None:
        """Latitude or longitude, if an axis has the one and not the other."""
        kinds = {geographic_kind(dim, {}), *(it.kind for it in self._along(dim))} - {None}
        return kinds.pop() if len(kinds) == 1 else None

    def _is_longitude(self, dim: str) -> bool:
        kinds = [it.kind for it in self._along(dim) if not it.is_auxiliary]
        return "longitude" in (geographic_kind(dim, {}), *kinds)

    def _is_reordered(self, dim: str, given: Array | None) -> bool:
        """Whether these coordinates are in another order than those known along an axis."""
        if given is None or given.size < 2:
            return False
        known = [each for each in self._known(dim) if each.size > 1]
        for each in known:
            if (picks := nearest(each, given, self._is_longitude(dim))) is not None:
                return bool(picks)
        # Levels that share no values may be different measures, such as height and pressure.
        return bool(known and dim in self._splits) and ascends(known[0]) != ascends(given)

    def _find(self, dim: str, labels: Labels) -> int | None:
        """The array's axis with this name. Failing that, its only unknown one that has a name or
        coordinates which an earlier array had along `dim`."""
        if dim in labels.dims:
            return labels.dims.index(dim)
        named = (*self.dims, *self.extra_dims)
        unknown = [(axis, name) for axis, name in enumerate(labels.dims) if name not in named]
        # Names such as `dim_0` are made up for each array.
        aliases = [it for ours, it, _ in self.seen if ours == dim and "dim_" not in it]
        same = [axis for axis, name in unknown if name in aliases and dim in self._splits]
        alike = [
            axis
            for axis, name in unknown
            if permutation(self.coords.get(dim), labels.coords.get(name)) is not None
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
        lines = [it for it in labels.every if len(it.dims) == 1] if None in found else []
        for at, dim in enumerate(dims):
            if found[at] is None and dim in self._splits and (kind := self._kind(dim)):
                named = {it.dims[0] for it in lines if geographic_kind(it.name, it.attrs) == kind}
                if len(named) == 1 and (axis := labels.dims.index(min(named))) not in found:
                    found[at] = axis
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
        self,
        ours: str,
        theirs: str,
        labels: Labels,
        what: str,
        is_relabelled: bool,
        may_stagger: bool,
    ) -> Array | None:
        """The array's index of each item along the axis `ours`, unless they are in order."""
        if (given := labels.coords.get(theirs)) is None:
            return None
        is_split, own = ours in self._splits, self.coords.get(ours)
        if own is not None and own.shape != given.shape:
            own = None
        # An array of any other length is refused for its shape, or has levels of its own.
        known = [it for it in self._known(ours) if abs(it.size - given.size) <= is_split]
        if not known:
            return None
        attrs = labels.attrs.get(theirs, {})
        is_longitude = self._is_longitude(ours)
        # Levels may be counted upwards or downwards from the surface.
        measure = np.asarray if is_split else as_depths
        namesake = self.seen.get((ours, theirs, given.size))
        if ours == theirs and own is not None and not may_stagger:
            picks = permutation(own, given, is_longitude)
        elif is_split and namesake is not None and not may_stagger:
            # It may be staggered from an earlier array of its name, but not a whole cell away.
            if (picks := permutation(known[0], given, is_longitude)) is None:
                picks = nearest(namesake, given, is_longitude)
                laid = given[picks] if picks else given
                if nearest(known[0], laid, is_longitude) != []:
                    picks = None
        else:
            found = (permutation(measure(each), measure(given)) for each in known)
            picks = next((it for it in found if it is not None), None)
            if picks is None:
                picks = nearest(measure(known[0]), measure(given), is_longitude)
        if picks is not None:
            return np.array(picks) if picks else None
        # Each field is labelled with its own levels, so they need only run the same way.
        may_differ = not is_split and (own is None or (is_relabelled and ours != theirs))
        first = given if is_relabelled else known[0]
        if may_differ and self._runs_alike(ours, given, attrs, namesake, first):
            return None
        raise BadInput(
            f"`{theirs}` of {what} runs from {given[0]} to {given[-1]}, and does not match the "
            f"grid's `{ours}`, from {known[0][0]} to {known[0][-1]}"
            + ", even with turns of 360 degrees"
            * is_longitude
            + "; reorder or interpolate it, or go by position with the array's .values or with "
            "read(..., align=False)"
        )

    def _runs_alike(
        self, dim: str, given: Array, attrs: Attributes, namesake: Array | None, first: Array
    ) -> bool:
        """Whether levels that share no values with the known ones run the same way.

        Height and pressure grow in opposite directions, so what they measure outranks their values.
        """
        if namesake is None:
            known = (runs_down(it.values, it.attrs) for it in self._along(dim))
            ours, theirs = (
                next((it for it in known if it is not None), None),
                runs_down(given, attrs),
            )
            if ours is not None and theirs is not None:
                return ours == theirs
        earlier = first if namesake is None else namesake
        if is_text(earlier) or is_text(given):
            return earlier is given
        return ascends(as_depths(earlier)) == ascends(as_depths(given))


def are_transposed(first: Sequence[str], second: Sequence[str]) -> bool:
    """Whether a name stands for different axes in the two."""
    return any(dim in second and second.index(dim) != axis for axis, dim in enumerate(first))


def _is_variant(first: str, second: str) -> bool:
    """Whether two names are like `lat` and `Latitude`, or `x` and `x_u`."""
    short, long = sorted((first.lower(), second.lower()), key=len)
    return long.startswith(short) and (len(short) > 1 or len(long) <= 2 or long[1] == "_")
