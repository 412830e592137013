"""Makes what a loop's steps have done outside the job safe, before a new driver may skip them."""

import os
import time
from typing import Any

from stencil import _native
from stencil._shipping import files
from stencil._shipping.loop_files import LoopFiles
from stencil._shipping.own_folder import OwnFolder
from stencil._shipping.prepared_files import PreparedFiles
from stencil._shipping.syncing import Unsynced
from stencil._state.background import Background
from stencil._state.buffers import Buffers

_PATIENCE_MIN_S = 0.1
_PATIENCE_SHARE = 0.05
"""A point waits for background work for this share of the time since the last point."""
_PATIENCE_MAX_S = 30


class Effects:
    """Those of one loop. Make it once the set-up is over."""

    def __init__(self, job: _native.Job) -> None:
        self._job, self._buffers, self._background = job, Buffers(), Background()
        self._buffers.flush()
        self._prepared, self._written, self._folder = (
            PreparedFiles(job),
            LoopFiles(job),
            OwnFolder(),
        )
        self._recent, self._unsynced = files.Recent(), Unsynced()
        self._unsynced.add(files.changes())
        self._settled_s = time.monotonic()
        self.waited_s = 0.0
        """How long the last point has waited for background work and for disks."""

    def settle(self) -> str | None:
        """Completes the output of the steps so far, or says why they may not be skipped."""
        began_s = time.monotonic()
        patience_s = min((began_s - self._settled_s) * _PATIENCE_SHARE, _PATIENCE_MAX_S)
        obstacle = self._background.obstacle(max(patience_s, _PATIENCE_MIN_S))
        self.waited_s = time.monotonic() - began_s
        if obstacle:
            return obstacle
        self._settled_s = time.monotonic()
        if obstacle := self._buffers.flush():
            return obstacle
        kept_open = [it for it in self._buffers.open if it.number > 2]
        changes = {it.path: True for it in kept_open if it.appends} | self._recent.take()
        self._unsynced.add(changes)
        self._written.add({at: it for at, it in changes.items() if not self._folder.holds(at)})
        being_updated = {it.path for it in kept_open if not it.appends}
        return self._folder.obstacle(changes, being_updated) or self._prepared.obstacle()

    def sync(self) -> str | None:
        """Makes that output outlast a power cut, or says why it cannot."""
        if self._job.incarnation() is None:
            return None  # The reference run is never run again.
        began_s, descriptors = time.monotonic(), {it.path: it.number for it in self._buffers.open}
        if not (obstacle := self._unsynced.sync(descriptors, self._recent.is_incomplete())):
            self._recent.has_gaps = False
        self.waited_s += time.monotonic() - began_s
        return obstacle

    def save(self) -> dict[str, Any]:
        """The entries of a restart point that `restore` takes."""
        return {
            "folder": os.getcwd(),
            "prepared": self._prepared.save(),
            "loop's files": self._written.save(),
            **self._folder.save(),
        }

    def restore(self, saved: dict[str, Any]) -> None:
        """Puts back what the skipped steps wrote, or refuses a driver that cannot have it."""
        folder = saved.get("folder", os.getcwd())
        self._folder.restore(saved)
        self._prepared.restore(saved.get("prepared", {}), folder)
        self._written.restore(saved.get("loop's files", {}), folder)
        self._unsynced.add(self._recent.take())
