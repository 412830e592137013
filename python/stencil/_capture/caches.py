"""Takes the results out of a `functools.lru_cache`, and puts them into another.

A cached result may have been changed since, or computed from variables that have. Python has no
interface for this, so the entries are found among the objects that the garbage collector sees.
"""

import functools
import gc
import itertools
from collections.abc import Callable
from contextlib import suppress
from typing import Any

Entry = tuple[tuple[Any, ...], tuple[tuple[str, Any], ...], Any]
"""The positional arguments of a call, its keyword arguments, and its result."""

_known: list[Any] = []
"""The result that the call in progress is to give, while a cache is being filled."""


def entries(function: Any) -> tuple[dict[Any, Any], list[Entry]]:
    """The dictionary in which a cached function looks up its calls, and what it holds."""
    parts, options = gc.get_referents(function), function.cache_parameters()
    # The dictionary comes after the keys and results, and before the function's own attributes.
    table = [each for each in parts if type(each) is dict and each is not vars(function)][-1]
    mark = [each for each in parts if type(each) is object][-1]
    results = table
    if options["maxsize"] is not None:
        links = itertools.groupby(parts, _is_link_type)
        runs = [[*run] for is_type, run in links if not is_type]
        results = dict(run[-2:] for run in runs[: len(table)])
    return table, [(*_call(key, mark, options["typed"]), results[key]) for key in results]


def _is_link_type(thing: object) -> bool:
    return isinstance(thing, type) and thing.__name__ == "_lru_list_elem"


def _call(key: Any, mark: object, is_typed: bool) -> tuple[Any, Any]:
    """A key holds the arguments, a mark, the keywords with their values, and perhaps the types."""
    if type(key) is not tuple:
        return (key,), ()
    at = next((at for at, each in enumerate(key) if each is mark), None)
    if at is None:
        return key[: len(key) // 2] if is_typed else key, ()
    count = (len(key) - 2 * at - 1) // 3 if is_typed else (len(key) - at - 1) // 2
    named = key[at + 1 : at + 1 + 2 * count]
    return key[:at], tuple(zip(named[::2], named[1::2], strict=True))


def restore(wrapped: Callable[..., Any], size: int | None, is_typed: bool) -> Any:
    """An empty cache, for `fill`."""

    def compute(*arguments: Any, **keywords: Any) -> Any:
        return _known.pop() if _known else wrapped(*arguments, **keywords)

    return functools.update_wrapper(functools.lru_cache(size, is_typed)(compute), wrapped)


def fill(function: Any, held: tuple[Entry, ...]) -> None:
    """Gives a cache from `restore` these entries."""
    for arguments, keywords, result in held:
        _known[:] = [result]
        # An argument that is still being loaded may not have its hash yet.
        with suppress(AttributeError):
            function(*arguments, **dict(keywords))
    _known.clear()
