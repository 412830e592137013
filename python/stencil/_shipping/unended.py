"""Remembers which job a command has left unended, so that its next run knows that from its start.

A script may clear old results before it says which job it drives. Only `stencil run --name` says so
earlier.
"""

import hashlib
import json
import os
import sys
import time
from contextlib import suppress
from pathlib import Path

from stencil import _native
from stencil._capture.origin import is_users_file
from stencil.errors import Error

_KEPT_S = 30 * 86400
_file: Path | None = None
_noted: str | None = None


def find() -> tuple[str, str] | None:
    """The cluster's folder and the job's name, if this command's last run did not see that end.

    Call it as the script begins.
    """
    global _file
    with suppress(OSError, RuntimeError, ValueError, Error):
        cache = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache")
        command = ascii((os.getcwd(), sys.argv, os.environ.get("STENCIL_CLUSTER")))
        if (script := "".join(map(str, sys.argv[:1]))).endswith(".py") and is_users_file(script):
            _file = cache / "stencil/unended" / hashlib.sha256(command.encode()).hexdigest()
        if _file and _file.exists():
            _native.private_folder(_file.parent)
            cluster, name = json.loads(_file.read_text())
            return cluster, name
    return None


def note_opened(cluster: Path, name: str) -> None:
    """Notes the job, unless an earlier one of this process is still open."""
    global _noted
    with suppress(OSError, Error):
        if _file and _noted is None:
            _native.private_folder(_file.parent)
            _file.write_text(json.dumps([str(cluster), _noted := name]))
            for other in _file.parent.iterdir():
                if other.stat().st_mtime < time.time() - _KEPT_S:
                    other.unlink()


def note_end(name: str) -> None:
    """Notes that the user knows that the job has ended."""
    global _noted
    with suppress(OSError):
        if _file and _noted == name:
            _noted = None
            _file.unlink()
