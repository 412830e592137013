"""Keeps the handlers of signals from raising between calls that belong together."""

import signal
import threading
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from types import FrameType
from typing import Any

_PATIENCE_S = 1.0
_NUMBERS = [it for it in signal.Signals if it in signal.valid_signals()]


@contextmanager
def held() -> Iterator[None]:
    """Calls Python's handlers only once the block has ended.

    The block may wait for a cluster that never answers. So a signal that comes again, a second or
    more after it first did, is handled at once.
    """
    if threading.current_thread() is not threading.main_thread():
        yield
        return
    handlers: dict[int, Any] = {n: it for n in _NUMBERS if callable(it := signal.getsignal(n))}
    arrivals: dict[int, float] = {}
    is_holding = False

    def hold(number: int, frame: FrameType | None) -> None:
        now = time.monotonic()
        if not is_holding or now - arrivals.get(number, now) >= _PATIENCE_S:
            handlers[number](number, frame)
        elif number not in arrivals:
            arrivals[number] = now
            due.callback(handlers[number], number, frame)

    with ExitStack() as due:
        try:
            for number in handlers:
                signal.signal(number, hold)
            is_holding = True
            yield
        finally:
            try:
                for number, handler in handlers.items():
                    signal.signal(number, handler)
            finally:
                is_holding = False
