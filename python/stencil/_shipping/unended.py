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
_script: list[str] = []
"""The script's path, and a hash of its text."""
_command: str | None = None
"""The name that commit 82057b98 gave to the note."""
_noted: str | None = None
_ended_with_it: list[Path] = []
"""All the notes of that job that the script has found."""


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


def is_script() -> bool:
    """Whether the process runs a script of the user's, as `find` has seen."""
    return _file is not None


def _left_by_script() -> Iterator[tuple[str, str]]:
    """Those whose end no run of this script in this folder saw, whatever its name and arguments."""
    global _file, _command
    if not ((script := "".join(map(str, sys.argv[:1]))).endswith(".py") and is_users_file(script)):
        return
    folder = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache", "stencil/unended")
    here, path, given = os.getcwd(), os.path.abspath(script), os.environ.get("STENCIL_CLUSTER")
    _file = folder / f"{_digest(here, path, given)}-{_digest(sys.argv[1:])}-{_digest(here, given)}"
    _command = _digest(here, sys.argv, given)
    with suppress(OSError):
        _script[:] = path, _digest(Path(path).read_bytes())
    for _, job in _own_notes(_file):
        yield job


def _own_notes(file: Path) -> Iterator[tuple[Path, tuple[str, str]]]:
    """They include those of this folder's scripts that are gone, or of which this one is a copy."""
    key, _, place = file.name.split("-")
    for note in file.parent.glob("*"):
        if not ((is_own := key in note.name or note.name == _command) or place in note.name):
            continue
        _native.private_folder(file.parent)
        with suppress(OSError, ValueError):
            cluster, name, *script = json.loads(note.read_text())
            is_renamed = script and (script[1:] == _script[1:] or not os.path.exists(script[0]))
            if is_own or is_renamed:
                yield note, (cluster, name)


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
            _file.write_text(json.dumps([str(cluster), _noted := name, *_script]))
            # Another script keeps its note, since this one may yet be refused.
            _ended_with_it[:] = (it for it, job in _own_notes(_file) if job == (str(cluster), name))
            for other in _file.parent.iterdir():
                if other.stat().st_mtime < time.time() - _KEPT_S:
                    other.unlink()


def note_end(name: str) -> None:
    """Notes that the user knows that the job has ended."""
    global _noted
    with suppress(OSError):
        if _file and _noted == name:
            _noted = None
            for note in _file, *_ended_with_it:
                note.unlink(missing_ok=True)
