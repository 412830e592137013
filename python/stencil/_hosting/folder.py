"""A host's working directory, which is the driver's if this machine has that."""

import os

from stencil._hosting import noting

_NOWHERE = "/proc/self/ns"
"""A folder in which no relative path is found, and no file can be made."""


class WorkingDirectory:
    """Where the machine lacks the driver's directory, a task that uses a relative path fails.

    So does one whose driver has been run again from another folder.
    Merely not finding the file would not do, since a kernel may then fall back on a default.
    """

    def __init__(self) -> None:
        self._wanted, self._entered = ("", ""), _NOWHERE

    def enter(self, folder: str, first: str) -> None:
        """Makes `folder` the working directory, unless the job began in another, `first`."""
        if (folder, first) == self._wanted:
            return
        self._wanted, why = (folder, first), ""
        try:
            os.chdir(folder)
        except OSError:
            why = (
                f"{os.uname().nodename} lacks the driver's working directory, {folder}; run the "
                "script from a folder that every machine has, or give a full path"
            )
        if first:
            why = (
                f"the job's first driver began in another folder, {first}; run `stencil retry`, "
                "and then the script from there. To go on from here, export the job and resume it"
            )
        if why:
            os.chdir(_NOWHERE)
            noting.lack_folder(why)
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
