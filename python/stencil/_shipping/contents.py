"""Digests of the items of arrays, which do not depend on where those lie or came from."""

import functools
import hashlib
import io
import os
import re
import sys
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import cloudpickle
import numpy as np

from stencil import _native
from stencil._capture import datasets, interrupts, introspect

_WHOLE_BYTES_MAX = 256 << 20
"""No kernel can capture a larger variable once it has been read, so it is read in blocks."""
_READ_BYTES_MAX = 4 << 30
"""A larger one may take hours to read, so it is known by the sizes and times of its files."""
_RANDOM_ID = re.compile(r"[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}")
"""The form of the ids that xarray gives an open file and its locks."""
_OPENERS = ("CachingFileManager", "AsyncArray")
"""The classes of xarray and Zarr that know where a variable's files are."""
_of_memory: interrupts.WeakKeys[_native.Memory, dict[Any, bytes]] = interrupts.WeakKeys()
_of_unread: dict[int, tuple[Any, bytes]] = {}
"""By id, what xarray reads variables through, which can have no weak reference."""


def digest(array: Any, memory: _native.Memory | None = None) -> bytes:
    """A digest of the items of `array`, in C's order, and without their padding.

    If `memory` is a copy of the bytes that it lies in, the digest is kept for as long as that is.
    """
    array = np.asarray(array)
    if memory is not None:
        key = introspect.address(array), array.shape, array.strides, array.dtype
        if key not in (known := _of_memory.setdefault(memory, {})):
            known[key] = digest(array)
        return known[key]
    data: Any
    if array.dtype.names:
        data = b"".join(digest(array[name]) for name in array.dtype.names)
    elif array.dtype.kind in "OT" or array.dtype.char in "gG":
        data = ascii(array.tolist()).encode()
    else:
        data = np.ascontiguousarray(array).ravel().view(np.uint8) if array.nbytes else b""
    return hashlib.sha256(data).digest()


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
            # No rerun can then be known to read the same.
            _of_unread[id(source)] = source, os.urandom(16)
    return _of_unread[id(source)][1]


def of_mapped(path: str) -> bytes:
    """What tells the versions of a mapped file apart, if it is too large for workers to digest."""
    if (status := os.stat(path)).st_size <= _WHOLE_BYTES_MAX:
        return b""
    return _of_file(path, status.st_ino, status.st_size, status.st_ctime_ns)


@functools.lru_cache(1024)
def _of_file(path: str, *_version: int) -> bytes:
    def read() -> bytes:
        with open(path, "rb") as file:
            return hashlib.file_digest(file, "sha256").digest()

    # As in `of_variable`, the driver's own thread must not open it.
    with ThreadPoolExecutor(1) as pool:
        return pool.submit(read).result()


def _read(variable: Any) -> bytes:
    if variable.nbytes > _READ_BYTES_MAX:
        # Data on a server has no version, so no rerun can be known to read the same.
        stamps = _file_stamps(variable) or [os.urandom(16)]
        return hashlib.sha256(b"".join((_recipe(variable), *stamps))).digest()
    if variable.nbytes > _WHOLE_BYTES_MAX and variable.ndim:
        return hashlib.sha256(b"".join(map(digest, _blocks(variable)))).digest()
    # Reading a selection leaves the variable itself unread.
    return digest((variable[...] if datasets.is_read_on_demand(variable) else variable).values)


def _blocks(variable: Any) -> Iterator[Any]:
    count = _WHOLE_BYTES_MAX * len(variable) // variable.nbytes
    for start in range(0, len(variable), max(count, 1)):
        is_small = count or variable.ndim == 1
        yield from [variable[start:][: count or 1].values] if is_small else _blocks(variable[start])


class _WithoutIds(cloudpickle.Pickler):  # type: ignore[misc]
    def persistent_id(self, obj: Any) -> bytes | None:
        return ascii(_RANDOM_ID.sub("", obj)).encode() if type(obj) is str else None


def _recipe(variable: Any) -> bytes:
    """Which part of which array of its files it stands for, and how that is decoded."""
    if variable.chunks:
        return str(variable.data.name).encode()
    _WithoutIds(out := io.BytesIO()).dump(variable._data)
    return out.getvalue()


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
