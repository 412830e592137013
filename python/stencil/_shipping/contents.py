"""Digests of the items of arrays, which do not depend on where those lie or came from."""

import hashlib
import sys
import weakref
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np

from stencil import _native
from stencil._capture import datasets
from stencil._capture.guards import copy_of

_WHOLE_BYTES_MAX = 256 << 20
"""No kernel can capture a larger variable once it has been read, so it is only sampled."""
_SAMPLES = 16
_SAMPLE_BYTES = 4 << 20
_of_memory: weakref.WeakKeyDictionary[_native.Memory, bytes] = weakref.WeakKeyDictionary()
_of_unread: dict[int, tuple[Any, bytes]] = {}
"""By id, what xarray reads variables through, which can have no weak reference."""


def digest(array: Any) -> bytes:
    """A digest of the items of `array`, in C's order."""
    array = np.asarray(array)
    if array.dtype.kind in "OUST":
        return hashlib.sha256(repr(array.tolist()).encode(errors="replace")).digest()
    if not (array.flags.c_contiguous and array.nbytes):
        return hashlib.sha256(array.tobytes()).digest()
    # The kernel's guards hold this copy, so an array that has not changed is not read again.
    memory = copy_of(array)
    if memory not in _of_memory:
        _of_memory[memory] = hashlib.sha256(memory.copy).digest()
    return _of_memory[memory]


def of_variable(variable: Any) -> bytes:
    """A digest of a variable of xarray, which is the same before and after that is read."""
    if not datasets.is_read_on_demand(variable):
        return _read(variable)
    if id(source := variable._data) not in _of_unread:
        for key in [*_of_unread]:
            # Only this table, and the call, still refer to it.
            if sys.getrefcount(_of_unread[key][0]) <= 2:
                del _of_unread[key]
        try:
            # Opening the file in the driver's thread would wait for the kernels that name it. A
            # driver that has skipped steps would then wait where its predecessor did not.
            with ThreadPoolExecutor(1) as pool:
                _of_unread[id(source)] = source, pool.submit(_read, variable).result()
        except Exception:
            # No task can read it either, so none that succeeds depends on it.
            return b""
    return _of_unread[id(source)][1]


def _read(variable: Any) -> bytes:
    if variable.nbytes > _WHOLE_BYTES_MAX:
        samples = (variable[_sample(variable, at)].values for at in range(_SAMPLES))
        return hashlib.sha256(b"".join((*map(digest, samples), *_selection(variable)))).digest()
    # Reading a selection leaves the variable itself unread.
    return digest((variable[...] if datasets.is_read_on_demand(variable) else variable).values)


def _selection(variable: Any) -> Iterator[bytes]:
    """Which part of a file's array it stands for. That is lost once it has been read."""
    source = variable._data
    while source is not None and not isinstance(source, np.ndarray):
        for index in getattr(getattr(source, "key", None), "tuple", ()):
            yield digest(index) if isinstance(index, np.ndarray) else repr(index).encode()
        source = getattr(source, "array", None)


def _sample(variable: Any, number: int) -> tuple[slice, ...]:
    """One of the blocks that lie evenly from the variable's first item to its last."""
    room, index = _SAMPLE_BYTES // variable.dtype.itemsize, []
    for size in reversed(variable.shape):
        length = min(size, max(room, 1))
        start = (size - length) * number // (_SAMPLES - 1)
        index.append(slice(start, start + length))
        room //= size
    return tuple(reversed(index))
