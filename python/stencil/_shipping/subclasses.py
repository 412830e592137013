"""Takes apart instances of subclasses that their own way of pickling would change."""

from collections import Counter, OrderedDict, defaultdict
from collections.abc import Callable, Collection
from datetime import date, datetime, timedelta
from decimal import Decimal
from fractions import Fraction
from types import FunctionType
from typing import Any

import numpy as np

from stencil._capture import introspect, restoring
from stencil._capture.guards import Guards
from stencil._capture.origin import is_users_class

_BASES = (
    *(OrderedDict, defaultdict, dict, list, set, frozenset, tuple, np.float64, int, float, complex),
    *(str, bytes, datetime, date, timedelta, Decimal, Fraction),
)
_CALLED_BY_PICKLE = ("__new__", "__init__", "__setitem__", "items", "__iter__", "append", "extend")
_OWN_PICKLING = ("__reduce__", "__reduce_ex__", "__getstate__", "__setstate__")


def reducer(kind: type) -> Callable[[Any], Any] | None:
    """For a user's subclass of a built-in type, a way to pickle that calls none of its methods.

    Those may convert what they are given, as from degrees to radians.
    """
    if not issubclass(kind, _BASES):
        return None
    # A library's class in between, such as a time of pandas, may hold more than its base does.
    added = set(kind.__mro__) - {Counter, *_base(kind).__mro__}
    if any(name in vars(it) for it in added for name in _OWN_PICKLING):
        return None
    own = [vars(it) for it in added if is_users_class(it)]
    methods = (it.get(name) for it in own for name in _CALLED_BY_PICKLE)
    bodies = (getattr(it, "__func__", it) for it in methods)
    # Python itself writes the methods of a named tuple.
    if any(type(it) is FunctionType and it.__code__.co_filename != "<string>" for it in bodies):
        return by_its_base
    return None


def by_its_base(thing: Any) -> Any:
    """Pickles `thing` as a value of its built-in base, and its attributes."""
    base = _base(type(thing))
    # A dictionary may serve as its own attributes.
    is_own_scope = introspect.read(thing, "__dict__") is thing
    members = {"__dict__": thing} if is_own_scope else introspect.attributes(thing)
    items: list[Any] = []
    value: Any = ()
    if isinstance(thing, defaultdict):
        members["default_factory"] = thing.default_factory
    if isinstance(thing, dict | list):
        items = [*(list.__iter__(thing) if isinstance(thing, list) else base.items(thing))]
    elif isinstance(thing, set | frozenset):
        # Their order must be the same in every run.
        value = (frozenset(base.__iter__(thing)),)
        items = [*value]
    elif hasattr(base, "__getnewargs__"):
        value = base.__getnewargs__(thing)
    else:
        value = base.__reduce_ex__(thing, 5)[1]
    made, state = (type(thing), base, *value), (base, items, tuple(members.items()))
    return restoring.derived, made, state, None, None, restoring.fill_derived


def _base(kind: type) -> Any:
    return next(it for it in _BASES if issubclass(kind, it))


def is_view_of(array: Any, roots: Collection[int]) -> bool:
    """Whether the items of an array, or its mask, lie in an array that has one of these ids."""
    parts = array, getattr(array, "_mask", None)
    return any(id(introspect.root(it)) in roots for it in parts if isinstance(it, np.ndarray))


def as_view(array: Any, guards: Guards) -> Any:
    """Pickles an array of a subclass as a view of a plain one. NumPy would copy its items."""
    guards.layout(array)
    guards.items(attributes := getattr(array, "__dict__", {}))
    made, state = (np.ndarray.view(array, np.ndarray), type(array)), tuple(attributes.items())
    return np.ndarray.view, made, state, None, None, restoring.fill_instance
