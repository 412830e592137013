"""Forcing: a variable in files, which workers interpolate in time and from another grid."""

from __future__ import annotations

import glob
import os
from collections import Counter
from collections.abc import Iterable
from copy import copy, deepcopy
from dataclasses import dataclass, replace
from math import prod
from typing import TypeAlias, get_args

import numpy as np

from stencil import _native
from stencil._driver import venue
from stencil._driver.core import GridCore
from stencil._driver.notebook import Described
from stencil._io.axes import Axes
from stencil._io.cf import Time
from stencil._io.formats import open_variable
from stencil._io.input import Source, Target
from stencil._io.interpolation import Interpolator, Method, Packed, Regridding, Timeline
from stencil._io.layout import Layout
from stencil._io.replacements import Replacements
from stencil._io.series import Series
from stencil._io.weights import Side, Weights
from stencil._shipping.files import unobserved
from stencil.errors import BadInput
from stencil.fields import TiledField, Use
from stencil.task import WHOLE_TASK
from stencil.values import Value

FilePath: TypeAlias = str | os.PathLike[str]


@dataclass(frozen=True)
class Options:
    """What `Grid.forcing` was told."""

    variable: str
    time_units: str | None
    calendar: str | None
    file_calendar: str | None
    span: tuple[Time, Time] | None
    period: Time | None
    gap_max: Time | None
    method: Method
    weights: FilePath | None
    fill: float
    align: bool


class Forcing(Described):
    """A variable whose records lie in files. `Grid.forcing` makes one."""

    def __init__(
        self, grid: GridCore, files: FilePath | Iterable[FilePath], target: Target, options: Options
    ) -> None:
        name, layout, paths = target.name, target.layout, _paths(files)
        if np.dtype(target.dtype).kind != "f":
            raise BadInput(f"`{name}` is interpolated, so it holds floats, not {target.dtype}")
        regridding, records, axes = None, target._replace(dtype="float64"), grid._axes
        if options.weights is not None:
            weights = venue.resolve(options.weights)
            scanned = Weights.scan(weights)
            regridding, records, axes = _regridding(scanned, paths[0], records, axes, options)
        known = axes if options.align else None
        self._timeline, self._has_epoch = _timeline(paths, records, known, options)
        levels = records.dims[: -axes.count] if regridding and known else ()
        if regridding and known:
            _name_for_record(
                self._timeline.series, target, scanned[1].recorded_dims("a") or axes.dims
            )
            grid._axes.take_levels(axes, levels)
        interpolator = Interpolator(self._timeline, layout, regridding, float(options.fill))
        self._kernel = Packed(name, interpolator)
        series = self._timeline.series
        self._replacements = Replacements()
        self.times = series.times.copy()
        """The times of its records, as the numbers that `at` takes."""

        dims = target.dims or (() if regridding else series.files[0].layout.alignment.dims)
        self._field = TiledField(grid, name, target.dtype, layout, dims)
        self._field.attrs = dict(series.attrs)
        bare = replace(layout, halo=0)
        held = [TiledField(grid, f"{name}: record {nth}", float, bare, dims) for nth in (0, 1)]
        self._held = [Use(it, True, None) for it in (_tags(grid, name, bare), *held)]
        for field in (self._field, *held) if levels and not dims else ():
            # The grid's own axes may have no names yet.
            field._dims = (*[""] * len(layout.split), *levels)
        self._latest: TiledField | None = None
        grid._job._label_fields()

    def at(self, time: Value | Time, out: TiledField | None = None) -> TiledField:
        """Has the workers interpolate to `time`, and returns a field with the result at once.

        `time` is a number or a `Value` in the forcing's `time_units`, a date, or a duration.

        The result can be used until the next call. To have two times at once, give one of them an
        `out` field of floats, with the forcing's grid and shape.
        """
        own = self._field
        if out is not None and not (
            isinstance(out, TiledField)
            and (out.grid, out.shape, out.dtype.kind) == (own.grid, own.shape, "f")
            and out._layout.kinds == own._layout.kinds
        ):
            raise BadInput(f"`out` must hold floats, and have the grid and axes of `{own.name}`")
        series, what = self._timeline.series, f"the time of `{own.name}`"
        if isinstance(time, Value):
            series.clock.check_number(what)
            needed = series.files
        else:
            time = series.clock.time(time, what, self._has_epoch)
            needed = [series.locate(it)[0] for it in self._timeline.around(time)[0]]
        if self._replacements.has_new({it.path for it in needed}):
            self._kernel = copy(self._kernel)
        result = Use(own if out is None else out, True, None)
        own._job.launch(self._kernel, WHOLE_TASK, time, result, *self._held, reduce="sum")
        if out is None:
            out = self._latest = _Moment(self)
        return out

    def _facts(self) -> dict[str, object]:
        series = self._timeline.series
        facts = {"records": self.times.size, "first": series.show(0), "last": series.show(-1)}
        return {"name": self._field.name, "files": len(series.files)} | facts


class _Moment(TiledField):
    """A forcing's field as one call of `at` has left it. After the next call it is refused."""

    def __init__(self, forcing: Forcing) -> None:
        vars(self).update(vars(forcing._field))
        self._forcing = forcing

    @property
    def _handle(self) -> _native.Field:  # type: ignore[override]
        if self._forcing._latest is not self:
            raise BadInput(
                f"this result of `{self.name}`.at() has been overwritten by a later one; to keep "
                "it, declare a field for it, and call at(time, out=field)"
            )
        return self._forcing._field._handle

    # Prepared launches are looked up by their fields. So all moments share those, and the look-up
    # refuses one that has passed.
    def __hash__(self) -> int:
        return id(self._handle)

    def __eq__(self, other: object) -> bool:
        return isinstance(other, _Moment) and other._forcing is self._forcing


def _tags(grid: GridCore, name: str, like: Layout) -> TiledField:
    kinds = ("whole", *["cells"] * len(grid.shape))
    layout = Layout((2, *grid.shape), kinds, like.periodic, halo=0, has_ghosts=False)
    return TiledField(grid, f"{name}: tags", np.int64, layout)


def _paths(files: FilePath | Iterable[FilePath]) -> list[str]:
    paths = []
    for given in [files] if isinstance(files, str | os.PathLike) else files:
        # A rerun is compared by the files that it finds, whatever else their folder has gained.
        with unobserved():
            found = [each := venue.resolve(given)]
            if not os.path.exists(each):
                matches = glob.glob(os.path.normpath(given), root_dir=venue.resolve("."))
                found = sorted(map(venue.resolve, matches))
        if not found:
            raise BadInput(f"there is no forcing file {each} on {os.uname().nodename}")
        paths += found
    if not paths:
        raise BadInput("a forcing needs at least one file")
    return [*dict.fromkeys(paths)]


def _timeline(
    paths: list[str], records: Target, axes: Axes | None, options: Options
) -> tuple[Timeline, bool]:
    """Reads the files' times, and refuses any gap. Also says whether they count from one date."""
    if options.method not in get_args(Method):
        raise BadInput(f"`method` is one of {get_args(Method)}, not {options.method!r}")
    counting = options.time_units, options.calendar, options.file_calendar
    series, has_epoch = Series.scan(paths, options.variable, records, axes, *counting)
    period, gap_max = (
        None if it is None else series.clock.duration(it, f"`{option}`")
        for option, it in (("period", options.period), ("gap_max", options.gap_max))
    )
    timeline = Timeline(records.name, series, options.method, period)
    timeline.check_gaps(gap_max)
    for time in options.span or ():
        timeline.around(series.clock.time(time, "an end of `span`", has_epoch))
    return timeline, has_epoch


def _name_for_record(series: Series, field: Target, plane: tuple[str, ...]) -> None:
    """Gives the files' axes names that depend only on the declaration, since the job's record
    holds a digest of them. They have been matched by now."""
    names = field.dims or [f"axis {it}" for it in range(len(field.layout.shape))]
    dims = (*(it for axis, it in enumerate(names) if axis not in field.layout.split), *plane)
    for at, file in enumerate(series.files):
        layout = file.layout._replace(alignment=replace(file.layout.alignment, dims=dims))
        series.files[at] = file._replace(layout=layout)


def _regridding(
    scanned: tuple[Weights, Side, Side],
    first_file: str,
    field: Target,
    axes: Axes,
    options: Options,
) -> tuple[Regridding, Target, Axes]:
    """Matches a file of weights to a field. Also returns what its records must be matched to."""
    weights, source, target = scanned
    layout, count = field.layout, len(field.layout.split)
    cells = tuple(layout.shape[it] for it in layout.split)
    known = axes if options.align else None
    target_shape, alignment = target.match(cells, known, f"`{field.name}`")
    if alignment.dims and not axes.dims:
        alignment = replace(alignment, dims=target.recorded_dims("b"))
    with open_variable(first_file, options.variable) as stored:
        if not Counter(source.shape) <= Counter(stored.shape):
            tails = (stored.shape[-it:] for it in (1, 2, 3))
            tail = next((it for it in tails if prod(it) == prod(source.shape or ())), None)
            source = source.shaped_like(tail) if tail else source
        shape, labels = source.shape or stored.shape[-count:], source.labels
        source.check(shape, f"`{options.variable}` in {first_file}")
        own = Axes(len(shape), labels.dims if labels else stored.dims[-len(shape) :])
        if labels:
            own.align(labels, own.dims, source.what)
        own.is_centred = bool(labels)
        unsplit = [it for it in range(len(layout.shape)) if it not in layout.split]
        names = [field.dims[it] if field.dims else f"axis {it}" for it in unsplit]
        lengths = [layout.shape[it] for it in unsplit]
        if unsplit and known and not field.dims:
            # The levels are named as a `read` of the first file would name them.
            trial = deepcopy(own)
            trial.take_levels(axes, axes.extra_dims)
            bare = field._replace(layout=replace(layout, shape=(*shape, *lengths)))
            found = Source(first_file, options.variable, bare, trial).checked_layout(stored, 0)
            names = [*found.alignment.dims[len(shape) :]] or names
    levels = dict(zip(names, lengths, strict=True))
    own.take_levels(axes, levels)
    kinds = ("whole",) * len(levels) + ("cells",) * len(shape)
    layout = replace(layout, shape=(*levels.values(), *shape), kinds=kinds)
    records = field._replace(layout=layout, dims=(*levels, *own.dims))
    return Regridding(weights, shape, target_shape, alignment), records, own
