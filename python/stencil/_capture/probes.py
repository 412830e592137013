"""Comparisons of machines that count only if a task turns out to use what they concern.

`platform` compares what a kernel's code shows that it uses. For what the code cannot show, the
driver sends probes, which are no part of the fingerprint. A host asks them after each task, and
before it replies, so nothing that an unlike machine has computed is kept.
"""

import os
import time
from collections.abc import Callable, Iterable
from typing import NamedTuple, Protocol, TypeAlias

Difference: TypeAlias = Callable[[], str | None]
"""Names something that this process has used, and in which it differs from the driver's."""

_STARTED = time.time_ns()


class Probe(Protocol):
    def watch(self) -> Difference | None:
        """Begins to watch this host. It gives None if there is no need to."""


class Copy(NamedTuple):
    """A machine's copy of some code."""

    digest: str
    folder: tuple[str, int]
    """The path and the inode of the folder in which it was found."""
    machine: str
    """Whose disk that is on. It is empty for a network's file system."""
    changed: int

    @classmethod
    def of(cls, digest: str, path: str, files: Iterable[str | os.PathLike[str]]) -> "Copy":
        """That which was found at `path`, and consists of `files`."""
        folder = os.path.dirname(os.path.abspath(path))
        changed = max(it.st_ctime_ns for it in (os.lstat(path), *map(os.stat, files)))
        about = os.stat(folder)
        disk = f"/sys/dev/block/{os.major(about.st_dev)}:{os.minor(about.st_dev)}"
        machine = os.uname().nodename if os.path.exists(disk) else ""
        return cls(digest, (folder, about.st_ino), machine, changed)

    def is_unlike(self, drivers: "Copy") -> bool:
        """It is not if a task may have made it, or if it is the driver's own, edited since."""
        # Disks that were cloned from one image have the same inodes.
        is_shared = (
            self.folder == drivers.folder and len({self.machine, drivers.machine} - {""}) < 2
        )
        is_edited = is_shared and self.changed > drivers.changed
        return self.digest != drivers.digest and not is_edited and self.changed < _STARTED
