"""Keeps a new process from writing a file's header again, in the middle of the file.

Plain Python calls a cached function once, and here each process does. So the text that it writes to
a file that it has opened is left out, as long as that only repeats how the file begins. Every call
must open the file: plain Python then either makes no call, or empties the file before the header.
"""

import dis
import gc
import inspect
import io
import sys
import traceback
from contextlib import suppress
from types import FrameType
from typing import Any

from stencil._capture.introspect import CACHED_FUNCTION

_RESUMABLE = inspect.CO_GENERATOR | inspect.CO_COROUTINE | inspect.CO_ASYNC_GENERATOR
_watched: list["_Header"] = []


class _Header:
    """Stands in for a file's `write`. Others may keep it, as a `csv.writer` does."""

    def __init__(self, file: Any, path: str, opener: FrameType) -> None:
        self._file, self._path, self._end = file, path, file.tell()
        self._opener: FrameType | None = opener
        self._dropped = ""

    def __call__(self, text: str) -> int:
        if self._opener is not None:
            stack = traceback.walk_stack(sys._getframe())
            if any(frame is self._opener for frame, _ in stack):
                if self._is_start(self._dropped + text):
                    self._dropped += text
                    return len(text)
                io.TextIOWrapper.write(self._file, self._dropped)
            self.end()
        return io.TextIOWrapper.write(self._file, text)

    def end(self) -> None:
        self._opener = None
        if vars(self._file).get("write") is self:
            del self._file.write

    def _is_start(self, text: str) -> bool:
        with suppress(OSError, ValueError), open(self._path, "rb") as earlier:
            data = text.encode(self._file.encoding, self._file.errors)
            return self._file.tell() == self._end and earlier.read(len(data)) == data
        return False


def drop_repeat(file: Any, path: str, caller: FrameType) -> None:
    """Call it when `caller` has opened a file at its end, since another process had emptied it."""
    while caller.f_back and caller.f_globals.get("__name__", "").startswith("pathlib"):
        caller = caller.f_back
    if type(file) is not io.TextIOWrapper or not _always_gets_here(caller):
        return
    caches = (it for it in gc.get_objects() if type(it) is CACHED_FUNCTION)
    codes = (getattr(vars(it).get("__wrapped__"), "__code__", None) for it in caches)
    if any(code is caller.f_code for code in codes):
        _watched.append(header := _Header(file, path, caller))
        vars(file)["write"] = header


def _always_gets_here(frame: FrameType) -> bool:
    """Whether each call of its function runs its current instruction, and ends before returning."""
    if frame.f_code.co_flags & _RESUMABLE:
        return False
    before = [it for it in dis.get_instructions(frame.f_code) if it.offset < frame.f_lasti]
    jumps = (it.argval for it in before if it.opcode in dis.hasjrel)
    has_returned = any(it.opname.startswith("RETURN") for it in before)
    return not has_returned and all(it <= frame.f_lasti for it in jumps)


def end_task() -> None:
    """Lets go of the files that have been opened."""
    while _watched:
        _watched.pop().end()
