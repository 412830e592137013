"""Finds the grid's axes in terms such as `h.T`, whose shape does not show them on a square tile.

Terms whose axes are out of order in memory may have been transposed, or only laid out by Fortran or
by an index. So the kernel is tried once on narrower tiles, to see which axes of its terms follow
which of the tile's. That happens in a forked child, which can write no file and no shared memory.
If that shows nothing, the terms are refused unless their axes give one total in every order.
"""

import ctypes
import json
import mmap
import os
import resource
import signal
import sys
import warnings
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

import numpy as np

from stencil import _native
from stencil.task import Task

_TRIAL_S = 10
_VERDICTS_KEPT = 1024

Returned = list[tuple[Any, ...]]
"""For each reduction, the items, their shape, the grid's axes if those are known, and more."""

_verdicts: dict[Any, list[list[int] | None]] = {}


def disorder(result: Any) -> tuple[Any, ...]:
    """The order in memory of the axes of each of a kernel's arrays that has them out of order."""
    if type(result) is tuple:
        orders = tuple(map(disorder, result))
        return orders if any(orders) else ()
    array = result.data if hasattr(result, "dims") else result
    if not isinstance(array, np.ndarray) or array.flags.c_contiguous:
        return ()
    steps = [
        -abs(step) for step, n in zip(array.strides, array.shape, strict=True) if step and n > 1
    ]
    return () if steps == sorted(steps) else tuple(np.argsort(steps).tolist())


def label(
    returned: Returned,
    orders: tuple[Any, ...],
    call: Callable[..., Returned],
    arguments: Sequence[Any],
    host: _native.Host,
    kernel: Any,
) -> list[int]:
    """Puts the grid's axes into what `call(*arguments)` has `returned` in this `disorder`, and
    gives the positions for which no trial shows them. `kernel` tells that call from others."""
    doubted = [
        at
        for at, (_, shape, axes, *_) in enumerate(returned)
        if (len(returned) == 1 or orders[at]) and axes is None and not host.is_subtotal(shape)
    ]
    if not doubted or (sea := host.sea()) is None or 1 in sea.shape:
        return doubted
    if (verdict := _verdicts.get((kernel, orders))) is None:
        splits = host.grid_axes()

        def shapes_without_last(axis: int) -> list[Any]:
            narrowed = (_narrowed(*each, axis) for each in zip(arguments, splits, strict=False))
            return [each[1] for each in call(*narrowed)]

        trials = _in_child(lambda: [*map(shapes_without_last, range(sea.ndim))])
        verdict = [_followers(it[1], [each[n] for each in trials]) for n, it in enumerate(returned)]
        if len(_verdicts) >= _VERDICTS_KEPT:
            _verdicts.clear()
        _verdicts[kernel, orders] = verdict
    for at in doubted:
        returned[at] = (*returned[at][:2], verdict[at] or None, *returned[at][3:])
    return [at for at in doubted if not verdict[at]]


def _narrowed(argument: Any, split: int, axis: int) -> Any:
    """An argument without the last cells on one axis. `split` has a bit for each of the grid's."""
    if isinstance(argument, Task):
        spans = [(start, stop - (at == axis)) for at, (start, stop) in enumerate(argument._spans)]
        sea = None if argument._sea is None else np.delete(argument._sea, -1, axis)
        return Task(argument.partition, argument.iteration, spans, sea)
    if not isinstance(argument, np.ndarray):
        return argument
    axes = [at for at in range(argument.ndim) if split >> at & 1]
    return np.delete(argument, -1, axes[axis]) if axes else argument.copy()


def _followers(shape: Sequence[int], narrowed: list[list[int]]) -> list[int] | None:
    """For each of the `narrowed` shapes, the one axis on which it is one shorter than `shape`."""
    shorter = [[n - (at == axis) for at, n in enumerate(shape)] for axis in range(len(shape))]
    axes = [shorter.index(each) for each in narrowed if each in shorter]
    return axes if len(set(axes)) == len(narrowed) else None


def _in_child(trial: Callable[[], list[Any]]) -> list[Any]:
    """What `trial` returns, or nothing if it fails in any way."""
    reader, writer = os.pipe()
    with warnings.catch_warnings(action="ignore"):
        child = os.fork()
    if child == 0:
        try:
            _isolate(writer)
            os.write(writer, json.dumps(trial()).encode())
        finally:
            os._exit(0)
    os.close(writer)
    with open(reader, "rb") as answer:
        text = answer.read()
    os.waitpid(child, 0)
    return list(json.loads(text or b"[]"))


def _isolate(kept: int) -> None:
    """Leaves this process a little time, and no way to write but the descriptor that is `kept`."""
    signal.signal(signal.SIGALRM, signal.SIG_DFL)
    signal.alarm(_TRIAL_S)
    nowhere = os.open(os.devnull, os.O_RDWR)
    for descriptor in {*map(int, os.listdir("/proc/self/fd"))} - {kept, nowhere}:
        os.dup2(nowhere, descriptor)
    for span, access, *_ in map(bytes.split, Path("/proc/self/maps").read_bytes().splitlines()):
        if access == b"rw-s":
            start, end = (int(each, 16) for each in span.split(b"-"))
            size = ctypes.c_size_t(end - start)
            ctypes.CDLL(None).mprotect(ctypes.c_void_p(start), size, mmap.PROT_READ)
    for limit in (resource.RLIMIT_CORE, resource.RLIMIT_NOFILE):
        resource.setrlimit(limit, (0, 0))
    sys.addaudithook(_forbid_effects)


def _forbid_effects(event: str, _: object) -> None:
    """Stops what needs no descriptor, such as removing a file or starting a process."""
    if event.startswith("os."):
        raise PermissionError(event)
