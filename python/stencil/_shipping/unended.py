"""Remembers which jobs a script has left unended, so that its next run knows that from its start.

A script may clear old results before it says which job it drives. Only `stencil run --name` says so
earlier.
"""

import hashlib
import json
import os
import sys
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from stencil import _native
from stencil._capture.origin import is_users_file
from stencil.errors import Error

_KEPT_S = 30 * 86400
_file: Path | None = None
_noted: str | None = None


def find() -> dict[str, set[str]]:
    """By their cluster's folder, the names of the jobs that the script may be about to continue.

    Call it as the script begins.
    """
    found: dict[str, set[str]] = {}
    for notes in _left_by_script(), _resumed():
        with suppress(OSError, RuntimeError, Error):
            for cluster, name in notes:
                found.setdefault(cluster, set()).add(name)
    return found


def _left_by_script() -> Iterator[tuple[str, str]]:
    """Those whose end a run of this script in this folder did not see, whatever its arguments."""
    global _file
    if not ((script := "".join(map(str, sys.argv[:1]))).endswith(".py") and is_users_file(script)):
        return
    folder = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache", "stencil/unended")
    key = _digest(os.getcwd(), os.path.abspath(script), os.environ.get("STENCIL_CLUSTER"))
    _file = folder / f"{key}-{_digest(sys.argv[1:])}"
    for note in folder.glob(f"{key}-*"):
        _native.private_folder(folder)
        with suppress(OSError, ValueError):
            cluster, name = json.loads(note.read_text())
            yield cluster, name


def _resumed() -> Iterator[tuple[str, str]]:
    """Those that `stencil resume` has made, and that no script has opened."""
    if cluster := os.environ.get("STENCIL_CLUSTER"):
        for _, name in _notes_of_resumes(Path(cluster)):
            yield os.path.abspath(cluster), name


def _notes_of_resumes(cluster: Path) -> Iterator[tuple[Path, str]]:
    for note in cluster.glob("trails/*.resumed"):
        with suppress(OSError, ValueError):
            yield note, note.read_text()


def _digest(*parts: object) -> str:
    return hashlib.sha256(ascii(parts).encode()).hexdigest()


def note_opened(cluster: Path, name: str) -> None:
    """Notes the job, unless an earlier one of this process is still open."""
    global _noted
    for note in (note for note, it in _notes_of_resumes(cluster) if it == name):
        with suppress(OSError):
            note.unlink()
    with suppress(OSError, Error):
        if _file and _noted is None:
            _native.private_folder(_file.parent)
            _file.write_text(text := json.dumps([str(cluster), _noted := name]))
            alike = {*_file.parent.glob(_file.name.partition("-")[0] + "-*")} - {_file}
            for other in _file.parent.iterdir():
                is_superseded = other in alike and other.read_text() == text
                if is_superseded or other.stat().st_mtime < time.time() - _KEPT_S:
                    other.unlink()


def note_end(name: str) -> None:
    """Notes that the user knows that the job has ended."""
    global _noted
    with suppress(OSError):
        if _file and _noted == name:
            _noted = None
            _file.unlink()
