"""The numbers and tuples whose identity a kernel can tell.

Any other is sent by value wherever it is met, since which equal ones are one object is an accident.
"""

import gc
import io
import itertools
import math
import pickle
import sys
from collections.abc import Callable, Collection, Iterable, Iterator
from functools import lru_cache
from types import CodeType, ModuleType, NoneType
from typing import Any

import numpy as np

from stencil._capture import code_names
from stencil._capture.origin import is_importable, is_users

Homes = dict[int | str, tuple[Any, ...]]
"""By the id of an object, the installed module that holds it and its name there, or nothing.

The parts of a captured tuple also have the indices that lead to them. A string is its own key,
since all equal ones are one object in a snapshot.
"""

CONSTANTS: Homes = {
    id(getattr(it, name)): (it.__name__, name) for it in (math, np) for name in ("nan", "inf")
}
"""Libraries test for these with `is`, and a NaN is `in` a list only if it is the same object."""
_NUMBERS = (int, float, complex)
_KINDS = (*_NUMBERS, tuple, frozenset)
_ANY = "<any variable>"


def compared(
    codes: Collection[CodeType], variables: list[tuple[str, Any]], met: Iterable[Any]
) -> Homes:
    """Those among the values of `variables`, and in their modules, that `codes` may give `is`.

    `met` has all that the kernel captures.
    """
    names = frozenset[str]().union(*map(_operands, codes))
    if any(name in names for code in codes for name in code.co_cellvars):
        names |= {_ANY}
    shared = _shared_items(value for _, value in variables) if _ANY in names else ()
    found: Homes = dict.fromkeys(shared, ())
    modules: dict[ModuleType, None] = {}
    for name, value in variables:
        is_nan = type(value) is float and math.isnan(value)
        if is_nan or ((name in names or _ANY in names) and _can_be_copied(value)):
            found.setdefault(id(value), ())
        elif names and type(value) is ModuleType and not is_users(value):
            modules[value] = None
    named = names.union(*(code.co_names for code in codes)) if _ANY in names else frozenset()
    # One that the script has made itself is sent, since hosts could not import it.
    installed = [it for it in modules if it.__name__ in sys.modules]
    held = {*found, *CONSTANTS}.union(*(_constants(it, named, lambda _: True) for it in installed))
    for module in installed:
        found |= _constants(module, named, lambda it: _is_fixed(it, held))
        found |= _constants(module, names, lambda _: True)
    tuples = {id(it): it for it in met if type(it) is tuple} if named and installed else {}
    for module in installed:
        for key, home in _constants(module, named, lambda it: id(it) in tuples).items():
            parts = () if found.get(key) else _parts(tuples[int(key)], ())
            for part, indices in parts:
                found[part] = found.get(part) or (*home, indices)
    return found


def news(found: Homes, known: Homes) -> Homes:
    """What `found` adds. A name is a better home than indices, and those are better than none."""

    def rank(home: tuple[Any, ...] | None) -> int:
        return -1 if home is None else (0, 3, 2).index(len(home))

    return {key: home for key, home in found.items() if rank(home) > rank(known.get(key))}


def _parts(thing: Any, indices: tuple[int, ...]) -> Iterator[tuple[int | str, tuple[int, ...]]]:
    """The keys of a tuple, and of what would be copied within it, each with its indices."""
    if type(thing) is str:
        yield thing, indices
    elif _can_be_copied(thing) and type(thing) is not frozenset:
        yield id(thing), indices
        for at, item in enumerate(thing) if type(thing) is tuple else ():
            yield from _parts(item, (*indices, at))


def _is_fixed(value: Any, held: Collection[int | str]) -> bool:
    """Whether a host can tell exactly that its own number or tuple will do, and lose nothing.

    Its own tuple would not have those items in it whose ids are `held`, nor the strings that
    the kernel has captured.
    """
    if type(value) is tuple:
        return all(id(it) not in held and _is_fixed(it, held) for it in value)
    if type(value) in (*_NUMBERS, bool, NoneType):
        return True
    return issubclass(type(value), type) and is_importable(value)


def _shared_items(values: Iterable[Any]) -> Iterator[int]:
    """The ids of the numbers and tuples that these containers hold more than once."""
    pending, seen = [*{id(it): it for it in values}.values()], set()
    while pending:
        thing = pending.pop()
        if id(thing) not in seen:
            seen.add(id(thing))
            if issubclass(type(thing), dict | list | tuple | set | frozenset):
                pending += gc.get_referents(thing)
        elif _can_be_copied(thing):
            yield id(thing)


def _constants(
    module: ModuleType, names: frozenset[str], is_wanted: Callable[[Any], bool]
) -> Homes:
    found: Homes = {}
    for name in sorted(names):
        if _can_be_copied(member := vars(module).get(name)) and is_wanted(member):
            found[id(member)] = module.__name__, name
        elif type(member) is ModuleType and member.__name__ == f"{module.__name__}.{name}":
            found |= _constants(member, names, is_wanted)
    return found


def label(thing: Any, serial: int, home: tuple[Any, ...]) -> bytes:
    """What tells a host which object `thing` is, and its value if it is a number or a string."""
    out = io.BytesIO()
    pickler = pickle.Pickler(out, 5)
    # Whether a string is the very object that names its home must leave no mark.
    pickler.fast = type(thing) is str
    pickler.dump((serial, home, thing if type(thing) in (*_NUMBERS, str) else None))
    return out.getvalue()


def _can_be_copied(value: Any) -> bool:
    # Python has only one of each small whole number.
    return type(value) in _KINDS and not (type(value) is int and -5 <= value <= 256)


@lru_cache(maxsize=8192)
def _operands(code: CodeType) -> frozenset[str]:
    """The names on the lines on which `is` compares anything but a constant."""
    steps, names = code_names.instructions(code), set[str]()
    for before, test in itertools.pairwise(steps if code.co_filename != "<string>" else ()):
        if test.opname == "IS_OP" and before.opname != "LOAD_CONST" and test.positions:
            lines = range(test.positions.lineno or 0, (test.positions.end_lineno or 0) + 1)
            near = (it for it in steps if it.positions and it.positions.lineno in lines)
            names.update(it.argval for it in near if type(it.argval) is str)
            # A local variable, an item or the result of a call may be anything.
            if before.opname not in ("LOAD_GLOBAL", "LOAD_ATTR", "LOAD_DEREF"):
                names.add(_ANY)
    return frozenset(names)
