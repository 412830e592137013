"""Flushes the logs that kernels keep open. The worker refuses any other file that stays open.

A host may be killed at any time, and a task that a checkpoint holds is never run again. So each log
is flushed after each task, and a compressed one ends a stream there.
"""

import atexit
import bz2
import fcntl
import gc
import gzip
import io
import lzma
import os
import struct
import weakref
import zlib
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import Any

from stencil._capture.introspect import CACHED_FUNCTION
from stencil._native import Host

_COMPRESSED = (gzip.GzipFile, bz2.BZ2File, lzma.LZMAFile)
_LAYERS = (io.TextIOWrapper, *_COMPRESSED, io.BufferedWriter, io.BufferedRandom)
"""The objects that have buffers above a descriptor, outermost first."""
_HELD_BYTES_MAX = 16 << 20
_layers: list[weakref.ref[Any]] = []
_newest_log = 0
"""The number of the newest log that was open when the heap was last searched."""


class _Streams:
    """A compressor that begins a stream only when it has data, and holds it until it is complete.

    All three formats let a file have many streams. So a later process can append to this one's.
    """

    def __init__(self, file: Any, first: Any) -> None:
        self._kind = next(kind for kind in _COMPRESSED if isinstance(file, kind))
        self._compressor, self._held = first, bytearray()

    @property
    def has_begun(self) -> bool:
        return self._compressor is not None

    def compress(self, data: Any) -> bytes:
        if self._compressor is None and self._kind is gzip.GzipFile:
            self._held += gzip.compress(b"", mtime=0)[:10]
            self._compressor = zlib.compressobj(wbits=-zlib.MAX_WBITS)
        elif self._compressor is None:
            is_bz2 = self._kind is bz2.BZ2File
            self._compressor = bz2.BZ2Compressor() if is_bz2 else lzma.LZMACompressor()
        self._held += self._compressor.compress(data)
        return self._take() if len(self._held) > _HELD_BYTES_MAX else b""

    def flush(self, mode: int = zlib.Z_FINISH) -> bytes:
        if mode != zlib.Z_FINISH:
            return b""
        self.compress(b"")
        self._held += self._compressor.flush()
        self._compressor = None
        return self._take()

    def _take(self) -> bytes:
        held, self._held = self._held, bytearray()
        return bytes(held)


def flush() -> None:
    """Writes out what tasks have left in the buffers of logs, and reports the open files."""
    global _newest_log
    if (newest := Host.newest_log()) > _newest_log:
        _newest_log = newest
        found = [it for it in gc.get_objects() if issubclass(type(it), _LAYERS) and _is_log(it)]
        _layers[:] = (weakref.ref(it) for kind in _LAYERS for it in found if isinstance(it, kind))
    for reference in _layers:
        # It may have been closed, or detached from its buffer.
        with suppress(ValueError), _keeping_stream_whole(layer := reference()):
            if isinstance(layer, _COMPRESSED):
                _end_stream(layer)
            elif layer is not None:
                layer.flush()
    Host.report_open_files()


@contextmanager
def _keeping_stream_whole(layer: Any) -> Iterator[None]:
    """gzip would flush its file in mid-stream, and another process could then append there."""
    file = layer.buffer if isinstance(layer, io.TextIOWrapper) else layer
    inner = file.fileobj if isinstance(file, gzip.GzipFile) else None
    scope = vars(inner) if isinstance(inner, io.BufferedWriter) else {}
    scope["flush"] = lambda: None
    try:
        yield
    finally:
        del scope["flush"]


def _is_log(layer: Any) -> bool:
    try:
        return bool(fcntl.fcntl(layer, fcntl.F_GETFL) & os.O_APPEND)
    except (AttributeError, OSError, ValueError):
        return False


def _end_stream(file: Any) -> None:
    if file.closed:
        return
    is_gzip = isinstance(file, gzip.GzipFile)
    inner, name = (file.fileobj, "compress") if is_gzip else (file._fp, "_compressor")
    if not isinstance(streams := getattr(file, name), _Streams):
        setattr(file, name, streams := _Streams(file, streams))
    file.flush()
    if streams.has_begun and is_gzip:
        inner.write(streams.flush() + struct.pack("<LL", file.crc, file.size & 0xFFFFFFFF))
        file.crc = file.size = 0
    elif streams.has_begun:
        inner.write(streams.flush())


def close() -> None:
    """Ends as a plain script would, for the sake of loggers that write only as they are dropped."""
    atexit._run_exitfuncs()
    for cache in [it for it in gc.get_objects() if type(it) is CACHED_FUNCTION]:
        cache.cache_clear()
    gc.collect()
    flush()
