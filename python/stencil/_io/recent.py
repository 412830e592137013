"""What a process has lately read from files, so that its tiles need not each read it again.

A compressed file often holds a whole record in one chunk, which every tile would decompress. No
file stays open here, since HDF5's lock would keep the script from replacing it.
"""

from __future__ import annotations

import os
import time
from collections.abc import Callable, Hashable, Iterator
from contextlib import contextmanager
from math import prod
from typing import Any, TypeVar, cast
from weakref import WeakSet

import numpy as np

from stencil._io.formats import Stored, open_variable
from stencil.task import Array

T = TypeVar("T")

BYTES_MAX = 128 << 20
_BLOCK_BYTES_MAX = BYTES_MAX // 2
_AHEAD_BYTES = 8 << 20
"""Records that are wanted in order are read this much at a time, since opening a file may take as
long as decompressing one (`journal/forcing.md`)."""
_ENTRY_BYTES = 64 << 10
"""What an entry counts for besides its arrays."""
_SETTLED_S = 2
"""A file that changed more recently could change again and keep its times."""


class Recent:
    """A cache that drops what was used longest ago. A value's size is its `nbytes`."""

    def __init__(self, bytes_max: int) -> None:
        self._entries: dict[Hashable, tuple[Any, int]] = {}
        self._room = bytes_max

    def get(self, key: Hashable, compute: Callable[[], T]) -> T:
        """The result of `compute`, which must be the same whenever `key` is."""
        if (entry := self._entries.pop(key, None)) is None:
            value = compute()
            entry = value, _ENTRY_BYTES + getattr(value, "nbytes", 0)
            self._room -= entry[1]
        while self._room < 0 and self._entries:
            self._room += self._entries.pop(next(iter(self._entries)))[1]
        self._entries[key] = entry
        return cast(T, entry[0])


_read = Recent(BYTES_MAX)
_variables: WeakSet[_Blocks] = WeakSet()
"""They share the room for reading ahead, or each would drop the others' unused records."""


def remembered(path: str, key: Hashable, read: Callable[[], T]) -> T:
    """What `read` finds in a file, or found there if the file has not changed since."""
    version = _version(path)
    return read() if version is None else _read.get((version, key), read)


@contextmanager
def open_items(path: str, name: str) -> Iterator[Stored]:
    """Like `open_variable`, for a task that takes boxes of the items, and no coordinates."""
    if path.lower().endswith(".npy") or (version := _version(path)) is None:
        with open_variable(path, name) as stored:
            yield stored
    else:
        yield _read.get((version, name), lambda: _Blocks(path, name, version).stored)


def _version(path: str) -> Hashable | None:
    """It opens the file, so the worker notes that the task has read it, whatever is cached."""
    try:
        with open(path, "rb", buffering=0) as file:
            it = os.fstat(file.fileno())
    except OSError:
        return None
    is_settled = time.time() - it.st_ctime > _SETTLED_S
    return (path, it.st_ino, it.st_size, it.st_mtime_ns, it.st_ctime_ns) if is_settled else None


class _Blocks:
    """A variable's items. A box of them is read with all the rest of the chunks that it touches."""

    def __init__(self, path: str, name: str, version: Hashable) -> None:
        self._path, self._name, self._version = path, name, version
        _variables.add(self)
        self._runs: dict[Hashable, range] = {}
        """For each box of the other axes, the records that were last read with it."""
        with open_variable(path, name) as it:
            self.stored = Stored(self, it.shape, it.dtype, it.attrs, it.dims)
            chunk = it.items.chunking()
            self._chunk = chunk if isinstance(chunk, list) else [1] * len(it.shape)

    def __getitem__(self, index: tuple[slice | int, ...]) -> Array:
        bounds: list[tuple[int, int]] = []
        within: list[slice | int] = []
        for at, length, chunk in zip(index, self.stored.shape, self._chunk, strict=True):
            start, stop = at.indices(length)[:2] if isinstance(at, slice) else (at, at + 1)
            first = start - start % chunk
            bounds.append((first, min(stop + -stop % chunk, length)))
            within.append(
                slice(start - first, stop - first) if isinstance(at, slice) else at - first
            )
        size = prod(stop - start for start, stop in bounds) * self.stored.dtype.itemsize
        if size > _BLOCK_BYTES_MAX or prod(self._chunk) == 1:
            return self._load(index)
        fixed = [axis for axis, at in enumerate(index) if not isinstance(at, slice)]
        if (axis := max(fixed, key=self.stored.shape.__getitem__, default=None)) is not None:
            run = self._run_around(bounds, axis)
            bounds[axis], within[axis] = (run.start, run.stop), cast(int, index[axis]) - run.start
        key, box = (self._version, self._name, *bounds), tuple(slice(*it) for it in bounds)
        return _read.get(key, lambda: self._load(box))[tuple(within)]

    def _run_around(self, bounds: list[tuple[int, int]], axis: int) -> range:
        """The records along `axis` to read with the chunks in `bounds`."""
        (start, stop), key = bounds[axis], (axis, *bounds[:axis], *bounds[axis + 1 :])
        if start not in (last := self._runs.get(key, range(-1))):
            # A process may hold every tile, so it is whole records that must fit.
            shape = self.stored.shape
            size = prod(shape) // shape[axis] * (stop - start) * self.stored.dtype.itemsize
            allowed = min(_AHEAD_BYTES, BYTES_MAX // 2 // len(_variables))
            count = max(allowed // size, 1) if start == last.stop else 1
            stop = min(start + count * (stop - start), shape[axis])
            self._runs[key] = range(start, stop)
        return self._runs[key]

    def _load(self, index: tuple[slice | int, ...]) -> Array:
        with open_variable(self._path, self._name) as stored:
            items = np.asarray(stored.items[index])
        items.flags.writeable = False
        return items
