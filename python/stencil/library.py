"""Kernels written in C, C++ and Fortran."""

from __future__ import annotations

import functools
import os
import tempfile
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

from stencil import _native
from stencil._capture.platform import compares_machines
from stencil._capture.settings import is_secret
from stencil._driver import venue
from stencil._libraries import compiling, levels, linking
from stencil._native import Setup
from stencil._shipping.first_driver import FirstDriver
from stencil.errors import BadInput

_library_facts = functools.lru_cache(16)(_native.library_facts)
_ZONE = "the time zone (`TZ`), for a library"
_origins: dict[int, list[str]] = {}
"""Where this process has loaded libraries from, by the hash of their code."""


@dataclass(frozen=True)
class NativeKernel:
    """A function in a `Library`."""

    name: str
    code: bytes
    reads_environment: bool = False
    opens_files: bool = False
    origin: str = ""

    def __repr__(self) -> str:
        return f"<native kernel {self.name}>"

    @property
    def _library(self) -> tuple[bytes, str]:
        """Its library's code and real path. Equal files have their own variables."""
        # A saved state may hold a kernel that another driver loaded from another folder.
        known = _origins.get(hash(self.code), [self.origin])
        return self.code, self.origin if self.origin in known else known[0]

    def _declare(
        self, job: _native.Job, launch: _native.Launch, setups: Sequence[Setup], is_setup: bool
    ) -> Callable[[], bool]:
        """Makes it the kernel of `launch`. Returns a test of whether that is still up to date."""
        facts, zone = _library_facts(self.code), os.environ.get("TZ")
        if _ZONE in facts and facts[_ZONE] != f"{_native.sample_time_zone():x}":
            raise BadInput(
                f"the library of `{self.name}` uses the time zone, which has changed since it was "
                "loaded; set `TZ` once, before that, and start the nodes with the same"
            )
        FirstDriver(job).require(facts)
        launch.native(self._context(job), setups, is_setup)
        job.declare(launch, self.name, self.code)
        seen = dict(os.environb) if self.reads_environment else None
        here = os.getcwd() if self.opens_files else None
        return lambda: (
            (seen is None or os.environb._data == seen)  # type: ignore[attr-defined]
            and (here is None or os.getcwd() == here)
            and (_ZONE not in facts or os.environ.get("TZ") == zone)
        )

    def _context(self, job: _native.Job) -> _native._Context:
        """What it sees of the driver's process."""
        # Fortran's run-time library reads these. One sets the byte order of files.
        variables = [it for it in os.environb.items() if it[0].startswith(b"GFORTRAN_")]
        if self.reads_environment:
            sent = FirstDriver(job).environment(self._names, filter(self._names, os.environb))
            # A machine must have each secret that is sent, so only those that it names are.
            variables = [
                (name, value)
                for name, value in sent.values.items()
                if value is not None and (not is_secret(value) or self._names(name))
            ]
        if self.opens_files:
            FirstDriver(job).require_folder()
        return sorted(variables), venue.working_directory() if self.opens_files else None

    def _names(self, variable: bytes) -> bool:
        return variable.startswith(b"GFORTRAN_") or (len(variable) > 2 and variable in self.code)


class Library:
    """A shared library of kernels, which are its attributes: `job.launch(library.step, ...)`.

    The file is read now and shipped with the job, and so are your own libraries that it links to.
    Workers need only the system's libraries, which are compared with this machine's.
    `search` gives folders in which to look for libraries, after those in `LD_LIBRARY_PATH`.
    """

    _is_any_loaded = False
    _origin = ""

    def __init__(self, path: str | os.PathLike[str], *, search: Sequence[str] = ()) -> None:
        try:
            code = Path(path).read_bytes()
        except OSError as error:
            raise BadInput(f"cannot read the library {path}: {error.strerror}") from None
        if not code.startswith(b"\x7fELF"):
            raise BadInput(f"{path} is not a shared library; stencil.build makes one from source")
        self._pack({levels.BASELINE: Path(path).absolute()}, search, [Path(path)])

    def _pack(self, builds: dict[str, Path], search: Sequence[str], origins: list[Path]) -> None:
        Library._is_any_loaded = True
        files, compared = linking.to_ship(builds, search)
        self._code, *self._habits = _native.pack_library(files, compared, compares_machines())
        self._origin = os.pathsep.join(map(os.path.realpath, origins))
        _origins.setdefault(hash(self._code), []).append(self._origin)

    @staticmethod
    def _of(item: Library | NativeKernel) -> Library:
        """A library with the same code as `item`."""
        if isinstance(item, Library):
            return item
        library = Library.__new__(Library)
        library._code, library._habits = item.code, [item.reads_environment, item.opens_files]
        library._origin = item.origin
        return library

    def __getattr__(self, name: str) -> NativeKernel:
        if name.startswith("_"):
            raise AttributeError(name)
        reads_environment, opens_files = self._habits
        kernel = NativeKernel(name, self._code, reads_environment, opens_files, self._origin)
        vars(self)[name] = kernel
        return kernel


def include_folder() -> Path:
    """Where `stencil.h` and `stencil.F90` are, for building a library in your own way."""
    return compiling.INCLUDE_FOLDER


def build(*sources: str | os.PathLike[str], flags: Sequence[str] = ()) -> Library:
    """Compiles C, C++ and Fortran files, in order, into one library with reproducible arithmetic.

    It is built for several instruction levels, and each machine runs the widest that it can.
    `CC`, `CXX` and `FC` choose the compilers. `flags` are given to every command, after ours.
    A file is compiled again only if it, something that it includes or uses, the flags or the
    compiler have changed. The results are kept for a month in `~/.cache/stencil`.
    """
    if not sources:
        raise BadInput("give stencil.build at least one source file")
    paths = [Path(it).absolute() for it in sources]
    with tempfile.TemporaryDirectory(prefix="stencil-build-") as folder:
        builds = levels.build(paths, flags, Path(folder))
        library = Library.__new__(Library)
        library._pack(builds, [flag[2:] for flag in flags if flag.startswith("-L")], paths)
        return library
