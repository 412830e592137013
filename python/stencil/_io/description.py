"""Works out what an output holds, from its fields and the options of `Job.output`."""

from __future__ import annotations

from collections.abc import Mapping, Sequence
from copy import deepcopy
from dataclasses import dataclass, replace
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, DTypeLike

from stencil._io import cf
from stencil._io.axes import Assumption, Axes
from stencil._io.calendars import encode_time
from stencil._io.contents import Contents
from stencil._io.coordinates import geographic_attrs, geographic_kind, is_text
from stencil._io.labels import Coordinate, Labels, attrs_of
from stencil._io.variables import Levels, Variable
from stencil.errors import BadInput
from stencil.fields import TiledField
from stencil.task import Array, unmasked

_OUTPUT = "an output that was declared before"


@dataclass(frozen=True)
class Options:
    """What `Job.output` was told to write."""

    dims: Sequence[str] | None
    coords: Mapping[str, ArrayLike]
    attrs: Mapping[str, Mapping[str, Any]]
    dtype: DTypeLike | None
    levels: Levels | Mapping[str, Levels] | None
    is_mean: bool
    start: cf.Time | None
    """When the first mean begins, if the script says."""


def describe(
    fields: Sequence[TiledField], options: Options, is_netcdf: bool
) -> tuple[list[Variable], Contents]:
    """How each field is written, and the store's metadata and coordinates."""
    axes, coords = fields[0].grid._axes, options.coords
    dims = tuple(options.dims or axes.default_dims())
    if len(dims) != axes.count:
        raise BadInput(f"the grid has {axes.count} axes, but dims is {list(dims)}")
    if dims != axes.dims:
        axes.assume(Assumption(Labels(dims, {}), _OUTPUT, is_guide=bool(options.dims)))
    if options.dtype is not None and np.dtype(options.dtype).name not in ("float32", "float64"):
        raise BadInput(f"an output's dtype is float32 or float64, not {np.dtype(options.dtype)}")
    start = 0.0 if options.start is None else options.start
    start = encode_time(start, options.attrs.get("time", {}), "the time `start`")
    contents, variables = Contents(start if options.is_mean else None, options.attrs), []
    contents.given_start = "" if options.start is None else repr(start)
    renamed: dict[str, str] = {}
    lengths: dict[str, int] = {}
    chosen: dict[str, Array] = {}
    planes: list[tuple[str, ...]] = []
    kept: dict[str, list[int] | None] = {}
    every: dict[Axes, dict[str, Sequence[str]]] = {}
    for field in fields:
        own = field._dims_among(field.grid._axes.default_dims())
        every.setdefault(field.grid._axes, {})[field.name] = own
        names = field._dims_among(dims) if options.dims else own
        renamed |= zip(own, names, strict=True)
        planes.append(tuple(own[axis] for axis in field._layout.split))
        unsplit = [
            dim for dim, kind in zip(names, field._layout.kinds, strict=True) if kind == "whole"
        ]
        levels = options.levels
        if not isinstance(levels, Mapping):
            levels = {} if levels is None else dict.fromkeys(unsplit[:1], levels)
        is_float = field.dtype.kind == "f"
        dtype = field.dtype if is_float or not options.is_mean else np.dtype("float64")
        dtype = np.dtype(options.dtype or dtype) if dtype.kind == "f" else dtype
        variable = Variable.of(field, names, levels, dtype, is_netcdf)
        chosen |= {names[axis]: indices for axis, indices in variable.levels.items()}
        contents.levels[field.name] = cut = {
            axis: indices.tolist()
            for axis, indices in variable.levels.items()
            if not np.array_equal(indices, np.arange(field.shape[axis]))
        }
        for axis, (dim, length) in enumerate(zip(names, field.shape, strict=True)):
            if lengths.setdefault(dim, length) != length:
                raise BadInput(f"the axis `{dim}` has two lengths in this output; rename one")
            if kept.setdefault(dim, cut.get(axis)) != cut.get(axis):
                raise BadInput(
                    f"`levels` would apply to `{dim}` in only some of the fields that have that "
                    f'axis; choose axes by name, as in levels={{"{dim}": [0]}}'
                )
        contents.add(field.name, variable.description, names, field.attrs, field.dtype)
        variables.append(replace(variable, fill_values=contents.fill_values[field.name]))
    if options.levels is not None:
        asked = options.levels if isinstance(options.levels, Mapping) else chosen or ["levels"]
        if unknown := [dim for dim in asked if dim not in chosen]:
            raise BadInput(f"no field of this output has an axis of {unknown} that is not split")
    given = _add_coordinates(contents, every, renamed, lengths, chosen, coords, planes)
    _assume(fields, renamed, given)
    fields[0].grid._describe_in(contents, fields)
    if unknown := [name for name in options.attrs if name not in contents.attrs]:
        raise BadInput(
            f"there are attrs for `{unknown[0]}`, but the output holds {[*contents.arrays]}"
        )
    return variables, contents


def _assume(
    fields: Sequence[TiledField], renamed: Mapping[str, str], given: Sequence[Coordinate]
) -> None:
    """Binds the grid to the order of the coordinates that an output is given."""
    places = [it for it in given if geographic_kind(it.name, it.attrs)]
    # Each counts even if another cannot be compared. Only together may they show a transposition.
    for some in [places] * (len(places) > 1) + [[it] for it in given]:
        for field in fields:
            axes = field.grid._axes
            own = field._dims_among(axes.default_dims())
            split = [own[axis] for axis in field._layout.split]
            own = [
                it for it in own if it in split or any(renamed[it] in each.dims for each in some)
            ]
            if (labels := Labels.holding([renamed[it] for it in own], some)).every:
                # A field's axes that have no names yet will get those of its first array.
                dims = [it if field._dims or it in split else renamed[it] for it in own]
                axes.assume(Assumption(labels, _OUTPUT, tuple(dims) if axes.dims else ()))
                break


def _add_coordinates(
    contents: Contents,
    every: Mapping[Axes, Mapping[str, Sequence[str]]],
    renamed: Mapping[str, str],
    lengths: Mapping[str, int],
    levels: Mapping[str, Array],
    given: Mapping[str, ArrayLike],
    planes: Sequence[tuple[str, ...]],
) -> list[Coordinate]:
    """Adds the `given` coordinates, which it returns, and all others that the grid knows.

    `every` has the grid's axes, or a mesh's for each of its locations in the output, and with
    those the names of each field's own.
    `renamed` has the output's name for each of the fields' axes. The rest go by those names, but
    for `planes`, which has the split axes of each field.
    """
    found: dict[str, tuple[Sequence[str], Array, cf.Attributes]]
    found = {dim: ([dim], np.arange(lengths[dim]), {}) for dim in levels}
    axes, own_lengths = next(iter(every)), {own: lengths[dim] for own, dim in renamed.items()}
    suiting = (each.coordinates_of(fields, own_lengths) for each, fields in every.items())
    known = {name: it for each in suiting for name, it in each.items()}
    for own, (own_dims, values, attrs) in known.items():
        name, dims = renamed.get(own, own), [renamed[it] for it in own_dims]
        if name in contents.fields and dims == [name]:
            name += "_coordinate"
        is_free = contents.can_add(name) and (name not in lengths or dims == [name])
        if is_free and _is_writable(values):
            found[name] = dims, values, attrs
    shapes = {plane: tuple(lengths[renamed[it]] for it in plane) for plane in planes}
    for name, each in given.items():
        dims, values, attrs = [name], np.array(each), attrs_of(each)
        if values.ndim == axes.count > 1 and name not in lengths:
            plane, values = _on_plane(name, each, axes, shapes)
            dims, attrs = [renamed[it] for it in plane], geographic_attrs(name, attrs)
        if values.shape != tuple(map(lengths.get, dims)) or not _is_writable(values):
            raise BadInput(
                f"the coordinate `{name}` must be a name, a time or a number for each item along "
                f"one of {[*lengths]}, or have another name and an item for each cell or face"
            )
        found[name] = dims, values, attrs or axes.attrs.get(name, {})
    for name, (its_dims, values, attrs) in found.items():
        index = np.ix_(*(levels.get(dim, np.arange(lengths[dim])) for dim in its_dims))
        contents.add_coordinate(name, its_dims, values[index], attrs)
    return [Coordinate.holding(name, *found[name]) for name in given]


def _on_plane(
    name: str, given: ArrayLike, axes: Axes, shapes: Mapping[tuple[str, ...], tuple[int, ...]]
) -> tuple[tuple[str, ...], Array]:
    """The split axes whose `shapes` suit a coordinate, if any do, and its items in their order."""
    what = f"the coordinate `{name}`"
    values, labels = unmasked(given, what), Labels.of(given)
    for plane, shape in shapes.items():
        laid = values
        if labels and axes.dims and sorted(shape) == sorted(values.shape):
            laid = deepcopy(axes).align(labels, plane, what).take(values)
        if laid.shape == shape:
            return plane, laid
    return (), values


def _is_writable(values: Array) -> bool:
    return values.dtype.kind in "iuf" or is_text(values) or cf.is_time(values)
