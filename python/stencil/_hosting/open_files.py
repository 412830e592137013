"""Sees to the files that kernels leave open, as the end of a plain script would.

A host may be killed at any time, and a task that a checkpoint holds is never run again. So Python's
own files are flushed after each task. Others, such as compressed ones, are whole only once closed.
"""

import atexit
import builtins
import functools
import gc
import io
import weakref
from contextlib import suppress
from typing import Any

from stencil._capture.introspect import CACHED_FUNCTION

_INNER_LAYERS = (io.BufferedWriter, io.BufferedRandom, io.FileIO)
_written: weakref.WeakSet[Any] = weakref.WeakSet()


def watch() -> None:
    """Notes each file that is opened for writing from now on."""
    plain = io.open

    def noting(*arguments: Any, **options: Any) -> Any:
        file = plain(*arguments, **options)
        if file.writable():
            _written.add(file)
        return file

    # Like the built-in function, this does not become a method in a class.
    builtins.open = io.open = functools.update_wrapper(functools.partial(noting), plain)


def flush() -> None:
    """Writes out what tasks have left in the buffers of those files."""
    for file in [*_written] if _written else ():
        try:
            file.flush()
        except ValueError:
            # It has been closed, or detached from its buffer.
            _written.discard(file)


def close() -> None:
    """Closes files from their outermost layers in, and lets go of all that caches hold."""
    atexit._run_exitfuncs()
    objects = gc.get_objects()
    streams = [each for each in objects if _written and issubclass(type(each), io.IOBase)]
    streams.sort(key=lambda it: (type(it) in _INNER_LAYERS, type(it) is not io.TextIOWrapper))
    for stream in streams:
        with suppress(Exception):
            if stream.fileno() > 2:
                stream.close()
    caches = [each for each in objects if type(each) is CACHED_FUNCTION]
    del objects
    for cache in caches:
        cache.cache_clear()
    # A dataset of netCDF4 and its variables refer to each other, and it is closed as they go.
    gc.collect()
