"""Describes the objects of libraries, in a way that merely reading them does not change."""

import gc
import hashlib
import io
import os
import pickle
import queue
import sys
from collections.abc import Iterator, Mapping, MutableSequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import Any
from zipfile import ZipFile

import numpy as np

from stencil._capture import datasets, fortran, interrupts
from stencil._capture.descriptions import PART, Description, attributes, namespace
from stencil._capture.origin import is_listed

_WRAPPERS = {"reader", "pairwise", "batched", "chain", "dict_keys", "dict_values", "dict_items"}
"""Types that cannot be pickled, and that change only if something that they refer to does."""
_COMPRESSORS = ("zlib", "_bz2", "_lzma", "compression.zstd")


def made_of(own: Any, parts: Any) -> Description:
    """The description of an object whose children have only positions."""
    return Description(own, [((PART, at), it) for at, it in enumerate(parts)])


def describe(thing: Any) -> Description:
    """An object shows what it would pickle, which leaves out its caches."""
    kind = type(thing)
    if isinstance(thing, io.BytesIO | io.StringIO) and thing not in (sys.stdout, sys.stderr):
        return Description(None if thing.closed else (thing.tell(), _of_pickle(thing.getvalue())))
    if isinstance(thing, io.IOBase):
        return Description(_position(thing))
    if isinstance(thing, np.lib.npyio.NpzFile) or (kind is ZipFile and thing.mode == "r"):
        return Description(None)
    if (contents := datasets.contents(thing)) is not None:
        return made_of(None, contents)
    if fortran.is_fortran(thing):
        found = fortran.variables(thing).items()
        return Description(None, attributes({name: fortran.bits(it) for name, it in found}))
    # Pickling an iterator of `itertools` is deprecated.
    if kind.__module__ != "itertools":
        with interrupts.IgnoringFailure():
            reduced = thing.__reduce_ex__(4)
            if isinstance(reduced, str):
                return made_of(reduced, [getattr(thing, "__wrapped__", None)])
            held = [*reduced[1:3]]
            if type(state := held[-1]) is dict:
                # Some classes add their own constants to what each instance pickles.
                held[-1] = {
                    k: it for k, it in state.items() if it is not getattr(kind, str(k), ...)
                }
            return made_of(None, [*held, *([*(it or ())] for it in reduced[3:5])])
    if kind.__name__ in _WRAPPERS:
        return made_of(None, gc.get_referents(thing))
    held = [] if is_listed(kind.__module__) else attributes(namespace(thing))
    return Description(_opaque_state(thing), held)


def _opaque_state(thing: Any) -> Any:
    """What can be seen of an object that cannot be pickled."""
    kind = type(thing)
    if hasattr(kind, "hexdigest") and hasattr(kind, "copy"):
        return thing.copy().hexdigest(*([] if thing.digest_size else [32]))
    match kind.__module__, kind.__name__:
        case "itertools", "count" | "repeat":
            return repr(thing)
        case "zlib", "Compress":
            with suppress(ValueError):
                return thing.copy().flush()
            return None  # It has been finished.
        case "sqlite3", "Cursor" if _has_no_rows_left(thing):
            return _opaque_state(thing.connection)
        case "sqlite3", "Connection":
            # A database in a file outlives the driver, as any file does.
            with suppress(thing.Error):
                (cursor := thing.cursor()).row_factory = None
                path = cursor.execute("PRAGMA database_list").fetchall()[0][2]
                return path or thing.total_changes
        case _, "Cursor" if getattr(thing, "description", ()) is None:
            return None  # It has selected no rows.
    if kind is queue.SimpleQueue:
        return thing.qsize()
    # Nothing shows how far such an iterator or stream has come, so it counts as changed.
    is_stream = kind.__module__ in _COMPRESSORS or kind.__name__ == "SRE_Scanner"
    return os.urandom(8) if is_stream or isinstance(thing, Iterator) else None


def _has_no_rows_left(cursor: Any) -> bool:
    return all(type(it).__name__ != "Statement" for it in gc.get_referents(cursor))


def of_numba(thing: Any) -> bytes | None:
    """A digest of what an instance of a jitclass, or a typed list or dictionary, holds."""

    def plain(it: Any) -> Any:
        if not str(type(it).__module__).startswith("numba."):
            return it
        if hasattr(kind := getattr(type(it), "_numba_type_", None), "struct"):
            return [plain(getattr(it, name)) for name in kind.struct]  # type: ignore[union-attr]
        if isinstance(it, Mapping):
            return [(key, plain(value)) for key, value in it.items()]
        return [*map(plain, it)] if isinstance(it, MutableSequence) else it

    return None if (held := plain(thing)) is thing else _of_pickle(held)


def _of_pickle(data: Any) -> bytes:
    return hashlib.sha256(pickle.dumps(data)).digest()


def _position(file: io.IOBase) -> Any:
    """How far a file has been read or written. Appending to it, or printing, carries nothing."""
    if file.closed or file in (sys.stdout, sys.stderr) or "a" in str(getattr(file, "mode", "")):
        return str(getattr(file, "name", ""))
    try:
        return file.tell()
    except OSError:
        return os.urandom(8) if file.readable() else None


class OnDemand:
    """A variable of xarray that had not been read when it was first seen."""

    def __init__(self, variable: Any) -> None:
        self._variable, self._source = variable, datasets.source(variable)
        self._dims = variable.dims
        self._digest: bytes | None = None

    def describe(self) -> Description:
        """This stays the same while it holds what its file does, even once it has been read."""
        return made_of(self._change(), [self._variable.dims, self._variable.attrs])

    def _change(self) -> bytes | None:
        if (source := datasets.source(variable := self._variable)) is self._source:
            return None
        if datasets.is_read_on_demand(variable):
            return id(source).to_bytes(8)
        if self._digest is None:
            # Opening the file in the driver's thread would wait for the kernels that use files.
            with ThreadPoolExecutor(1) as pool:
                first = type(variable)(self._dims, self._source)
                self._digest = pool.submit(_digest, first).result()
        return None if (now := _digest(variable)) == self._digest else now


def _digest(variable: Any) -> bytes:
    items = np.ascontiguousarray(variable.values)
    data: Any = (
        repr(items.tolist()).encode() if items.dtype.kind in "OT" else items.ravel().view("u1")
    )
    return hashlib.sha256(data).digest()
