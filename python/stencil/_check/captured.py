"""Lets the serial run call a kernel later than its launch, with what it captured at the launch.

The driver's own objects get their earlier contents back, since scratch may refer to them too.
"""

import array
import copy
import itertools
import operator
from collections import deque
from collections.abc import Iterator
from contextlib import contextmanager
from types import CellType, FunctionType, ModuleType
from typing import Any

import numpy as np

from stencil._capture import code_names, descriptions, introspect, scratch
from stencil._capture.descriptions import PART, Description
from stencil._capture.introspect import ABSENT
from stencil._capture.origin import is_users_file
from stencil._capture.table import Table
from stencil._lints.reach import is_handle

Place = tuple[Any, str | None]
"""An object, and the name of one of its variables; or None for all its items."""

_CONTAINERS = (dict, list, set, deque)
_BUFFERS = (np.ndarray, bytearray, array.array)


class Captured:
    """What some kernels capture now, apart from scratch."""

    def __init__(self, *kernels: Any) -> None:
        self._saved: list[tuple[Place, Any]] = []
        Table({"kernels": kernels}, self._visit)

    def _visit(self, thing: Any) -> Description:
        kind = type(thing)
        if kind is FunctionType and is_users_file(thing.__code__.co_filename):
            places = [*_outer_variables(thing)]
            held = [_read(*it) for it in places], thing.__defaults__, thing.__kwdefaults__
            found = Description(None, [((PART, 0), held)])
        elif scratch.is_declared(thing) or is_handle(kind) or introspect.is_compiled(thing):
            return Description(None)
        else:
            places, found = [*_own_places(thing)], descriptions.describe(thing)
        self._saved += [(it, _read(*it)) for it in places]
        return found

    def drop_unchanged(self) -> None:
        """Call it when the driver will change nothing more before the kernels run."""
        self._saved = [it for it in self._saved if not _are_same(it[1], _read(*it[0]))]

    @contextmanager
    def in_place(self) -> Iterator[None]:
        """Puts the saved contents back for a while."""
        later = [(place, _read(*place)) for place, _ in self._saved]
        try:
            for place, contents in self._saved:
                _write(*place, contents)
            yield
        finally:
            for place, contents in later:
                _write(*place, contents)


def _outer_variables(function: FunctionType) -> Iterator[Place]:
    space = function.__globals__
    owners = dict.fromkeys(code_names.names(function.__code__).globals, space)
    for name, owner in (owners | introspect.cells(function)).items():
        if (space.get("__name__"), name) not in scratch.variables:
            yield owner, "cell_contents" if type(owner) is CellType else name


def _own_places(thing: Any) -> Iterator[Place]:
    kind = type(thing)
    if issubclass(kind, type | ModuleType):
        return
    if kind.__dictoffset__:
        yield descriptions.namespace(thing), None
    yield from ((thing, name) for name in introspect.slots(kind))
    is_fixed = issubclass(kind, np.ndarray) and not thing.flags.writeable
    if issubclass(kind, (*_CONTAINERS, *_BUFFERS)) and not is_fixed:
        yield thing, None


def _read(owner: Any, name: str | None) -> Any:
    """A tuple of the objects in a place, or a copy of a buffer."""
    if name:
        return (introspect.read(owner, name),)
    if isinstance(owner, dict):
        return tuple(itertools.chain.from_iterable(owner.items()))
    return tuple(owner) if isinstance(owner, _CONTAINERS) else copy.copy(owner)


def _are_same(first: Any, second: Any) -> bool:
    if type(first) is tuple:
        return len(first) == len(second) and all(map(operator.is_, first, second))
    return np.asarray(first).tobytes() == np.asarray(second).tobytes()


def _write(owner: Any, name: str | None, contents: Any) -> None:
    if name and contents[0] is ABSENT:
        (operator.delitem if type(owner) is dict else delattr)(owner, name)
    elif name:
        (operator.setitem if type(owner) is dict else object.__setattr__)(owner, name, contents[0])
    elif isinstance(owner, np.ndarray):
        owner[...] = contents
    elif isinstance(owner, _BUFFERS):
        owner[:] = contents
    else:
        owner.clear()
        if isinstance(owner, dict):
            contents = dict(zip(contents[::2], contents[1::2], strict=True))
        (owner.extend if isinstance(owner, list | deque) else owner.update)(contents)
