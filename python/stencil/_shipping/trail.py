"""What the cluster's folder holds of a job: whether a driver saw it end, and where its marks are.

The client writes and compares the marks (`crates/client/src/job/files/trail.rs`).
"""

import atexit
import hashlib
import os
import shutil
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from stencil import _native
from stencil._shipping import files, unended
from stencil.errors import Refused


class Trail:
    """The controllers tell a script that is run again if its job has failed meanwhile."""

    def __init__(self, folder: str | os.PathLike[str], name: str) -> None:
        key = hashlib.sha256(os.fsencode(name)).hexdigest()
        self.folder, self._name = Path(folder, "trails", key).absolute(), name
        self._unended = self.folder.with_suffix(".job")
        """Holds the incarnation of the last job, until a driver has seen that end."""

    @files.unobserved()
    def open(self, cluster: _native.Cluster, opener: Callable[[bool], _native.Job]) -> _native.Job:
        """`opener` is told whether it may only continue a job."""
        if os.path.exists(self._unended):
            try:
                return opener(True)
            except Refused:
                if not cluster.has_ended(self._name):
                    raise
            self.note_end()
        return opener(False)

    @files.unobserved()
    def note_opened(self, job: _native.Job) -> None:
        """Notes that a driver has yet to see the job's end."""
        incarnation = job.incarnation()
        with suppress(OSError):
            self.folder.parent.mkdir(exist_ok=True)
            self._unended.write_text(str(incarnation))
        self._erase_marks(but_of=incarnation)
        unended.note_opened(self.folder.parents[1], self._name)

    @files.unobserved()
    def note_end(self) -> None:
        """Notes that the user knows that the job has ended."""
        with suppress(OSError):
            self._unended.unlink()
        unended.note_end(self._name)

    def note_finish(self) -> None:
        """A submitted script is run again if it is killed after its job, so it keeps its marks."""
        if "STENCIL_SUBMISSION" in os.environ:
            atexit.register(self._erase_marks)
        else:
            self._erase_marks()
        self.note_end()

    @files.unobserved()
    def _erase_marks(self, but_of: int | None = None) -> None:
        """Deletes the marks of the jobs that have had this name."""
        for link in self.folder.with_suffix(".stores").glob("*"):
            with suppress(OSError):
                if (store := link.readlink()).name == str(but_of):
                    continue
                if store.parent.name.startswith(".stencil-marks-"):
                    shutil.rmtree(store, ignore_errors=True)
                link.unlink()
                link.parent.rmdir()
