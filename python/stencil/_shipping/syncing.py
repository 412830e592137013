"""Puts the files that a driver has changed on their disks, before a restart point."""

import ctypes
import errno
import os
import stat
import time
from collections.abc import Iterable, Iterator
from itertools import islice

from stencil import _native
from stencil._shipping import files

_SEARCHED_MAX = 5000
"""Beyond so many files, their whole file system is synced instead."""
_CLOCK_SLACK_S = 2
_NOTHING_TO_SYNC = errno.ENOENT, errno.ENOTDIR, errno.ELOOP, errno.EACCES, errno.EINVAL, errno.EROFS


class Unsynced:
    """What one loop has yet to sync."""

    def __init__(self) -> None:
        self._paths: set[str] = set()
        self._since_s = files.process_began()

    def add(self, paths: Iterable[str]) -> None:
        """Notes that these have been changed, made or removed."""
        self._paths.update(paths)

    @files.unobserved()
    def sync(self, descriptors: dict[str, int], has_unknown_changes: bool) -> str | None:
        """Says why not, if it fails. Unknown changes are sought in the working directory."""
        began_s = time.time()
        folders = [it for it in self._paths if os.path.isdir(it) and not os.path.islink(it)]
        try:
            # A folder may have got its files under another name.
            for folder in folders + [os.getcwd()] * has_unknown_changes:
                if len(found := [*islice(walk(folder), _SEARCHED_MAX)]) == _SEARCHED_MAX:
                    _sync(folder, whole_system=True)
                else:
                    since_s = self._since_s - _CLOCK_SLACK_S
                    self.add(path for path, status in found if status.st_ctime >= since_s)
            for path in (self._paths | {*map(os.path.dirname, self._paths)}) - descriptors.keys():
                _sync(path)
            for number in descriptors.values():
                os.fsync(number)
        except OSError as error:
            return f"the script's files cannot be synced to their disk ({error})"
        self._paths, self._since_s = set(), began_s
        return None


def walk(folder: str) -> Iterator[tuple[str, os.stat_result]]:
    """The script's files, links and folders below `folder`."""
    for parent, folders, names in os.walk(folder):
        folders[:] = (it for it in folders if files.is_scripts_file(os.path.join(parent, it)))
        for name in folders + [it for it in names if not it.startswith(".stencil")]:
            try:
                yield (path := os.path.join(parent, name)), os.lstat(path)
            except OSError:
                continue


def _sync(path: str, whole_system: bool = False) -> None:
    def sync(number: int) -> None:
        if whole_system and ctypes.CDLL(None, use_errno=True).syncfs(number):
            raise OSError(code := ctypes.get_errno(), os.strerror(code))
        os.fsync(number)

    try:
        if stat.S_IFMT(os.lstat(path).st_mode) not in (stat.S_IFREG, stat.S_IFDIR):
            return
        _native.Files.with_descriptor(path, sync)
    except OSError as error:
        if error.errno not in _NOTHING_TO_SYNC:
            raise
