"""Carries what kernels log to the driver's loggers.

A host writes each record as one line of JSON. On a cluster that line travels with what the worker
prints, and the driver's native half picks it out and writes it to a pipe. A host of the reference
run writes to that pipe itself.
"""

import functools
import json
import logging
import os
import select
import threading
from collections.abc import Callable
from contextlib import suppress

from stencil._native import LOG_RECORD_MARK

_PIPE_VARIABLE = "STENCIL_LOG_PIPE"
_FIELDS = ("name", "levelname", "levelno", "created", "msecs", "filename", "lineno", "funcName")
_LINE_BYTES_MAX = 4000
"""Shorter writes to a pipe are not mixed with those of other processes."""


class Sender(logging.Handler):
    """The root handler of a host. `place` gives its task's kernel, partition and iteration."""

    def __init__(self, place: Callable[[], tuple[str, int, int]]) -> None:
        super().__init__()
        self._place = place
        path = None if "STENCIL_WORKER" in os.environ else os.environ.get(_PIPE_VARIABLE)
        self._file = os.open(path, os.O_WRONLY) if path else 1

    def emit(self, record: logging.LogRecord) -> None:
        fields = {name: getattr(record, name) for name in _FIELDS}
        fields |= zip(("kernel", "partition", "iteration"), self._place(), strict=True)
        text = self.format(record)
        while len(line := json.dumps({"msg": text} | fields)) > _LINE_BYTES_MAX and text:
            text = text[: len(text) * 3 // 4]
        os.write(self._file, f"{LOG_RECORD_MARK}{line}\n".encode())


class Receiver:
    """Hands records to the driver's loggers, from a thread of its own."""

    def __init__(self) -> None:
        self._reader, writer = os.pipe()
        os.set_blocking(self._reader, False)
        os.environ[_PIPE_VARIABLE] = f"/proc/{os.getpid()}/fd/{writer}"
        self._lock, self._unfinished = threading.RLock(), b""
        threading.Thread(target=self._listen, name="stencil-log", daemon=True).start()

    def drain(self) -> None:
        """Hands on every record that has arrived."""
        with self._lock, suppress(BlockingIOError):
            while True:
                data = self._unfinished + os.read(self._reader, 1 << 16)
                *lines, self._unfinished = data.split(b"\n")
                for line in lines:
                    _handle(line.decode(errors="replace").removeprefix(LOG_RECORD_MARK))

    def _listen(self) -> None:
        waiting = select.poll()
        waiting.register(self._reader, select.POLLIN)
        while waiting.poll():
            self.drain()


def receiver() -> Receiver:
    """This process's receiver, which is started on first use."""
    return _receiver_of(os.getpid())


@functools.cache
def _receiver_of(_process: int) -> Receiver:
    return Receiver()


def _handle(line: str) -> None:
    try:
        record = logging.makeLogRecord(json.loads(line))
    except ValueError:
        # A worker's output was cut short here.
        return
    record.pathname, record.module = record.filename, record.filename.removesuffix(".py")
    logger = logging.getLogger(record.name)
    # A host has already filtered records below WARNING, by the levels that the driver had at the
    # launch.
    if record.levelno < logging.WARNING or logger.isEnabledFor(record.levelno):
        logger.handle(record)
