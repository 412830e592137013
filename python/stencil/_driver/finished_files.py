"""Keeps a script that is run again after its job has finished from harming that job's files.

The record answers the script, but no kernel runs and steps may be skipped. So nothing would make
again what it clears away as it starts. This lasts until it has come to the job's end once more.
"""

import ctypes
import glob
import os
import re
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
"""The files through which a script starts a program itself. Packages may start others, since
even `platform.platform` does."""
_REMOVERS = {"rm", "unlink", "-delete"}
"""The words for which a package's command is not allowed either."""
_IN_C = {"system", "popen", "unlink", "unlinkat", "remove", "rename"}
"""The functions of the C library that the script may not look up through `ctypes`."""
_made: set[Path] = set()
"""The files and folders that this run has made itself."""


def protect(name: str) -> None:
    """Call it before the script, if its job of this name has finished."""

    def hear(event: str, details: tuple[Any, ...]) -> None:
        is_read = event == "open" and not details[2] & (os.O_WRONLY | os.O_RDWR)
        is_in_c = event == "ctypes.dlsym" and details[1] in _IN_C and _is_libc(details[0])
        is_heard = event in _CHANGES or event in _COMMANDS or is_in_c
        if is_read or not is_heard or naming.has_finished(name):
            return
        callers = _libraries(sys._getframe().f_back)
        if any(it.startswith((PACKAGE_FOLDER, "<frozen import")) for it in callers):
            return
        if is_in_c:
            harm = None if callers - {ctypes.__file__} else f"use C's `{details[1]}`"
        elif event in _COMMANDS:
            is_refused = callers <= _STARTERS or _removes(details[event != "os.system"])
            harm = "start another program" if is_refused else None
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


def _is_libc(library: Any) -> bool:
    return os.path.basename(library._name or "libc.so").startswith("libc.so")


def _removes(command: Any) -> bool:
    """Whether a command can remove files, and names one that this run has not made."""
    parts = [*map(os.fsdecode, command if isinstance(command, list | tuple) else [command])]
    words = {*parts, *re.findall(r"""[^\s'"<>;|&()]+""", " ".join(parts))}
    programs = {it for it in words if os.path.basename(it) in _REMOVERS}
    paths = (path for it in words - programs for path in (it, *glob.glob(it)) if it)
    return bool(programs) and any(_is_earlier(it) for it in paths)


def _is_earlier(name: str) -> bool:
    path = Path(os.path.abspath(name))
    is_system = name.startswith(("/bin/", "/usr/", "/dev/"))
    return os.path.lexists(path) and not is_system and _made.isdisjoint((path, *path.parents))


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
