"""Reads the variables of running code without changing anything that it can see.

Before Python 3.13, `frame.f_locals` refreshes the dictionary that `locals()` gave, and has a
debugger write that back into the variables. So there they are read from the frame's memory, whose
layout is fixed in each of those two versions. A probe confirms it first.
"""

import ctypes
import os
import sys
from collections.abc import Iterator
from functools import lru_cache
from types import CellType, CodeType, FrameType
from typing import Any

from stencil._capture.introspect import ABSENT, read

_IS_FUNCTION = 1
"""The flag of code that keeps its variables in slots, and not in a mapping."""
_WORD = ctypes.sizeof(ctypes.c_void_p)
# These are offsets in CPython's `PyFrameObject`, and then in its `_PyInterpreterFrame`.
_DATA = object.__basicsize__ + _WORD
_MAPPING = (3 if sys.version_info < (3, 12) else 5) * _WORD
_SLOTS = 8 * _WORD + 8


def _peek(address: int, size: int = _WORD) -> int:
    """The kernel does the reading, so a bad address only raises `OSError`."""
    reader, writer = os.pipe()
    try:
        os.write(writer, (ctypes.c_char * size).from_address(address))
        return int.from_bytes(os.read(reader, size), sys.byteorder)
    finally:
        os.close(reader)
        os.close(writer)


def _has_known_layout() -> bool:
    def probe(first: object, second: object) -> Iterator[None]:
        yield

    frame = (running := probe(object, probe)).gi_frame  # type: ignore[attr-defined]
    try:
        data, wanted = _peek(id(frame) + _DATA), [id(frame.f_locals), id(object), id(probe)]
        return wanted == [_peek(data + it) for it in (_MAPPING, _SLOTS, _SLOTS + _WORD)]
    except OSError:
        return False
    finally:
        del running


_READS_MEMORY = (
    sys.implementation.name == "cpython" and sys.version_info < (3, 13) and _has_known_layout()
)


def variable(frame: FrameType, name: str) -> Any:
    """What `name` stands for in `frame`; or else `ABSENT`."""
    found = _local(frame, name) if _READS_MEMORY else frame.f_locals.get(name, ABSENT)
    return frame.f_globals.get(name, ABSENT) if found is ABSENT else found


def local_variables(frame: FrameType) -> Any:
    """Those that are set, by name."""
    if not _READS_MEMORY:
        return frame.f_locals
    if not frame.f_code.co_flags & _IS_FUNCTION:
        return _mapping(frame)
    found = {**_mapping(frame), **{it: _local(frame, it) for it in _slots(frame.f_code)}}
    return {name: value for name, value in found.items() if value is not ABSENT}


def is_global(frame: FrameType) -> bool:
    """Whether its variables are those of its module."""
    return (_mapping(frame) if _READS_MEMORY else frame.f_locals) is frame.f_globals


def _local(frame: FrameType, name: str) -> Any:
    code = frame.f_code
    for slot, is_cell in _slots(code).get(name, ()):
        if (found := _object_at(frame, _SLOTS + slot * _WORD)) is not ABSENT:
            return read(found) if is_cell and type(found) is CellType else found
    return ABSENT if code.co_flags & _IS_FUNCTION else _mapping(frame).get(name, ABSENT)


@lru_cache(maxsize=4096)
def _slots(code: CodeType) -> dict[str, list[tuple[int, bool]]]:
    """Where each name may be, and whether in a cell. A comprehension's own slot comes first."""
    own = code.co_varnames
    cells = *(it for it in code.co_cellvars if it not in own), *code.co_freevars
    found: dict[str, list[tuple[int, bool]]] = {}
    for slot, name in enumerate(own + cells if code.co_flags & _IS_FUNCTION else own):
        found.setdefault(name, []).append((slot, slot >= len(own) or name in code.co_cellvars))
    return found


def _mapping(frame: FrameType) -> Any:
    found = _object_at(frame, _MAPPING)
    return {} if found is ABSENT else found


def _object_at(frame: FrameType, offset: int) -> Any:
    data = ctypes.c_size_t.from_address(id(frame) + _DATA).value
    try:
        return ctypes.py_object.from_address(data + offset).value
    except ValueError:
        return ABSENT
