"""The objects of xarray, which change as they are read: they load data, and fill their indexes."""

from typing import Any


def is_variable(thing: Any) -> bool:
    """Whether `thing` is a variable of xarray."""
    return type(thing).__module__ == "xarray.core.variable" and hasattr(type(thing), "dims")


def is_read_on_demand(thing: Any) -> bool:
    """Whether `thing` is a variable of xarray that will keep what it reads from its file."""
    return is_variable(thing) and not thing._in_memory


def source(variable: Any) -> Any:
    """What a variable takes its items from. Reading it, or writing to it, replaces that."""
    found = variable._data
    while type(found).__name__ in ("MemoryCachedArray", "CopyOnWriteArray"):
        found = found.array
    return found


def fill_defaults(thing: Any) -> None:
    """Has xarray make the empty dictionaries that it would otherwise make when they are first read.

    `thing` then pickles alike before and after that.
    """
    _ = thing.attrs, thing.encoding


def contents(thing: Any) -> Any:
    """What a dataset, a data array or a variable holds, without its caches; or else None."""
    match type(thing).__module__:
        case "xarray.core.dataset":
            return dict(thing.variables), thing.attrs
        case "xarray.core.dataarray":
            return thing.name, thing.variable, dict(thing.coords.variables)
        case "xarray.core.variable":
            return thing.dims, thing.attrs, None if is_read_on_demand(thing) else thing.data
    return None
