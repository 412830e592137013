"""Takes the functions of Numba's `vectorize` and `guvectorize` apart, and makes them again."""

import functools
import importlib
from contextlib import suppress
from typing import Any

import numpy as np

from stencil._capture.restoring import installed, with_own_globals
from stencil.errors import BadInput


def parts(function: Any, with_those_met: bool) -> tuple[Any, ...]:
    """Like `__reduce__`. One without signatures has loops for the types that it has met so far."""
    if type(function).__name__ == "GUFunc":
        state = function._reduce_states() | {"cache": False}
        body, signatures, options = map(state.pop, ("py_func", "typesigs", "targetoptions"))
        signatures = signatures if with_those_met or not state["is_dynamic"] else ()
        made = body, bare(signatures), tuple(options.items()), tuple(state.items())
        return _guvectorize, made
    dispatcher, is_fixed = function._dispatcher, function._frozen
    identity = function.identity
    identity = "reorderable" if identity is None and function.reorderable else identity
    signatures = bare(dispatcher.overloads if is_fixed or with_those_met else ())
    if dispatcher.targetoptions.get("forceobj"):
        # Its signatures are all of objects.
        as_type = installed("numba", "from_dtype")
        loops = (it[-1] + it[:-3] for it in (function.types if signatures else ()))
        signatures = tuple(tuple(as_type(np.dtype(code)) for code in it) for it in loops)
    options = tuple(dispatcher.targetoptions.items())
    return _vectorize, (dispatcher.py_func, signatures, options, identity, is_fixed)


def by_name(module: str, name: str) -> Any:
    """A bare ufunc of the user's, which has no Python function that could be sent."""
    with suppress(ImportError, AttributeError):
        if isinstance(found := installed(module, name), np.ufunc) and module != "__main__":
            return found
    raise BadInput(
        f"it uses the ufunc `{name}`, whose code cannot be sent; make that with np.vectorize, or "
        'with Numba but without target="parallel", since each task has one core'
    )


def bare(signatures: Any) -> tuple[Any, ...]:
    """Just their types. The rest depends on whether they came from Numba's cache."""
    return tuple((it.return_type, *it.args) for it in signatures)


def _vectorize(body: Any, signatures: Any, options: Any, identity: Any, is_fixed: bool) -> Any:
    kind = _module("dufunc").DUFunc if is_fixed else _lazy_kind()
    made = kind(with_own_globals(body), identity, False, dict(options))
    for result, *arguments in signatures:
        made.add(result(*arguments))
    if is_fixed:
        made.disable_compile()
    else:
        made.settled, made.met = [it.partition("->")[0] for it in made.types], set()
    return made


def _guvectorize(body: Any, signatures: Any, options: Any, state: Any) -> Any:
    typesigs = [result(*arguments) for result, *arguments in signatures]
    given = {
        "py_func": with_own_globals(body),
        "typesigs": typesigs,
        "targetoptions": dict(options),
    }
    return _module("gufunc").GUFunc._rebuild(**given, **dict(state))


def _module(name: str) -> Any:
    return importlib.import_module(f"numba.np.ufunc.{name}")


@functools.cache
def _lazy_kind() -> Any:
    base = _module("dufunc").DUFunc

    def call(self: Any, *arguments: Any, **options: Any) -> Any:
        """NumPy converts to the types of an earlier call if it can, and hosts differ in those."""
        given = arguments[: self.nin]
        kinds = tuple(
            it.dtype if getattr(it, "ndim", 0) and hasattr(it, "dtype") else None for it in given
        )
        if kinds not in self.met and not any(_converts(kinds, it) for it in self.settled):
            if any(_differ_in_width(kinds, it) for it in self.met):
                raise BadInput(
                    f"it calls `{self.__name__}` with arrays of several types, so which of them "
                    "that computes in would depend on the order of tasks; give numba.vectorize "
                    "its signatures, the narrowest first"
                )
            self.met.add(kinds)
        return base.__call__(self, *arguments, **options)

    return type("DUFunc", (base,), {"__call__": call, "__module__": base.__module__})


def _converts(first: Any, second: Any) -> bool:
    """Scalars are None, and do not count."""
    pairs = zip(first, second, strict=False)
    return all(a is None or b is None or np.can_cast(a, b) for a, b in pairs)


def _differ_in_width(first: Any, second: Any) -> bool:
    return _converts(first, second) != _converts(second, first)
