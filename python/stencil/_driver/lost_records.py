"""Shows the committed records of a job that ends early, even those that only its fields still have.

A fault can lose a record's background write. The next launch of its output would repeat that, but
a job that has failed or been interrupted makes none.
"""

import os
import sys
import tempfile
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any

from stencil import _native
from stencil._driver import venue
from stencil._io.publisher import Due
from stencil._shipping.files import unobserved
from stencil.errors import Error

Folder = str | os.PathLike[str] | None


class Salvage:
    """Completes the outputs of the job `name`. Ctrl-C ends any step, and raises nothing."""

    def __init__(self, name: str, outputs: Sequence[Any]) -> None:
        self._name = name
        self._lacking: dict[Any, Due | None] = dict.fromkeys(outputs)
        """The outputs that may lack a record, each with the one whose write is known to be lost."""

    @property
    def lacking(self) -> str | None:
        """The path of an output that may still lack a committed record."""
        return next((it.path for it in self._lacking), None)

    def from_workers(self) -> None:
        """Shows what they have written, or are writing."""
        with suppress(KeyboardInterrupt):
            self._show()

    def from_live_job(self, cluster: Folder, job: _native.Job) -> None:
        """Takes lost records from a fresh checkpoint, and from further ones while the job replays."""
        with suppress(KeyboardInterrupt, Error):
            reached = -1
            while any(self._lacking.values()) and not job.progress()[2]:
                job.confirm_driver()
                if reached >= (reached := self._rewrite(cluster)):
                    return

    def from_failed_job(self, cluster: Folder) -> None:
        """Takes them from the checkpoint that the job has kept, if that is late enough."""
        with suppress(KeyboardInterrupt, Error):
            if lost := [it.iteration for it in self._lacking.values() if it]:
                saved = venue.saved_iteration(cluster, self._name)
                if saved is not None and saved >= min(lost):
                    self._rewrite(cluster)
        if self.lacking:
            print(f"{self.lacking} may lack its last record until a retry", file=sys.stderr)

    def _show(self) -> None:
        for output in [*self._lacking]:
            record = None
            # The store may be another driver's by now.
            with suppress(Error):
                record = self._lacking[output] = output._salvage()
            if not record:
                del self._lacking[output]

    @unobserved()
    def _rewrite(self, cluster: Folder) -> int:
        """Writes from an export, which it then deletes. Returns its iteration, or else -1."""
        lost = {output: record for output, record in self._lacking.items() if record}
        first = next(iter(lost))
        workspace = Path(first._folder, first._store.workspace)
        print(f"taking the last record of {first.path} from the job's checkpoint", file=sys.stderr)
        try:
            with tempfile.TemporaryDirectory(prefix="export-", dir=workspace) as folder:
                # The nodes write to it, as they do to the workspace.
                os.chmod(folder, workspace.stat().st_mode)
                report = venue.export(cluster, self._name, folder)
                for output, record in lost.items():
                    output._write_from(Path(report["folder"]), record)
        except (Error, OSError) as error:
            print(f"that failed: {error}", file=sys.stderr)
            return -1
        self._show()
        return int(report["iteration"])
