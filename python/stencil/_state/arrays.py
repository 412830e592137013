"""Saves a state's arrays so that they come back sharing the memory that they shared.

Exports hold the names of the functions that restore them.
"""

import operator
from collections.abc import Callable, Iterable
from typing import Any

import numpy as np

from stencil._capture.descriptions import namespace
from stencil._capture.introspect import address, memory_of, root
from stencil._shipping.reach import Call
from stencil._state import ties
from stencil._state.declared import covers_its_memory

Place = tuple[Any, tuple[int, ...], int, tuple[int, ...], bool]
"""A view's type, shape, offset in its base and strides, and whether it may be written."""

_OF_NUMPY: Any = np.ndarray.__reduce__, np.ma.MaskedArray.__reduce__


class Arrays:
    """The arrays of one restart point."""

    def __init__(self) -> None:
        self.owners: dict[int, Any] = {}
        """By id, the objects whose memory is saved."""
        self._bases: dict[int, Any] = {}
        """By the id of such an array, what stands for it."""

    def reduce(self, array: Any, find: Callable[[Any], tuple[str, Any] | None]) -> Any:
        """What a pickler's `reducer_override` returns for it.

        `find` takes an object that owns memory. If a new driver has that too, it gives an object in
        that memory which the point can refer to, after its path.
        """
        if array is np.ma.masked:
            return NotImplemented
        reduced = self._reduce(array, find)
        if reduced is NotImplemented and not array.flags.writeable:
            return locked, (_items(array),)
        return reduced

    def _reduce(self, array: Any, find: Callable[[Any], tuple[str, Any] | None]) -> Any:
        has_attributes = namespace(array) and not isinstance(array, np.memmap)
        if has_attributes and type(array).__reduce__ in _OF_NUMPY:
            # NumPy would copy the items, a mask and a fill value, and drop other attributes.
            return masked, (type(array), np.ndarray.view(array, np.ndarray), {**vars(array)})
        base, owner = root(array), memory_of(array)
        table: Any = base.base.base if isinstance(base.base, np.void) else None
        if isinstance(table, np.ndarray) and not table.dtype.hasobject:
            # It is a field of a record, and so a view of that record's array.
            return operator.getitem, (view(table, _place(array, root(table))), ...)
        if not array.size or not (base.flags.writeable or base.flags.owndata or owner is not base):
            return NotImplemented
        shared, is_first = find(base) or find(owner), id(owner) not in self.owners
        if not shared:
            self.owners[id(owner)] = owner
        is_known = isinstance(shared[1], np.ndarray) if shared else id(base) in self._bases
        if not (_can_be_placed(array) and (is_known or (is_first and not shared))):
            if shared or not is_first:
                raise ties.Pathless(f"the memory of a {type(array).__name__} {array.shape}")
            return NotImplemented
        place = _place(array, base)
        if shared:
            is_covered = shared[1] is base or covers_its_memory(shared[1])
            own = Call((checked, (*shared, _layout(shared[1]))))
            return view, (own, place, None if is_covered else _items(array))
        if is_first and covers_its_memory(array) and array.flags.writeable:
            self._bases[id(base)] = array
            return NotImplemented
        if is_first:
            # The rest of the base may be far larger, and only other views can read it.
            self._bases[id(base)] = Call((np.zeros, (base.size, base.dtype)))
        is_blank = isinstance(stand_in := self._bases[id(base)], Call)
        items = _items(array) if is_blank else None
        return view, (stand_in, place, items)

    def reduce_record(self, record: Any) -> Any:
        """An item of a structured array is a view of that, though NumPy would save a copy."""
        base = root(record.base)
        offset = address(np.asarray(record)) - address(base)
        if base.dtype.hasobject and base.dtype == record.dtype and base.ndim == 1:
            return operator.getitem, (base, offset // base.itemsize)
        if base.dtype.hasobject:
            raise ties.Pathless("a record of an array that holds objects")
        place = record.dtype, (), offset, (), record.flags.writeable
        return operator.getitem, (view(base, place), ())

    def check_lenders(self, pickled: Iterable[Any]) -> None:
        """Refuses a buffer that is saved by itself, and also as the memory of an array."""
        for it in pickled:
            if id(it) in self.owners and not isinstance(it, np.ndarray):
                raise ties.Pathless(f"the memory of a {type(it).__name__} with an array")


def view(base: Any, place: Place, items: Any = None) -> Any:
    """A view of the memory in which `base` lies. Any `items` are written to it."""
    dtype, shape, offset, strides, is_writable = place
    memory = _flat(root(base))
    if dtype.hasobject:
        made = np.lib.stride_tricks.as_strided(memory[offset // dtype.itemsize :], shape, strides)
    else:
        made = np.ndarray(shape, dtype, memory.view(np.uint8), offset, strides)
    if items is not None and made.flags.writeable:
        made[...] = items
    if not is_writable:
        made.setflags(write=False)
    return made


def checked(name: str, array: Any, layout: tuple[Any, ...]) -> Any:
    """`array`, unless it lies otherwise in memory than the saved one did."""
    if _layout(array) != layout:
        raise ties.is_missing(name)
    return array


def locked(array: Any) -> Any:
    """Makes `array` read-only, and returns it."""
    array.setflags(write=False)
    return array


def masked(kind: type, items: Any, attributes: dict[str, Any]) -> Any:
    """A masked array, or one of another subclass, in the memory of `items`."""
    made: Any = items.view(kind)
    vars(made).update(attributes)
    return made


def _place(array: Any, base: Any) -> Place:
    offset = address(array) - address(base)
    return array.dtype, array.shape, offset, array.strides, array.flags.writeable


def _items(array: Any) -> Call:
    """Pickles as a copy of an array's items."""
    return Call(array.__reduce__())


def _layout(array: Any) -> tuple[Any, ...]:
    offset = address(array) - address(root(array))
    return array.dtype.str, array.shape, array.strides, offset, root(array).nbytes


def _flat(base: Any) -> Any:
    return np.ndarray.view(base, np.ndarray).ravel("K")


def _can_be_placed(array: Any) -> bool:
    """Whether `view` can make it again."""
    base = root(array)
    is_simple = not base.dtype.hasobject or base.dtype == object
    is_dense = base.flags.forc or np.may_share_memory(_flat(base), base)
    return type(array) is np.ndarray and is_simple and is_dense
