"""Sees to the files that kernels leave open, as the end of a plain script would.

A host may be killed at any time, and a task that a checkpoint holds is never run again. So Python's
own files are flushed after each task, compressed ones end a stream there, and NetCDF and HDF5 files
are synced. Any others are whole only once closed.

Plain Python would open such a file once, and here each process does. So a file that was emptied
and is kept open bears its job's mark, and the job's next process goes on at its end, unless it
repeats the very task that emptied the file, and no other task has opened that since.
The file also bears the place at which a task last left it, for the processes whose openings would
be the same one in plain Python.

Kernels may read a file with mode `w+`, so it is kept only while tasks just add to it, and what is
written on opening may not come twice. A new process writes that again from the start.
"""

import atexit
import builtins
import bz2
import fcntl
import functools
import gc
import gzip
import io
import lzma
import os
import re
import stat
import struct
import sys
import weakref
import zlib
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from typing import Any

from stencil._capture.introspect import CACHED_FUNCTION
from stencil._hosting import openings

_INNER_LAYERS = (io.BufferedWriter, io.BufferedRandom, io.FileIO)
_COMPRESSED = (gzip.GzipFile, bz2.BZ2File, lzma.LZMAFile)
_ARCHIVE = re.compile(r"\.(tar\.\w+|t[gbx]z2?)$")
"""`tarfile` reads only the first stream of such a file, if it reads as from a pipe."""
_HELD_BYTES_MAX = 16 << 20
_written: weakref.WeakSet[Any] = weakref.WeakSet()
_outer_layers: list[weakref.ref[Any]] = []
"""The objects that have buffers of their own above those files or descriptors, outermost first."""
_searched: set[tuple[int, int]] = set()
"""The files, by device and inode, that were open for writing when those were last looked for."""
_MARK = "user.stencil.kept-open-by"
_JOINED = "user.stencil.joined-by"
"""The job, once a process has gone on at the end of a file in place of emptying it."""
_PLACE = "user.stencil.left-at"
"""The job, the name of the opening that was last moved, and where that was left."""
_LENGTH = "user.stencil.length"
"""For mode `w+`: the job, the name of the opening, and the file's length after the last task."""
_END = -1
_job = b""
_snapshot = b""
_Task = tuple[int, ...]
"""A launch's serial, in two numbers, and a partition. It is empty if the task is not known."""


@dataclass
class _Kept:
    """A file with mode `w` or `w+` that was open after the last task, or was opened since."""

    file: weakref.ref[Any]
    is_marked: bool
    emptier: _Task
    """The task that opened it. The mark names that only if it emptied the file."""
    name: bytes
    """That of the cached call that opened it, or of its holder, or else empty."""
    is_readable: bool
    end: int = 0
    """Its offset after the last task."""
    was_at_end: bool | None = None
    """Whether that was the file's end, when a task last moved it."""
    own_end: int = 0
    """Its offset before it followed the file's growth."""
    has_sought: bool = False
    """Whether this task has, even if that has brought it back to the same offset."""
    has_skipped: bool = False
    """Whether it has been moved past the end. Only then is its holder worth a search."""
    written_to: int = 0
    """For mode `w+`: its offset when its buffer was last written out."""
    seen: tuple[bytes, int] | None = None
    """The name and the place that the file bore when this process last looked."""

    def go_to(self, file: Any, place: int) -> None:
        self.was_at_end = place == _END
        self.end = file.seek(0, os.SEEK_END) if self.was_at_end else file.seek(place)
        self.own_end, self.has_sought = self.end, False


_marks: dict[str, _Kept] = {}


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


def serve_job(number: int) -> None:
    """Says which job this process works for. 0 stands for one that has no other process."""
    global _job
    _job = b"%d" % number if number else b""


def serve_snapshot(digest: bytes) -> None:
    """Says which snapshot the next tasks have."""
    global _snapshot
    _snapshot = digest


def _emptied(file: Any = None, mode: str = "r", *more: Any, **options: Any) -> tuple[str, bool]:
    """The file that `open` empties if given these, or nothing, and whether it can be read too."""
    is_plain = isinstance(file, str | bytes | os.PathLike) and len(more) < 6
    if _job and is_plain and isinstance(mode, str) and "w" in mode and "opener" not in options:
        return os.path.abspath(os.fsdecode(file)), "+" in mode
    return "", False


def _emptier(path: str | int) -> _Task | None:
    """What the mark says, if one of this job's tasks has emptied a file, and has not closed it."""
    with suppress(OSError, ValueError):
        job, *emptier = os.getxattr(path, _MARK).split()
        return tuple(map(int, emptier)) if job == _job else None
    return None


def _join(length: int | None, path: str, flags: int) -> int:
    """Opens a file at its end, or else at its start, without what lies beyond `length`."""
    file = os.open(path, flags & ~os.O_TRUNC, 0o666)
    if length is None:
        os.lseek(file, 0, os.SEEK_END)
    elif length < os.fstat(file).st_size:
        os.ftruncate(file, length)
    with suppress(OSError):
        os.setxattr(file, _JOINED, _job)
    return file


def _noted(file: str | int, attribute: str) -> tuple[bytes, int] | None:
    with suppress(OSError, ValueError):
        job, name, number = os.getxattr(file, attribute).split(b" ")
        return (name, int(number)) if job == _job else None
    return None


def _open(plain: Callable[..., Any], path: str, is_readable: bool, task: _Task) -> Any:
    """Opens a file that the kernel means to empty, and begins to follow it."""
    call = openings.cached_call()
    name = openings.name(call) if call else b""
    if is_readable and not (call and openings.is_exact(name) and openings.is_direct(call)):
        _disown((file := plain()).fileno())
        return file
    emptier, length = _emptier(path), None
    joins = emptier is not None and not (emptier and emptier == task)
    if is_readable:
        # With other captured values, the function may write something else.
        name += _snapshot[:8].hex().encode()
        owner, length = _noted(path, _LENGTH) or (b"", 0)
        joins &= owner == name
    file = plain(opener=functools.partial(_join, length)) if joins else plain()
    if not joins:
        _disown(file.fileno())
    _marks[path] = kept = _Kept(weakref.ref(file), emptier is not None, task, name, is_readable)
    _hear_moves(kept, file)
    with suppress(OSError):
        kept.end = os.lseek(file.fileno(), 0, os.SEEK_CUR)
        if is_readable and not joins:
            os.setxattr(file.fileno(), _LENGTH, b"%s %s 0" % (_job, name))
        if not joins:
            os.removexattr(file.fileno(), _PLACE)
    if joins and call and openings.is_exact(name):
        openings.on_return(call, functools.partial(_go_on, kept))
    return file


def _disown(file: int) -> None:
    """Has the next process that opens a file with mode `w+` empty it."""
    with suppress(OSError):
        os.removexattr(file, _LENGTH)


def _hear_moves(kept: _Kept, file: Any) -> None:
    buffer = getattr(file, "buffer", file)
    raw, number = weakref.ref(getattr(buffer, "raw", buffer)), file.fileno()

    def seek(offset: int, whence: int = os.SEEK_SET, /) -> int:
        kept.has_sought |= (offset, whence) != (0, os.SEEK_CUR)
        if not kept.name and whence == os.SEEK_SET and offset > os.fstat(number).st_size:
            kept.has_skipped = True
        if kept.is_readable and (offset, whence) not in ((0, os.SEEK_CUR), (0, os.SEEK_END)):
            _disown(number)
        # The collector clears weak references before it closes a file.
        if (it := raw()) is None:
            return os.lseek(number, offset, whence)
        return io.FileIO.seek(it, offset, whence)

    def write(data: Any, /) -> int | None:
        count = os.write(number, data) if (it := raw()) is None else io.FileIO.write(it, data)
        with suppress(OSError):
            kept.written_to = os.lseek(number, 0, os.SEEK_CUR)
        return count

    def fileno() -> int:
        # What others do with it is not heard, so it may be a work file.
        if sys._getframe(1).f_globals is not globals():
            _disown(number)
        return number if (it := raw()) is None else io.FileIO.fileno(it)

    vars(raw())["seek"] = seek
    # A kernel may hold nothing but the `write` of an unbuffered file, which must keep that open.
    if kept.is_readable and buffer is not raw():
        vars(raw()).update(write=write, fileno=fileno)


def _go_on(kept: _Kept) -> None:
    """Takes up the place of an earlier process, as the cached function returns in this one."""
    with suppress(OSError, ValueError):
        if (file := kept.file()) is None:
            return
        kept.seen = _noted(file.fileno(), _PLACE)
        if kept.seen and kept.seen[0] == kept.name:
            file.flush()
            # A seek on opening holds for this process, but must not send the others back.
            # And if the function has lengthened the file, its end is not the one that was noted.
            ahead = os.fstat(file.fileno()).st_size - file.tell()
            stays = ahead != 0 if kept.has_sought else ahead > 0 and kept.seen[1] == _END
            kept.go_to(file, file.tell() if stays and not kept.is_readable else kept.seen[1])


def _note_length(kept: _Kept, file: int) -> None:
    owner, length = _noted(file, _LENGTH) or (b"", 0)
    if owner != kept.name or length == (size := os.fstat(file).st_size):
        return
    if kept.end == kept.written_to == size:
        os.setxattr(file, _LENGTH, b"%s %s %d" % (_job, owner, size))
    elif not _is_joined(file):
        # It was written through its descriptor, and may be a work file.
        _disown(file)


def _note_place(kept: _Kept, file: int) -> None:
    size = os.fstat(file).st_size
    kept.was_at_end, kept.own_end, kept.has_sought = kept.end == size, kept.end, False
    if (place := (kept.name, _END if kept.was_at_end else kept.end)) != kept.seen:
        with suppress(OSError):
            os.setxattr(file, _PLACE, b"%s %s %d" % (_job, *place))
            kept.seen = place


def _update_marks(task: _Task) -> None:
    """Marks the files that have stayed open, where the file system has extended attributes."""
    for path, kept in [*_marks.items()]:
        with suppress(OSError, ValueError):
            if (file := kept.file()) is None or file not in _written:
                del _marks[path]
                if kept.is_marked or kept.is_readable:
                    for name in (_MARK, _PLACE, _JOINED, _LENGTH):
                        with suppress(OSError):
                            os.removexattr(path, name)
                continue
            before, kept.end = kept.end, os.lseek(file.fileno(), 0, os.SEEK_CUR)
            if kept.has_skipped and not kept.name:
                kept.name = openings.name_by_holder(file)
            if kept.end != before or kept.has_sought:
                _note_place(kept, file.fileno())
            elif kept.was_at_end is None:
                kept.was_at_end = kept.end == os.fstat(file.fileno()).st_size
                kept.own_end = kept.end
            # A partition may lag, and a checkpoint could then hold its task but not the emptier.
            if kept.end != before and task[:2] < kept.emptier[:2]:
                kept.is_marked, kept.emptier = False, ()
            if not kept.is_marked:
                kept.is_marked = True
                os.setxattr(path, _MARK, b" ".join([_job, *(b"%d" % it for it in kept.emptier)]))
            if kept.is_readable:
                _note_length(kept, file.fileno())


def catch_up() -> None:
    """Moves each kept file to where the tasks of other processes have left it."""
    for kept in [*_marks.values()]:
        with suppress(OSError, ValueError):
            # Any other opener would have an offset of its own in plain Python too.
            if (file := kept.file()) is None or not _is_joined(number := file.fileno()):
                continue
            before, kept.seen = kept.seen, _noted(number, _PLACE)
            name, place = kept.seen or (b"", _END)
            if name == kept.name and openings.is_exact(name) and kept.seen != before:
                kept.go_to(file, place)
            elif kept.was_at_end and os.fstat(number).st_size > kept.own_end:
                if name and not kept.name:
                    kept.name = openings.name_by_holder(file)
                # A task notes its name only after it has written, so this may undo an earlier move.
                if openings.are_unlike(name, kept.name) and _is_blank(number, kept.own_end):
                    kept.end = file.seek(kept.own_end)
                elif place == _END:
                    kept.end = file.seek(0, os.SEEK_END)
                kept.has_sought = False


def _bears(file: int, attribute: str) -> bool:
    with suppress(OSError):
        return os.getxattr(file, attribute) == _job
    return False


def _is_joined(file: int) -> bool:
    return _bears(file, _JOINED) and _emptier(file) == ()


def _is_blank(file: int, offset: int) -> bool:
    """Whether what was written further on may have passed over this offset."""
    with io.FileIO(f"/proc/self/fd/{file}") as reader:
        return os.pread(reader.fileno(), 1, offset) == b"\0"


class _Open(functools.partial[Any]):
    """Like the built-in function, it does not become a method in a class, and pickles by name."""

    def __get__(self, *_: object) -> Any:
        return self

    def __reduce__(self) -> Any:
        return "open"


def watch(task: Callable[[], _Task]) -> None:
    """Notes each file that is opened for writing from now on."""
    plain = io.open

    def noting(*arguments: Any, **options: Any) -> Any:
        path, is_readable = _emptied(*arguments, **options)
        opening = functools.partial(plain, *arguments, **options)
        if path and path not in _marks:
            file = _open(opening, path, is_readable, task())
        else:
            file = opening()
            if path:
                _disown(file.fileno())
        if file.writable():
            _written.add(file)
            # After a rollback, this task could run again before the emptier does.
            if _job and (other := _emptier(file.fileno())) and other != task():
                with suppress(OSError):
                    os.setxattr(file.fileno(), _MARK, _job)
        return file

    builtins.open = io.open = functools.update_wrapper(_Open(noting), plain)
    bz2._builtin_open = io.open  # type: ignore[attr-defined]
    # From Python 3.12, a captured `open` is pickled under this name.
    vars(sys.modules["_io"])["open"] = io.open


def flush(task: _Task) -> None:
    """Writes out what tasks have left in the buffers of those files."""
    has_binary = _written and any(type(it) is not io.TextIOWrapper for it in _written)
    if has_binary or "netCDF4" in sys.modules or "h5py" in sys.modules:
        _find_outer_layers()
        for layer in [it for reference in _outer_layers if (it := reference()) is not None]:
            _save(layer)
    for file in [*_written] if _written else ():
        try:
            file.flush()
        except ValueError:
            # It has been closed, or detached from its buffer.
            _written.discard(file)
    if _marks:
        _update_marks(task)


def _find_outer_layers() -> None:
    """Searches the heap, but only after a task that has left another file open for writing."""
    found = set()
    for name in os.listdir("/proc/self/fd"):
        with suppress(OSError):
            if int(name) > 2 and fcntl.fcntl(int(name), fcntl.F_GETFL) & os.O_ACCMODE:
                status = os.fstat(int(name))
                if stat.S_ISREG(status.st_mode) and status.st_nlink:
                    found.add((status.st_dev, status.st_ino))
    if not found <= _searched:
        libraries = ("netCDF4", "Dataset"), ("h5py", "File")
        datasets = [getattr(sys.modules[it], kind) for it, kind in libraries if it in sys.modules]
        kinds = (io.TextIOWrapper, *_COMPRESSED, *datasets)
        layers = [it for it in gc.get_objects() if issubclass(type(it), kinds)]
        layers = [it for it in layers if isinstance(it, io.IOBase) or _identity(it) in found]
        layers.sort(key=lambda it: not isinstance(it, io.TextIOWrapper))
        _outer_layers[:] = map(weakref.ref, layers)
    _searched.clear()
    _searched.update(found)


def _identity(dataset: Any) -> tuple[int, int] | None:
    with suppress(Exception):
        status = os.stat(dataset.filepath() if _is_netcdf(dataset) else dataset.filename)
        return status.st_dev, status.st_ino
    return None


def _is_netcdf(dataset: Any) -> bool:
    return hasattr(type(dataset), "isopen")


def _save(layer: Any) -> None:
    if isinstance(layer, io.TextIOWrapper):
        with suppress(ValueError):
            if isinstance(layer.buffer, _COMPRESSED) and layer.writable():
                layer.flush()
    elif isinstance(layer, _COMPRESSED):
        if not layer.closed and layer.writable():
            _end_stream(layer)
    elif _is_netcdf(layer):
        if layer.isopen() and layer.parent is None:
            layer.sync()
    elif layer:
        layer.flush()


def _end_stream(file: Any) -> None:
    is_gzip = isinstance(file, gzip.GzipFile)
    inner, name = (file.fileobj, "compress") if is_gzip else (file._fp, "_compressor")
    if inner not in _written or inner.closed or _ARCHIVE.search(str(inner.name)):
        return
    if isinstance(file, lzma.LZMAFile) and not str(inner.name).endswith(".xz"):
        return
    if not isinstance(streams := getattr(file, name), _Streams):
        setattr(file, name, streams := _Streams(file, streams))
    file.flush()
    if streams.has_begun and is_gzip:
        inner.write(streams.flush() + struct.pack("<LL", file.crc, file.size & 0xFFFFFFFF))
        file.crc = file.size = 0
    elif streams.has_begun:
        inner.write(streams.flush())


def close() -> None:
    """Closes files from their outermost layers in, and lets go of all that caches hold."""
    # Closing a compressed file writes to it.
    catch_up()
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
