"""Carries what Numba's `register_jitable` and `overload` have registered for a function."""

import importlib
import sys
from collections import defaultdict
from typing import Any

_TEMPLATES = "numba.core.typing.templates"
_by_function: defaultdict[int, list[Any]] = defaultdict(list)
_indexed = 0
"""How much of Numba's registry, which only grows, is in `_by_function`."""


def of(function: Any) -> tuple[Any, ...]:
    """Its implementations, each with its options."""
    global _indexed
    registry = getattr(sys.modules.get(_TEMPLATES), "builtin_registry", None)
    for value, kind in getattr(registry, "globals", ())[_indexed:]:
        _indexed += 1
        _by_function[id(value)] += getattr(kind, "templates", ())
    found = (it for it in _by_function.get(id(function), ()) if hasattr(it, "_overload_func"))
    return tuple(map(_parts, found))


def numba_type(function: Any, overloads: tuple[Any, ...]) -> Any:
    """What Numba takes `function` for, if it has this as an attribute.

    In the registry, it would keep each snapshot alive for ever.
    """
    make = importlib.import_module(_TEMPLATES).make_overload_template
    templates = [make(function, body, dict(options), *rest) for body, options, *rest in overloads]
    return importlib.import_module("numba.core.types").Function(templates)


def _parts(template: Any) -> tuple[Any, ...]:
    options = tuple(template._jit_options.items())
    rest = template._strict, template._inline.value, template.prefer_literal
    return template._overload_func, options, *rest
