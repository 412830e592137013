"""Matches arrays to a grid by auxiliary coordinates, such as `nav_lat(y, x)` or `name(tracer)`.

Two coordinates are compared if they have one name, or if both are latitudes or both longitudes.
"""

from __future__ import annotations

from collections.abc import Callable, Collection, Mapping, Sequence
from functools import partial
from itertools import product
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
_STAGGERED_CELLS_MAX, _CENTRED_CELLS_MAX = 0.75, 0.1
"""How far points typically lie from their counterparts, if they may be staggered, and if not."""
_OPPOSITE_CELLS_MIN = 0.6
"""Points that are staggered by half a cell on each axis never lie so far apart."""
_STRAY_SHARES_MAX = {"latitude": 0.03, "longitude": 0.2}
"""The share of points that may lie over a cell away. Longitudes change abruptly near a pole."""
_BLANKS = 0, -1
"""Some models write these, or a huge number, in place of the coordinates of land."""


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

    @property
    def is_numeric(self) -> bool:
        return self.values.dtype.kind in "iuf"

    def line(self, axis: str) -> Array:
        """Its values along one axis, in the middle of any other."""
        lengths = zip(self.axes, self.values.shape, strict=True)
        index = tuple(slice(None) if it == axis else length // 2 for it, length in lengths)
        return np.asarray(self.values[index], float)

    def samples(self, axes: Sequence[str]) -> Array:
        """Its samples, arranged to broadcast along `axes`."""
        values = self.values[np.ix_(*map(_sampled, self.values.shape))].astype(float)
        values = values.transpose([self.axes.index(it) for it in axes if it in self.axes])
        return np.expand_dims(values, [at for at, it in enumerate(axes) if it not in self.axes])


def orient(
    known: Sequence[Landmark],
    given: Sequence[Coordinate],
    names: Mapping[str, str],
    split: Mapping[str, str],
    picks: Picks,
    settled: Collection[str],
    what: str,
) -> None:
    """Adds to `picks` what puts the `given` coordinates in the order of the `known` ones.
    The order along the `settled` axes is decided already."""
    given = [it for it in given if len(it.dims) in (1, 2) and all(it.shape)]
    is_radians = partial(_is_radians, others=[*known, *given])
    given = [_in_degrees(it) if is_radians(it) else it for it in given]
    known = [it._replace(values=np.degrees(it.values)) if is_radians(it) else it for it in known]
    _undo_roll(known, given, names, split, picks, settled)
    curved = {coordinates.geographic_kind(it.name, it.attrs) for it in given if len(it.dims) == 2}
    # The second pass refuses coordinates that call for different orders.
    for is_checking in (False, True):
        has_turned = False
        for each in given:
            laid = Landmark.of(each, names, split, picks, keep=False)
            earlier = _counterpart(known, laid)
            if earlier is None:
                continue
            # The coordinates of a curvilinear grid's own axes are only nominal.
            is_nominal = (not laid.is_auxiliary and laid.kind in curved) or any(
                not it.is_auxiliary and it.axes[0] in map(split.get, settled)
                for it in (earlier, laid)
            )
            if (turns := _turns(earlier, laid, is_nominal)) == {}:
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
    if "longitude" not in curved:
        for each in (it for it in given if it.dims == (it.name,) and names[it.name] in settled):
            _join_plane(known, Landmark.of(each, names, split, picks, keep=True), picks)
    for each in (it for it in given if {*map(names.get, it.dims)} <= {*split}):
        _check_side(known, partial(Landmark.of, each, names, split, keep=False), picks, what)


def _join_plane(known: Sequence[Landmark], line: Landmark, picks: Picks) -> None:
    """Faces may be taken for either the eastern or the western ones. So this moves a line of
    longitudes by a cell, if it has no known points otherwise, and then has those of a plane."""
    if line.kind != "longitude" or not line.is_numeric or line.values.size < 3:
        return
    (dim,), (axis,) = line.dims, line.axes
    alike = (it for it in known if it.kind == "longitude" and it.is_whole and it.is_numeric)
    theirs = [(it, it.line(axis)) for it in alike if axis in it.axes]
    tolerance = coordinates.TOLERANCE * _cell_size(line)
    for shift in 0, 1, -1:
        moved = np.roll(line.values, shift)
        for it, places in (it for it in theirs if it[1].shape == moved.shape):
            if abs(coordinates.within_half_a_turn(moved - places)).max() < tolerance:
                if shift and len(it.axes) == 2:
                    picks[dim] = np.roll(picks.get(dim, np.arange(moved.size)), shift)
                return


def _check_side(
    known: Sequence[Landmark], lay: Callable[[Picks], Landmark], picks: Picks, what: str
) -> None:
    """Fails if the `picks` put some known points a cell away from where the grid has them.

    Eastern and western faces each lie beside the centres, so it takes every pair to show that.
    """
    laid = lay(picks)
    for earlier in (it for it in known if _is_comparable(it, laid)):
        if (apart := _apart(earlier, laid)) > _OPPOSITE_CELLS_MIN * _cell_size(earlier):
            for (dim, length), shift in product(zip(laid.dims, laid.shape, strict=True), (1, -1)):
                moved = picks | {dim: np.roll(picks.get(dim, np.arange(length)), shift)}
                if _apart(earlier, lay(moved)) < apart / 10:
                    raise BadInput(
                        f"`{laid.name}` of {what} does not match the grid's `{earlier.name}`: it "
                        "has those points a whole cell away, as on the opposite faces; shift the "
                        "array, or go by position with its .values or with read(..., align=False)"
                    )


def _is_comparable(one: Landmark, two: Landmark) -> bool:
    """Whether the two measure the same thing, at as many points."""
    lengths = dict(zip(one.axes, one.shape, strict=True))
    are_own = one.axes == two.axes and not (one.is_auxiliary or two.is_auxiliary)
    fits = two.shape == tuple(map(lengths.get, two.axes, two.shape))
    is_alike = are_own or (one.kind is not None and one.kind == two.kind)
    return is_alike and fits and one.is_numeric and two.is_numeric


def _apart(earlier: Landmark, laid: Landmark) -> float:
    """How far the points of two coordinates typically lie from each other."""
    axes = [*dict.fromkeys(laid.axes + earlier.axes)]
    return _typical(laid.samples(axes) - earlier.samples(axes), laid.kind)


def _is_radians(it: Coordinate | Landmark, others: Sequence[Coordinate | Landmark]) -> bool:
    """Places without units are read like their counterparts, if they are about as large."""
    kind = coordinates.geographic_kind(it.name, it.attrs)
    if kind is None or "units" in it.attrs:
        return bool(kind) and str(it.attrs["units"]).lower() in ("rad", "radian", "radians")
    alike = (each for each in others if coordinates.geographic_kind(each.name, each.attrs) == kind)
    # A radian has 57 degrees, and this factor lies between that and 1.
    return any(_is_radians(each, ()) and _size(it) <= 8 * _size(each) for each in alike)


def _size(it: Coordinate | Landmark) -> float:
    indices = tuple(np.unique(_sampled(length)) for length in it.shape)
    return _typical(it.values if isinstance(it, Landmark) else it.read(indices), None)


def _in_degrees(it: Coordinate) -> Coordinate:
    return it._replace(read=lambda at: np.degrees(it.read(at)))


def _undo_roll(
    known: Sequence[Landmark],
    given: Sequence[Coordinate],
    names: Mapping[str, str],
    split: Mapping[str, str],
    picks: Picks,
    settled: Collection[str],
) -> None:
    """Adds to `picks` what moves the seam of the given longitudes to that of the known ones, if
    either has two axes. `orient` then checks the result."""
    for each in given:
        if coordinates.geographic_kind(each.name, each.attrs) != "longitude":
            continue
        earlier = _counterpart(known, laid := Landmark.of(each, names, split, picks, keep=False))
        if not earlier or len(earlier.axes + laid.axes) < 3 or _turns(earlier, laid) is not None:
            continue
        laid = Landmark.of(each, names, split, picks, keep=True)
        for dim, axis in zip(laid.dims, laid.axes, strict=True):
            is_free = dim not in (*settled, *picks) and axis in earlier.axes
            if is_free and earlier.is_whole and laid.is_whole and direction(earlier, axis):
                ours, theirs = earlier.line(axis), laid.line(axis)
                start = np.argmin(abs(coordinates.within_half_a_turn(theirs - ours[0])))
                way = direction(earlier, axis) * direction(laid, axis)
                if way and ours.size == theirs.size and _ends_may_meet(theirs, _cell_size(laid)):
                    first = _exact_start([earlier, *known], axis, theirs, int(start))
                    picks[dim] = (first + way * np.arange(ours.size)) % ours.size


def _ends_may_meet(line: Array, cell: float) -> bool:
    """A roll joins the ends of some longitudes. Those of a periodic axis may repeat two columns."""
    ends = np.where(np.isin(line, _BLANKS) | (abs(line) > 720), np.nan, line)[[0, -1]]
    return _typical(np.diff(ends), "longitude") <= 3.5 * cell


def _exact_start(known: Sequence[Landmark], axis: str, longitudes: Array, nearest: int) -> int:
    """Two of the `longitudes` may be equally near to a staggered first point. So this prefers one
    beside the `nearest` that lies at the very first point of any known ones."""
    near = (nearest + np.array([0, -1, 1])) % longitudes.size
    for it in known:
        if it.kind == "longitude" and it.is_whole and it.is_numeric and axis in it.axes:
            line = it.line(axis)
            apart = abs(coordinates.within_half_a_turn(longitudes[near] - line[0]))
            if line.size == longitudes.size and apart.min() < _CENTRED_CELLS_MAX * _cell_size(it):
                return int(near[apart.argmin()])
    return nearest


def direction(landmark: Landmark, axis: str) -> int:
    """1 if a coordinate mostly grows along this axis, -1 if it falls, and 0 if it varies more
    along its other one, or in no one way."""
    steps = _steps(landmark, landmark.axes.index(axis))
    steps = steps[np.isfinite(steps)]
    if not steps.size or 2 * np.median(abs(steps)) < _cell_size(landmark):
        return 0
    way = np.mean(np.sign(steps))
    return int(np.sign(way)) if abs(way) > 0.7 else 0


def off_centre(known: Sequence[Landmark], given: Sequence[Landmark]) -> Landmark | None:
    """A given latitude or longitude that lies only beside the known ones, if there is one."""

    def lies_on(earlier: Landmark, each: Landmark) -> bool:
        return not _apart(earlier, each) > _CENTRED_CELLS_MAX * _cell_size(earlier) > 0

    for each in (it for it in given if it.kind):
        lengths = dict(zip(each.axes, each.shape, strict=True))
        alike = [
            it
            for it in known
            if it.kind == each.kind or (it.axes == each.axes and not it.is_auxiliary)
            if it.shape == tuple(map(lengths.get, it.axes, it.shape)) and it.is_numeric
        ]
        if alike and not any(lies_on(it, each) for it in alike):
            return each
    return None


def lies_at(places: Landmark, others: Array) -> bool:
    """Whether latitudes or longitudes are these `others`, but for blanks, and not staggered."""
    error = _typical(places.values - others, places.kind)
    return error <= _CENTRED_CELLS_MAX * _cell_size(places)


def is_reordered(name: str, dims: Sequence[str], attrs: Attributes, old: Array, new: Array) -> bool:
    """Whether the `new` items of a coordinate are its `old` ones in another order."""
    if len(dims) not in (1, 2) or not new.size or old.shape != new.shape:
        return False
    same = dict(zip(dims, dims, strict=True))
    both = (Coordinate.holding(name, dims, it, attrs) for it in (old, new))
    earlier, laid = (Landmark.of(it, same, same, {}, keep=True) for it in both)
    if len(dims) == 1 and not (earlier.is_numeric and direction(earlier, dims[0])):
        # Mending the scattered places of a mesh may change their ranks.
        return bool(coordinates.permutation(old, new))
    rolls: Picks = {}
    _undo_roll([earlier], [Coordinate.holding(name, dims, new, attrs)], same, same, rolls, ())
    rolled = Landmark.of(Coordinate.holding(name, dims, new, attrs), same, same, rolls, keep=False)
    return bool(_turns(earlier, laid) or (rolls and _turns(earlier, rolled) is not None))


def disagree(ours: Sequence[Landmark], theirs: Sequence[Landmark]) -> str | None:
    """The name of a coordinate that is in different orders on two grids, if there is one."""
    pairs = ((_counterpart(ours, it), it) for it in theirs)
    return next((it.name for earlier, it in pairs if earlier and _turns(earlier, it)), None)


def _counterpart(known: Sequence[Landmark], given: Landmark) -> Landmark | None:
    """`Axes` itself compares the coordinates that are not auxiliary with each other."""
    others = [it for it in known if it.is_auxiliary or given.is_auxiliary]
    alike = [it for it in others if given.kind and it.kind == given.kind]
    alike.sort(key=lambda it: -len(it.axes))
    return next(iter([it for it in others if it.is_same(given)] or alike), None)


def _turns(known: Landmark, given: Landmark, is_nominal: bool = False) -> Picks | None:
    """What puts `given` in the order of `known`, or None if they are different places or names."""
    lengths = dict(zip(known.axes, known.shape, strict=True))
    if any(abs(lengths.get(it, n) - n) > 1 for it, n in zip(given.axes, given.shape, strict=True)):
        return {}
    if len(known.axes) + len(given.axes) > 2:
        return _flips(known, given, is_nominal) if known.is_numeric and given.is_numeric else {}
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


def _flips(known: Landmark, given: Landmark, is_nominal: bool) -> Picks | None:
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
    apart = np.flip(theirs, choices[best]) - ours
    is_far = errors[best] > _STAGGERED_CELLS_MAX * cell
    if given.kind:
        planes = ((known, ours), (given, np.flip(theirs, choices[best])))
        for items in (items for it, items in planes if len(it.axes) == 2):
            apart = np.where(np.isin(items, _BLANKS) | (abs(items) > 720), np.nan, apart)
        # Two grids may share most of their points, as a tripolar one does with a regular one.
        widest = sum(_widest(_steps(known, axis)) for axis in range(len(known.axes)))
        strays = _sizes(apart, given.kind) > widest
        is_far = is_far or strays.sum() > _STRAY_SHARES_MAX[given.kind] * apart.size
    if is_far and cell > 0 and not is_nominal:
        return None
    return {given.dims[axis]: np.arange(given.shape[axis])[::-1] for axis in choices[best]}


def _cell_size(landmark: Landmark) -> float:
    """How much a coordinate typically changes across a cell, summed over its axes."""
    return sum(_typical(_steps(landmark, axis), None) for axis in range(len(landmark.axes)))


def _steps(landmark: Landmark, axis: int) -> Array:
    """How much a coordinate grows across a cell along one of its axes, between its samples."""
    indices, distinct = np.unique(_sampled(landmark.shape[axis]), return_index=True)
    steps = np.diff(np.moveaxis(landmark.samples(landmark.axes), axis, -1)[..., distinct])
    steps = coordinates.within_half_a_turn(steps) if landmark.kind == "longitude" else steps
    return np.asarray(steps / np.diff(indices))


def _widest(steps: Array) -> float:
    """The greatest size of some steps, but for the few that may lead to a blank."""
    return float(np.quantile(sizes, 0.95)) if (sizes := _sizes(steps, None)).size else 0.0


def _sizes(differences: Array, kind: str | None) -> Array:
    finite = differences[np.isfinite(differences)]
    return abs(coordinates.within_half_a_turn(finite) if kind == "longitude" else finite)


def _typical(differences: Array, kind: str | None) -> float:
    """Their median size, which ignores the blanks that some models leave in coordinates on land."""
    return float(np.median(sizes)) if (sizes := _sizes(differences, kind)).size else 0.0


def _sampled(length: int) -> Array:
    return np.linspace(0, length - 1, _SAMPLES).round().astype(int)
