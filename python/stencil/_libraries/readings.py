"""Notices that a file was edited while a build was reading it."""

from pathlib import Path

_Version = tuple[int, int, int] | None


class Readings:
    """The versions of the files that compilers were about to read."""

    def __init__(self) -> None:
        self._versions: set[tuple[Path, _Version]] = set()

    def note(self, path: Path) -> None:
        self._versions.add((path, _version(path)))

    def edited(self) -> Path | None:
        """A file that has changed since it was noted, even if the edit has been undone."""
        return next((path for path, it in self._versions.copy() if _version(path) != it), None)


def _version(path: Path) -> _Version:
    try:
        status = path.stat()
    except FileNotFoundError:
        return None
    return status.st_ino, status.st_size, status.st_ctime_ns
