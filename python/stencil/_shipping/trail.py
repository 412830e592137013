"""What the cluster's folder holds of the marks that a job's drivers leave before their changes.

The client writes and compares the marks (`crates/client/src/job/files/trail.rs`).
"""

import atexit
import hashlib
import os
import shutil
from contextlib import suppress
from pathlib import Path

from stencil import _native
from stencil._shipping import files
from stencil.errors import Refused


class Trail:
    @files.unobserved()
    def __init__(self, cluster: _native.Cluster, folder: str | os.PathLike[str], name: str) -> None:
        """Make it before the job is opened. A rerun would begin a failed job again, unawares."""
        key = hashlib.sha256(os.fsencode(name)).hexdigest()
        self.folder = Path(folder, "trails", key).absolute()
        self._told = self.folder / "told"
        has_died = os.path.exists(self.folder) and not os.path.exists(self._told)
        if has_died and (why := cluster.failure_over_files(name)):
            self.note_error()
            raise Refused(
                f"the script's last run died after it had opened files to update them, and the job "
                f"`{name}` has failed since: {why}. A new job would begin with those files as they "
                "are now. Put them back, or give each version of a file a name of its own, and "
                "then run the script again"
            )
        with suppress(OSError):
            self._told.unlink()

    @files.unobserved()
    def note_error(self) -> None:
        """Notes that the user is told why this run ends."""
        with suppress(OSError):
            self._told.touch()

    def note_finish(self) -> None:
        """A submitted script is run again if it is killed after its job, so it keeps its marks."""
        if "STENCIL_SUBMISSION" in os.environ:
            atexit.register(self.erase_marks)
        else:
            self.erase_marks()
        with files.unobserved():
            shutil.rmtree(self.folder, ignore_errors=True)

    @files.unobserved()
    def erase_marks(self, but_of: int | None = None) -> None:
        """Deletes the marks of the jobs that have had this name."""
        for link in self.folder.with_suffix(".stores").glob("*"):
            with suppress(OSError):
                if (store := link.readlink()).name == str(but_of):
                    continue
                if store.parent.name.startswith(".stencil-marks-"):
                    shutil.rmtree(store, ignore_errors=True)
                link.unlink()
                link.parent.rmdir()
