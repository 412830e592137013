"""Carries a submitted script's working folder in its restart points.

That folder is on one machine, and the next driver may get an empty one on another.
"""

import os
import pickle
import stat
import zlib
from pathlib import Path
from typing import Any

from stencil._shipping import file_contents, files, syncing
from stencil._shipping.file_contents import Contents

_BYTES_MAX = 8 << 20
_FILES_MAX = 4096


class OwnFolder:
    """What the loop has changed there. Make it as the loop begins."""

    @files.unobserved()
    def __init__(self) -> None:
        self._folder = os.environ.get("STENCIL_OWN_FOLDER")
        self._folder = self._folder and os.path.realpath(self._folder)
        self._first = self._stamps()
        self._changed: set[str] = set()
        self._rewritten: set[str] = set()
        """Those of the changed paths to which the loop has done more than add."""

    def _stamps(self) -> dict[str, tuple[int, ...]]:
        found = syncing.walk(self._folder) if self._folder else ()
        return {
            path: () if stat.S_ISDIR(it.st_mode) else (it.st_size, it.st_ino, it.st_ctime_ns)
            for path, it in found
        }

    def holds(self, path: str) -> bool:
        """Whether `path` lies in it."""
        return self._folder is not None and Path(path).is_relative_to(self._folder)

    @files.unobserved()
    def obstacle(self, written: dict[str, bool], being_updated: set[str]) -> str | None:
        """Why no point can hold it, given the paths that were `written` since the last call, each
        with whether it was only added to, and those that are open for anything but appending."""
        now = self._stamps()
        self._changed |= {it for it in now | self._first if now.get(it) != self._first.get(it)}
        self._changed = {*self._changed, *written} & {*now, *self._first}
        self._rewritten |= {path for path, has_added in written.items() if not has_added}
        self._rewritten &= self._changed
        if kept_open := self._changed & being_updated:
            what = f"keeps `{os.path.basename(min(kept_open))}` open"
        elif sum(map(file_contents.size, self._changed)) > _BYTES_MAX:
            what = f"has written more than {_BYTES_MAX >> 20} MiB"
        elif len(self._changed) > _FILES_MAX:
            what = f"has written more than {_FILES_MAX} files"
        else:
            return None
        return (
            f"the loop {what} in the submitted script's own folder, which only this machine has; "
            "write to a full path that every machine sees"
        )

    @files.unobserved()
    def save(self) -> dict[str, Any]:
        """The entries that a restart point must hold. Call it when there is no `obstacle`."""
        held = {os.path.relpath(it, self._folder): file_contents.read(it) for it in self._changed}
        packed = zlib.compress(pickle.dumps(sorted(held.items()), 5)) if held else b""
        rewritten = sorted(os.path.relpath(it, self._folder) for it in self._rewritten)
        return {"own folder": packed} | ({"own rewritten": rewritten} if self._folder else {})

    @files.unobserved()
    def restore(self, saved: dict[str, Any]) -> None:
        """A script that is no longer submitted gets the files in its working directory."""
        packed, rewritten = saved.get("own folder"), {*saved.get("own rewritten", ())}
        held: list[tuple[str, Contents]] = pickle.loads(zlib.decompress(packed)) if packed else []
        home = self._folder or os.environ.get("STENCIL_SCRIPT_HOME") or os.getcwd()
        for name, contents in reversed(held):
            path = os.path.join(home, name)
            if self._folder:
                self._changed.add(path)
                self._rewritten.update([path] if name in rewritten else [])
            if self._folder or contents is not False:
                self._put_back(path, contents, name not in rewritten)

    def _put_back(self, path: str, contents: Contents, is_log: bool) -> None:
        found = file_contents.read(path)
        if isinstance(found, bytes) and isinstance(contents, bytes):
            if found == contents or (is_log and found.startswith(contents)):
                return  # A log may have lines of later steps.
            if not (self._folder or contents.startswith(found)):
                file_contents.keep_copy(path)
            if path in file_contents.open_paths():
                Path(path).write_bytes(contents)
                return
        elif found == contents:
            return
        elif not (self._folder or isinstance(found, bool)):
            file_contents.keep_copy(path)
        file_contents.put(Path(path), contents)
