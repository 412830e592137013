"""Refuses a script that would give another meaning to the numbers that a store holds already."""

from __future__ import annotations

from pathlib import Path

import numpy as np

from stencil._io import auxiliary, cf
from stencil._io.calendars import calendar_named, count_alike
from stencil._io.contents import Contents
from stencil.errors import BadInput

_CODING = (*cf.FILL_NAMES, "scale_factor", "add_offset", "_Unsigned")
"""Readers decode the stored numbers by these attributes."""
_MEASURES = ("units", "flag_values", "flag_masks", "flag_meanings")
"""These say what the decoded ones stand for. A script may add one that was lacking."""


def check_same(root: Path, stored: Contents, given: Contents) -> None:
    """Fails unless the records in the store at `root` mean the same under the `given` metadata."""
    for name in ("time", *given.fields):
        if key := _changed(stored, given, name):
            old, new = (it.attrs[name].get(key) for it in (stored, given))
            if key in cf.FILL_NAMES:
                old, new = (cf.decode_zarr_fill_value(it, np.dtype(float)) for it in (old, new))
            raise BadInput(
                f"`{name}` has {key}={old!r} in {root}, and {new!r} would change what its earlier "
                "records mean; keep that attribute as it was, or name a new output"
            )
    for name in sorted(stored.coords.keys() & given.coords.keys()):
        dims, attrs = tuple(given.dims[name]), given.attrs[name]
        old, new = stored.coords[name], given.coords[name]
        if dims == tuple(stored.dims[name]) and auxiliary.is_reordered(name, dims, attrs, old, new):
            raise BadInput(
                f"`{name}` is in another order in {root}, so its earlier records would lie in "
                "other places; keep that order, or name a new output"
            )


def _changed(stored: Contents, given: Contents, name: str) -> str | None:
    """An attribute of this array that gives its numbers another meaning, if there is one."""
    old, new = stored.attrs[name], given.attrs[name]
    for key in (*_CODING, *(it for it in _MEASURES if it in old)):
        if key == "units":
            units = str(old[key]), str(new.get(key, ""))
            calendar, is_dated = str(old.get("calendar", "standard")), " since " in units[0]
            if not (count_alike(*units, calendar) if is_dated else cf.are_same_units(*units)):
                return key
        elif _coding(old, key) != _coding(new, key):
            return key
    if " since " in str(old.get("units")):
        names = {str(it.get("calendar", "standard")) for it in (old, new)}
        if len(names) > 1 and len({calendar_named(it, f"`{name}`") for it in names}) > 1:
            return "calendar"
    return None


def _coding(attrs: cf.Attributes, key: str) -> object:
    """An attribute's value, or None if it changes no number."""
    value = attrs.get(key)
    if key in cf.FILL_NAMES:
        value = cf.decode_zarr_fill_value(value, np.dtype(float))
    return None if value != value or value == cf.NO_PACKING.get(key) else value
