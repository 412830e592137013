"""What this process has mapped: the file behind a read-only `np.memmap`, and its own memory."""

import functools
import gc
import os
from typing import Any

import numpy as np

from stencil._capture import introspect
from stencil._capture.guards import Guards

_COPIED_BYTES_MAX = 1 << 20
"""A smaller file is sent like any array, so the workers need not see it."""


def file_of(array: Any, guards: Guards) -> str | None:
    """The path of the file that `array` maps, if it is to travel by name. Guards that file."""
    if type(array) is not np.memmap or array.mode != "r" or array.nbytes <= _COPIED_BYTES_MAX:
        return None
    path, address = os.path.realpath(array.filename or ""), array.ctypes.data
    with open("/proc/self/maps") as maps:
        spans = [line.partition(" ")[0].split("-") for line in maps if line.endswith(f" {path}\n")]
    # Otherwise the file has been removed or replaced, and only this process has its contents.
    if not any(int(start, 16) <= address < int(end, 16) for start, end in spans):
        return None
    guards.returns(array, functools.partial(_version, path), _version(path))
    return path


def addresses(objects: list[Any], descriptors: set[int]) -> frozenset[int]:
    """The integers in `objects` and their data that point into memory, or are `descriptors`."""
    held = (*objects, *gc.get_referents(*introspect.parts(objects).values()))
    spans = _spans()
    numbers = {it for it in held if type(it) is int}
    inside = (it for it in numbers if it >= spans[0].start and any(it in span for span in spans))
    return frozenset((*inside, *(numbers & descriptors)))


def has_an_address(data: Any) -> bool:
    """Whether any aligned word in an array of bytes points into this process's memory."""
    bounds = np.array([it for span in _spans() for it in (span.start, span.stop)], np.uint64)
    words = data[: len(data) // 8 * 8].view(np.uint64)
    return bool((np.searchsorted(bounds, words, side="right") % 2).any())


def _spans() -> list[range]:
    with open("/proc/self/maps") as maps:
        return [range(*(int(it, 16) for it in line.split()[0].split("-"))) for line in maps]


def _version(path: str) -> tuple[int, ...]:
    status = os.stat(path)
    return status.st_ino, status.st_size, status.st_mtime_ns, status.st_ctime_ns
