"""Kernels written in C, C++ and Fortran."""

import os
import shlex
import shutil
import subprocess
import tempfile
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from stencil import _elf
from stencil.errors import BadInput

# With fused multiply-adds, which the compiler may use on one machine and not on another, about one
# result in five differs in its last bit.
_FLAGS = ["-O3", "-fPIC", "-ffp-contract=off", "-fexceptions"]
_COMPILERS = {"CC": "cc", "CXX": "c++", "FC": "gfortran"}
_LANGUAGES = {".c": "CC", ".cc": "CXX", ".cpp": "CXX", ".f": "FC", ".f90": "FC"}


@dataclass(frozen=True)
class NativeKernel:
    """A function in a `Library`."""

    name: str
    code: bytes

    def __repr__(self) -> str:
        return f"<native kernel {self.name}>"


class Library:
    """A shared library of kernels, which are its attributes: `job.launch(library.step, ...)`.

    The file is read now and shipped with the job, so workers need no copy of it. They do need
    whatever it links to, and each keeps the version of that which it loaded first.
    """

    def __init__(self, path: str | os.PathLike[str]) -> None:
        try:
            self._code = Path(path).read_bytes()
        except OSError as error:
            raise BadInput(f"cannot read the library {path}: {error.strerror}") from None
        if not self._code.startswith(b"\x7fELF"):
            raise BadInput(f"{path} is not a shared library; stencil.build makes one from source")
        self._code = _elf.without_unique_symbols(self._code)

    def __getattr__(self, name: str) -> NativeKernel:
        if name.startswith("_"):
            raise AttributeError(name)
        kernel = vars(self)[name] = NativeKernel(name, self._code)
        return kernel


def include_folder() -> Path:
    """Where `stencil.h` and `stencil.F90` are, for building a library in your own way."""
    return Path(__file__).parent / "include"


def build(*sources: str | os.PathLike[str], flags: Sequence[str] = ()) -> Library:
    """Compiles C, C++ and Fortran files, in order, into one library with reproducible arithmetic.

    `CC`, `CXX` and `FC` choose the compilers. `flags` are given to every command, after ours.
    """
    paths = [Path(source).absolute() for source in sources]
    languages = {_language(path) for path in paths}
    if not paths:
        raise BadInput("give stencil.build at least one source file")
    if "FC" in languages:
        paths.insert(0, include_folder() / "stencil.F90")
    with tempfile.TemporaryDirectory(prefix="stencil-build-") as folder:
        objects = [_compile(path, Path(folder, str(n)), flags) for n, path in enumerate(paths)]
        linker = next(each for each in ("FC", "CXX", "CC") if each in languages)
        extra = ["-lstdc++"] if "CXX" in languages else []
        # Symbolic, so that a kernel's helper called `step` is not the C library's.
        link = ["-shared", "-s", "-Wl,-Bsymbolic", "-o", "kernels.so", *objects, *flags]
        _run(linker, [*link, *extra, "-lm"], folder)
        return Library(Path(folder, "kernels.so"))


def _language(path: Path) -> str:
    if path.suffix.lower() not in _LANGUAGES:
        raise BadInput(f"cannot compile {path}: it does not end in {', '.join(_LANGUAGES)}")
    if not path.is_file():
        raise BadInput(f"cannot compile {path}: there is no such file")
    return _LANGUAGES[path.suffix.lower()]


def _compile(path: Path, folder: Path, flags: Sequence[str]) -> str:
    """Compiles a copy, so that the library's bytes do not depend on where the source lies."""
    folder.mkdir()
    shutil.copy(path, folder)
    language, source = _language(path), f"{folder.name}/{path.name}"
    # Fortran would otherwise keep large local arrays in static memory, which threads share.
    ours = [*_FLAGS, *(["-frecursive"] if language == "FC" else [])]
    includes = [f"-I{path.parent}", f"-I{include_folder()}"]
    _run(language, [*ours, *includes, *flags, "-c", source, "-o", f"{source}.o"], folder.parent)
    return f"{source}.o"


def _run(language: str, arguments: list[str], folder: str | Path) -> None:
    compiler = shlex.split(os.environ.get(language, _COMPILERS[language]))
    try:
        run = subprocess.run([*compiler, *arguments], cwd=folder, capture_output=True, text=True)
    except FileNotFoundError:
        raise BadInput(f"`{compiler[0]}` is not installed; install it, or set {language}") from None
    if run.returncode != 0:
        raise BadInput(f"`{compiler[0]}` failed:\n{run.stderr.rstrip()}")
