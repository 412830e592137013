"""A host: the process in which one of a worker's threads runs Python kernels."""

import faulthandler
import io
import logging
import mmap
import os
import re
import signal
import sys
import traceback
from bdb import BdbQuit
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from typing import Any

import numpy as np

from stencil import _native
from stencil._capture.log_records import Sender
from stencil._capture.origin import PACKAGE_FOLDER, SHIPPED
from stencil._capture.platform import UnlikeMachine
from stencil._hosting import debugger, noting, open_files, trial
from stencil._hosting.loading import Kernels, Loaded
from stencil._hosting.process import Outdated
from stencil.errors import BadInput
from stencil.task import Task, Terms

PRINT_BYTES_MAX = 4096
"""Shorter writes to a pipe are not mixed with those of other processes."""


class Labelled(io.TextIOBase):
    """Prints whole lines, each labelled with the task that printed it. A long one is wrapped."""

    encoding, errors = "utf-8", "replace"  # Without these, `input` cannot use a terminal.
    place = ("", 0, 0)
    unfinished = ""
    is_muted = False

    def writable(self) -> bool:
        return True

    def fileno(self) -> int:
        return 1

    def write(self, text: str) -> int:
        if self.is_muted:
            return len(text)
        *lines, self.unfinished = (self.unfinished + text).split("\n")
        label = "[{:.500}, partition {}, iteration {}] ".format(*self.place).encode(
            errors="replace"
        )
        for line in lines:
            for piece in _wrap(line.encode(errors="replace"), PRINT_BYTES_MAX - len(label) - 1):
                os.write(1, label + piece + b"\n")
        return len(text)


def _wrap(line: bytes, size: int) -> Iterator[bytes]:
    """Pieces of at most `size` bytes, which split no character of UTF-8."""
    start = 0
    while (end := start + size) < len(line):
        while line[end] & 0xC0 == 0x80:
            end -= 1
        yield line[start:end]
        start = end
    yield line[start:]


def serve(host: _native.Host, printer: Labelled) -> None:
    is_stepped = "STENCIL_STEP_INTO_KERNEL" in os.environ
    kernels = debugger.SteppedKernels(host) if is_stepped else Kernels(host)
    sys.breakpointhook = partial(debugger.stop, kernels)
    has_observer = any(sys.argv[4:])
    while True:
        task = host.next()
        printer.is_muted = host.is_muted
        answer(host, task, kernels, printer, has_observer)


def answer(
    host: _native.Host,
    task: tuple[Any, ...],
    kernels: Kernels,
    printer: Labelled,
    has_observer: bool = False,
) -> None:
    """Runs the task that `host.next` gave, and replies. A trial of its terms needs an observer,
    which keeps that from writing files."""
    key, printer.place, arguments, bins, sized = task
    try:
        try:
            loaded, own = kernels.load(key, arguments)
            result = run_noted(kernels, loaded, own)
        finally:
            _native.reset_float_modes()
            if printer.unfinished:
                printer.write("\n")
        outputs = [(at, to, data) for at in sized for to, data in arguments[at]._outputs()]
        uses_of_sea = (
            [each._has_shown_sea for each in arguments if type(each) is Task] if bins else []
        )
        returned = terms(result, bins)
        if bins and has_observer and (doubts := trial.doubts(host, returned, result, own)):
            kernel, given = loaded.function, (arguments, own)
            trial.check(host, lambda *it: terms(kernel(*it), bins), given, returned, doubts)
        host.done(returned, any(uses_of_sea) if uses_of_sea else None, outputs)
    except UnlikeMachine as unlike:
        host.unlike(unlike.difference, unlike.variables)
    except Outdated:
        host.outdated()
    except BdbQuit:
        host.failed("its debugger was quit, or has no input")
    except trial.AmbiguousTerms as doubt:
        host.ambiguous(str(doubt))
    except BadInput as mistake:
        host.failed(str(mistake))
    except BaseException as error:
        host.failed(describe(error, kernels.active))


def run_noted(kernels: Kernels, loaded: Loaded, arguments: Sequence[Any]) -> Any:
    """Calls the kernel while the worker hears of its paths, and flushes its logs."""
    was_paused = _native.Host.pause_notes(False)
    try:
        result = kernels.run(loaded, arguments)
        open_files.flush()
    finally:
        _native.Host.pause_notes(was_paused)
    if isinstance(loaded, Loaded) and not loaded.has_run:
        loaded.has_run = True
        noting.exempt_caches()
    return result


def missing(error: ModuleNotFoundError) -> str:
    return (
        f"it needs the module `{error.name}`, which {sys.executable} on {os.uname().nodename} "
        "does not have; install it on every machine"
    )


def terms(result: Any, bins: list[int | None]) -> list[tuple[Any, ...]]:
    """What the kernel returned, as `Host.done` takes it for each reduction."""
    if not bins:
        if result is None:
            return []
        raise BadInput(
            "it returned a result, but nothing takes it; write to an argument in place, "
            "launch it with reduce=, or use map_overlap"
        )
    is_one = not isinstance(result, tuple) or (len(result) == 2 and len(bins) == 1 and bins[0])
    results = (result,) if is_one else result
    if len(results) != len(bins) or any(each is None for each in results):
        raise BadInput(f"it must return {len(bins)} result(s), a number or array for each reduce")
    return [binned(it) if count else flat(it) for it, count in zip(results, bins, strict=True)]


def binned(pair: Any) -> tuple[Any, ...]:
    """The same for a reduction to a vector, whose terms and bins get one shape and one mask."""
    parts = [unlabelled(each) for each in pair] if isinstance(pair, tuple) else []
    if len(parts) != 2 or np.asarray(parts[1]).dtype.kind not in "iu":
        raise BadInput("for stencil.Bins it must return a pair: terms, and their bins as integers")
    items, bins = np.broadcast_arrays(parts[0], np.asarray(parts[1], np.int64))
    if any(hasattr(each, "compressed") for each in parts):
        mask = np.ma.getmaskarray(parts[0]) | np.ma.getmaskarray(parts[1])
        items = np.ma.array(items, mask=mask)
    labelled = [Terms(items, each.axes) for each in pair if isinstance(each, Terms)]
    return flat(labelled[0] if labelled else items, bins.ravel())


def unlabelled(result: Any) -> Any:
    return stacked(result.items if isinstance(result, Terms) else result)


def stacked(items: Any) -> Any:
    """A list that holds masked arrays as one such array. NumPy alone would drop their masks."""
    if not isinstance(items, list | tuple):
        return items
    rows = [stacked(it) for it in items]
    return np.ma.stack(rows) if any(hasattr(it, "compressed") for it in rows) else items


def flat(result: Any, bins: Any = None) -> tuple[Any, ...]:
    """The items, their shape, the grid's axes if those are given, their bins, and their mask."""
    if isinstance(result, float):
        return result, (), None, None, None
    array = np.asarray(items := unlabelled(result))
    axes = [array.ndim + axis for axis in result.axes] if isinstance(result, Terms) else None
    hidden = (
        np.ma.getmaskarray(items).ravel().view(np.uint8) if hasattr(items, "compressed") else None
    )
    widest = {"b": np.uint8, "i": np.int64, "u": np.uint64}.get(array.dtype.kind, np.float64)
    return array.astype(widest, casting="safe", copy=False).ravel(), array.shape, axes, bins, hidden


def describe(error: BaseException, kernel: Loaded | None) -> str:
    if kernel is not None:
        kernel.show_source()
    frames = error.__traceback__
    while frames and frames.tb_frame.f_code.co_filename.startswith(PACKAGE_FOLDER):
        frames = frames.tb_next
    text = "".join(traceback.format_exception(type(error), error, frames)).rstrip()
    if isinstance(error, ModuleNotFoundError):
        return f"{missing(error)}\n{text}" if kernel else missing(error)
    if name := unsent_global(error):
        text += (
            f"\nIf `{name}` is a global variable, it was not sent, since only a string names it; "
            f"add the line `_ = {name}` to that function."
        )
    if "read-only" in str(error) or "readonly array" in str(error):
        text += "\nInputs are read-only; launch with write(field) to change one."
    return f"\n{text}" if frames else text


def unsent_global(error: BaseException) -> str | None:
    """A name that a library has looked for in vain, and found in a formula of the user's code."""
    name = error.args[0] if type(error) is KeyError and error.args else None
    frames = [frame for frame, _ in traceback.walk_tb(error.__traceback__)]
    if type(name) is not str or not name.isidentifier() or SHIPPED in frames[-1].f_globals:
        return None
    users = (it for it in frames if SHIPPED in it.f_globals and name not in it.f_globals)
    formulas = (text for it in users for text in it.f_code.co_consts if type(text) is str)
    return name if any(it != name and name in re.findall(r"\w+", it) for it in formulas) else None


def map_arena(path: str) -> list[mmap.mmap]:
    with open(path, "r+b") as file:
        ways = (mmap.ACCESS_READ, mmap.ACCESS_WRITE)
        memory = [mmap.mmap(file.fileno(), 0, access=way) for way in ways]
    for mapping in memory:
        mapping.madvise(mmap.MADV_DONTDUMP)
    return memory


def _handle_interrupts(printer: Labelled) -> None:
    """Jupyter interrupts a reference run's host together with its driver, and the job must go on.
    So there only a second interrupt ends a task, which may be one that never returns."""
    interrupted: list[object] = []

    def end_at_the_second(*_: object) -> None:
        if interrupted == [printer.place]:
            signal.signal(signal.SIGINT, signal.SIG_DFL)
            signal.raise_signal(signal.SIGINT)
        interrupted[:] = [printer.place]

    is_in_notebook = "JPY_PARENT_PID" in os.environ
    signal.signal(signal.SIGINT, end_at_the_second if is_in_notebook else signal.SIG_DFL)


def main(serve: Callable[[_native.Host, Labelled], None] = serve) -> None:
    version, mailbox, arena, *observer = sys.argv[1:]
    if int(version) != _native.WIRE_VERSION:
        sys.exit(f"the stencil package in {sys.executable} is from another release than the worker")
    _native.Host.pause_notes(True)
    if not _native.Host.report_paths_to(*observer):
        sys.exit(f"{sys.executable} ignores LD_PRELOAD, so the files of kernels cannot be noted")
    noting.hide_imports()
    noting.announce_cleared_folders()
    faulthandler.enable(2)
    host = _native.Host(mailbox, map_arena(arena))
    host.follow_worker(open_files.close)
    sys.stdin = io.StringIO()
    sys.stdout = sys.stderr = printer = Labelled()
    _handle_interrupts(printer)
    sender = Sender(lambda: printer.place)
    sender.addFilter(lambda _: not printer.is_muted)
    logging.root.addHandler(sender)
    serve(host, printer)


if __name__ == "__main__":
    main()
