"""The CF conventions, as xarray's coders apply them (`journal/cf-conventions.md`).

xarray is optional, so it is imported only for data that uses a convention.
"""

from __future__ import annotations

import re
import warnings
from collections.abc import Iterator, Mapping
from contextlib import contextmanager, suppress
from datetime import date, timedelta
from typing import Any, TypeAlias

import numpy as np
from numpy.typing import ArrayLike

from stencil.errors import BadInput
from stencil.task import Array

Attributes: TypeAlias = Mapping[str, Any]
Time: TypeAlias = ArrayLike | date | timedelta
"""A number, a date or a duration."""

FILL_NAMES = ("_FillValue", "missing_value")
LIMIT_NAMES = ("valid_min", "valid_max", "valid_range")
_TYPE_NAMES = ("_Unsigned", "dtype")
NO_PACKING = {"scale_factor": 1, "add_offset": 0}


@contextmanager
def _xarray(task: str) -> Iterator[Any]:
    """Yields xarray, and turns its errors into refusals. Its warnings would come for each tile."""
    try:
        import xarray
    except ImportError:
        raise BadInput(f"xarray is needed to {task}; install Stencil's `io` extra") from None
    try:
        with warnings.catch_warnings(action="ignore", category=xarray.SerializationWarning):
            yield xarray
    except (ArithmeticError, ImportError, LookupError, TypeError, ValueError) as error:
        raise BadInput(f"xarray cannot {task}: {error}") from None


def is_packed(attrs: Attributes) -> bool:
    """Whether the attributes tell a reader to scale or shift the items."""
    return any(np.any(attrs.get(name, usual) != usual) for name, usual in NO_PACKING.items())


def without_packed_limits(attrs: Attributes, encoding: Attributes) -> dict[str, Any]:
    """The attributes of items that xarray has decoded from this `encoding`.

    It leaves their valid range as it was. That is one of stored numbers, unless those are integers
    and it is not.
    """
    if not (is_packed(encoding) or "_Unsigned" in encoding):
        return dict(attrs)
    kinds = "iuf" if np.dtype(encoding.get("dtype", int)).kind == "f" else "iu"
    return {
        key: it
        for key, it in attrs.items()
        if key not in LIMIT_NAMES or np.asarray(it).dtype.kind not in kinds
    }


def are_same_units(first: str, second: str) -> bool:
    """Whether they differ at most as `m/s`, `m s-1` and `m s**-1` do."""
    return _powers(first) == _powers(second)


def _powers(units: str) -> list[tuple[str, int]]:
    factors = re.findall(r"(/?)\s*([^\s\d/*^.-]+|[\d.]*\d)[*^]*(-?\d+)?", units)
    return sorted((name, int(power or 1) * (-1 if over else 1)) for over, name, power in factors)


def decode_type(stored: Array, attrs: Attributes, what: str) -> Array:
    """The items in the type that they stand for. NetCDF may lack booleans and unsigned integers."""
    kept = {name: str(attrs[name]).lower() for name in _TYPE_NAMES if name in attrs}
    return _decode(stored, kept, what)[0] if kept else stored


def decode_items(stored: Array, attrs: Attributes, what: str) -> Array:
    """The items unpacked, with NaN for the missing ones. Times remain numbers."""
    items = decode_type(stored, attrs, what)
    kept = {name: attrs[name] for name in (*FILL_NAMES, *NO_PACKING) if name in attrs}
    for name in kept.keys() & FILL_NAMES:
        # CF gives a fill value the type of the items. xarray overlooks one of any other type.
        fill = np.asarray(kept[name])
        if fill.dtype.kind in "iuf" and (stored.dtype.kind == "f" or items.dtype != stored.dtype):
            kept[name] = decode_type(_rounded(fill, stored.dtype), attrs, what)
    for name in kept.keys() & NO_PACKING:
        # xarray unpacks into the type of these attributes, and integers cannot hold NaN.
        if np.asarray(kept[name]).dtype.kind in "iu":
            kept[name] = np.float64(kept[name])
    # Most files of floats name a fill value that they never use, and importing xarray is slow.
    is_plain = all(name in FILL_NAMES and _is_unused(it, items) for name, it in kept.items())
    return items if is_plain else _decode(items, kept, what)[0]


def _is_unused(fill: Any, items: Array) -> bool:
    return np.asarray(fill).dtype.kind == items.dtype.kind == "f" and not np.isin(items, fill).any()


def decode_coordinate(stored: Array, attrs: Attributes, what: str) -> tuple[Array, Attributes]:
    """A coordinate's values and remaining attributes. Times in unknown units remain numbers."""
    with suppress(BadInput):
        return _decode(stored, attrs, what, has_times=True)
    return _decode(stored, attrs, what)


def _decode(
    stored: Array, attrs: Attributes, what: str, has_times: bool = False
) -> tuple[Array, Attributes]:
    with _xarray(f"decode {what}, which has {attrs}") as xarray:
        variable = xarray.Variable([f"axis {it}" for it in range(stored.ndim)], stored, attrs)
        decoded = xarray.conventions.decode_cf_variable("items", variable, decode_times=has_times)
        return decoded.values, decoded.attrs


def decode_zarr_fill_value(value: Any, dtype: np.dtype[Any]) -> Any:
    """The number that the attribute `_FillValue` stands for. JSON has no NaN, so it may be text."""
    if not (isinstance(value, str) and dtype.kind == "f"):
        return value
    with suppress(ValueError):
        return float(value)
    with _xarray(f"decode the _FillValue {value!r}") as xarray:
        return xarray.backends.zarr.FillValueCoder.decode(value, dtype)


def encode_zarr_fill_value(value: Any) -> Any:
    """The attribute `_FillValue` for a NumPy number."""
    with _xarray("encode a _FillValue") as xarray:
        return xarray.backends.zarr.FillValueCoder.encode(value, value.dtype)


def describe_items(
    name: str, attrs: Attributes, held: np.dtype[Any], written: np.dtype[Any]
) -> dict[str, Any]:
    """Adapts the attributes of items of the type `held`, to describe the `written` ones."""
    if held.kind == "f" and is_packed(attrs):
        raise BadInput(
            f"`{name}` holds floats, but its scale_factor or add_offset would have readers unpack "
            "them. If they are unpacked already, as after read(), delete those from its attrs; "
            "otherwise declare it as integers"
        )
    adapted = dict(attrs)
    if written.kind == "f":
        adapted.pop("_Unsigned", None)
    for key in adapted.keys() & LIMIT_NAMES if held.kind == "f" else ():
        # CF gives limits the type of the stored items, so these came with packed ones.
        if (own := np.asarray(adapted[key]).dtype).kind in "iu" and own.itemsize <= 2:
            del adapted[key]
    for key in adapted.keys() & FILL_NAMES:
        try:
            given = np.asarray(decode_zarr_fill_value(attrs[key], held))
            given = given if given.dtype.kind in "biuf" else given.astype(float)
            fill = _rounded(given.reshape(()) if key == "_FillValue" else given, held)
        except (TypeError, ValueError):
            fill = None
        if fill is None or (held.kind != "f" and np.any(fill != given)):
            raise BadInput(f"`{name}` holds {held}, so its {key} cannot be {attrs[key]}")
        adapted[key] = _rounded(fill, written)[()]
    return adapted


def _rounded(values: Array, dtype: np.dtype[Any]) -> Array:
    with np.errstate(all="ignore"):
        return values.astype(dtype)


def fill_values(attrs: Attributes) -> tuple[Any, ...]:
    """The values that stand for missing items, given what `describe_items` returns."""
    return tuple(it for name in FILL_NAMES for it in np.ravel(attrs.get(name, ())).tolist())


def no_data(dtype: np.dtype[Any], fills: tuple[Any, ...] = ()) -> Any:
    """What stands for land among items of this type, which have these fill values."""
    return np.nan if dtype.kind == "f" else (*fills, 0)[0]


def is_time(values: Array) -> bool:
    """Whether these are dates or durations, of NumPy, pandas, cftime or Python."""
    first = values.flat[0] if values.size else None
    is_object = isinstance(first, date | timedelta) or hasattr(first, "calendar")
    return is_object or values.dtype.kind in "mM"


def encode_times(values: Array, what: str, **encoding: Any) -> tuple[Array, Attributes]:
    """Dates or durations as numbers, and the attributes that say what those count."""
    with _xarray(f"encode {what}") as xarray:
        variable = xarray.Variable(["time"], values, encoding=encoding)
        encoded = xarray.conventions.encode_cf_variable(variable)
        return encoded.values, encoded.attrs


def decode_date(number: float, units: str, calendar: str) -> Any:
    """The date that a number stands for, as one of NumPy's or of cftime's."""
    attrs = {"units": units, "calendar": calendar}
    return _decode(np.array([float(number)]), attrs, "a time", has_times=True)[0][0]
