"""Keeps a script that is run again after its job has finished from harming that job's files.

The record answers the script, but no kernel runs and steps may be skipped. So nothing would make
again what it clears away as it starts. This lasts until it has come to the job's end once more.
"""

import os
import subprocess
import sys
from pathlib import Path
from types import FrameType
from typing import Any

from stencil._capture.origin import PACKAGE_FOLDER, is_users_file
from stencil._driver import naming
from stencil.errors import Refused

_CHANGES = {"open", "os.mkdir", "os.remove", "os.rename", "os.truncate", "shutil.rmtree"}
_COMMANDS = {"os.exec", "os.posix_spawn", "os.system", "subprocess.Popen"}
_STARTERS = {subprocess.__file__, os.popen.__code__.co_filename}
"""The files through which a script starts a program itself."""
_made: set[Path] = set()
"""The files and folders that this run has made itself."""


def protect(name: str) -> None:
    """Call it before the script, if its job of this name has finished."""

    def hear(event: str, details: tuple[Any, ...]) -> None:
        is_read = event == "open" and not details[2] & (os.O_WRONLY | os.O_RDWR)
        if is_read or not (event in _CHANGES or event in _COMMANDS) or naming.has_finished(name):
            return
        callers = _libraries(sys._getframe().f_back)
        if any(it.startswith((PACKAGE_FOLDER, "<frozen import")) for it in callers):
            return
        if event in _COMMANDS:
            harm = "start another program" if callers <= _STARTERS else None
        else:
            harm = _harm(event, details)
        if harm:
            raise Refused(
                f"the script was killed after `{name}` had finished. It cannot be run again, since "
                f"it would first {harm}, and might so lose what the job has written. That is "
                "whole, but what follows the `with` block has not been done"
            )

    sys.addaudithook(hear)


def _libraries(frame: FrameType | None) -> set[str]:
    """The files of the code between this frame and the script."""
    found = set()
    while frame and not is_users_file(frame.f_code.co_filename):
        found.add(frame.f_code.co_filename)
        frame = frame.f_back
    return found


def _harm(event: str, details: tuple[Any, ...]) -> str | None:
    # A path within an open folder is one of those of a `shutil.rmtree` that has been allowed.
    if isinstance(details[0], int) or (event == "os.remove" and details[1] != -1):
        return None
    only_adds = event == "os.mkdir" or (event == "open" and details[2] & (os.O_APPEND | os.O_EXCL))
    for each in details[: 2 if event == "os.rename" else 1]:
        path = Path(os.path.abspath(os.fsdecode(each)))
        is_own = "__pycache__" in path.parts or not _made.isdisjoint((path, *path.parents))
        if not os.path.lexists(path):
            _made.add(path)
        elif (path.is_file() or (path.is_dir() and event != "open")) and not (only_adds or is_own):
            return f"{'replace' if event == 'open' else 'remove or change'} {path}"
    return None
