"""Describes the packages and shared libraries of a machine, without importing or loading any.

The driver describes all that it could import, and all that it has loaded. A host describes what it
really uses, and compares that with the driver's (`_hosting/admission.py`).
"""

import bisect
import functools
import itertools
import os
import re
import sys
import sysconfig
import zlib
from collections.abc import Iterable, Iterator, Sequence
from contextlib import suppress
from importlib.machinery import ModuleSpec, PathFinder
from pathlib import Path
from typing import NamedTuple

from stencil._capture.origin import PACKAGE_FOLDER, is_listed, is_users_file
from stencil._capture.platform import Facts
from stencil._libraries import linking

FILES_MAX = 200
"""An installed package with more modules than this is known only by its release."""
_RELEASE = re.compile(r"([^-]+)-([^-]+?)(-.*)?\.(dist|egg)-info")
_RECORDED_FILE = re.compile(r"\n(\w++[./][^,]*+,sha256=[^,]*)")
_LIBRARY = re.compile(r" (/(?!memfd:).*\.so[.\d]*)( \(deleted\))?$")
_IN_A_PACKAGE = re.compile(r"-packages/(\w+)[^/]*/")
_PYTHONS_FOLDERS = [sysconfig.get_path("stdlib") + it for it in ("", "/lib-dynload")]
"""They have some modules that `sys.stdlib_module_names` lacks, such as the large `test`."""
_BLOCK_BYTES = 1 << 20


class Package(NamedTuple):
    """One machine's copy of a package. Both parts are empty if the machine lacks it."""

    release: str = ""
    """The version of its distribution, and a digest of the hashes that the installer recorded."""
    source: str = ""
    """A digest of its modules as they are now, if those were read."""

    def __str__(self) -> str:
        return " ".join(filter(None, (self.release, self.source and f"with source {self.source}")))

    def is_like(self, other: "Package") -> bool:
        """The same source need not be installed in the same way."""
        if self.source and other.source:
            has_other_data = self.release and other.release and self.release != other.release
            return self.source == other.source and not has_other_data
        return self.release == other.release and bool(self.release or self == other)


class Identity(NamedTuple):
    """The driver's machine, as one kernel's hosts must match it."""

    facts: Facts
    used: frozenset[str]
    """The packages that the kernel is known to use."""
    portable: frozenset[str]
    """The packages that do not choose their code by the processor, but for the standard library."""
    packages: dict[str, Package]
    """All that the driver could import."""
    users: frozenset[str]
    """Those of them that are the user's own."""
    libraries: frozenset[tuple[str, str]]
    """The name and the digest of each library that the driver has loaded."""


def forget() -> None:
    """Makes the next descriptions look at the disk again."""
    for each in index, _releases, _installed_by, _digest:
        each.cache_clear()


def importable() -> frozenset[str]:
    """The names of the packages that this process could import, and perhaps of some others."""
    folders = [it or "." for it in sys.path if isinstance(it, str)]
    names = {*sys.modules, *itertools.chain.from_iterable(map(_listing, folders))}
    # An editable install may be known only to a finder of its own.
    for release in (it for folder in folders for it in _releases(folder)):
        names.update(_read(release / "top_level.txt").split())
    names = {name.partition(".")[0] for name in names} - sys.stdlib_module_names
    return frozenset(filter(str.isidentifier, names)) - {"stencil", "__main__"}


@functools.lru_cache(1)
def index(names: frozenset[str], path: tuple[str, ...]) -> dict[str, tuple[list[Path], Package]]:
    """The places and a quick description of each of these packages that `path` has."""
    places = ((name, find(name, path)) for name in sorted(names))
    return {name: (it, describe(name, it, False)) for name, it in places if it}


def find(name: str, path: Sequence[str] | None = None) -> list[Path]:
    """The file or the folders from which a package would be imported."""
    spec: ModuleSpec | None = PathFinder.find_spec(name, path)
    for finder in sys.meta_path[sys.meta_path.index(PathFinder) + 1 :]:
        with suppress(AttributeError, ImportError):
            spec = spec or finder.find_spec(name, None)
    if spec is None:
        return []
    places = spec.submodule_search_locations or [spec.origin or ""]
    # Any folder of data can be taken for a namespace package.
    return [Path(it) for it in places if it and (spec.origin or not is_users_file(it))]


def describe(name: str, places: list[Path], reads_source: bool) -> Package:
    """Describes the package at `places`. One with no release always has its source read.

    A small package, such as a laboratory's own, is often edited where it was installed.
    """
    if places and str(places[0].parent) in _PYTHONS_FOLDERS:
        return Package("Python's own")
    release = " ".join(it for place in places for it in _owners(name, str(place.parent)))
    if release and (is_listed(name) or not reads_source):
        return Package(release)
    files = [*itertools.islice(_modules(places), FILES_MAX + 1 if release else None)]
    if not files or (release and len(files) > FILES_MAX):
        return Package(release)
    return Package(release, _checksum(f"{it.name} {_digest(it)}".encode() for it in files))


def _modules(places: Iterable[Path]) -> Iterator[Path]:
    for place in places:
        if place.suffix in (".py", ".pyc", ".so"):
            yield from [place] if place.name[0] != "." else ()
        elif place.name.isidentifier() and place.name != "__pycache__":
            inner = (place / name for name in _listing(str(place)))
            yield from _modules(it for it in inner if it.suffix or not it.is_symlink())


def _owners(name: str, folder: str) -> list[str]:
    """Describes the distributions that have installed a package in `folder`."""
    releases = _releases(folder)
    # Most have their package's name, and then the others need not be read.
    for candidates in [it for it, parts in releases.items() if parts[1] == name], releases:
        digests = ((it, _installed_by(it).get(name)) for it in candidates)
        if found := [f"{releases[it][2]}{digest}" for it, digest in digests if digest is not None]:
            return found
    return []


@functools.cache
def _releases(folder: str) -> dict[Path, re.Match[str]]:
    found = filter(None, map(_RELEASE.fullmatch, _listing(folder)))
    return {Path(folder, it[0]): it for it in found}


@functools.cache
def _installed_by(release: Path) -> dict[str, str]:
    """For each package of a distribution, words that tell its build from others, if any can."""
    lines = sorted(_RECORDED_FILE.findall("\n" + _read(release / "RECORD")))
    found = dict.fromkeys(_read(release / "top_level.txt").split(), "")
    end = 0
    while end < len(lines):
        name = lines[end].partition("/")[0].partition(".")[0]
        # A package's lines go on with "." or "/", and the character after those is "0".
        start, end = end, bisect.bisect_left(lines, f"{name}0", end)
        kept = "".join([it for it in lines[start:end] if "__pycache__" not in it])
        found[name] = f", build {_checksum([kept.encode()])}"
    return found


def loaded_libraries() -> set[str]:
    """The paths of this process's libraries, but for the runtimes of its languages."""
    mapped = (line for line in _read(Path("/proc/self/maps")).splitlines() if " r-xp " in line)
    paths = {it[1] for it in map(_LIBRARY.search, mapped) if it}
    return {it for it in paths if not linking.is_runtime(Path(it).name)}


def package_of(library: str) -> str | None:
    """The installed package whose folder has it, if any. It is empty for Python's and Stencil's."""
    if found := _IN_A_PACKAGE.search(library):
        return found[1]
    return "" if library.startswith(PACKAGE_FOLDER) or "/lib-dynload/" in library else None


def describe_library(path: str) -> tuple[str, str]:
    """Its name without a version, and a digest of its bytes."""
    return Path(path).name.rpartition(".so")[0] + ".so", _digest(Path(path))


def is_systems(path: str) -> bool:
    """Whether a library came with the operating system, or with Python's distribution."""
    return path.startswith((*linking.SYSTEM_FOLDERS, f"{sys.base_prefix}/lib"))


@functools.cache
def _digest(path: Path) -> str:
    with suppress(OSError), path.open("rb") as file:
        return _checksum(iter(functools.partial(file.read, _BLOCK_BYTES), b""))
    return ""


def _checksum(parts: Iterable[bytes]) -> str:
    return f"{functools.reduce(lambda total, part: zlib.crc32(part, total), parts, 0):08x}"


def _read(path: Path) -> str:
    with suppress(OSError):
        return os.fsdecode(path.read_bytes())
    return ""


def _listing(folder: str) -> list[str]:
    with suppress(OSError, ValueError):
        return sorted(os.listdir(folder))
    return []
