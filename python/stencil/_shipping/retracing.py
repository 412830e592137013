"""Compares what JAX traced in the driver with what it would trace now."""

import importlib
from collections.abc import Iterator
from contextlib import suppress
from typing import Any

import numpy as np

from stencil._driver import compilers


def outdated(function: Any) -> list[str]:
    """The signatures whose traces differ. If a release lacks what is read here, there are none."""
    found, state = [], function.__getstate__()
    body = state["fun"]
    with suppress(Exception):
        trace = importlib.import_module("jax._src.interpreters.partial_eval").trace_to_jaxpr
        context = importlib.import_module("jax._src.config").trace_context()
        for owner, then, arguments, options in trace.cache_keys():
            if owner() is body and then == context:
                # The cache knows `body` by its identity.
                both = body, lambda *given, **named: body(*given, **named)
                old, new = (trace(it, *arguments, **options)[0] for it in both)
                if [*_steps(old)] != [*_steps(new)]:
                    where = state["static_argnums"], state["static_argnames"]
                    statics = compilers.statics_of(*where, *arguments[0].unflatten())
                    found.append(compilers.signature_of(arguments[0].vals, statics))
    return found


def has_old_copy(things: list[Any]) -> bool:
    """Whether JAX has narrowed an array among these that has changed since.

    For as long as a trace holds that copy, JAX gives it to new traces too.
    """
    for array in (it for it in things if type(it) is np.ndarray and it.dtype.kind in "iufc"):
        with suppress(Exception), np.errstate(all="ignore"):
            copy = np.asarray(importlib.import_module("jax._src.dtypes").canonicalize_value(array))
            if copy.dtype != array.dtype and copy.tobytes() != array.astype(copy.dtype).tobytes():
                return True
    return False


def _steps(part: Any) -> Iterator[Any]:
    """The operations and numbers in a part of a trace. Its text has addresses and settings too."""
    kind = type(part).__name__
    parts: Any = ()
    if kind == "ClosedJaxpr":
        parts = part.jaxpr, part.consts
    elif kind == "Jaxpr":
        parts = part.eqns, part.outvars
    elif kind == "JaxprEqn":
        yield part.primitive.name
        parts = part.invars, [it for key, it in part.params.items() if key != "np_printoptions"]
    elif kind == "Literal":
        parts = (part.val,)
    elif isinstance(part, list | tuple):
        parts = part
    elif isinstance(part, int | float | complex):
        yield repr(part)
    elif isinstance(part, np.ndarray | np.generic) or kind in ("ArrayImpl", "TypedNdArray"):
        yield np.asarray(part).tobytes()
    for each in parts:
        yield from _steps(each)
