"""Finds the file behind a read-only `np.memmap`, so that workers can map it too."""

import functools
import os
from typing import Any

import numpy as np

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


def _version(path: str) -> tuple[int, ...]:
    status = os.stat(path)
    return status.st_ino, status.st_size, status.st_mtime_ns
