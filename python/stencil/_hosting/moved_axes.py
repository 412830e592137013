"""Finds the grid's axes in terms such as `h.T`, whose shape does not show them on a square tile.

Terms whose axes are out of order in memory may have been transposed, or only laid out by Fortran or
by an index, and a kernel that transposes may do so twice. So a forked child changes one end of a
made-up tile, and sees at which end of the terms that shows. That is no task: the child can change
nothing outside itself, and can wait for nothing. Unless it shows that the axes have moved, the
terms keep their usual meaning.
"""

import ctypes
import json
import mmap
import os
import resource
import time
import warnings
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from stencil import _native
from stencil.task import Array, Task

_VERDICTS_KEPT = 1024
_MOVES = frozenset(("T", "mT", "transpose", "swapaxes", "moveaxis", "rollaxis", "einsum"))

Returned = list[tuple[Any, ...]]
"""For each reduction, the items, their shape, the grid's axes if those are known, and more."""

_verdicts: dict[Any, tuple[Any, dict[int, list[int]], bool, set[Any]]] = {}
"""For a kind of call, the numbers that it was last tried with, the axes of the terms that moved,
whether any ever have, and all the choices of Boolean arguments that it has been tried with."""


class Call(NamedTuple):
    """What a task has just done."""

    kernel: Callable[..., Returned]
    arguments: Sequence[Any]
    """The task's, which also have numbers that tell the kernel's snapshots apart."""
    own: Sequence[Any]
    """The kernel's."""
    began: float
    words: Sequence[str]
    """The names in the kernel's code."""


def signs(code: Any, result: Any) -> Any:
    """Something true if a kernel with this code, if any, may have moved the axes of its result."""
    return _disorder(result) or (code and not _MOVES.isdisjoint(code.co_names))


def _disorder(result: Any) -> tuple[Any, ...]:
    """The order in memory of the axes of each of a kernel's arrays that has them out of order."""
    if type(result) is tuple:
        orders = tuple(map(_disorder, result))
        return orders if any(orders) else ()
    array = result.data if hasattr(result, "dims") else result
    if not isinstance(array, np.ndarray) or array.flags.c_contiguous:
        return ()
    steps = [
        -abs(step) for step, n in zip(array.strides, array.shape, strict=True) if step and n > 1
    ]
    return () if steps == sorted(steps) else tuple(np.argsort(steps).tolist())


def label(returned: Returned, call: Call, host: _native.Host, kind: Any) -> None:
    """Labels those terms whose axes the kernel has moved. `kind` tells it from other kernels."""
    usual = {at: host.doubtful_axes(it[1]) for at, it in enumerate(returned) if it[2] is None}
    if not any(usual.values()) or (sea := host.sea()) is None or 1 in sea.shape:
        return
    by_id = dict(zip(map(id, call.arguments), host.grid_axes(), strict=True))
    splits = [by_id.get(id(it), 0) for it in call.own]
    flags = tuple(it for it in call.own if isinstance(it, bool | np.bool_))
    kind = kind, *splits, *(it[1] for it in returned)
    numbers = [repr(it) for it in (*call.own, *call.arguments) if np.isscalar(it)]
    for task in (it for it in call.own if isinstance(it, Task)):
        numbers += [getattr(task, it) for it in ("partition", "iteration") if it in call.words]
    tried_with, moved, has_moved, tried_flags = _verdicts.get(kind, (None, {}, False, set()))
    # Other numbers may take another branch, whose terms would be spoilt by this one's label.
    if flags not in tried_flags or (has_moved and tried_with != numbers):
        # Only a kernel that never ends on a made-up tile comes near this.
        seconds = 3 + round(10 * (time.monotonic() - call.began))
        found = enumerate(_in_child(lambda: _trial(call, splits, sea.shape), seconds))
        moved = {at: axes for at, axes in found if axes and usual.get(at) not in (None, axes)}
        if len(_verdicts) >= _VERDICTS_KEPT:
            _verdicts.clear()
        _verdicts[kind] = numbers, moved, has_moved or bool(moved), tried_flags | {flags}
    for at in moved.keys() & usual.keys():
        returned[at] = (*returned[at][:2], moved[at], *returned[at][3:])


def _trial(call: Call, splits: list[int], cells: tuple[int, ...]) -> list[list[int] | None]:
    """For each reduction, the axes of its terms that follow the grid's, if that shows."""

    def run(axis: int | None) -> list[Array]:
        given = enumerate(zip(call.own, splits, strict=True))
        returned = call.kernel(*(_made_up(*each, cells, axis, seed) for seed, each in given))
        return [np.array(items, ndmin=1).reshape(shape or 1) for items, shape, *_ in returned]

    np.seterr(all="ignore")
    runs = [run(axis) for axis in (None, *range(len(cells)))]
    if not all(map(partial(np.array_equal, equal_nan=True), runs[0], run(None))):
        # It draws random numbers, so what has changed shows nothing.
        return []
    found = [
        [_follower(before, *each) for each in zip(after, cells, strict=True)]
        for before, *after in zip(*runs, strict=True)
    ]
    return [axes if len({*axes} - {-1}) == len(cells) else None for axes in found]


def _made_up(given: Any, split: int, cells: tuple[int, ...], axis: int | None, seed: int) -> Any:
    """An argument for a tile that is all sea and the same in every process, with other values at
    the end of one `axis`. `split` has a bit for each of the argument's axes that is the grid's."""
    if isinstance(given, Task):
        return Task(given.partition, given.iteration, given._spans, np.ones(cells, bool))
    if not isinstance(given, np.ndarray) or not given.size:
        return given
    # It keeps its strides, for which the kernel may have been compiled.
    span = np.dot(np.subtract(given.shape, 1), given.strides) + given.itemsize
    array = np.ndarray(given.shape, given.dtype, bytearray(int(span)), 0, given.strides)
    random, axes = np.random.default_rng(seed), [at for at in range(given.ndim) if split >> at & 1]
    array[...] = random.uniform(1, 2, array.shape) if axes else given
    if axes and axis is not None:
        along, count = np.moveaxis(array, axes[axis], 0), cells[axis]
        end = along[(len(along) + count) // 2 - max(1, count // 4) :]
        end[...] = random.uniform(-1e3, 1e3, end.shape) if end.dtype.kind == "f" else seed + 2
    array.flags.writeable = given.flags.writeable
    return array


def _follower(before: Array, after: Array, cells: int) -> int:
    """The only axis of about so many `cells` in whose first half no term has changed, or -1."""
    changed = np.nonzero((before != after) & ~(np.isnan(before) & np.isnan(after)))
    fitting = [at for at, length in enumerate(before.shape) if length - cells in (0, 1)]
    found = [at for at in fitting if changed[at].min(initial=cells) >= cells // 2]
    return found[0] if len(found) == 1 and changed[0].size else -1


def _in_child(trial: Callable[[], list[Any]], seconds: int) -> list[Any]:
    """What `trial` returns within these seconds of processor time, or nothing if it fails."""
    with suppress(OSError, ValueError):
        reader, writer = os.pipe()
        with open(reader, "rb") as answer:
            with open(writer, "wb", 0), warnings.catch_warnings(action="ignore"):
                if (child := os.fork()) == 0:
                    try:
                        _isolate(writer, seconds)
                        os.write(writer, json.dumps(trial()).encode())
                    finally:
                        os._exit(0)
            text = answer.read()
        with suppress(ChildProcessError):
            os.waitpid(child, 0)
        return list(json.loads(text))
    return []


def _isolate(kept: int, seconds: int) -> None:
    """Leaves this process a little time, and no way to act but the descriptor that is `kept`."""
    resource.setrlimit(resource.RLIMIT_CPU, (seconds, seconds))
    nowhere = os.open(os.devnull, os.O_RDWR)
    for descriptor in {*map(int, os.listdir("/proc/self/fd"))} - {kept, nowhere}:
        os.dup2(nowhere, descriptor)
    protect = ctypes.CDLL(None).mprotect
    for span, access, *_ in map(bytes.split, Path("/proc/self/maps").read_bytes().splitlines()):
        if access[1::2] == b"ws":
            start, end = (int(each, 16) for each in span.split(b"-"))
            if protect(ctypes.c_void_p(start), ctypes.c_size_t(end - start), mmap.PROT_READ):
                raise PermissionError(span)
    _native.seal()
