"""Reads the variables of an f2py module that Python cannot see, and that so stay in the driver."""

import ctypes
import functools
import hashlib
import re
import struct
import sys
from pathlib import Path

from stencil._capture import fortran

_SYMBOL_TABLE, _ZEROED = 2, 8
"""The types of those sections of an ELF file."""


def digest(module: str) -> bytes:
    """Of those that start at zero, as tables do. It is empty until a routine fills one."""
    data = b"".join(ctypes.string_at(*it) for it in _places(module))
    return hashlib.sha256(data).digest() if data.strip(b"\0") else b""


@functools.cache
def _places(module: str) -> list[tuple[int, int]]:
    """The address and size of each private or saved variable. A stripped file names none."""
    path = str(sys.modules[module].__file__)
    file = Path(path).read_bytes()
    start, count = struct.unpack_from("<40xQ12xH", file)
    sections = [struct.unpack_from("<4xI16xQQI", file, start + 64 * at) for at in range(count)]
    zeroed = {at for at, (kind, *_) in enumerate(sections) if kind == _ZEROED}
    blocks = (block for home, _, block in fortran.wrapped() if home == module)
    public = {name for block in blocks for name in fortran.variables(block)}
    # A handle leads to the address at which the file is loaded.
    base, places = ctypes.c_size_t.from_address(ctypes.CDLL(path)._handle).value, []
    for _, offset, length, strings in (it for it in sections if it[0] == _SYMBOL_TABLE):
        symbols = struct.iter_unpack("<IBxHQQ", file[offset : offset + length])
        for name, kind, section, address, size in symbols:
            # Only an ordinary variable has an address of its own.
            if section in zeroed and kind & 15 == 1:
                name += sections[strings][1]
                text = file[name : file.index(0, name)].decode()
                if (it := re.fullmatch(r"__\w+_MOD_(\w+)|\w+\.\d+", text)) and it[1] not in public:
                    places.append((base + address, size))
    return places
