"""Empties the buffers of the files that a driver has open, before a restart point.

Each descriptor that can write needs an owner that can be flushed. Nothing writes the output of a
skipped step again, so one without such an owner prevents the point.
"""

import bz2
import ctypes
import fcntl
import gc
import gzip
import io
import logging
import lzma
import os
import stat
import sys
import threading
import weakref
from collections.abc import Callable, Iterator
from contextlib import suppress
from typing import Any, NamedTuple

from stencil._shipping import files

_COMPRESSED = (gzip.GzipFile, bz2.BZ2File, lzma.LZMAFile)
_LAYERS = (io.TextIOWrapper, *_COMPRESSED, io.BufferedWriter, io.BufferedRandom, io.FileIO)
_listing_streams = threading.RLock()
_Unit = tuple[ctypes.CDLL, Any]

with files.unobserved():
    _libc = ctypes.CDLL(None)


class Descriptor(NamedTuple):
    """One that can write to a file."""

    number: int
    path: str
    inode: int
    appends: bool


def _descriptors() -> Iterator[Descriptor]:
    for number in map(int, os.listdir("/proc/self/fd")):
        with suppress(OSError):
            flags, status = fcntl.fcntl(number, fcntl.F_GETFL), os.fstat(number)
            if flags & os.O_ACCMODE and stat.S_ISREG(status.st_mode) and status.st_nlink:
                path = os.readlink(f"/proc/self/fd/{number}")
                yield Descriptor(number, path, status.st_ino, bool(flags & os.O_APPEND))


def _is_inheritable(number: int) -> bool:
    with suppress(OSError):  # Another thread may have closed it.
        return os.get_inheritable(number)
    return False


_INHERITED = {it.path for it in _descriptors() if _is_inheritable(it.number)}
"""Such as a batch script's log or lock. Python's own files are not inheritable."""


class Buffers:
    """Those of this process."""

    def __init__(self) -> None:
        self.open: set[Descriptor] = set()
        """The script's descriptors, as of the last `flush`."""
        self._owners: list[weakref.ref[Any]] = []
        self._units: list[_Unit] = []
        self._unowned: set[str] = set()
        self._has_databases = False

    @files.unobserved()
    def flush(self) -> str | None:
        """Hands all output to the system, or says which cannot be, and the remedy."""
        for reference in [*logging._handlerList]:  # type: ignore[attr-defined]
            # Logging survives such errors. A file that cannot be flushed is found below.
            with suppress(ValueError, AttributeError, OSError):
                reference().flush()
        for program in files.programs():
            with suppress(ValueError, AttributeError, OSError):
                program.stdin.flush()
        now = {it for it in _descriptors() if it.number < 3 or files.is_scripts_file(it.path)}
        runtimes = _fortran_runtimes()
        if now != self.open or self._unowned or not all(_is_open(it()) for it in self._owners):
            self.open = now
            self._find_owners(runtimes)
        streams = sys.stdout, sys.stderr, sys.__stdout__, sys.__stderr__
        for owner in *streams, *(it() for it in self._owners):
            if isinstance(owner, _COMPRESSED):
                return _unflushable(os.readlink(f"/proc/self/fd/{owner.fileno()}"))
            try:
                if _is_open(owner):
                    _flush(owner)
            except (OSError, RuntimeError) as error:
                return f"the script's output cannot be flushed ({error})"
        _libc.fflush(None)
        # Without a number it flushes all units but the negative ones.
        for runtime, unit in *self._units, *((it, None) for it in runtimes):
            runtime._gfortran_flush_i4(unit)
        if self._has_databases and (uncommitted := [it for it in _databases() if it[1]]):
            return (
                f"the loop leaves a transaction open in `{uncommitted[0][0]}`; commit in each step"
            )
        return _unflushable(min(self._unowned)) if self._unowned else None

    def _find_owners(self, runtimes: list[ctypes.CDLL]) -> None:
        self._owners, self._units, self._unowned, self._has_databases = [], [], set(), False
        if all(it.number < 3 for it in self.open):
            return
        numbers = {it.number for it in self.open}
        kinds = *_loaded("netCDF4", "Dataset"), *_loaded("scipy.io", "netcdf_file"), *_LAYERS
        found = [it for it in _instances(kinds) if _is_open(it)]
        layers = {it: _number(it) for it in found if isinstance(it, _LAYERS)}
        datasets = {it: at for it in found if it not in layers and (at := _path_of_dataset(it))}
        paths = {it.path for it in self.open}
        owners = [it for it in found if layers.get(it) in numbers or datasets.get(it) in paths]
        # The outer layers come first, since they flush into the inner ones.
        self._owners = [weakref.ref(it) for kind in kinds for it in owners if isinstance(it, kind)]
        self._owners += [weakref.ref(_Hdf5)] if (in_hdf5 := _Hdf5.paths()) else []
        databases = {at + end for at, _ in _databases() for end in ("", "-journal", "-wal", "-shm")}
        self._has_databases = bool(databases & paths)
        owned = {*datasets.values()} | in_hdf5 | databases | _INHERITED | _mapped_paths()
        owned |= files.opened_by_python
        left = {it.number: it.path for it in self.open if it.path not in owned}
        for number in (1, 2, *layers.values(), *_c_streams()):
            left.pop(number, None)
        units = {path: unit for path in left.values() for unit in _units(path, runtimes)}
        self._units = [*units.values()]
        # Python's copies of descriptors, such as of a redirected stream, are not inheritable.
        doubtful = (at for it, at in left.items() if files.has_changed(at) or _is_inheritable(it))
        self._unowned = {*doubtful} - units.keys()


class _Hdf5:
    """Stands for all the files of h5py. One can be open without any `File`."""

    @staticmethod
    def _files() -> list[Any]:
        h5f = sys.modules.get("h5py.h5f")
        kinds = h5f.OBJ_FILE | h5f.OBJ_DATASET | h5f.OBJ_GROUP if h5f else 0
        return h5f.get_obj_ids(types=kinds) if h5f else []

    @classmethod
    def paths(cls) -> set[str]:
        names = (sys.modules["h5py.h5f"].get_name(it) for it in cls._files())
        return {os.path.realpath(os.fsdecode(it)) for it in names}

    @classmethod
    def flush(cls) -> None:
        for file in cls._files():
            sys.modules["h5py.h5f"].flush(file)


def _unflushable(path: str) -> str:
    return f"`{path}` is open with a buffer that Stencil cannot flush; close it in each step"


def _flush(owner: Any) -> None:
    if issubclass(type(owner), _loaded("netCDF4", "Dataset")):
        owner.sync()
    elif hasattr(owner, "flush"):
        owner.flush()


def _loaded(module: str, name: str) -> tuple[type, ...]:
    return (kind,) if (kind := getattr(sys.modules.get(module), name, None)) else ()


def _instances(kinds: tuple[type, ...]) -> list[Any]:
    return [it for it in gc.get_objects() if issubclass(type(it), kinds)] if kinds else []


def _is_open(owner: Any) -> bool:
    with suppress(ValueError):  # A layer may have been detached from its buffer.
        if isinstance(owner, _loaded("scipy.io", "netcdf_file")):
            owner = getattr(owner, "fp", None)
        is_dataset = isinstance(owner, _loaded("netCDF4", "Dataset"))
        is_closed = not owner.isopen() if is_dataset else getattr(owner, "closed", False)
        return owner is not None and not is_closed
    return False


def _number(layer: Any) -> int:
    with suppress(AttributeError, OSError, ValueError):
        return int(layer.fileno())
    return -1


def _path_of_dataset(dataset: Any) -> str | None:
    with suppress(AttributeError, RuntimeError, TypeError, ValueError):
        is_netcdf4 = isinstance(dataset, _loaded("netCDF4", "Dataset"))
        return str(os.path.realpath(dataset.filepath() if is_netcdf4 else dataset.filename))
    return None


def _databases() -> Iterator[tuple[str, bool]]:
    """The files of SQLite's connections, each with whether it is in a transaction."""
    for connection in _instances(_loaded("sqlite3", "Connection")):
        with suppress(connection.Error):  # It may be closed, or another thread's.
            (cursor := connection.cursor()).row_factory = None
            for *_, path in cursor.execute("PRAGMA database_list").fetchall():
                yield from [(os.fsdecode(path), connection.in_transaction)] if path else []


def _mapped_paths() -> set[str]:
    with open("/proc/self/maps", errors="surrogateescape") as maps:
        return {line[line.index("/") : -1] for line in maps if "/" in line}


def _fortran_runtimes() -> list[ctypes.CDLL]:
    found = []
    for path in (it for it in _mapped_paths() if "/libgfortran" in it and ".so.5" in it):
        with suppress(OSError):
            found.append(ctypes.CDLL(path, os.RTLD_NOLOAD))
    return found


class _Inquiry(ctypes.Structure):
    """The start of the parameters of `inquire`, as version 5 of gfortran's library takes them."""

    ASKS_NUMBER_OF_FILE = 1 << 9 | 1 << 14
    _fields_ = (
        ("flags", ctypes.c_int32),
        ("before", ctypes.c_void_p * 7),
        ("number", ctypes.POINTER(ctypes.c_int32)),
        ("between", ctypes.c_void_p * 4),
        ("file", ctypes.c_char_p),
        ("file_length", ctypes.c_size_t),
        ("rest", ctypes.c_void_p * 64),
    )


def _units(path: str, runtimes: list[ctypes.CDLL]) -> Iterator[_Unit]:
    """Fortran's units that have this file open."""
    for runtime in runtimes:
        number, name = ctypes.pointer(ctypes.c_int32(-1)), os.fsencode(path)
        asked = _Inquiry(_Inquiry.ASKS_NUMBER_OF_FILE, number=number, file=name)
        asked.file_length = len(name)
        runtime._gfortran_st_inquire(ctypes.byref(asked))
        if number[0] != -1:
            yield runtime, number


def _c_streams() -> Iterator[int]:
    """The descriptors whose buffers are the C library's. A stream of C++ has its own instead."""

    def function(name: str, *arguments: Any) -> Callable[..., Any]:
        return ctypes.PYFUNCTYPE(ctypes.c_void_p, *arguments)((name, _libc))

    names = "_IO_iter_next", "_IO_iter_file", "__fbufsize"
    following, stream_at, buffer_size = (function(it, ctypes.c_void_p) for it in names)
    numbers = []
    # A second thread would wait for the C library's lock while it held the interpreter's.
    with _listing_streams:
        function("_IO_list_lock")()
        try:
            place = function("_IO_iter_begin")()
            while place:
                if buffer_size(stream := stream_at(place)):
                    numbers.append(_libc.fileno(ctypes.c_void_p(stream)))
                place = following(place)
        finally:
            function("_IO_list_unlock")()
    yield from numbers
