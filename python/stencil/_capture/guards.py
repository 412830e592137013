"""Guards: quick tests that together prove that some objects would still pickle to the same bytes.

Each guard covers one object's own state, and holds the identity of its children, which have guards
of their own. An object of a type that is not known here is asked for its pickled form again.
"""

import copyreg
import pickle
from collections.abc import Iterable
from types import CellType, FunctionType
from typing import Any

import numpy as np

from stencil import _native
from stencil._capture.interrupts import WeakValues
from stencil._capture.introspect import attributes, is_cache, is_plain, root, slots

_ATOMS = (str, bytes, int, bool)
_memories: WeakValues[tuple[int, int], _native.Memory] = WeakValues()


class Guards(_native.Guards):
    """A set of guards, each on one object, its subject. The base class has the simple kinds."""

    def attributes(self, owner: object, *names: str) -> None:
        """Guards which objects some attributes are, or their absence."""
        for name in names:
            self.attribute(owner, name, by_value=False)

    def function(self, function: FunctionType) -> None:
        """Guards a function, apart from its global variables."""
        self.attributes(function, "__code__", "__defaults__", "__kwdefaults__")
        self.items(vars(function))
        if function.__kwdefaults__:
            self.items(function.__kwdefaults__)

    def variable(self, owner: Any, name: str = "") -> None:
        """Guards a variable of a dictionary, a cell or an object."""
        if type(owner) is dict:
            return self.entry(owner, name)
        self.attributes(owner, "cell_contents" if type(owner) is CellType else name)

    def equals(self, subject: object, owner: object, name: str, value: Any = None) -> None:
        """Guards that an attribute stays equal to `value`, or else to what it is now."""
        value = getattr(owner, name, None) if value is None else value
        self.returns(subject, lambda: are_equal(getattr(owner, name, None), value), True)

    def layout(self, array: np.ndarray[Any, Any]) -> None:
        """Guards an array's shape and type, which can be assigned."""
        self.attributes(array, "dtype")
        for name in ("shape", "strides"):
            self.attribute(array, name, by_value=True)

    def instance(self, thing: object, names: Iterable[str]) -> None:
        """Guards which attributes a plain object has, and the values of those in `names`."""
        self.attributes(thing, "__class__", *slots(type(thing)))
        if type(thing).__dictoffset__:
            self.attributes(thing, "__dict__")
            self.keys(vars(thing))
            for name in names:
                self.entry(vars(thing), name)

    def reduced(self, thing: object, reducer: Any = None) -> Any:
        """Guards what `thing` pickles as, and returns that."""
        before = _reduce(thing, reducer)
        self.returns(thing, lambda: are_equal(before, _reduce(thing, reducer)), True)
        if isinstance(before, str):
            return before
        return (
            *before[:3],
            *(None if items is None else iter(items) for items in before[3:5]),
            *before[5:],
        )

    def contents(self, thing: object) -> None:
        """Guards a library's object, but lets it fill its caches, as many do when they are read."""
        form = attributes if is_plain(type(thing)) else _reduce
        before = form(thing)
        self.returns(thing, lambda: _same(before, form(thing), lenient=True), True)


def copy_of(array: np.ndarray[Any, Any]) -> _native.Memory:
    """A copy of the bytes of a contiguous array. Kernels that share an array share one copy."""
    flat = array.ravel("K").view(np.uint8)
    place = (flat.__array_interface__["data"][0], flat.size)
    memory = _memories.get(place)
    if memory is None or not memory.is_unchanged():
        base = root(array)
        memory = _memories[place] = _native.Memory(flat, base if base.flags.owndata else None)
    return memory


def are_equal(first: Any, second: Any) -> bool:
    """Whether two objects would pickle alike."""
    return _same(first, second, lenient=False)


def _reduce(thing: Any, reducer: Any = None) -> Any:
    reducer = reducer or copyreg.dispatch_table.get(type(thing))
    parts = reducer(thing) if reducer else thing.__reduce_ex__(5)
    if isinstance(parts, str):
        return parts
    return *parts[:3], *(None if items is None else list(items) for items in parts[3:5]), *parts[5:]


def _same(old: Any, new: Any, lenient: bool) -> bool:
    """Whether two pickled forms are equal, given that what they share has not changed.

    If it is `lenient`, attributes that are caches, or were absent or None, may differ.
    """
    if old is new:
        return True
    kind = type(old)
    if kind is not type(new):
        return False
    if kind in _ATOMS or kind in (set, frozenset):
        return bool(old == new)
    if kind is float or kind is complex:
        # `repr` leaves out the sign of a NaN.
        return pickle.dumps(old) == pickle.dumps(new)
    if kind is tuple or kind is list:
        return len(old) == len(new) and all(map(_same, old, new, [lenient] * len(old)))
    if kind is dict and lenient:
        # These are attributes, but the items of a dictionary that one of them holds are not.
        return all(
            _same(value, new.get(key), lenient=type(value) is not dict)
            for key, value in old.items()
            if value is not new.get(key) and value is not None and not is_cache(key)
        )
    if kind is dict:
        return _same([*old.items()], [*new.items()], lenient)
    if kind is np.ndarray and not old.dtype.hasobject:
        if old.__array_interface__ == new.__array_interface__:
            return True
        return (old.dtype, old.shape, old.tobytes()) == (new.dtype, new.shape, new.tobytes())
    if kind is pickle.PickleBuffer:
        return bool(old.raw() == new.raw())
    if isinstance(old, type | FunctionType):
        return False
    try:
        return _same(_reduce(old), _reduce(new), lenient)
    except (TypeError, RecursionError):
        return False
