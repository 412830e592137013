"""Notices in the driver that a forcing's files may have other contents than its tiles have read."""

import os
from collections.abc import Iterable
from pathlib import PurePath

from stencil._shipping import files


class Replacements:
    """Watches the files and stores that have been needed. A deletion is no replacement."""

    def __init__(self) -> None:
        self._real: set[str] = set()
        self._stamps: dict[str, tuple[int, ...]] = {}
        self._changes = files.Recent()
        """The script's own. A stamp misses those within a store, or within a tick of the clock."""

    @files.unobserved()
    def has_new(self, needed: Iterable[str]) -> bool:
        """Whether the script has changed any since the last call, or anything has changed one of
        the `needed` ones since that was last needed."""
        changed = {str(it) for path in self._changes.take() for it in _with_folders(path)}
        has_new = any(map(os.path.exists, changed & self._real))
        for path in needed:
            try:
                it = os.stat(path)
            except OSError:
                continue
            stamp = it.st_ino, it.st_size, it.st_mtime_ns, it.st_ctime_ns
            if self._stamps.get(path) != stamp:
                has_new |= path in self._stamps
                self._stamps[path] = stamp
                self._real.add(os.path.realpath(path))
        return has_new


def _with_folders(path: str) -> tuple[PurePath, ...]:
    return PurePath(path), *PurePath(path).parents
