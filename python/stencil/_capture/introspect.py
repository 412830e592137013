"""What Python objects are made of, without calling any code of theirs."""

import copyreg
import ctypes
import enum
import functools
import gc
import os
import re
import sys
import types
from collections.abc import Callable, Iterable
from contextlib import suppress
from types import CellType, FunctionType, MemberDescriptorType, ModuleType, SimpleNamespace
from typing import Any

import numpy as np

from stencil._capture.origin import is_users_class

ABSENT: Any = object()
"""Stands for the value of a variable that is not set."""
CODE = (FunctionType, ModuleType, type)
IMMUTABLE = (
    *(np.dtype, np.number, np.bool_, np.ufunc, range, slice, re.Pattern, enum.Enum),
    *(types.BuiltinFunctionType, types.EllipsisType, types.NotImplementedType, types.GenericAlias),
    *(types.MethodDescriptorType, types.WrapperDescriptorType, types.MemberDescriptorType),
    type(np.sum),
)
CACHED_FUNCTION: Any = type(functools.cache(print))
_BUFFERS = ("bytearray", "array", "mmap")
_PICKLING = {"__reduce__", "__reduce_ex__", "__getstate__", "__getnewargs__", "__getnewargs_ex__"}


def root(array: np.ndarray[Any, Any]) -> np.ndarray[Any, Any]:
    """The array that `array` is a view of, or else itself."""
    while (base := array.base) is not None:
        if not isinstance(base, np.ndarray):
            base = _viewed(base)
            if not isinstance(base, np.ndarray) or not _lies_within(array, base):
                break
        array = base
    return array


def buffer_of(base: np.ndarray[Any, Any]) -> Any:
    """The writable object that lends a `root` its memory, such as a `bytearray`; or else None."""
    owner: Any = base.base
    owner = owner.obj if type(owner) is memoryview else owner
    is_buffer = isinstance(owner, ctypes.Array) or type(owner).__name__ in _BUFFERS
    return owner if is_buffer and type(base) is np.ndarray and _is_writable(owner) else None


def memory_of(array: np.ndarray[Any, Any]) -> Any:
    """The array or the writable buffer whose memory `array` has."""
    base = root(array)
    return base if (buffer := buffer_of(base)) is None else buffer


def _is_writable(buffer: Any) -> bool:
    return type(buffer).__name__ != "mmap" or not memoryview(buffer).readonly


def _viewed(base: Any) -> Any:
    """What lies behind an object that buffers, ctypes and stride tricks put in between."""
    base = base.obj if type(base) is memoryview else base
    if type(base).__name__ == "DummyArray" or isinstance(base, np.void):
        return base.base
    return getattr(base, "__keep", None) if isinstance(base, ctypes.Array) else base


def _lies_within(view: np.ndarray[Any, Any], base: np.ndarray[Any, Any]) -> bool:
    (start, end), (low, high) = map(np.lib.array_utils.byte_bounds, (view, root(base)))
    return low <= start and end <= high


def is_flat(array: np.ndarray[Any, Any]) -> bool:
    """Whether an array is one run of bytes that holds no references."""
    is_contiguous = array.flags.c_contiguous or array.flags.f_contiguous
    return is_contiguous and array.nbytes > 0 and not array.dtype.hasobject


def address(array: np.ndarray[Any, Any]) -> int:
    """Where its first item lies."""
    return int(array.__array_interface__["data"][0])


def is_compiled(obj: object) -> bool:
    """Whether `obj` is a function that Numba or JAX compiles."""
    return is_numba(obj) or is_jax(obj) or type(obj).__name__ in ("DUFunc", "GUFunc")


def is_jax(obj: object) -> bool:
    """Whether `obj` is a function that JAX compiles."""
    return type(obj).__name__ == "PjitFunction"


def is_numba(obj: object) -> bool:
    """Whether `obj` is a function that Numba compiles."""
    return isinstance(obj, getattr(sys.modules.get("numba.core.registry"), "CPUDispatcher", ()))


def body_of_compiled(obj: Any) -> Any:
    """The Python function that Numba or JAX compiles for `obj`; or else None."""
    if is_numba(obj):
        return obj.py_func
    match type(obj).__name__:
        case "PjitFunction":
            return getattr(obj, "__wrapped__", None)
        case "DUFunc":
            return obj._dispatcher.py_func
        case "GUFunc":
            return obj.gufunc_builder.py_func
    return None


def is_cache(attribute: object) -> bool:
    """Whether a library's attribute of this name holds only what it can compute again."""
    return isinstance(attribute, str) and attribute.startswith("_") and "cache" in attribute


def keeps_hash(thing: Any, attribute: str, value: Any) -> bool:
    """Whether an object remembers its hash in this attribute. Hashes differ between processes."""
    if not attribute.startswith("_") or "hash" not in attribute or attribute == "__hash__":
        return False
    is_hashable = type(type(thing).__hash__) is FunctionType
    return is_hashable and (value is None or (type(value) is int and value == hash(thing)))


def class_scope(kind: type) -> dict[str, Any]:
    """The dictionary behind `vars(kind)`."""
    return gc.get_referents(vars(kind))[0]  # type: ignore[no-any-return]


def _slots(kind: type) -> list[str]:
    scopes = (vars(base) for base in kind.__mro__ if "__slots__" in vars(base))
    members = (each for scope in scopes for each in scope.items())
    return [name for name, member in members if type(member) is MemberDescriptorType]


slots: Callable[[type], list[str]] = functools.lru_cache(maxsize=256)(_slots)
"""The names of the slots of a class that is written in Python."""


def is_plain(kind: type) -> bool:
    """Whether an instance's state is just its attributes, and pickle would copy just those."""
    if kind is SimpleNamespace:
        return True
    bases = kind.__mro__[:-1]
    if kind in copyreg.dispatch_table or any(_PICKLING & vars(base).keys() for base in bases):
        return False
    return has_only_attributes(kind)


def has_variables(kind: type) -> bool:
    """Whether the attributes of its instances are the user's own variables."""
    return is_users_class(kind) or kind.__name__ in ("SimpleNamespace", "Namespace", "State")


def has_only_attributes(kind: type) -> bool:
    """Whether an instance's state is just its attributes."""
    pointers = len(slots(kind)) + (kind.__weakrefoffset__ > 0) + (kind.__dictoffset__ > 0)
    return kind is not object and kind.__basicsize__ == object.__basicsize__ + 8 * pointers


def attributes(thing: Any) -> dict[str, Any]:
    """The attributes of a plain object, from its dictionary and its slots."""
    # From Python 3.12, a `TypeVar` has room for a dictionary but does not show it.
    found = dict(getattr(thing, "__dict__", {})) if type(thing).__dictoffset__ else {}
    return found | {n: it for n in slots(type(thing)) if (it := read(thing, n)) is not ABSENT}


def read(owner: Any, name: str = "") -> Any:
    """The variable `name` of a dictionary, a cell or an object; or else `ABSENT`."""
    if type(owner) is dict:
        return owner.get(name, ABSENT)
    with suppress(ValueError, AttributeError):
        return object.__getattribute__(owner, "cell_contents" if type(owner) is CellType else name)
    return ABSENT


def cells(function: FunctionType) -> dict[str, CellType]:
    """The variables that `function` has from the functions around it."""
    return dict(zip(function.__code__.co_freevars, function.__closure__ or (), strict=True))


def parts(things: Iterable[Any], closed: tuple[str, ...] = ()) -> dict[int, Any]:
    """By id, those of `things` that are not code, and all the data that they hold.

    It does not look into the instances of classes that have the `closed` names.
    """
    found, pending = {}, [*things]
    while pending:
        part = pending.pop()
        is_data = not issubclass(type(part), (*CODE, str, bytes, int, float, type(None)))
        if is_data and part is not ABSENT and id(part) not in found:
            found[id(part)] = part
            if issubclass(type(part), np.ndarray):
                pending += root(part), buffer_of(part)
            pending += () if type(part).__name__ in closed else gc.get_referents(part)
    return found


def descriptors() -> set[tuple[int, int]]:
    """Those of the files that this process has open, each with its inode."""
    found = set()
    for descriptor in map(int, os.listdir("/proc/self/fd")):
        with suppress(OSError):
            found.add((descriptor, os.fstat(descriptor).st_ino))
    return found


def opened_since(before: set[tuple[int, int]]) -> set[int]:
    """The descriptors that are new, also if they have the number of one that was closed."""
    return {descriptor for descriptor, _ in descriptors() - before}
