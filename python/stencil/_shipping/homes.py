"""Finds where an installed package keeps an object, so that a host can find its own copy there."""

import functools
import itertools
import sys
from collections import defaultdict, deque
from collections.abc import Collection, Iterable, Iterator
from types import CellType, FunctionType, MethodType
from typing import Any

from stencil._capture import introspect, settings
from stencil._capture.settings import Path, Step

_DEPTH_MAX = 5
_ITEMS_MAX = 1000
_HOMES_MAX = 8
_HOLDERS: dict[type, tuple[str, ...]] = {
    FunctionType: ("__defaults__", "__kwdefaults__", "__closure__"),
    CellType: ("cell_contents",),
    MethodType: ("__self__",),
    functools.partial: ("func", "args", "keywords"),
}


def find(
    modules: Iterable[str], wanted: set[int], avoided: Collection[Path]
) -> dict[int, list[Path]]:
    """By id, the paths from `modules` to the `wanted` objects that do not pass an `avoided` one."""
    found, seen = defaultdict[int, list[Path]](list), set()
    queue: deque[tuple[Path, Any]] = deque(
        ((module, (name,)), value)
        for module in sorted(modules)
        for name, value in [*vars(sys.modules[module]).items()]
        if not name.startswith("__")
    )
    while queue:
        path, thing = queue.popleft()
        if path in avoided:
            continue
        if id(thing) in wanted and len(found[id(thing)]) < _HOMES_MAX:
            found[id(thing)].append(path)
        if id(thing) not in seen and len(path[1]) < _DEPTH_MAX:
            seen.add(id(thing))
            parts = itertools.islice(_parts(thing), _ITEMS_MAX)
            queue += (((path[0], (*path[1], step)), it) for step, it in parts)
    return found


def defaults(function: FunctionType) -> Iterator[tuple[tuple[Step, ...], Any]]:
    """The defaults of a function's parameters, each with the steps to it from its module."""
    for name in "__defaults__", "__kwdefaults__":
        for step, value in _parts(getattr(function, name)):
            yield (*function.__qualname__.split("."), name, step), value


def _parts(thing: Any) -> Iterator[tuple[Step, Any]]:
    kind = type(thing)
    if kind is dict:
        yield from (((key,), it) for key, it in [*thing.items()] if type(key) in (str, int))
    elif kind is list or kind is tuple:
        yield from (((at,), it) for at, it in enumerate(thing))
    elif kind in _HOLDERS:
        yield from ((name, introspect.read(thing, name)) for name in _HOLDERS[kind])
    elif issubclass(kind, type):
        if str(thing.__module__).partition(".")[0] not in settings.KNOWN_PACKAGES:
            yield from [*vars(thing).items()]
    elif kind.__module__ != "builtins" and settings.is_record(thing):
        yield from introspect.attributes(thing).items()
