"""Refuses the calls for which plain Python would use what Numba or JAX has frozen earlier."""

from typing import Any, NamedTuple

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

    def check(self, body: Any, signature: str, statics: list[Any]) -> None:
        """Takes a function that JAX has traced, and what for."""
        has_static = self.static is None or any(it is self.static for it in statics)
        is_such = has_static and self.signature in (None, signature)
        if is_such and signature not in self.spared and body is self.function.__getstate__()["fun"]:
            raise refusal(body)


def refusal(function: Any, variable: str = "") -> BadInput:
    """The error for a change to something that `function` has frozen."""
    what, name = f"`{variable}`" if variable else "something", getattr(function, "__name__", "")
    return BadInput(
        f"{what} that the compiled function `{name}` reads from outside has "
        "changed since it was compiled, and plain Python would go on with the old value; "
        "pass it as an argument, or call Numba's recompile() or JAX's clear_cache() on the "
        "function, and then on those that call it, after each change"
    )
