"""Keeps a shared library's data its own.

GCC marks C++'s inline variables, and the statics of templates and inline functions, as *unique*.
The dynamic linker keeps one of each name in a process, however the libraries were opened. So each
core's copy of a library would share them, and a rebuilt one would read the old one's constants.
"""

import struct
from collections.abc import Iterator

_LITTLE_ENDIAN_64 = b"\x7fELF\x02\x01"
_SHT_DYNSYM = 11
_STB_WEAK, _STB_GNU_UNIQUE = 2, 10
_SYMBOL_BYTES, _INFO_AT = 24, 4


def without_unique_symbols(library: bytes) -> bytes:
    """Makes them weak, as Clang does. A damaged file is left for the dynamic linker to refuse."""
    if not library.startswith(_LITTLE_ENDIAN_64):
        return library
    changed = bytearray(library)
    try:
        for symbol in _dynamic_symbols(library):
            binding, kind = divmod(library[symbol + _INFO_AT], 16)
            if binding == _STB_GNU_UNIQUE:
                changed[symbol + _INFO_AT] = _STB_WEAK * 16 + kind
    except (struct.error, IndexError, OverflowError):
        return library
    return bytes(changed)


def _dynamic_symbols(library: bytes) -> Iterator[int]:
    """Where each one starts."""
    table, entry_bytes, sections = struct.unpack_from("<40xQ10xHH", library)
    for section in range(sections):
        kind, start, size = struct.unpack_from("<4xI16xQQ", library, table + section * entry_bytes)
        if kind == _SHT_DYNSYM:
            yield from range(start, start + size, _SYMBOL_BYTES)
