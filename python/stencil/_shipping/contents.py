"""Digests of the items of arrays, which do not depend on where those lie or came from."""

import hashlib
import os
import sys
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np

from stencil import _native
from stencil._capture import datasets, interrupts, introspect
from stencil._capture.guards import copy_of

_WHOLE_BYTES_MAX = 256 << 20
"""No kernel can capture a larger variable once it has been read, so it is read in blocks."""
_READ_BYTES_MAX = 4 << 30
"""A larger one may take hours to read, so it is known by samples, and by its files' times."""
_SAMPLES = 16
_SAMPLE_BYTES = 4 << 20
_OPENERS = ("CachingFileManager", "AsyncArray")
"""The classes of xarray and Zarr that know where a variable's files are."""
_of_memory: interrupts.WeakKeys[_native.Memory, bytes] = interrupts.WeakKeys()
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
    return of_memory(copy_of(array))


def of_memory(memory: _native.Memory) -> bytes:
    """A digest of the bytes that it has copied."""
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
        except Exception as error:
            interrupts.pass_on(error)
            # No task can read it either, so none that succeeds depends on it.
            return b""
    return _of_unread[id(source)][1]


def _read(variable: Any) -> bytes:
    if variable.nbytes > _READ_BYTES_MAX:
        samples = (variable[_sample(variable, at)].values for at in range(_SAMPLES))
        parts = *map(digest, samples), *_selection(variable), *_file_stamps(variable)
        return hashlib.sha256(b"".join(parts)).digest()
    if variable.nbytes > _WHOLE_BYTES_MAX and variable.ndim:
        return hashlib.sha256(b"".join(map(digest, _blocks(variable)))).digest()
    # Reading a selection leaves the variable itself unread.
    return digest((variable[...] if datasets.is_read_on_demand(variable) else variable).values)


def _blocks(variable: Any) -> Iterator[Any]:
    count = _WHOLE_BYTES_MAX * len(variable) // variable.nbytes
    for start in range(0, len(variable), max(count, 1)):
        is_small = count or variable.ndim == 1
        yield from [variable[start:][: count or 1].values] if is_small else _blocks(variable[start])


def _sources(variable: Any) -> Iterator[Any]:
    """The objects through which xarray reads a variable, from the outermost."""
    source = variable._data
    while source is not None and not isinstance(source, np.ndarray):
        yield source
        source = getattr(source, "array", None)


def _selection(variable: Any) -> Iterator[bytes]:
    """Which part of a file's array it stands for. That is lost once it has been read."""
    for source in _sources(variable):
        for index in getattr(getattr(source, "key", None), "tuple", ()):
            yield digest(index) if isinstance(index, np.ndarray) else repr(index).encode()


def _file_stamps(variable: Any) -> list[bytes]:
    """The size and time of each local file that it is read from, also through dask."""
    paths = {Path(str(variable.encoding.get("source")))}
    for part in introspect.parts([variable._data], _OPENERS).values():
        if type(part).__name__ in _OPENERS:
            paths.update(_files(part))
    found = (it.stat() for it in paths if os.path.isfile(it))
    return sorted(b"%d %d," % (it.st_size, it.st_mtime_ns) for it in found)


def _files(opener: Any) -> Iterable[Path]:
    if (store := getattr(opener, "store", None)) is None:
        return (Path(it) for it in getattr(opener, "_args", ()) if isinstance(it, str | Path))
    while hasattr(store, "_store"):
        store = store._store
    place = getattr(store, "root", None) or getattr(store, "path", None)
    return [Path(place), *Path(place, opener.path).rglob("*")] if place else ()


def _sample(variable: Any, number: int) -> tuple[slice, ...]:
    """One of the blocks that lie evenly from the variable's first item to its last."""
    room, index = _SAMPLE_BYTES // variable.dtype.itemsize, []
    for size in reversed(variable.shape):
        length = min(size, max(room, 1))
        start = (size - length) * number // (_SAMPLES - 1)
        index.append(slice(start, start + length))
        room //= size
    return tuple(reversed(index))
