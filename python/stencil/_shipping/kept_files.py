"""Keeps what a library's set-up may have read, since each new copy of it is set up again."""

import hashlib
import os
from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path

from stencil import _native
from stencil._shipping.prepared_files import listed

_FILE_BYTES_MAX = 4 << 20
_JOB_BYTES_MAX = 16 << 20
_SETTINGS_BYTES_MAX = 64 << 10
_SOURCES = (b".c", b".cc", b".cpp", b".h", b".f", b".f90", b".so")
"""A library has the names of these, but does not read them."""


class KeptFiles:
    """Those of one job. Workers get the contents of small files that a library names, and a
    checksum of each other one."""

    def __init__(self, job: _native.Job) -> None:
        self._job, self._room = job, _JOB_BYTES_MAX

    def keep(
        self,
        library: bytes,
        calls: int,
        here: str,
        folders: Iterable[str],
        may_name: Callable[[str], bool],
    ) -> None:
        """Ships the files in `here`, and those in `folders` that the library may name, unless an
        earlier driver did so after as many set-up calls."""
        mark = b"files kept for %d calls of " % calls + hashlib.sha256(library).digest()
        if self._job.has_piece(mark):
            return
        others = {os.path.normpath(os.path.join(here, folder)) for folder in folders} - {here}
        paths = [*listed(here), *(path for it in others for path in listed(it) if may_name(path))]
        named = self._named(sorted(paths), [library])
        # A namelist may name further files.
        settings = [it for it in named.values() if len(it) <= _SETTINGS_BYTES_MAX]
        named |= self._named(sorted({*paths} - named.keys()), settings)
        files = [(path, self._job.ship(named[path]) if path in named else None) for path in paths]
        self._job.ship(_native.list_kept_files(library, calls, files))
        self._job.ship(mark)

    def _named(self, paths: list[str], texts: list[bytes]) -> dict[str, bytes]:
        """The contents of the files that `texts` name, for as long as there is room."""
        found = {}
        for path in paths:
            name = os.fsencode(os.path.basename(path))
            may_be_input = len(name) > 3 and not name.lower().endswith(_SOURCES)
            with suppress(OSError):
                is_named = may_be_input and any(name in text for text in texts)
                if is_named and os.path.getsize(path) <= _FILE_BYTES_MAX:
                    contents = Path(path).read_bytes()
                    cost = 0 if self._job.has_piece(contents) else len(contents)
                    if cost <= self._room:
                        found[path], self._room = contents, self._room - cost
        return found
