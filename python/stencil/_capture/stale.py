"""Refuses the calls for which plain Python would use what Numba or JAX has frozen earlier."""

import sys
import weakref
from typing import Any, NamedTuple

import numpy as np

from stencil._capture import interrupts
from stencil.errors import BadInput


class Stale(NamedTuple):
    """A call for which a JAX function is out of date. Only a task knows how that is called."""

    function: Any
    signature: str | None
    """None stands for any."""
    static: Any = None
    """An object that has changed, and is among its static arguments."""
    spared: tuple[str, ...] = ()
    """The signatures for which it is up to date all the same."""
    narrowed: Any = None
    """In place of all those, an array of which the driver's JAX holds an old 32-bit copy."""

    def check(self, body: Any, signature: str, statics: list[Any]) -> None:
        """Takes a function that JAX has traced, and what for."""
        if self.narrowed is not None:
            # A trace that has read only single items holds no copy, and is right.
            if narrowed_copy(self.narrowed) is not None:
                raise BadInput(
                    "an array has changed since it was compiled into a JAX function, and plain "
                    "JAX would give its old 32-bit copy to other functions and shapes too; make a "
                    "new array for each change, or call jax.clear_caches() after it"
                )
            return
        has_static = self.static is None or any(it is self.static for it in statics)
        is_such = has_static and self.signature in (None, signature)
        if is_such and signature not in self.spared and body is self.function.__getstate__()["fun"]:
            raise refusal(body)


def narrowed_copy(array: Any) -> Any:
    """JAX's 32-bit copy of an array, if a trace holds one. It gives that to new traces too."""
    if array.dtype.kind in "iufc" and array.itemsize >= 8:
        with interrupts.IgnoringFailure(), np.errstate(all="ignore"):
            # A copy that is made only for this question is gone at once.
            copy = weakref.ref(sys.modules["jax._src.dtypes"].canonicalize_value(array))()
            if copy is not None and copy.dtype != array.dtype:
                return np.asarray(copy)
    return None


def refusal(function: Any, variable: str = "") -> BadInput:
    """The error for a change to something that `function` has frozen."""
    what, name = f"`{variable}`" if variable else "something", getattr(function, "__name__", "")
    return BadInput(
        f"{what} that the compiled function `{name}` reads from outside has "
        "changed since it was compiled, and plain Python would go on with the old value; "
        "pass it as an argument, or call Numba's recompile() or JAX's clear_cache() on the "
        "function, and then on those that call it, after each change"
    )
