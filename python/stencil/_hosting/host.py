"""A host: the process in which one of a worker's threads runs Python kernels."""

import faulthandler
import io
import logging
import mmap
import os
import signal
import sys
import traceback
from collections.abc import Callable
from typing import Any

import numpy as np

from stencil import _native
from stencil._capture.log_records import Sender
from stencil._capture.origin import PACKAGE_FOLDER
from stencil._capture.platform import UnlikeMachine
from stencil._hosting.land import at_sea
from stencil._hosting.loading import Kernels, Loaded
from stencil.errors import BadInput

PRINT_BYTES_MAX = 4096
"""Shorter writes to a pipe are not mixed with those of other processes."""


class Labelled(io.TextIOBase):
    """Prints whole lines, each labelled with the task that printed it."""

    place = ("", 0, 0)
    unfinished = ""

    def writable(self) -> bool:
        return True

    def fileno(self) -> int:
        return 1

    def write(self, text: str) -> int:
        *lines, self.unfinished = (self.unfinished + text).split("\n")
        label = "[{}, partition {}, iteration {}] ".format(*self.place)
        for line in lines:
            os.write(1, (label + line).encode(errors="replace")[: PRINT_BYTES_MAX - 1] + b"\n")
        return len(text)


def serve(host: _native.Host, printer: Labelled) -> None:
    kernels = Kernels(host)
    while True:
        answer(host, host.next(), kernels, printer)


def answer(host: _native.Host, task: tuple[Any, ...], kernels: Kernels, printer: Labelled) -> None:
    """Runs the task that `host.next` gave, and replies."""
    key, printer.place, arguments, reductions, sized = task
    try:
        try:
            result = kernels.run(*kernels.load(key, arguments))
        finally:
            _native.reset_float_modes()
            if printer.unfinished:
                printer.write("\n")
        outputs = [(at, to, data) for at in sized for to, data in arguments[at]._outputs()]
        host.done(terms(result, arguments, reductions, host), outputs)
    except UnlikeMachine as unlike:
        host.unlike(unlike.difference, unlike.variables)
    except BadInput as mistake:
        host.failed(str(mistake))
    except BaseException as error:
        host.failed(describe(error, kernels.active))


def missing(error: ModuleNotFoundError) -> str:
    return (
        f"it needs the module `{error.name}`, which {sys.executable} on {os.uname().nodename} "
        "does not have; install it on every machine"
    )


def terms(
    result: Any, arguments: tuple[Any, ...], reductions: int, host: _native.Host
) -> list[Any]:
    """What the kernel returned, as a float or a flat array of numbers for each reduction."""
    if reductions == 0:
        if result is None:
            return []
        raise BadInput(
            "it returned a result, but nothing takes it; write to an argument in place, "
            "launch it with reduce=, or use map_overlap"
        )
    results = result if isinstance(result, tuple) else (result,)
    if len(results) != reductions or any(each is None for each in results):
        raise BadInput(f"it must return {reductions} result(s), a number or array for each reduce")
    if (sea := host.sea()) is not None:
        results = tuple(at_sea(each, arguments, sea) for each in results)
    return [each if isinstance(each, float) else flat(each) for each in results]


def flat(result: Any) -> Any:
    if hasattr(result, "compressed"):
        # A masked array, whose masked items are no terms.
        result = result.compressed()
    array = np.asarray(result)
    widest = {"b": np.uint8, "i": np.int64, "u": np.uint64}.get(array.dtype.kind, np.float64)
    return array.astype(widest, casting="safe", copy=False).ravel()


def describe(error: BaseException, kernel: Loaded | None) -> str:
    if kernel is not None:
        kernel.show_source()
    frames = error.__traceback__
    while frames and frames.tb_frame.f_code.co_filename.startswith(PACKAGE_FOLDER):
        frames = frames.tb_next
    text = "".join(traceback.format_exception(type(error), error, frames)).rstrip()
    if isinstance(error, ModuleNotFoundError):
        return f"{missing(error)}\n{text}" if kernel else missing(error)
    if "read-only" in str(error) or "readonly array" in str(error):
        text += "\nInputs are read-only; launch with write(field) to change one."
    return f"\n{text}" if frames else text


def map_arena(path: str) -> list[mmap.mmap]:
    with open(path, "r+b") as file:
        ways = (mmap.ACCESS_READ, mmap.ACCESS_WRITE)
        memory = [mmap.mmap(file.fileno(), 0, access=way) for way in ways]
    for mapping in memory:
        mapping.madvise(mmap.MADV_DONTDUMP)
    return memory


def main(serve: Callable[[_native.Host, Labelled], None] = serve) -> None:
    version, mailbox, arena = sys.argv[1:]
    if int(version) != _native.WIRE_VERSION:
        sys.exit(f"the stencil package in {sys.executable} is from another release than the worker")
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    faulthandler.enable(2)
    host = _native.Host(mailbox, map_arena(arena))
    host.follow_worker()
    sys.stdin = io.StringIO()
    sys.stdout = sys.stderr = printer = Labelled()
    logging.root.addHandler(Sender(lambda: printer.place))
    serve(host, printer)


if __name__ == "__main__":
    main()
