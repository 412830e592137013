"""Describes one Python object, shallowly and without changing it: its own data and its children."""

import collections
import contextvars
import enum
import functools
import gc
import hashlib
import io
import logging
import random
import re
import struct
import threading
import types
import weakref
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from pathlib import PurePath
from typing import Any, NamedTuple

import numpy as np

from stencil._capture import caches, introspect
from stencil._capture.interrupts import weak_entry
from stencil._capture.introspect import ABSENT, CACHED_FUNCTION, cells, read, root, slots
from stencil._capture.origin import is_listed

Step = tuple[str, Any]
"""The way from an object to one child: one of the kinds below, and a name, key or position."""
ATTRIBUTE = "attribute"
ITEM = "item"
"""An item of a sequence, or the value of a key that is a string or an integer."""
KEY = "key"
"""Any other key of a mapping, or a member of a set, by its `label` and its rank among its likes."""
VALUE = "value"
"""The value of such a key."""
CELL = "cell"
"""The cell in which a function finds a variable of a function around it."""
CALL = "call"
"""An argument or the result of a call that a function of `functools.lru_cache` has kept."""
RESULT = "<result>"
PART = "part"
"""What an object holds in compiled code. It cannot be assigned."""

Children = list[tuple[Step, Any]]

ATOMS = frozenset({type(None), bool, int, float, complex, str, bytes, type(...), range})
"""The types whose instances are compared by value, and hold nothing."""

BOOKKEEPING = frozenset(
    {
        *("__builtins__", "__spec__", "__loader__", "__cached__", "__file__", "__path__"),
        *("__warningregistry__", "__slotnames__", "_abc_impl", "__dict__", "__weakref__"),
        *("__doc__", "__annotations__", "__annotations_cache__", "__annotate_func__"),
        *("__annotate__", "__conditional_annotations__", "__firstlineno__"),
    }
)
"""Attributes that Python itself fills in, on demand or by where the code lies."""

_FILLED_BY_READING = {(ATTRIBUTE, "_cache"), (ATTRIBUTE, "_references")}
_ADDRESS = re.compile(r"0x[0-9a-f]{6,}")
_HEAP_TYPE, _IMMUTABLE_TYPE = 1 << 9, 1 << 8


class Description(NamedTuple):
    """What one object is made of. With no children, it ends a walk."""

    own: Any
    """Plain data, which can be compared with that of another process."""
    children: Sequence[tuple[Step, Any]] = ()


_codes: dict[int, tuple[weakref.ref[types.CodeType], Description]] = {}
"""By id, the code objects that have been described. They cannot change."""


def describe(thing: Any) -> Description:
    """Describes any object but an atom. Modules, loggers and listed classes give only a name."""
    kind = type(thing)
    if kind is dict:
        return _mapping(thing)
    if kind is tuple or kind is list:
        return _sequence(thing)
    if kind is types.FunctionType and not thing.__dict__:
        return _function(thing)
    if issubclass(kind, types.ModuleType):
        return Description(namespace(thing).get("__name__"))
    if issubclass(kind, logging.Logger):
        return Description(thing.name)
    if issubclass(kind, PurePath):
        return Description(str(thing))
    if issubclass(kind, type) and is_listed_class(thing):
        return Description(label(thing))
    if kind in (weakref.WeakKeyDictionary, weakref.WeakValueDictionary, weakref.WeakSet):
        return _READERS[kind](thing)
    scope = namespace(thing)
    own, children = _reader_of(kind)(thing)
    children = [*children, *attributes(scope)]
    children += [
        ((ATTRIBUTE, name), it) for name in slots(kind) if (it := read(thing, name)) is not ABSENT
    ]
    if not is_listed_class(kind):
        children.append(((ATTRIBUTE, "__class__"), kind))
    elif str(kind.__module__).startswith(("pandas", "xarray")):
        children = [it for it in children if it[0] not in _FILLED_BY_READING]
    return Description(own, children)


def attributes(scope: dict[Any, Any]) -> Children:
    """The variables of a module, a class or an instance, in the order of their names."""
    names = sorted(scope.keys() - BOOKKEEPING, key=str)
    return [((ATTRIBUTE, name), scope[name]) for name in names if type(name) is str]


def namespace(thing: Any) -> dict[str, Any]:
    """The dictionary that holds the attributes of `thing`; or else an empty one."""
    try:
        if issubclass(type(thing), type):
            scope = gc.get_referents(type.__dict__["__dict__"].__get__(thing))[0]
        elif issubclass(type(thing), threading.local):
            scope = threading.local.__getattribute__(thing, "__dict__")
        else:
            scope = object.__getattribute__(thing, "__dict__")
    except (AttributeError, TypeError):
        return {}
    return scope if isinstance(scope, dict) else {}


def is_listed_class(kind: type) -> bool:
    """Whether a class is fixed in compiled code, or a listed library defines it."""
    if kind.__flags__ & _IMMUTABLE_TYPE or not kind.__flags__ & _HEAP_TYPE:
        return True
    return is_listed(namespace(kind).get("__module__"))


def value_of(atom: Any) -> str | bytes:
    """Text or bytes that are equal only for atoms of one type and with the same bits."""
    kind = type(atom)
    if kind is str:
        return atom  # type: ignore[no-any-return]
    if kind is float:
        return b"f" + struct.pack("d", atom)
    if kind is complex:
        return b"c" + struct.pack("dd", atom.real, atom.imag)
    if kind is bytes:
        return b"b" + atom  # type: ignore[no-any-return]
    return (hex(atom) if kind is int else repr(atom)).encode()


def label(key: Any) -> str:
    """Text for a key or a member of a set, which is the same in every process."""
    kind = type(key)
    if kind in ATOMS or issubclass(kind, np.generic | np.dtype):
        return repr(key)
    if issubclass(kind, tuple):
        return f"({', '.join(map(label, tuple.__iter__(key)))})"
    if kind is frozenset:
        return f"{{{', '.join(sorted(map(label, key)))}}}"
    if issubclass(kind, type | types.FunctionType | types.BuiltinFunctionType):
        return str(key.__qualname__)
    if kind is np.ufunc or kind is type(np.sum):
        return str(key.__name__)
    if issubclass(kind, enum.Enum):
        return f"{kind.__name__}.{key._name_}"
    return f"<{kind.__name__}>"


def _ranked(keys: Iterable[Any]) -> list[tuple[str, int]]:
    seen: dict[str, int] = {}
    ranked = []
    for text in map(label, keys):
        seen[text] = seen.get(text, -1) + 1
        ranked.append((text, seen[text]))
    return ranked


def _entries(items: Iterable[tuple[Any, Any]]) -> Description:
    entries = [*items]
    others = iter(_ranked(key for key, _ in entries if type(key) not in (str, int)))
    order, children = [], Children()
    for key, value in entries:
        if type(key) in (str, int):
            order.append(key)
            children.append(((ITEM, key), value))
        else:
            order.append(name := next(others))
            children += ((KEY, name), key), ((VALUE, name), value)
    return Description(order, children)


def _mapping(thing: Any) -> Description:
    return _entries(dict.items(thing))


def _default_mapping(thing: Any) -> Description:
    order, children = _mapping(thing)
    return Description(order, [*children, ((ATTRIBUTE, "default_factory"), thing.default_factory)])


def _sequence(items: Iterable[Any]) -> Description:
    children: Children = [((ITEM, at), item) for at, item in enumerate(items)]
    return Description(len(children), children)


def _members(members: Iterable[Any]) -> Description:
    """A set's own order differs between processes, so its members are sorted by what they show."""

    def shown(member: Any) -> tuple[str, list[str]]:
        held = () if type(member) in ATOMS else attributes(namespace(member))
        return label(member), [label(value) for _, value in held]

    ordered = sorted(members, key=shown)
    names = _ranked(ordered)
    return Description(names, [((KEY, name), it) for name, it in zip(names, ordered, strict=True)])


def _named(thing: Any, *names: str) -> Children:
    return [((ATTRIBUTE, name), getattr(thing, name)) for name in names]


def _parts(own: Any, parts: Iterable[Any]) -> Description:
    return Description(own, [((PART, at), part) for at, part in enumerate(parts)])


def _function(function: Any) -> Description:
    module = function.__globals__.get("__name__")
    children = _named(function, "__defaults__", "__kwdefaults__")
    if function.__closure__:
        # These only remember what `singledispatch` has looked up in its registry.
        left_out = ("dispatch_cache", "cache_token") if module == "functools" else ()
        children += [((CELL, k), it) for k, it in cells(function).items() if k not in left_out]
    return Description((function.__qualname__, _code(function.__code__).own, str(module)), children)


def _code(code: types.CodeType) -> Description:
    if known := _codes.get(id(code)):
        return known[1]
    held = [_code(it).own if type(it) is types.CodeType else label(it) for it in code.co_consts]
    text = repr((held, code.co_names)).encode(errors="replace")
    described = Description((code.co_qualname, _digest(code.co_code + text)))
    _codes[id(code)] = weak_entry(_codes, id(code), code), described
    return described


def _cell(cell: types.CellType) -> Description:
    return Description(None, [((ATTRIBUTE, "cell_contents"), it) for it in gc.get_referents(cell)])


def _array(thing: Any) -> Description:
    array = np.ndarray.view(thing, np.ndarray)
    layout = array.shape, array.strides, str(array.dtype)
    if (base := root(thing)) is not thing:
        offset = array.ctypes.data - np.ndarray.view(base, np.ndarray).ctypes.data
        return Description((layout, offset), [((PART, "base"), base)])
    if array.dtype.hasobject:
        return Description((layout, None), _sequence(array.ravel().tolist()).children)
    if isinstance(thing, np.memmap) and thing.mode == "r":
        return Description((layout, (str(thing.filename), thing.offset)))
    lender: Any = thing.base
    lender = lender.obj if type(lender) is memoryview else lender
    contents = _digest(array.ravel("K").view(np.uint8)) if array.nbytes else None
    return Description((layout, contents), [] if lender is None else [((PART, "base"), lender)])


def _digest(data: Any) -> bytes:
    return hashlib.sha1(data, usedforsecurity=False).digest()


def _cache(function: Any) -> Description:
    """Each step has the rank of a call, and the position or name of an argument, or `RESULT`."""
    entries = caches.entries(function)[1]
    children = Children()
    for rank, (arguments, keywords, result) in enumerate(entries):
        parts = *enumerate(arguments), *keywords, (RESULT, result)
        children += [((CALL, (rank, name)), it) for name, it in parts]
    return Description(len(entries), children)


def _generator(generator: Any) -> Description:
    if (frame := generator.gi_frame) is None:
        return Description(None)
    held = (it for it in gc.get_referents(generator) if it is not frame)
    return _parts(frame.f_lasti, held)


def _file(file: Any) -> Description:
    with suppress(OSError, ValueError):
        return Description(file.tell() if file.readable() else "open")
    return Description(None)


def _compiled(thing: Any) -> Description:
    """An object in compiled code shows its bytes, what it would pickle, or its text and parts."""
    with suppress(TypeError, ValueError, BufferError), memoryview(thing) as view:
        contents = _digest(view if view.c_contiguous else view.tobytes())
        return _parts(contents, [thing.obj] if type(thing) is memoryview else [])
    # Pickling an iterator of `itertools` is deprecated.
    if type(thing).__module__ != "itertools":
        with suppress(Exception):
            reduced = thing.__reduce_ex__(4)
            if isinstance(reduced, str):
                return Description(reduced)
            return _parts(None, [*reduced[1:3], *([*it] for it in reduced[3:5] if it is not None)])
    scope, text = namespace(thing), None
    held = [it for it in gc.get_referents(thing) if it is not scope and it is not type(thing)]
    with suppress(Exception):
        text = _ADDRESS.sub("", repr(thing))
    return _parts(text, held)


def _nothing(_: Any) -> Description:
    return Description(None)


def _name(thing: Any) -> Description:
    return Description(thing.__name__)


def _builtin(function: Any) -> Description:
    owner = function.__self__
    is_free = owner is None or isinstance(owner, types.ModuleType)
    return Description(function.__name__, [] if is_free else _named(function, "__self__"))


def _context_variable(variable: contextvars.ContextVar[Any]) -> Description:
    with suppress(LookupError):
        return Description(variable.name, [((PART, "value"), variable.get())])
    return Description(variable.name)


_READERS: dict[type, Callable[[Any], Description]] = {
    dict: _mapping,
    collections.OrderedDict: lambda it: _entries(collections.OrderedDict.items(it)),
    collections.defaultdict: _default_mapping,
    types.MappingProxyType: lambda it: _parts(None, gc.get_referents(it)),
    weakref.WeakKeyDictionary: lambda it: _entries(it.items()),
    weakref.WeakValueDictionary: lambda it: _entries(it.items()),
    list: lambda it: _sequence(list.__iter__(it)),
    tuple: lambda it: _sequence(tuple.__iter__(it)),
    collections.deque: lambda it: _sequence(collections.deque.__iter__(it)),
    set: lambda it: _members(set.__iter__(it)),
    frozenset: lambda it: _members(frozenset.__iter__(it)),
    weakref.WeakSet: _members,
    weakref.ref: lambda it: _parts(None, [weakref.ref.__call__(it)]),
    int: lambda it: Description(value_of(int.__int__(it))),
    float: lambda it: Description(value_of(float.__float__(it))),
    str: lambda it: Description(str.__str__(it)),
    np.generic: lambda it: Description((str(it.dtype), it.tobytes())),
    np.dtype: lambda it: Description(repr(it)),
    np.ndarray: _array,
    re.Pattern: lambda it: Description((it.pattern, it.flags)),
    types.FunctionType: _function,
    types.CodeType: _code,
    types.CellType: _cell,
    types.MethodType: lambda it: Description(None, _named(it, "__func__", "__self__")),
    types.BuiltinFunctionType: _builtin,
    types.MethodWrapperType: _builtin,
    types.GeneratorType: _generator,
    property: lambda it: Description(None, _named(it, "fget", "fset", "fdel")),
    staticmethod: lambda it: Description(None, _named(it, "__func__")),
    classmethod: lambda it: Description(None, _named(it, "__func__")),
    type: lambda it: Description(it.__qualname__, _named(it, "__bases__")),
    contextvars.ContextVar: _context_variable,
    CACHED_FUNCTION: _cache,
    functools.partial: lambda it: Description(None, _named(it, "func", "args", "keywords")),
    random.Random.__mro__[1]: lambda it: Description(super(random.Random, it).getstate()),
    io.StringIO: _compiled,
    io.BytesIO: _compiled,
    io.IOBase.__mro__[1]: _file,
    **dict.fromkeys((types.MemberDescriptorType, types.GetSetDescriptorType, np.ufunc), _name),
    **dict.fromkeys((types.MethodDescriptorType, types.WrapperDescriptorType), _name),
    **dict.fromkeys((types.SimpleNamespace, threading.local), _nothing),
    **dict.fromkeys((types.FrameType, types.TracebackType), _nothing),
    **dict.fromkeys((type(threading.Lock()), type(threading.RLock())), _nothing),
}


def is_compiled_data(kind: type) -> bool:
    """Whether the parts of its instances are copies, which each description makes anew."""
    return _reader_of(kind) is _compiled


def _reader_of(kind: type) -> Callable[[Any], Description]:
    """What reads the state that instances of `kind` have beside their attributes."""
    for base in kind.__mro__:
        if type(base).__hash__ is not None and (reader := _READERS.get(base)):
            return reader
    return _nothing if kind is object or introspect.has_only_attributes(kind) else _compiled
