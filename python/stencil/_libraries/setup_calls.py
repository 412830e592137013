"""Decides which of a job's set-up calls each native kernel follows.

As in a plain program, a library has its own variables, even if another has the same bytes. But
libraries that link to the same file share that file's, so each follows the other's calls too.
"""

from typing import NamedTuple

from stencil import _native
from stencil._libraries.linking import is_fortran_runtime
from stencil._native import Setup


class Identity(NamedTuple):
    """Tells one library from another."""

    code: bytes
    origin: str
    """The real path of its file, or of its sources."""


class _Call(NamedTuple):
    library: Identity
    own: Setup
    for_others: Setup


class SetupCalls:
    """The set-up calls that a job has made to its libraries."""

    def __init__(self) -> None:
        self._calls: list[_Call] = []
        self._files: dict[bytes, tuple[bytes, dict[str, bytes]]] = {}

    def __len__(self) -> int:
        return len(self._calls)

    def count(self, library: Identity) -> int:
        """How many were made to `library` itself."""
        return sum(call.library == library for call in self._calls)

    def add(self, library: Identity, call: Setup) -> None:
        """Notes a call to `library`."""
        libraries = [*dict.fromkeys([*(it.library for it in self._calls), library])]
        for_others = call.of_sibling(library.code, libraries.index(library))
        self._calls.append(_Call(library, call, for_others))

    def before(self, library: Identity) -> list[Setup]:
        """Those that a kernel of `library` follows, in order."""
        group, others = [library], {it.library for it in self._calls} - {library}
        for member in group:
            siblings = {it for it in others if self._share_a_file(member.code, it.code)}
            group += siblings
            others -= siblings
        calls = (it for it in self._calls if it.library in group)
        return [it.own if it.library == library else it.for_others for it in calls]

    def _share_a_file(self, one: bytes, other: bytes) -> bool:
        (first, of_first), (second, of_second) = self._files_of(one), self._files_of(other)
        # A file with kernels has no name to link to. Any other is a copy if its name differs.
        is_linked = first in of_second.values() or second in of_first.values()
        return is_linked or not of_first.items().isdisjoint(of_second.items())

    def _files_of(self, code: bytes) -> tuple[bytes, dict[str, bytes]]:
        if code not in self._files:
            own, linked = _native.library_files(code)
            # One that was too large to ship is empty, and so is known by its name.
            files = {name: it for name, it in linked if not is_fortran_runtime(name)}
            self._files[code] = own, files
        return self._files[code]
