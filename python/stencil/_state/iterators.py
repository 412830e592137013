"""Saves a state's iterators so that each goes on through its own collection, from its own place."""

import gc
from collections import deque
from collections.abc import Callable, Container, Iterable
from typing import Any

from stencil._state.describing import may_change
from stencil._state.ties import Pathless

_MODULES = ("builtins", "collections", "_collections", "array")


def is_built_in(thing: Any) -> bool:
    """Whether it is one of Python's own iterators. Others reach a collection through these."""
    return type(thing).__module__ in _MODULES and hasattr(type(thing), "__next__")


class Iterators:
    """Those of one restart point. Objects with the `refilled` ids are restored in place."""

    def __init__(self, refilled: Container[int]) -> None:
        self._refilled = refilled
        self.positions: list[tuple[Any, int]] = []
        """What `reposition` takes. Pickle it after all else."""
        self.detached: list[Any] = []
        """The collections that their iterators will no longer follow."""

    def reduce(self, iterator: Any, protocol: int) -> Any:
        """What a pickler's `reducer_override` returns for it."""
        _, arguments, *state = reduced = iterator.__reduce_ex__(protocol)
        if state and type(state[0]) is int and may_change(arguments[0]):
            self.positions.append((iterator, state[0]))
        else:
            kept = {id(it) for it in arguments if id(it) not in self._refilled}
            held = (it for it in gc.get_referents(iterator) if isinstance(it, dict | set | deque))
            self.detached += (it for it in held if id(it) not in kept)
        return reduced

    def check(self, is_shared: Callable[[Any], bool]) -> None:
        """Refuses to detach an iterator from a collection that anything else could change."""
        for it in filter(is_shared, self.detached):
            raise Pathless(f"a {type(it).__name__} with an iterator over it")


def reposition(positions: Iterable[tuple[Any, int]]) -> None:
    """Call it once collections are whole. Until then, a position is cut short to their length."""
    for iterator, position in positions:
        iterator.__setstate__(position)
