"""Reads from the file of an f2py module where its Fortran variables lie, and how they begin."""

import re
import struct
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

_SYMBOL_TABLE, _ZEROED = 2, 8
"""The types of those sections of an ELF file."""
_VARIABLE, _SOURCE_FILE = 1, 4
"""The types of those symbols."""
_OF_FORTRAN = re.compile(r"(__\w+_MOD_|\w+_mp_|_QM\w+E)[a-z]\w*|[a-z]\w*_|__BLNK__")
"""The names that GNU's, Intel's and LLVM's compilers give module variables, and common blocks."""


class _Section(NamedTuple):
    name: int
    kind: int
    address: int
    offset: int
    size: int
    link: int


class Library:
    """The file of one compiled module. Addresses count from where that is loaded."""

    def __init__(self, path: str) -> None:
        self._file = Path(path).read_bytes()
        start, count, self._names = struct.unpack_from("<40xQ12xHH", self._file)
        headers = self._file[start : start + 64 * count]
        self._sections = [_Section(*it) for it in struct.iter_unpack("<II8xQQQI20x", headers)]
        self._tables = [it for it in self._sections if it.kind == _SYMBOL_TABLE]

    def is_stripped(self) -> bool:
        """Whether it has lost the names of its private variables."""
        return not self._tables

    def variables(self) -> Iterator[tuple[str, int, int]]:
        """The name, address and size of each variable that lasts from call to call."""
        names = [self._text(self._names, it.name) for it in self._sections]
        writable = {at for at, it in enumerate(names) if it in (".data", ".bss", ".ldata", ".lbss")}
        for table in self._tables:
            source, entries = "", self._file[table.offset : table.offset + table.size]
            for at, info, section, address, size in struct.iter_unpack("<IBxHQQ", entries):
                if info & 15 == _SOURCE_FILE:
                    source = self._text(table.link, at)
                elif info & 15 == _VARIABLE and section in writable and size:
                    # The local symbols of a source file follow its name.
                    is_saved = info == _VARIABLE and re.search(r"(?i)\.f(or|\d*)$", source)
                    if _OF_FORTRAN.fullmatch(name := self._text(table.link, at)) or is_saved:
                        yield name, address, size

    def initial(self, address: int, size: int) -> bytes:
        """What a variable holds when the module has just been loaded."""
        for it in self._sections:
            if it.kind != _ZEROED and 0 < it.address <= address < it.address + it.size:
                start = it.offset + address - it.address
                return self._file[start : start + size]
        return bytes(size)

    def _text(self, section: int, at: int) -> str:
        start = self._sections[section].offset + at
        return self._file[start : self._file.index(0, start)].decode(errors="replace")
