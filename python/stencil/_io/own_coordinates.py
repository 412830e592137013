"""The coordinates with which each field was read, where those may differ from its grid's.

Fields may lie on other levels than the grid's first array, or at staggered points of its name.
Such a field must not be labelled with the grid's.
"""

from __future__ import annotations

from collections.abc import Callable, Collection, Iterable, Mapping
from typing import TypeAlias

from stencil._io.auxiliary import Landmark, lies_at
from stencil._io.cf import Attributes
from stencil._io.coordinates import as_depths, match
from stencil.task import Array

Found: TypeAlias = dict[str, tuple[tuple[str, ...], Array, Attributes]]
"""By name, the axes, values and attributes of coordinates."""


def whole(read: Callable[[bool], Landmark], earlier: Iterable[Landmark]) -> Landmark:
    """A coordinate with all its items. A plane is not read again if its samples are known."""
    if (sampled := read(False)).is_whole:
        return sampled
    for it in earlier:
        is_alike = (it.name, it.dims, it.shape) == (sampled.name, sampled.dims, sampled.shape)
        if is_alike and match(it.samples(it.axes), sampled.samples(it.axes)):
            return it
    return read(True)


def prefer(
    found: Found,
    fields: Iterable[tuple[Collection[str], Iterable[Landmark]]],
    lengths: Mapping[str, int],
) -> Found:
    """The grid's coordinates, less those that some fields' own belie, and with those instead.

    Each field is given as its axes and its own coordinates. Where it has none, it has the grid's.
    """
    kept, own, needed = dict(found), list[Landmark](), set[str]()
    for dims, its in fields:
        own += (fitting := [it for it in its if it.shape == tuple(map(lengths.get, it.dims))])
        replaced = {name for it in fitting for name in _rivals(it, found, lengths)}
        needed |= {name for name, it in found.items() if {*it[0]} <= {*dims}} - replaced
    for each in own:
        rivals = _rivals(each, found, lengths)
        if any(_is_same(each, found[name][1]) for name in rivals):
            continue
        namesakes = (it for it in own if it.name == each.name)
        is_disputed = each.name in needed or not all(_is_same(each, it.values) for it in namesakes)
        if is_disputed and each.kind:
            # Staggered points that share an output are labelled like the grid's, which lie beside.
            continue
        for name in {*rivals} - needed:
            if not any(it.dims == each.dims and _is_same(it, found[name][1]) for it in own):
                kept.pop(name, None)
        if is_disputed:
            kept.pop(each.name, None)
        elif rivals or (each.dims == (each.name,) and not each.kind):
            kept[each.name] = each.dims, each.values, each.attrs
    return kept


def _rivals(own: Landmark, found: Found, dims: Collection[str]) -> list[str]:
    """The grid's coordinates that claim to say the same. Levels may have any name."""
    along = [name for name, (its_dims, _, _) in found.items() if its_dims == own.dims]
    if own.name in along or own.is_auxiliary or own.kind:
        return [name for name in along if name == own.name]
    return [name for name in along if name in dims][:1] or along[:1]


def _is_same(own: Landmark, values: Array) -> bool:
    if own.values.shape != values.shape:
        return False
    if own.kind and own.is_numeric:
        return lies_at(own, values)
    return match(as_depths(values), as_depths(own.values))
