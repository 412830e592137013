"""The driver's thread that shows an output's records as they are committed."""

from __future__ import annotations

import threading
import time
from collections import deque
from typing import NamedTuple

from stencil import _native
from stencil._io.disk import FULL_PATIENCE_S, is_full
from stencil._io.store import Store
from stencil._io.workspace import DRAFT
from stencil.errors import Error

_PUBLISH_EVERY_S = 0.1
_QUIET_S, _WRITING_S = 3.0, 30.0
"""A job that stops early gives up on a record once the workspace has not changed for so long. The
second applies while a worker of a live job has a file half written."""


class Due(NamedTuple):
    """What may be shown once a launch is committed."""

    iteration: int
    """The launch's."""
    settled: int
    """So many records are on disk then."""
    is_staged: bool = False
    """Whether the next is being written in the background."""
    tenure: int | None = None
    """This driver's, if it has launched that one."""
    value: _native.Value | None = None
    """One that is committed with the launch. The reference run has none, and undoes nothing."""


class Publisher(threading.Thread):
    """It runs until `closing` is set, and shows nothing unless its driver owns the store."""

    def __init__(self, job: _native.Job, store: Store, closing: threading.Event) -> None:
        super().__init__(daemon=True)
        self._job, self._store, self._closing = job, store, closing
        self.is_owner = False
        self.trouble: Error | None = None
        """Why its latest attempt failed."""
        self._due: deque[Due] = deque()
        self._newest = self._ended = self._waited = Due(0, 0)
        """The last that was added; the last whose iteration is committed; and the last for which
        the driver has waited."""

    def add(self, due: Due) -> None:
        """Call it after each launch that stages or settles a record."""
        self._due.append(due)
        self._newest = due

    def on_waited(self) -> None:
        """Notes that all launches so far are committed, although their iteration has not ended."""
        self._waited = self._newest

    def run(self) -> None:
        succeeded_s = time.monotonic()
        while not self._closing.wait(_PUBLISH_EVERY_S):
            try:
                self.publish()
                self.trouble, succeeded_s = None, time.monotonic()
            except Error as error:
                if not is_full(error) or time.monotonic() - succeeded_s > FULL_PATIENCE_S:
                    self.trouble = error

    def stop(self) -> None:
        self._closing.set()
        self.join()

    def publish(self) -> bool:
        """Returns False if a committed record of this driver's is still on its way to disk."""
        committed = self._job.progress()[0]
        while self._due and self._due[0].iteration < committed:
            self._ended = self._due.popleft()
        if not self.is_owner:
            return True
        due = self._committed
        self._store.publish(due.settled)
        is_shown = not due.is_staged or self._store.publish_staged(due.settled, due.tenure)
        return is_shown or due.tenure is None

    def drain(self) -> Due | None:
        """Stops, and shows all that is committed as soon as the workers have written it. Returns
        the record for which it has waited in vain, if any."""
        self.stop()
        is_shown = self._await_shown()
        for due in [it for it in self._due if it.tenure is not None]:
            if is_shown and (due.value is None or self._job.is_known(due.value)):
                self._waited = due
                is_shown = self._await_shown()
        return None if is_shown else self._committed

    @property
    def _committed(self) -> Due:
        return max(self._ended, self._waited, key=lambda it: (it.settled, it.is_staged))

    def _publish_unless_full(self) -> bool:
        try:
            return self.publish()
        except Error as error:
            if not is_full(error):
                raise
        return False

    def _await_shown(self) -> bool:
        names, changed_s = None, time.monotonic()
        while not self._publish_unless_full():
            if names != (names := self._store.workspace_names()):
                changed_s = time.monotonic()
            is_writing = not self._job.progress()[2] and any(it.startswith(DRAFT) for it in names)
            if time.monotonic() - changed_s > (_WRITING_S if is_writing else _QUIET_S):
                return False
            time.sleep(_PUBLISH_EVERY_S / 10)
        return True
