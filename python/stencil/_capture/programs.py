"""Compares the libraries that a task loads with `ctypes`, and the programs that it starts."""

import functools
import os
import re
import shutil
import struct
import subprocess
import sys
import zlib
from collections.abc import Iterable, Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any, BinaryIO, NamedTuple

from stencil import _native
from stencil._capture import platform
from stencil._capture.probes import Copy, Difference
from stencil._libraries import linking
from stencil.errors import BadInput

_STARTS_PROGRAMS = {"subprocess", "Popen", "popen", "posix_spawn", "posix_spawnp"}
_EVENTS = {"ctypes.dlopen", "subprocess.Popen", "os.system", "os.posix_spawn"}
_TOOL_FOLDERS = "/bin/", "/sbin/", "/usr/bin/", "/usr/sbin/"
"""Programs such as `cp` and `gzip` differ between releases, and do no arithmetic."""
_LIBRARY = re.compile(r"((?:lib)?(.+?))\.so[.\d]*")
_WORD = re.compile(r"""[^\s;|&()<>'"`]+""")
_FOLDERS_MAX = 20
_PIECE_BYTES = 16 << 20
_FOLDER = re.compile(rb"\S*/")
_SECTION = struct.Struct("<4xIQ8xQQ24x")
"""The type, flags, place and size in the header of a section of an ELF file."""
_CODE_OR_DATA, _NAMES, _RELOCATIONS, _IS_LOADED = 1, 3, 4, 2

_wanted: set[str] = set()
_used: set[str] = set()


class Programs(NamedTuple):
    """A probe of the libraries and programs that a kernel's strings may name."""

    copies: dict[str, Copy]
    """By their full paths, and by the bare names that lead to them."""

    def watch(self) -> Difference:
        _listen()
        _wanted.update(self.copies)

        @functools.cache
        def difference(name: str) -> str | None:
            if (path := _find(name)) and (ours := copy(path)) and ours.is_unlike(self.copies[name]):
                return f"the code of {name}, or of what that links to"
            return None

        return lambda: next(filter(None, map(difference, _used & self.copies.keys())), None)


def may_run_others(names: set[str]) -> bool:
    """`system` alone is more often a model's."""
    is_in_os = "system" in names and not names.isdisjoint(("os", "posix"))
    return is_in_os or not names.isdisjoint(platform.LOADS_CODE | _STARTS_PROGRAMS)


def named(strings: Iterable[str]) -> dict[str, str]:
    """The path of each library and program that these strings may name, alone or together."""
    short = {it for it in strings if len(it) < 4096 and "\0" not in it}
    words = short.union(*(_WORD.findall(it) for it in short if "\n" not in it))
    names = {os.path.abspath(it) if "/" in it else it for it in words}
    folders = [os.getcwd(), *sorted(it for it in short if "/" in it and os.path.isdir(it))]
    stems = {os.path.basename(it) for it in words}

    def is_named(name: str) -> bool:
        match = _LIBRARY.fullmatch(name)
        return name in stems or bool(match and stems.intersection(match.groups()))

    for folder in folders[:_FOLDERS_MAX]:
        names.update(os.path.abspath(f"{folder}/{it}") for it in _listing(folder) if is_named(it))
    names.update(filter(is_named, _libraries()))
    return {name: path for name in sorted(names) if (path := _find(name))}


def _listing(folder: str) -> list[str]:
    with suppress(OSError):
        return os.listdir(folder)
    return []


@functools.cache
def _libraries() -> dict[str, str]:
    """Where the dynamic linker finds each bare name."""
    found = {}
    with suppress(OSError):
        cache = subprocess.run(["/sbin/ldconfig", "-p"], capture_output=True).stdout
        found = dict(reversed(re.findall(r"\t(\S+) \(.*\) => (.+)", os.fsdecode(cache))))
    # It reads this variable only when a process starts.
    variables = os.fsdecode(Path("/proc/self/environ").read_bytes()).split("\0")
    search = next((it[16:] for it in variables if it.startswith("LD_LIBRARY_PATH=")), "")
    for folder in reversed(search.split(":")):
        found |= {it: f"{folder}/{it}" for it in _listing(folder) if _LIBRARY.fullmatch(it)}
    return found


def _find(name: str) -> str | None:
    base = os.path.basename(name)
    if _LIBRARY.fullmatch(base):
        path = name if "/" in name else _libraries().get(name)
        return path if path and os.path.isfile(path) and not linking.is_runtime(base) else None
    path = None if base.startswith("python") else shutil.which(name)
    return path if path and not path.startswith(_TOOL_FOLDERS) else None


def version(path: str) -> tuple[int, int] | None:
    """What changes when this file does."""
    with suppress(OSError):
        return (about := os.stat(path)).st_ino, about.st_ctime_ns
    return None


def copy(path: str) -> Copy | None:
    """That of a library or a program, with what it links to, and the maths functions it calls."""
    return _copy(path, version(path))


@functools.lru_cache(256)
def _copy(path: str, _version: object) -> Copy | None:
    with suppress(OSError, BadInput, struct.error):
        with open(path, "rb") as file:
            start = file.read(4)
        if start != b"\x7fELF" and not start.startswith(b"#!"):
            return None
        files = [Path(path), *(linking.linked(Path(path)) if start == b"\x7fELF" else ())]
        digest, maths = 0, set[str]()
        for each in files:
            with open(each, "rb") as file:
                # The names of what a file imports are near its start.
                piece = file.read(_PIECE_BYTES)
                maths.update(it for it in platform.ALL_MATHS if f"\0{it}\0".encode() in piece)
                for piece in _contents(file):
                    digest = zlib.crc32(piece, digest)
        samples = repr([_native.sample_maths(it) for it in sorted(maths)]).encode()
        return Copy.of(f"{zlib.crc32(samples, digest):08x}", path, files)
    return None


def _contents(file: BinaryIO) -> Iterator[bytes]:
    """Leaves out where it was built and installed, as its first line or its linker tells that."""
    file.seek(0)
    start, sections = file.read(64), [(_CODE_OR_DATA, _IS_LOADED, 0, sys.maxsize)]
    if start.startswith(b"#!"):
        file.seek(0)
        yield _FOLDER.sub(b"", file.readline())
        sections = [(_CODE_OR_DATA, _IS_LOADED, file.tell(), sys.maxsize)]
    elif start.startswith(b"\x7fELF\2\1"):
        place, count = struct.unpack("<40xQ12xH2x", start)
        file.seek(place)
        sections = [*_SECTION.iter_unpack(file.read(count * _SECTION.size))] or sections
    for kind, flags, place, size in sections:
        file.seek(place)
        if flags & _IS_LOADED and kind == _NAMES:
            names = file.read(size).split(b"\0")
            yield b" ".join(sorted({it for it in names if it and b"/" not in it}))
        elif flags & _IS_LOADED and kind in (_CODE_OR_DATA, _RELOCATIONS):
            while piece := file.read(min(size, _PIECE_BYTES)):
                size -= len(piece)
                yield piece


@functools.cache
def _listen() -> None:
    def hear(event: str, details: tuple[Any, ...]) -> None:
        if event in _EVENTS:
            with suppress(TypeError, ValueError, OSError):
                _used.update(_wanted.intersection(_names(event, *details)))

    sys.addaudithook(hear)


def _names(event: str, first: Any, *rest: Any) -> list[str]:
    """Any word of a command may be a program, as after `sh -c`, `timeout` or `mpirun`."""
    folder, variables = rest[1:] if event == "subprocess.Popen" else (None, None)
    words = [os.fsdecode(it) for it in (first, *(rest[0] if rest else ()))]
    words += [word for it in words for word in _WORD.findall(it)]
    has_own_path = variables and variables.get("PATH") != os.environ.get("PATH")
    paths = [os.path.abspath(os.path.join(folder or "", it)) for it in words if "/" in it]
    return paths if has_own_path else paths + words
