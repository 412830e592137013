"""Named axes and their coordinates, by which xarray objects and files are matched to a grid."""

from __future__ import annotations

import sys
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from copy import copy
from dataclasses import dataclass, field, replace
from functools import partial
from itertools import chain, product
from typing import Any, NamedTuple

import numpy as np

from stencil._io import auxiliary, orders, own_coordinates
from stencil._io.auxiliary import Landmark
from stencil._io.coordinates import (
    are_misplaced,
    match,
)
from stencil._io.labels import Coordinate, Labels, attrs_of
from stencil._io.matching import KnownAxes, Match, are_transposed
from stencil._io.own_coordinates import Found
from stencil.errors import BadInput
from stencil.task import Array

_TABLES_MAX = 8
"""A grid keeps the labels of so many tables for each field, besides those of its latest."""


@dataclass(frozen=True, eq=False)
class Alignment(Match):
    """How to rearrange an array to suit a field."""

    def take(
        self, array: Any, box: tuple[slice, ...] = (), fixed: Sequence[tuple[int, int]] = ()
    ) -> Array:
        """Reads the part of `array` that goes to `box` of the field.

        `fixed` gives each further axis that the array has, and the index to take on it.
        """
        box += (slice(None),) * (len(self.order) - len(box))
        wanted = [
            None if pick is None else pick[s] for pick, s in zip(self.picks, box, strict=True)
        ]
        index: list[slice | int] = list(box)
        for axis, span, items in zip(self.order, box, wanted, strict=True):
            index[axis] = span if items is None else slice(int(items.min()), int(items.max()) + 1)
        for axis, at in sorted(fixed):
            index.insert(axis, at)
        part = np.asarray(array[tuple(index)]).transpose(self.order)
        for axis, items in enumerate(wanted):
            if items is not None:
                part = part.take(items - items.min(), axis)
        return part


class Assumption(NamedTuple):
    """Labels that weights or an output take a grid to have, in the grid's order.

    They give the grid no names or coordinates. But its arrays are put in their order, and whatever
    it learns later must agree with them, just as if it had known that first.
    """

    labels: Labels
    what: str
    dims: tuple[str, ...] = ()
    """The field's names for those axes, unless they are the grid's."""
    is_binding: bool = False
    """Whether the grid must lie at these places. An output's may be in any other measure."""
    is_centred: bool = False
    """Whether it must lie exactly there, and not be staggered from them."""
    is_guide: bool = True
    """Whether arrays are put in its order. Names that were only made up are no reason for that."""

    def repeats(self, other: Assumption) -> bool:
        """Whether it says nothing new, as those of outputs that a loop declares do."""
        return self[2:] == other[2:] and self.labels.equals(other.labels)


@dataclass(eq=False)
class Axes(KnownAxes):
    """What is known of a grid's axes. The first labelled array supplies what was not declared."""

    assumed: list[Assumption] = field(default_factory=list)
    partners: list[Axes] = field(default_factory=list)
    """Those of the other grids with which launches have let it exchange data by position."""
    shared_levels: set[str] = field(default_factory=set)
    """The further axes that the fields of several grids had in those launches."""
    is_centred: bool = False
    """Whether arrays must lie at its very points, and may not be staggered from them."""
    twins: Callable[[], Sequence[Axes]] = tuple
    """If it was declared with no labels, those of the job's other grids of its shape. The script
    may or may not take those for its own."""
    own: dict[str, list[Landmark]] = field(default_factory=dict)
    """By field, the coordinates of its last labelled array."""
    declared_dims: dict[str, set[str]] = field(default_factory=dict)
    """By field, the axes whose coordinates the script has given it. No array replaces those."""
    tables: dict[str, list[tuple[int, Assumption]]] = field(default_factory=dict)
    """By field, the labels of uploaded tables, each with the job's count of launches by then. They
    guide nothing, but what the grid learns later must not show them to be in another order."""
    _orders: dict[tuple[Any, ...], str] = field(default_factory=dict)

    def __getstate__(self) -> dict[str, Any]:
        # A kernel captures it if only workers see a file, and a rerun is compared by that.
        unused = {"partners", "shared_levels", "twins", "own", "declared_dims", "tables", "_orders"}
        unused |= {name for name in ("assumed", "is_centred") if not vars(self)[name]}
        return {name: it for name, it in vars(self).items() if name not in unused}

    def __setstate__(self, state: dict[str, Any]) -> None:
        vars(self).update(vars(Axes(0)) | state)

    @staticmethod
    def declared(shape: tuple[int, ...], dims: Sequence[str], coords: Mapping[str, Any]) -> Axes:
        """The axes of a grid that is declared with names."""
        if len(set(dims)) != len(dims) or len(dims) != len(shape):
            raise BadInput(f"dims needs a different name for each axis of {shape}, not {dims}")
        axes = Axes(len(shape), tuple(dims))
        axes.add_coords(dict(zip(dims, shape, strict=True)), coords)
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
            if known.shape != given.shape or not match(known, given):
                raise BadInput(f"the grid has other coordinates along `{name}`; rename that axis")
            if name not in self.attrs:
                self.attrs[name] = attrs_of(values)
                added = Coordinate.along(name, known, self.attrs[name])
                self.landmarks.append(Landmark.of(added, {name: name}, self._splits, {}, keep=True))
                self._check_agreement(f"the coordinate `{name}`")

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
        known, guided = self._extent, self._guided(labels, own_dims, what, relabelled)
        if self.is_centred:
            self._check_centred(labels, guided, what)
        if not self.dims:
            guided = replace(guided, dims=own_dims or tuple(labels.dims[it] for it in guided.order))
        self._learn(labels, guided)
        if self._extent != known:
            self._check_agreement(what)
            self._check_twins(labels, own_dims, guided, what)
        return guided

    def note_own(self, name: str, labels: Labels, laid: Match) -> None:
        """Notes the coordinates that the field `name` may have in place of the grid's."""
        names = {labels.dims[axis]: dim for dim, axis in zip(laid.dims, laid.order, strict=True)}
        turns = {dim: it for dim, it in zip(laid.dims, laid.picks, strict=True) if it is not None}
        own: list[Landmark] = []
        for each in (it for it in labels.every if len(it.dims) in (1, 2) and all(it.shape)):
            dims = {names[it] for it in each.dims}
            known = [it for it in self.landmarks if {*it.dims} == dims]
            if dims & self._splits.keys():
                known = [it for it in known if it.name == each.name and it.is_whole]
            if known and dims.isdisjoint(self.declared_dims.get(name, ())):
                read = partial(Landmark.of, each, names, self._splits, turns)
                own.append(own_coordinates.whole(read, [*known, *chain(*self.own.values())]))
        self.own[name] = [it for it in own if it.is_whole]

    def coordinates_of(
        self, fields: Mapping[str, Collection[str]], lengths: Mapping[str, int]
    ) -> Found:
        """The `coordinates` that suit some fields together. `fields` has each one's axes."""
        own = ((dims, self.own.get(name, ())) for name, dims in fields.items())
        return own_coordinates.prefer(self.coordinates(lengths), own, lengths)

    def assume(self, assumption: Assumption) -> None:
        """Fails if its labels would transpose or flip the data, and otherwise remembers them."""
        if any(map(assumption.repeats, self.assumed)):
            return
        if why := self._with_assumed()._objection(assumption):
            raise BadInput(why)
        self._add_assumption(assumption)

    def _add_assumption(self, assumption: Assumption) -> None:
        with self.undone_on_error():
            self.assumed.append(assumption)
            self._check_tables(assumption.what)

    def note_upload(self, name: str, table: Assumption | None, launches: int) -> None:
        """Notes that a field is overwritten. A table that no launch has followed is forgotten."""
        if table or name in self.tables:
            kept = [it for it in self.tables.get(name, []) if it[0] < launches]
            if table and not any(table.repeats(it) for _, it in kept):
                kept = [*kept[:_TABLES_MAX], (launches, table)]
            self.tables[name] = kept

    def objection_to_table(self, table: Assumption) -> str | None:
        """Why a table is in another order than the grid is known or assumed to be, if it is."""
        if (known := self._with_assumed()) is not self:
            # Only their coordinates can tell a table's unnamed axes apart.
            known.coords |= {dim: it[0] for dim in known.dims if (it := known._known(dim))}
        return known._objection(table) if known.dims else None

    def _check_tables(self, what: str) -> None:
        for table in (it for kept in self.tables.values() for _, it in kept):
            if why := self.objection_to_table(table):
                raise BadInput(
                    f"{what} does not match {table.what}, for which {why}, or upload that by "
                    "position with np.asarray"
                )

    def fit(self, labels: Labels, what: str, is_centred: bool) -> Alignment:
        """Matches the cells of some weights to the grid, which is then bound to their places."""
        alignment = self._guided(labels, self.dims, what, ())
        if not self.landmarks:
            self._check_twins(labels, self.dims, alignment, what)
        laid = labels.rearranged(alignment.order, alignment.picks)
        if why := self._objection(assumption := Assumption(laid, what, (), True, is_centred)):
            raise BadInput(why)
        if not any(map(assumption.repeats, self.assumed)):
            self._add_assumption(assumption)
        return alignment

    def join(self, other: Axes, levels: Collection[str]) -> None:
        """Notes that a launch takes the fields of both grids, which do not `conflict`."""
        group = dict.fromkeys([self, other, *self.partners, *other.partners])
        shared = {*levels, *self.shared_levels, *other.shared_levels}
        for each in group:
            each.shared_levels = shared
            each.partners = [it for it in group if it is not each]

    def take_levels(self, other: Axes, dims: Collection[str]) -> None:
        """Learns what another grid knows of some axes that are not split."""
        known = self._extent
        self.add_dims([*dims])
        for dim in (it for it in dims if it in other.coords and it not in self.coords):
            self.coords[dim], self.attrs[dim] = other.coords[dim], other.attrs[dim]
        self.seen |= {key: it for key, it in other.seen.items() if key[0] in dims}
        along = (it for it in other.landmarks if {*it.dims} <= {*dims})
        self.landmarks += [it for it in along if not any(map(it.is_same, self.landmarks))]
        if self._extent != known:
            self._check_agreement(f"an array along {[*dims]}")

    @property
    def _extent(self) -> tuple[int, ...]:
        """It changes whenever the grid learns something."""
        return tuple(map(len, (self.dims, self.coords, self.seen, self.landmarks, self.assumed)))

    def _guided(
        self, labels: Labels, own_dims: tuple[str, ...], what: str, relabelled: Collection[str]
    ) -> Alignment:
        """Matches an array to what is known, and to what is assumed and can be compared."""
        guide = self._with_assumed(lambda it: it.is_binding)
        alignment = guide._match(labels, own_dims, what, relabelled)
        for each in (it for it in self.assumed if it.is_guide and not it.is_binding):
            with suppress(BadInput):
                alignment = (further := guide._with(each))._match(
                    labels, own_dims, what, relabelled
                )
                guide = further
        return Alignment(**vars(alignment))

    def _with(self, assumption: Assumption) -> Axes:
        """A copy that has learnt the assumed labels. Fails if they cannot be compared."""
        axes = type(self)(**{name: copy(value) for name, value in vars(self).items()})
        labels, dims = assumption.labels, self._dims_for(assumption)
        axes._learn(labels, self._match(labels, dims, assumption.what, (), True), is_own=False)
        return axes

    def _dims_for(self, assumption: Assumption) -> tuple[str, ...]:
        named = assumption.labels.dims
        return assumption.dims or (*self.dims, *named[len(self.dims) :])

    def _with_assumed(self, counts: Callable[[Assumption], bool] = lambda it: it.is_guide) -> Axes:
        axes = self
        for each in filter(counts, self.assumed):
            with suppress(BadInput):
                axes = axes._with(each)
        return axes

    def _objection(self, assumption: Assumption) -> str | None:
        """Why the grid cannot have the assumed labels, if it cannot."""
        labels, what = assumption.labels, assumption.what
        dims = self._dims_for(assumption)
        transposed = f"the grid's axes are {dims}, so dims cannot be {labels.dims}"
        if are_transposed(labels.dims, dims):
            return transposed
        try:
            alignment = self._match(labels, dims, what, (), may_stagger=True)
            if assumption.is_centred:
                self._check_centred(labels, alignment, what)
        except BadInput as error:
            return str(error) if assumption.is_binding else None
        if alignment.is_in_order or not assumption.is_guide:
            return None
        for axis, pick in zip(alignment.order, alignment.picks, strict=True):
            if pick is not None:
                name = labels.dims[axis]
                return f"`{name}` is in another order on the grid; give it in that order"
        return transposed

    def _check_agreement(self, what: str) -> None:
        """Fails if what the grid has just learnt from `what` belies an earlier declaration."""
        self._check_tables(what)
        for each in self.assumed:
            if why := self._objection(each):
                raise BadInput(f"{what} does not match {each.what}, for which {why}")
        for why in filter(None, (self._difference(it, self.shared_levels) for it in self.partners)):
            raise BadInput(
                f"with {what}, two grids that have shared a launch would {why}; declare the grids "
                "with their dims and coords in one order"
            )

    def _check_twins(
        self, labels: Labels, own_dims: tuple[str, ...], ours: Match, what: str
    ) -> None:
        """Says if an array would be laid out otherwise on one of the `twins`. Labelled results are
        right either way, so that is not refused."""

        def moves(it: Match) -> list[Any]:
            return [*it.order, *(pick if pick is None else pick.tolist() for pick in it.picks)]

        for twin in self.twins():
            try:
                theirs = twin._match(labels, own_dims, what, ())
            except BadInput:
                continue
            if not theirs.is_in_order and moves(theirs) != moves(ours):
                return print(
                    f"{what} keeps its order, although another grid of this shape has another; to "
                    "choose one, declare the grid with its dims and coords",
                    file=sys.stderr,
                )

    def _check_centred(self, labels: Labels, alignment: Match, what: str) -> None:
        bare = Axes(self.count, self.dims)
        bare._learn(labels, alignment, keep=False)
        pairs = (self.landmarks, bare.landmarks), (bare.landmarks, self.landmarks)
        # Either side may also have nominal coordinates, or those of other points.
        if found := auxiliary.off_centre(*pairs[self.is_centred]):
            raise BadInput(
                f"the {found.kind}s of {what} lie between those of the "
                + ("weights' source" if self.is_centred else "grid's cells")
                + ", so it does not match; make the weights for these points, "
                + ("" if self.is_centred else "give a staggered field in place of the grid, ")
                + "or go by position with align=False"
            )

    def order_along(self, dim: str) -> str:
        """How the coordinates along an axis run, in words. Mending their values keeps that."""
        if (key := (dim, *self._extent)) not in self._orders:
            axes = self._with_assumed()
            known = self._known(dim) or axes._known(dim)
            self._orders[key] = orders.describe(dim, self._splits.get(dim), known, axes.landmarks)
        return self._orders[key]

    def conflict(self, other: Axes, levels: Collection[str]) -> str | None:
        """What the labels show if one index means different places on the two grids, or on these
        further axes of their fields."""
        shared = {*levels, *self.shared_levels, *other.shared_levels}
        pairs = product([self, *self.partners], [other, *other.partners])
        return next(filter(None, (one._difference(two, shared) for one, two in pairs)), None)

    def match_levels(self, dims: Sequence[str], levels: Labels, what: str) -> Alignment | None:
        """How to rearrange another grid's `levels` to suit these further axes, unless they are in
        order or in another measure."""
        split = self.dims or tuple(f"(dim_{it})" for it in range(self.count))
        labels = levels._replace(dims=(*split, *levels.dims))
        with suppress(BadInput):
            found = self._guided(labels, own := self.dims and (*split, *dims), what, ())
            self.assume(Assumption(labels.rearranged(found.order, found.picks), what, own))
            order = tuple(it - self.count for it in found.order[self.count :])
            return None if found.is_in_order else Alignment((), order, found.picks[self.count :])
        for dim, theirs in zip(dims, levels.dims, strict=False):
            known, given = self._known(dim), levels.coords.get(theirs)
            if known and given is not None and are_misplaced(known[0], given):
                raise BadInput(
                    f"`{theirs}` of {what} is {given.tolist()}, and does not match the order of "
                    f"the target's `{dim}`, {known[0].tolist()}; give both the same coordinates"
                )
        return None

    def _difference(self, other: Axes, levels: Collection[str]) -> str | None:
        if other is self:
            return None
        ours, theirs = self._with_assumed(), other._with_assumed()
        for dim in sorted({*levels} - ours._splits.keys()):
            if ours._is_reordered(dim, next(iter(theirs._known(dim)), None)):
                return f"have `{dim}` in different orders"
        return ours._known_difference(theirs)
