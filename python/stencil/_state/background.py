"""Finds work that a loop has handed to a thread or a process, and that is not done yet.

It would die with the driver, so the step that began it must not be skipped.
"""

import linecache
import re
import sys
import threading
import time
import traceback
from collections.abc import Iterator
from contextlib import suppress
from types import FrameType
from typing import Any

from stencil._capture.origin import is_users_file
from stencil._shipping import files

_TAKES_WORK = re.compile(r"\bget\((\)|block|timeout|True)|\.get, ")
"""Matches a line that waits for a queue's next item."""
_POLL_S = 0.002


class Background:
    """The threads and processes of one loop. Make it as that begins."""

    def __init__(self) -> None:
        self._earlier = {*threading.enumerate(), *_processes(), *files.programs()}
        self._consumers: set[threading.Thread] = set()
        """The threads that have been seen to wait for a queue. Elsewhere, they are at work."""
        self._timers = _Timers()
        self._unfinished()

    def obstacle(self, patience_s: float) -> str | None:
        """Waits for the work so far. If that takes too long, says what it is, and the remedy."""
        deadline_s = time.monotonic() + patience_s
        while work := self._unfinished():
            if time.monotonic() > deadline_s:
                return f"{work[0]} has not finished the work of earlier steps; wait for it at times"
            time.sleep(_POLL_S)
        return None

    @files.unobserved()
    def _unfinished(self) -> list[str]:
        executors = _variable("concurrent.futures.process", "_threads_wakeups")
        pooled = {it for each in executors for it in [*each.processes.values()]}
        pooled |= {it for it in _processes() if re.search("PoolWorker|Manager|Loky", it.name)}
        started = {*_processes(), *files.programs()} - self._earlier - pooled
        found = [f"the process {it.pid}" for it in started]
        return found + [f"the thread `{it.name}`" for it in self._busy_threads()]

    def _busy_threads(self) -> Iterator[threading.Thread]:
        queues = _variable("concurrent.futures.thread", "_threads_queues")
        # A pool whose threads drive jobs does not work for any of their loops.
        driving = files.driving_threads()
        of_jobs = [queue for it, queue in queues.items() if it.ident in driving]
        standing = self._timers.standing()
        for thread in threading.enumerate():
            if thread in standing or thread.ident in driving or queues.get(thread) in of_jobs:
                continue
            is_queued = thread in queues and not queues[thread].empty()
            top = sys._current_frames().get(thread.ident or 0)
            if thread is threading.current_thread() or top is None:
                continue
            stack = [frame for frame, _ in traceback.walk_stack(top)]
            modules = {frame.f_globals.get("__name__") for frame in stack}
            is_scripts = thread in queues or _is_one_call(thread)
            is_scripts |= any(is_users_file(frame.f_code.co_filename) for frame in stack)
            if is_queued or _has_pool_work(thread, stack):
                yield thread
            elif not (is_scripts or "logging.handlers" in modules):
                continue
            elif _waits_for_queue(stack):
                self._consumers.add(thread)
            elif thread in self._consumers or thread in queues or thread not in self._earlier:
                yield thread


class _Timers:
    """Tells the timers that stand for no step's work: heartbeats, which arm the next themselves,
    and watchdogs, which the script cancels before they fire."""

    def __init__(self) -> None:
        self._looked_s = time.monotonic() - (time.time() - files.process_began())
        self._due_s: dict[threading.Timer, float] = {}
        """The earliest time at which each could fire."""
        self._cancelled: list[object] = []

    def standing(self) -> set[threading.Timer]:
        began_s = time.monotonic()
        for timer in [it for it in self._due_s if it.finished.is_set()]:
            if time.monotonic() < self._due_s.pop(timer) and _call(timer) not in self._cancelled:
                self._cancelled.append(_call(timer))
        for it in threading.enumerate():
            if type(it) is threading.Timer:
                self._due_s.setdefault(it, self._looked_s + it.interval)
        self._looked_s = began_s
        return {it for it in self._due_s if _call(it) in self._cancelled or _arms_itself(it)}


def _code(timer: threading.Timer) -> Any:
    return getattr(timer.function, "__code__", timer.function)


def _given(timer: threading.Timer) -> list[Any]:
    """What its function gets, which may tell one step's timer from another's."""
    given = [
        *timer.args,
        *timer.kwargs.values(),
        *(getattr(timer.function, "__defaults__", None) or ()),
    ]
    for cell in getattr(timer.function, "__closure__", None) or ():
        with suppress(ValueError):
            given += [] if cell.cell_contents is timer.function else [cell.cell_contents]
    return given


def _call(timer: threading.Timer) -> list[object]:
    return [
        _code(timer),
        *(it if isinstance(it, int | float | str) else id(it) for it in _given(timer)),
    ]


def _arms_itself(timer: threading.Timer) -> bool:
    """Whether its function makes a timer, or calls a function or a method that does. One that
    is given anything may only be trying a step's work again."""
    if _given(timer):
        return False
    names = getattr(_code(timer), "co_names", ())
    owner = type(getattr(timer.function, "__self__", None))
    known = getattr(timer.function, "__globals__", {}) | dict(vars(owner))
    called = (getattr(known.get(it), "__code__", None) for it in names)
    return any("Timer" in getattr(it, "co_names", ()) for it in (_code(timer), *called))


def _variable(module: str, name: str) -> dict[Any, Any]:
    return dict(getattr(sys.modules.get(module), name, {}))


def _processes() -> list[Any]:
    module = sys.modules.get("multiprocessing")
    return module.active_children() if module else []


def _is_one_call(thread: threading.Thread) -> bool:
    """Whether it calls a public function, such as `np.save`. A library's own threads serve it for
    ever, in a class of their own or in a private function."""
    called = getattr(thread, "function" if type(thread) is threading.Timer else "_target", None)
    name = getattr(called, "__name__", "")
    return called is not None and not re.search("^_|^run$|forever|loop|worker|watch", name)


def _has_pool_work(thread: threading.Thread, stack: list[FrameType]) -> bool:
    """Whether it collects the results of a pool, and some are still to come."""
    collecting = (it for it in stack if it.f_code.co_qualname == "Pool._handle_results")
    awaited = any(it.f_locals.get("cache") for it in collecting)
    return awaited or bool(getattr(thread, "pending_work_items", None))


def _waits_for_queue(stack: list[FrameType]) -> bool:
    if getting := [it for it in stack if it.f_code.co_qualname == "Queue.get"]:
        return not getattr(getting[0].f_locals.get("self"), "queue", None)
    top = stack[0]
    return bool(_TAKES_WORK.search(linecache.getline(top.f_code.co_filename, top.f_lineno or 0)))
