"""Shows the committed records of a job that ends early, even those that only its fields still have.

A fault can lose a record's background write. The next launch of its output would repeat that, but
a job that has failed or been interrupted makes none.
"""

import errno
import os
import sys
import tempfile
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path
from typing import Any

from stencil import _native
from stencil._driver import venue
from stencil._io.disk import FULL, is_full, until_there_is_room
from stencil._io.publisher import Due
from stencil._shipping.files import unobserved
from stencil.errors import Error

Folder = str | os.PathLike[str] | None


class Salvage:
    """Completes the outputs of the job `name`. Ctrl-C gives that up, and raises nothing."""

    def __init__(self, name: str, outputs: Sequence[Any]) -> None:
        self._name = name
        self._lacking: dict[Any, Due | None] = dict.fromkeys(outputs)
        """The outputs that may lack a record, each with the one whose write is known to be lost."""
        self._is_given_up = False
        self._said: set[str] = set()

    def from_workers(self) -> None:
        """Shows what they have written, or are writing."""
        self._try(self._show)

    def before_failing(self, cluster: Folder, job: _native.Job) -> None:
        """Takes lost records from fresh checkpoints."""
        self._try(partial(self._from_live_job, cluster, job))

    def before_cancelling(self, cluster: Folder, job: _native.Job) -> None:
        """The same, but it also waits for a full disk, since a retry may not be possible."""

        def attempt() -> None:
            self._say("completing the job's output first; press Ctrl-C again to give that up")
            self._show()
            self._from_live_job(cluster, job)

        self._try(partial(until_there_is_room, attempt))
        for output in self._lacking:
            self._say(f"{output.path} may lack its last record")

    def after_failing(self, cluster: Folder) -> None:
        """Takes them from the checkpoint that the job has kept, if that is late enough."""

        def attempt() -> None:
            if lost := [it.iteration for it in self._lacking.values() if it]:
                saved = venue.saved_iteration(cluster, self._name)
                if saved is not None and saved >= min(lost):
                    self._rewrite(cluster)

        self._try(attempt)
        for output in self._lacking:
            self._say(f"{output.path} may lack its last record until a retry")

    def _try(self, step: Callable[[], None]) -> None:
        try:
            if self._lacking and not self._is_given_up:
                step()
        except KeyboardInterrupt:
            self._is_given_up = True
        except (Error, OSError) as error:
            self._say(f"cannot complete the job's output: {error}")

    def _say(self, text: str) -> None:
        if text not in self._said:
            self._said.add(text)
            print(text, file=sys.stderr)

    def _from_live_job(self, cluster: Folder, job: _native.Job) -> None:
        """A replay may not have reached the record yet, so this goes on while the job advances."""
        reached = -1
        while any(self._lacking.values()) and not job.progress()[2]:
            job.confirm_driver()
            before, reached = reached, self._rewrite(cluster)
            if reached <= before:
                return

    def _show(self) -> None:
        """Fails only for a full disk, and only after it has tried every output."""
        full = None
        for output in [*self._lacking]:
            try:
                self._lacking[output] = record = output._salvage()
            except Error as error:
                if is_full(error):
                    full = error
                    continue
                record = None  # The store may be another driver's by now.
            if not record:
                del self._lacking[output]
        if full:
            raise OSError(errno.ENOSPC, str(full))

    @unobserved()
    def _rewrite(self, cluster: Folder) -> int:
        """Writes from an export, which it then deletes. Returns the export's iteration."""
        lost = {output: record for output, record in self._lacking.items() if record}
        first = next(iter(lost))
        workspace = Path(first._folder, first._store.workspace)
        self._say(f"taking the last record of {first.path} from the job's checkpoint")
        with tempfile.TemporaryDirectory(prefix="export-", dir=workspace) as folder:
            # The nodes write to it, as they do to the workspace.
            os.chmod(folder, workspace.stat().st_mode)
            report = _export(cluster, self._name, folder)
            for output, record in lost.items():
                output._write_from(Path(report["folder"]), record)
        self._show()
        return int(report["iteration"])


def _export(cluster: Folder, name: str, folder: str) -> dict[str, Any]:
    try:
        return venue.export(cluster, name, folder)
    except Error as error:
        # The nodes' errors arrive as text.
        for number in (it for it in FULL if f"(os error {it})" in str(error)):
            raise OSError(number, str(error)) from None
        raise
