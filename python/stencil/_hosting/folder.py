"""A host's working directory, which is the driver's if this machine has that."""

import os
import sys
from typing import Any

from stencil.errors import BadInput

_NOWHERE = "/proc/self/ns"
"""A folder in which no relative path is found, and no file can be made."""
_PATH_EVENTS = {"open", "os.listdir", "os.scandir", "os.mkdir", "os.remove", "os.rename"}


class WorkingDirectory:
    """Where the machine lacks the driver's directory, a task that uses a relative path fails.

    So does one whose driver has been run again from another folder.
    Merely not finding the file would not do, since a kernel may then fall back on a default.
    """

    def __init__(self) -> None:
        self._wanted, self._entered, self._why = ("", ""), _NOWHERE, ""
        self._is_listening = False
        self._relative_path: str | None = None

    def enter(self, folder: str, first: str) -> None:
        """Makes `folder` the working directory, unless the job began in another, `first`."""
        if (folder, first) == self._wanted:
            return
        self._wanted, self._why = (folder, first), ""
        try:
            os.chdir(folder)
        except OSError:
            self._why = (
                f"{os.uname().nodename} lacks the driver's working directory, {folder}; run the "
                "script from a folder that every machine has, or give a full path"
            )
        if first:
            self._why = (
                f"the job's first driver began in another folder, {first}; run `stencil retry`, "
                "and then the script from there. To go on from here, export the job and resume it"
            )
        if self._why:
            os.chdir(_NOWHERE)
            self._listen()
        self._entered = os.getcwd()

    def restore(self) -> list[str]:
        """Returns to it, and says whether a task had left it."""
        try:
            if os.getcwd() == self._entered:
                return []
        except FileNotFoundError:
            pass
        wanted, self._wanted = self._wanted, ("", "")
        self.enter(*wanted)
        return ["the working directory"]

    def check(self, error: BaseException | None) -> None:
        """Fails a task, which may have ended with `error`, if it needed the missing directory."""
        path, self._relative_path = self._relative_path, None
        # Compiled code opens its files unseen, but the error that it raises names them.
        if path is None and isinstance(error, OSError) and self._is_lost(error.filename):
            path = os.fsdecode(error.filename)
        if path is not None:
            raise BadInput(f"it uses the relative path `{path}`, but {self._why}")

    def _is_lost(self, path: Any) -> bool:
        if not (self._entered.endswith("/ns") and isinstance(path, str | bytes | os.PathLike)):
            return False
        # Python itself looks for a kernel's source, to quote it in warnings.
        name = os.fsdecode(path)
        return not (name.startswith(("/", "<")) or name.endswith(".py") or name in ("", "."))

    def _listen(self) -> None:
        if self._is_listening:
            return
        self._is_listening, stat = True, os.stat

        def note(event: str, details: tuple[Any, ...]) -> None:
            if event in _PATH_EVENTS and self._is_lost(details[0]):
                self._relative_path = self._relative_path or os.fsdecode(details[0])

        def noting_stat(path: Any, **options: Any) -> os.stat_result:
            """`os.stat` raises no audit event, and `os.path.exists` hides its errors."""
            note("open", (path,))
            return stat(path, **options)

        sys.addaudithook(note)
        os.stat = noting_stat
