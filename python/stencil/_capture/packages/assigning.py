"""Gives an object in a package other contents, in place, so that all who hold it see them."""

import array
import collections
import contextvars
import functools
from types import CellType, FunctionType
from typing import Any, NamedTuple

import numpy as np

from stencil._capture import introspect
from stencil._capture.descriptions import (
    ATOMS,
    ATTRIBUTE,
    CALL,
    ITEM,
    KEY,
    PART,
    RESULT,
    VALUE,
    Description,
    Step,
    namespace,
    value_of,
)
from stencil._capture.guards import copy_of
from stencil._capture.introspect import ABSENT, CACHED_FUNCTION
from stencil._capture.packages import view

OWN: Step = (PART, "contents")
"""Stands for an object's own data among its children: its order, its bytes or its code."""
_FIXED = {"__class__", "__bases__", "__func__", "__self__", "fget", "fset", "fdel"}
_MAPPINGS = (dict, *view.WEAK[:2])
_CONTAINERS = (dict, list, set, collections.deque, *view.WEAK, CACHED_FUNCTION)
_unset: dict[contextvars.ContextVar[Any], contextvars.Token[Any]] = {}
"""The tokens with which context variables can be made to have no value again."""

Contents = dict[Step, Any]
"""The children of an object, and its `OWN` data."""
Call = tuple[tuple[Any, ...], dict[str, Any], Any]


class Edit(NamedTuple):
    """A change that a host is to make."""

    holder: tuple[Step, ...]
    step: Step
    value: tuple[Any, ...]
    """What the holder is to have at that step. It is empty for a removal."""


def can_assign(thing: Any, step: Step) -> bool:
    """Whether `assign` can give it another child at this step."""
    kind = type(thing)
    if step[0] == ATTRIBUTE:
        is_argument = kind is functools.partial and step[1] in ("func", "args", "keywords")
        return step[1] not in _FIXED and not is_argument
    return issubclass(kind, _CONTAINERS) or kind is contextvars.ContextVar


def can_refill(thing: Any, old: Any, new: Any) -> bool:
    """Whether `assign` can change its own data from one description to another."""
    if type(thing) is FunctionType:
        return type(old) is type(new) is tuple and old[::2] == new[::2]
    if isinstance(thing, np.ndarray):
        return _has_own_bytes(thing) and old[0] == new[0] and type(old[1]) is bytes
    is_entered = type(old) is type(new) is not str
    return is_entered and issubclass(type(thing), (*_CONTAINERS, bytearray, array.array))


def own_data(thing: Any, described: Any) -> Any:
    """What `assign` takes as `OWN`, given the own data in its description."""
    if type(thing) is FunctionType:
        return thing.__code__
    if isinstance(thing, np.ndarray) and _has_own_bytes(thing):
        return copy_of(np.ndarray.view(thing, np.ndarray)).copy
    return bytes(thing) if issubclass(type(thing), bytearray | array.array) else described


def contents(thing: Any, description: Description | None = None) -> Contents:
    """What it holds now."""
    own, children = description or view.describe(thing)
    return {**dict(children), OWN: own_data(thing, own)}


def changed_steps(old: Contents, new: Contents) -> list[Step]:
    """Those at which an object has come to hold something else."""
    pairs = ((step, old.get(step, ABSENT), new.get(step, ABSENT)) for step in old | new)
    return [step for step, one, other in pairs if one is not other and _differ(step, one, other)]


def _differ(step: Step, one: Any, other: Any) -> bool:
    if step == OWN:
        return isinstance(other, np.ndarray) or bool(one != other)
    is_value = type(one) is type(other) and type(one) in ATOMS and not view.has_identity(one)
    return not is_value or value_of(one) != value_of(other)


def assign(thing: Any, now: Contents, wanted: Contents) -> None:
    """Changes what it holds from `now` to `wanted`, as far as that can be done."""
    steps = changed_steps(now, wanted)
    if any(step[0] != ATTRIBUTE for step in steps):
        _refill(thing, wanted)
    for step in steps:
        if step[0] == ATTRIBUTE and can_assign(thing, step):
            set_attribute(thing, step[1], wanted.get(step, ABSENT))


def set_attribute(thing: Any, name: str, value: Any) -> None:
    """Sets or removes an attribute without calling any code of its owner's."""
    kind = type(thing)
    base: Any = type if issubclass(kind, type) else object
    is_built_in = kind in (FunctionType, CellType) and name in vars(kind)
    is_factory = name == "default_factory" and issubclass(kind, collections.defaultdict)
    if base is type or is_built_in or is_factory or name in introspect.slots(kind):
        base.__delattr__(thing, name) if value is ABSENT else base.__setattr__(thing, name, value)
    elif value is ABSENT:
        del namespace(thing)[name]
    else:
        namespace(thing)[name] = value


def calls(held: Contents) -> list[Call]:
    """The arguments, keywords and result of each call in the contents of a cached function."""
    found = collections.defaultdict[int, dict[Any, Any]](dict)
    for (kind, place), value in held.items():
        if kind == CALL:
            found[place[0]][place[1]] = value
    made = []
    for _, parts in sorted(found.items()):
        result = parts.pop(RESULT)
        arguments = tuple(parts.pop(at) for at in range(len(parts)) if at in parts)
        made.append((arguments, parts, result))
    return made


def replace_result(function: Any, arguments: Any, keywords: Any, result: Any) -> Any:
    """Makes a cached call give `result` from now on. Returns what it gave before."""
    old = function(*arguments, **keywords)
    held = calls(contents(function))
    _refill_cache(function, [(*it[:2], result) if it[2] is old else it for it in held])
    return old


def _refill(thing: Any, wanted: Contents) -> None:
    kind, own = type(thing), wanted[OWN]
    # A subclass may do anything in its own methods.
    base: Any = next(
        (it for it in kind.__mro__ if it in (*_CONTAINERS, collections.OrderedDict)), None
    )
    if kind is CACHED_FUNCTION:
        _refill_cache(thing, calls(wanted))
    elif issubclass(kind, _MAPPINGS):
        base.clear(thing)
        for name in own:
            is_plain = type(name) is not tuple
            key = name if is_plain else wanted.get((KEY, name), ABSENT)
            value = wanted.get((ITEM if is_plain else VALUE, name), ABSENT)
            if key is not ABSENT and value is not ABSENT:
                base.__setitem__(thing, key, value)
    elif issubclass(kind, list | collections.deque):
        base.clear(thing)
        base.extend(thing, [wanted[ITEM, at] for at in range(own) if (ITEM, at) in wanted])
    elif base is not None:
        base.clear(thing)
        base.update(thing, [wanted[KEY, name] for name in own if (KEY, name) in wanted])
    elif kind is FunctionType:
        thing.__code__ = own
    elif kind is contextvars.ContextVar:
        _set_in_context(thing, wanted.get((PART, "value"), ABSENT))
    elif isinstance(thing, np.ndarray) and isinstance(own, bytes | np.ndarray):
        # A host's copy of an array is a view of the bytes that were sent.
        _refill_array(thing, own)
    elif isinstance(thing, bytearray):
        thing[:] = bytes(own)
    elif isinstance(thing, array.array):
        thing[:] = array.array(thing.typecode, bytes(own))


def _has_own_bytes(thing: Any) -> bool:
    is_mapped = isinstance(thing, np.memmap)
    return introspect.root(thing) is thing and introspect.is_flat(thing) and not is_mapped


def _refill_array(thing: Any, data: Any) -> None:
    was_writable, thing.flags.writeable = thing.flags.writeable, True
    np.ndarray.view(thing, np.ndarray).ravel("K").view(np.uint8)[:] = np.frombuffer(data, np.uint8)
    thing.flags.writeable = was_writable


def _set_in_context(variable: contextvars.ContextVar[Any], value: Any) -> None:
    if value is not ABSENT:
        if (token := variable.set(value)).old_value is token.MISSING:
            _unset[variable] = token
    elif variable in _unset:
        variable.reset(_unset.pop(variable))


def _give(*_: object, __result: object = None, **__: object) -> object:
    return __result


def _refill_cache(function: Any, held: list[Call]) -> None:
    """A cache takes only what its function returns, so that is given other code for a moment."""
    function.cache_clear()
    if type(body := function.__wrapped__) is not FunctionType:
        return
    code, defaults = body.__code__, body.__kwdefaults__
    body.__code__ = _give.__code__.replace(co_freevars=code.co_freevars)
    try:
        for arguments, keywords, result in held:
            body.__kwdefaults__ = {"__result": result}
            function(*arguments, **keywords)
    finally:
        body.__code__, body.__kwdefaults__ = code, defaults
