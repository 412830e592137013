"""Trials: calling a kernel again on a shorter tile, to see which axes of its terms are the grid's.

On a square tile, `h.T` has the shape of the cells, and the wrong terms would be left out as land.
On a copy with one row less, it does not. A kernel that labels its terms is not tried
(`journal/terms-on-square-tiles.md`).
"""

import ctypes
import faulthandler
import io
import logging
import os
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, redirect_stderr, redirect_stdout
from typing import Any

import numpy as np

from stencil import _native
from stencil._hosting import open_files
from stencil.errors import BadInput
from stencil.task import Array, List, Outbox, Task

Returned = list[tuple[Any, ...]]
"""For each reduction, the items, their shape, the grid's axes if those are known, and more."""

_LIBC = ctypes.CDLL(None)
_C_STDOUT = ctypes.c_void_p.in_dll(_LIBC, "stdout")


class AmbiguousTerms(BadInput):
    """The kernel must label its terms, though on other cells it might not have to."""

    def __init__(self, shape: tuple[int, ...], why: str) -> None:
        super().__init__(
            f"its terms of shape {shape} do not show which of their axes are the grid's, so it is "
            "not known which of them to leave out. Stencil tells by calling it on a copy of its "
            f"tile with one row of cells less, but {why}. Say which they are, with "
            "stencil.terms(array, axes=...)"
        )


def doubts(
    host: _native.Host, returned: Returned, result: Any, own: Sequence[Any]
) -> list[tuple[int, int, int]]:
    """Each axis of the grid that is in doubt, with the reduction, and its usual place there."""
    if any(result is it for it in own):
        return []
    unlabelled = ((at, it[1]) for at, it in enumerate(returned) if it[2] is None and len(it[1]) > 1)
    return [(axis, at, place) for at, it in unlabelled for axis, place in host.doubtful_axes(it)]


def check(
    host: _native.Host,
    kernel: Callable[..., Returned],
    arguments: tuple[Sequence[Any], Sequence[Any]],
    returned: Returned,
    doubted: list[tuple[int, int, int]],
) -> None:
    """Fails unless the terms follow the tile's shape. The `arguments` are the task's, and then the
    kernel's own. `returned` is given copies of its arrays, since a trial may overwrite scratch."""
    returned[:] = [
        (*(it.copy() if type(it) is np.ndarray else it for it in row),) for row in returned
    ]
    splits = dict(zip(map(id, arguments[0]), host.grid_axes(), strict=True))
    tried: dict[int, Returned] = {}
    for axis, at, place in doubted:
        shape = returned[at][1]
        if axis not in tried:
            with _muted(), _without_writing(shape):
                try:
                    copies = (_shortened(it, splits.get(id(it), 0), axis) for it in arguments[1])
                    tried[axis] = kernel(*copies)
                except (Exception, SystemExit) as error:
                    raise AmbiguousTerms(shape, f"there it raises {error!r}") from None
        if tried[axis][at][1] != (*shape[:place], shape[place] - 1, *shape[place + 1 :]):
            raise AmbiguousTerms(shape, f"there they have the shape {tried[axis][at][1]}")


@contextmanager
def _without_writing(shape: tuple[int, ...]) -> Iterator[None]:
    """Has the worker deny changes to files. It cannot deny additions to a log that is open already,
    so a task that has changed any file is not tried at all."""
    was_paused = _native.Host.pause_notes(False)
    has_written = _native.Host.set_trial(True)
    try:
        if not has_written:
            yield
    finally:
        open_files.flush()
        has_written = _native.Host.set_trial(False)
        _native.Host.pause_notes(was_paused)
        if has_written:
            raise AmbiguousTerms(shape, "it writes a file, which it may not do twice")


@contextmanager
def _muted() -> Iterator[None]:
    level = logging.root.manager.disable
    logging.disable()
    # Compiled code and programs print to the descriptors. Only a crash must still be reported.
    output, errors, sink = os.dup(1), os.dup(2), os.open(os.devnull, os.O_WRONLY)
    _print_to(sink, sink)
    faulthandler.enable(errors)
    try:
        with redirect_stdout(io.StringIO()), redirect_stderr(io.StringIO()):
            yield
    finally:
        _print_to(output, errors)
        faulthandler.enable(2)
        for descriptor in (output, errors, sink):
            os.close(descriptor)
        logging.disable(level)
        _native.reset_float_modes()


def _print_to(output: int, errors: int) -> None:
    _LIBC.fflush(_C_STDOUT)
    os.dup2(output, 1)
    os.dup2(errors, 2)


def _shortened(given: Any, split: int, axis: int) -> Any:
    """A copy of an argument, without the last cell along one `axis` of the grid. `split` has a bit
    for each of the argument's axes that is the grid's."""
    if isinstance(given, Task):
        spans = [(start, stop - (at == axis)) for at, (start, stop) in enumerate(given._spans)]
        sea = None if given._sea is None else _without_last(given._sea, axis)
        return Task(given.partition, given.iteration, spans, sea)
    if isinstance(given, List):
        return List(np.array(given.items, given._stored.dtype))
    if isinstance(given, Outbox):
        return Outbox(given._dtype, [*given.readers])
    if not isinstance(given, np.ndarray):
        return given
    if split:
        return _without_last(given, [at for at in range(given.ndim) if split >> at & 1][axis])
    return given.copy() if given.flags.writeable else given


def _without_last(given: Array, axis: int) -> Array:
    """The copy keeps the array's kind of layout, for which a kernel may have been compiled, and a
    buffer of the full size, in case compiled code counts on that."""
    kept = given[(*[slice(None)] * axis, slice(-1))]
    start, end = np.lib.array_utils.byte_bounds(given)
    strides = None if given.flags.c_contiguous else given.strides
    copy = np.ndarray(kept.shape, given.dtype, bytearray(end - start), 0, strides)
    copy[...] = kept
    copy.flags.writeable = given.flags.writeable
    return copy
