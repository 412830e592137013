"""The objects and variables that the script has declared to be scratch."""

import sys
from collections.abc import Iterable
from numbers import Number
from types import FunctionType, MethodType, ModuleType
from typing import Any, TypeVar

import numpy as np

from stencil._capture import code_names
from stencil._capture.interrupts import weak_entry
from stencil._capture.introspect import root
from stencil.errors import BadInput

Thing = TypeVar("Thing")
EVERY_VARIABLE = "*"
"""Stands for the name of a variable, if a whole module is declared."""

objects: dict[int, Any] = {}
"""By id, a weak reference to each declared object, or the object if it cannot have one."""
variables: set[tuple[str, str]] = set()
"""The name of its module, and its own, for each variable that is declared by name."""

captured: set[int | str] = set()
"""The ids and names of those that a kernel has captured."""


def scratch(thing: Thing, *more: Any) -> Thing:
    """Declares things that kernels may change, because no result depends on those changes.

    Each process has its own copy of what a kernel captures, so a change reaches neither the other
    tiles nor the driver. It is therefore refused, unless the thing is declared here. Restart points
    leave such things out too, which suits a timer or a figure that the driver's loop changes.

    - An object stands for all that it holds: a work array, a cache, or a solver with its buffers.
    - A string names a variable of the calling module or function, such as a flag or a count.
    - A function stands for the outer variables that it assigns, its defaults and its attributes.
    - A module stands for its variables, and `np.random` or `random` for its global generator.

    Returns `thing`, so that `work = stencil.scratch(np.zeros(n))` and `@stencil.scratch` work.
    """
    _declare((thing, *more), sys._getframe(1).f_globals.get("__name__", ""))
    return thing


def is_declared(thing: object) -> bool:
    """Whether `thing` has been declared, or is a view of the same memory as a declared array."""
    return id(root(thing) if isinstance(thing, np.ndarray) else thing) in objects


def _declare(things: Iterable[Any], module: str) -> None:
    for thing in things:
        if thing is None or isinstance(thing, Number | np.generic):
            raise BadInput(
                f"stencil.scratch was given {thing!r}, which cannot change; give it the name of "
                'the variable, as in stencil.scratch("count"), or the object that holds it'
            )
        if isinstance(thing, str):
            variables.add((module, thing))
        elif type(thing) is tuple:
            _declare(thing, module)
        elif isinstance(thing, MethodType):
            _declare((thing.__self__, thing.__func__), module)
        else:
            if isinstance(thing, FunctionType):
                rebound = code_names.names(thing.__code__).rebound
                _declare(rebound, thing.__globals__.get("__name__", ""))
            elif isinstance(thing, ModuleType):
                variables.add((thing.__name__, EVERY_VARIABLE))
            _remember(root(thing) if isinstance(thing, np.ndarray) else thing)


def _remember(thing: object) -> None:
    key, known = id(thing), objects
    if key not in known:
        try:
            known[key] = weak_entry(known, key, thing)
        except TypeError:
            known[key] = thing
