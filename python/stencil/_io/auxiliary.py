"""Matches arrays to a grid by auxiliary coordinates, such as `nav_lat(y, x)` or `name(tracer)`.

Two coordinates are compared if they have one name, or if both are latitudes or both longitudes.
"""

from __future__ import annotations

from collections.abc import Collection, Mapping, Sequence
from math import prod
from typing import NamedTuple, TypeAlias

import numpy as np

from stencil._io import coordinates
from stencil._io.cf import Attributes
from stencil._io.labels import Coordinate
from stencil.errors import BadInput
from stencil.task import Array

Picks: TypeAlias = dict[str, Array]
"""By the name of a field's axis, the array's index of each item. Axes in order are left out."""

_SAMPLES = 16
"""A coordinate with two axes is compared at so many indices along each. With an even number, those
lie symmetrically, so reversing the samples gives the samples of the reversed coordinate."""
_KEPT_ITEMS_MAX = 1 << 24
_STAGGERED_CELLS_MAX = 0.75


class Landmark(NamedTuple):
    """A coordinate that has been laid on a grid, in the grid's order."""

    name: str
    dims: tuple[str, ...]
    """The field's names for its axes."""
    axes: tuple[str, ...]
    """The same, with the faces of a grid's axis named like its cells."""
    shape: tuple[int, ...]
    values: Array
    attrs: Attributes
    kind: str | None
    """Latitude or longitude, if it is one of those."""
    is_auxiliary: bool
    is_whole: bool
    """Whether `values` has all its items, or only the samples."""

    @staticmethod
    def of(
        given: Coordinate,
        names: Mapping[str, str],
        split: Mapping[str, str],
        picks: Picks,
        keep: bool,
    ) -> Landmark:
        """Reads a coordinate. With `keep`, latitudes and longitudes are read whole, for outputs.

        `names` has the field's name for each of the array's axes, and `split` has the grid's axis
        for each of those that is split.
        """
        dims = tuple(names[it] for it in given.dims)
        is_horizontal = all(dim in split for dim in dims)
        kind = coordinates.geographic_kind(given.name, given.attrs) if is_horizontal else None
        is_whole = len(dims) == 1 or bool(keep and kind and prod(given.shape) <= _KEPT_ITEMS_MAX)
        wanted = [picks.get(it, np.arange(n)) for it, n in zip(dims, given.shape, strict=True)]
        wanted = wanted if is_whole else [it[_sampled(it.size)] for it in wanted]
        distinct, places = zip(*map(np.unique_inverse, wanted), strict=True)
        values, axes = (
            given.read(distinct)[np.ix_(*places)],
            tuple(split.get(it, it) for it in dims),
        )
        is_auxiliary = given.dims != (given.name,)
        return Landmark(
            given.name, dims, axes, given.shape, values, given.attrs, kind, is_auxiliary, is_whole
        )

    def is_same(self, other: Landmark) -> bool:
        """Whether the two have one name and lie along the same axes."""
        return self.name == other.name and {*self.axes} == {*other.axes}

    def samples(self, axes: Sequence[str]) -> Array:
        """Its samples, arranged to broadcast along `axes`."""
        values = self.values[np.ix_(*map(_sampled, self.values.shape))].astype(float)
        values = values.transpose([self.axes.index(it) for it in axes if it in self.axes])
        return np.expand_dims(values, [at for at, it in enumerate(axes) if it not in self.axes])


def orient(
    known: list[Landmark],
    given: Sequence[Coordinate],
    names: Mapping[str, str],
    split: Mapping[str, str],
    picks: Picks,
    settled: Collection[str],
    what: str,
) -> None:
    """Adds to `picks` what puts the `given` coordinates in the order of the `known` ones, and adds
    the new ones to those. The order along the `settled` axes is decided already."""
    given = [it for it in given if len(it.dims) in (1, 2) and all(it.shape)]
    # The second pass refuses coordinates that call for different orders.
    for is_checking in (False, True):
        has_turned = False
        for each in given:
            laid = Landmark.of(each, names, split, picks, keep=False)
            earlier = _counterpart(known, laid)
            if earlier is None or (turns := _turns(earlier, laid)) == {}:
                continue
            # Degrees under another name may measure something else, such as the size of a cell.
            if turns is None and laid.name != earlier.name and {*laid.dims} <= {*settled}:
                continue
            if turns is None or is_checking or turns.keys() & {*settled, *picks}:
                raise BadInput(
                    f"the coordinate `{laid.name}` of {what} does not match the grid's "
                    f"`{earlier.name}`; reorder or interpolate the array, or go by position with "
                    "its .values or with read(..., align=False)"
                )
            picks |= turns
            has_turned = True
        if not has_turned:
            break
    for each in given:
        dims = {names[it] for it in each.dims}
        if not any(it.name == each.name and {*it.dims} == dims for it in known):
            known.append(Landmark.of(each, names, split, picks, keep=True))


def disagree(ours: Sequence[Landmark], theirs: Sequence[Landmark]) -> str | None:
    """The name of a coordinate that is in different orders on two grids, if there is one."""
    pairs = ((_counterpart(ours, it), it) for it in theirs)
    return next((it.name for earlier, it in pairs if earlier and _turns(earlier, it)), None)


def _counterpart(known: Sequence[Landmark], given: Landmark) -> Landmark | None:
    """`Axes` itself compares the coordinates that are not auxiliary with each other."""
    others = [it for it in known if it.is_auxiliary or given.is_auxiliary]
    alike = [it for it in others if given.kind and it.kind == given.kind]
    return next(iter([it for it in others if it.is_same(given)] or alike), None)


def _turns(known: Landmark, given: Landmark) -> Picks | None:
    """What puts `given` in the order of `known`, or None if they are different places or names."""
    lengths = dict(zip(known.axes, known.shape, strict=True))
    if any(abs(lengths.get(it, n) - n) > 1 for it, n in zip(given.axes, given.shape, strict=True)):
        return {}
    if len(known.axes) + len(given.axes) > 2:
        is_numeric = {known.values.dtype.kind, given.values.dtype.kind} <= set("iuf")
        return _flips(known, given) if is_numeric else {}
    if known.axes != given.axes:
        return None
    if given.kind:
        found = coordinates.nearest(known.values, given.values, given.kind == "longitude")
    else:
        found = coordinates.permutation(known.values, given.values)
    if found is None:
        is_named = coordinates.is_text(given.values) and known.shape == given.shape
        return None if given.kind or is_named else {}
    return {given.dims[0]: np.array(found)} if found else {}


def _flips(known: Landmark, given: Landmark) -> Picks | None:
    """`_turns` for coordinates of which one has two axes. Their points may be staggered."""
    axes = [*dict.fromkeys(given.axes + known.axes)]
    ours, theirs = known.samples(axes), given.samples(axes)
    choices = [(), (0,), (1,), (0, 1)][: 2 * len(given.axes)]
    errors = [_typical(np.flip(theirs, it) - ours, given.kind) for it in choices]
    # A coordinate that hardly varies along an axis does not tell which way that runs.
    best = next(at for at, error in enumerate(errors) if error <= 2 * min(errors))
    cell = _cell_size(known)
    if not given.kind and errors[best] > coordinates.TOLERANCE * cell:
        return {}
    # The coordinates of a curvilinear grid's own axes are only nominal.
    is_exact = known.is_auxiliary and given.is_auxiliary
    if is_exact and errors[best] > _STAGGERED_CELLS_MAX * cell > 0:
        return None
    return {given.dims[axis]: np.arange(given.shape[axis])[::-1] for axis in choices[best]}


def _cell_size(landmark: Landmark) -> float:
    """How much a coordinate typically changes across a cell, summed over its axes."""
    samples, size = landmark.samples(landmark.axes), 0.0
    for axis, length in enumerate(landmark.shape):
        _, distinct = np.unique(_sampled(length), return_index=True)
        step = _typical(np.diff(samples.take(distinct, axis), axis=axis), landmark.kind)
        size += step * (distinct.size - 1) / max(length - 1, 1)
    return size


def _typical(differences: Array, kind: str | None) -> float:
    """Their median size, which ignores the blanks that some models leave in coordinates on land."""
    finite = differences[np.isfinite(differences)]
    finite = coordinates.within_half_a_turn(finite) if kind == "longitude" else finite
    return float(np.median(abs(finite))) if finite.size else 0.0


def _sampled(length: int) -> Array:
    return np.linspace(0, length - 1, _SAMPLES).round().astype(int)
