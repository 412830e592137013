"""Finds what a library of kernels links to, and decides what to ship with it."""

import os
import re
import subprocess
from collections.abc import Sequence
from pathlib import Path

from stencil.errors import BadInput

_SHIPPED_BYTES_MAX = 32 << 20
"""Shipped code must fit in one entry of the controllers' log."""

_INSTALLED = dict(
    re.findall(r"^(\w+) = (.*)", Path(__file__).with_name("installed.txt").read_text(), re.M)
)
SYSTEM_FOLDERS = tuple(_INSTALLED["system"].split("|"))
_RUNTIMES = re.compile(_INSTALLED["runtimes"])
_VENDORS = re.compile(_INSTALLED["vendors"])
_FORTRAN_RUNTIMES = re.compile(r"lib(gfortran|quadmath)\.so.*")
_LINE = re.compile(r"\s*(?:(\S+) => )?(not found|/.*?)(?: \(0x\w+\))?")


def dependencies(library: Path, search: Sequence[str]) -> tuple[dict[str, bytes], dict[str, str]]:
    """The contents of the libraries to ship, and the paths of those to compare, by name.

    The user's own are shipped, the smallest first, for as long as they fit. The rest must be
    installed on every machine in the version that this one has. Those of the user's have empty
    contents too, which tells each machine to copy its own file for each core.
    """
    shipped, compared, room = {}, {}, _SHIPPED_BYTES_MAX - library.stat().st_size
    found = _resolve(library, search)
    for name in sorted(found, key=lambda name: (found[name].stat().st_size, name)):
        path, is_system = found[name], str(found[name].resolve()).startswith(SYSTEM_FOLDERS)
        if is_runtime(name) or (is_system and is_fortran_runtime(name)):
            continue
        is_own = not (is_system or _VENDORS.fullmatch(name))
        if is_own and path.stat().st_size <= room:
            shipped[name] = path.read_bytes()
            room -= len(shipped[name])
        else:
            compared[name] = str(path)
            shipped |= {name: b""} if is_own else {}
    return shipped, compared


def to_ship(
    builds: dict[str, Path], search: Sequence[str]
) -> tuple[list[tuple[str, bytes]], dict[str, str]]:
    """Like `dependencies`, with a library's first build in front, and its others while they fit."""
    shipped, compared = dependencies(next(iter(builds.values())), search)
    own = [(level, path.read_bytes()) for level, path in builds.items()]
    while own[1:] and sum(len(it) for _, it in (*own, *shipped.items())) > _SHIPPED_BYTES_MAX:
        own.pop()
    return [*own, *shipped.items()], compared


def is_runtime(name: str) -> bool:
    return bool(_RUNTIMES.fullmatch(Path(name).name))


def is_fortran_runtime(name: str) -> bool:
    return bool(_FORTRAN_RUNTIMES.fullmatch(name))


def _resolve(library: Path, search: Sequence[str]) -> dict[str, Path]:
    """Asks the dynamic linker for everything that `library` needs, directly or not."""
    folders = os.pathsep.join(filter(None, [os.environ.get("LD_LIBRARY_PATH"), *search]))
    variables = {"PATH": os.environ.get("PATH", os.defpath), "LD_LIBRARY_PATH": folders}
    try:
        listing = subprocess.run(["ldd", library], env=variables, capture_output=True, text=True)
    except FileNotFoundError:
        raise BadInput("`ldd` is not installed; it comes with the C library's tools") from None
    found = {}
    for match in filter(None, map(_LINE.fullmatch, listing.stdout.splitlines())):
        name, path = match[1] or match[2], match[2]
        if path == "not found":
            raise BadInput(
                f"the library of kernels links to {name}, which cannot be found here to be "
                "shipped; add its folder to LD_LIBRARY_PATH"
            )
        # Every program that a driver starts is given the library that notes paths.
        if not path.startswith("/proc/"):
            found[name] = Path(path)
    return found
