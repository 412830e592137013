"""Recognises a library that `stencil.build` of an earlier release made from the same sources.

A job's log holds libraries, and not their sources. So the sources are compiled again as commit
2c8e4fa did, and as later ones did up to 82057b98. If the machine code is the
same, the job goes on with its own library.
"""

import itertools
import os
import shlex
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Iterator, Sequence
from contextlib import suppress
from pathlib import Path

from stencil import _native
from stencil._libraries import compiling
from stencil._libraries.compiling import INCLUDE_FOLDER
from stencil._libraries.readings import Readings
from stencil._shipping import files
from stencil.errors import BadInput

_MODULE = Path(__file__).with_name("fortran") / "stencil.F90"
"""As it was up to commit 82057b98. Its bytes must not change."""
_FLAGS = "-O3 -fPIC -fno-semantic-interposition -ffp-contract=off -fexceptions -g1"
_UNRECORDED = "-gno-record-gcc-switches"
_COMPILERS = {"FC": "gfortran", "CXX": "c++", "CC": "cc"}
"""In the order in which they are preferred for linking."""

_recipes: dict[bytes, tuple[list[Path], list[str]]] = {}
"""The sources and the flags of each library that this process has built."""
_verdicts: dict[tuple[bytes, bytes], bool] = {}


def note_build(code: bytes, sources: list[Path], flags: Sequence[str]) -> None:
    """Notes how the library in `code` was made."""
    _recipes[code] = sources, [*flags]


@files.unobserved()
def as_logged(job: _native.Job, kernel: str, code: bytes) -> bytes:
    """The job's own build of the library in `code`, if an earlier release made one."""
    if code not in _recipes or job.has_piece(code):
        return code
    for name, logged in job.libraries():
        if (code, logged) not in _verdicts and name == kernel and job.is_catching_up():
            _verdicts[code, logged] = _has_same_sources(code, logged)
            if _verdicts[code, logged]:
                print(
                    f"note: `{kernel}` keeps the library that an earlier release built. To build "
                    "it with this one, export the job and resume it",
                    file=sys.stderr,
                )
        if _verdicts.get((code, logged)):
            return logged
    return code


def _has_same_sources(code: bytes, logged: bytes) -> bool:
    (_, ours), (library, theirs) = map(_native.library_files, (code, logged))
    if [it for it in ours if it[1]] != theirs:
        return False
    with tempfile.TemporaryDirectory(prefix="stencil-build-") as temporary:
        _native.private_folder(folder := Path(temporary))
        (folder / "kernels.so").write_bytes(library)
        for build in _build, _build_as_later:
            with suppress(BadInput, OSError, subprocess.CalledProcessError):
                build(*_recipes[code], again := folder / build.__name__)
                if _loaded_bytes(again) == _loaded_bytes(folder):
                    return True
    return False


def _loaded_bytes(folder: Path) -> bytes:
    """Those of the library in `folder`, without the line numbers of Stencil's own headers."""
    line = "objcopy", "-O", "binary", "-R", ".note.gnu.build-id", "kernels.so", "loaded"
    subprocess.run(line, cwd=folder, capture_output=True, check=True)
    return (folder / "loaded").read_bytes()


class _Recipe(compiling.Recipe):
    """That of the commits from 9819ecfa to 82057b98."""

    fortran_module = _MODULE

    def place(self, path: Path, link: Path, flags: Sequence[str]) -> tuple[Path, list[str]]:
        link.mkdir()
        shutil.copy(path, link)
        beside = [*_linked([f"-I{path.parent}"], link)]
        return link, [*beside, f"-I{INCLUDE_FOLDER}", *_linked([*flags], link)]

    def constructor(self, flags: Sequence[str]) -> None:
        return None


def _build_as_later(sources: list[Path], flags: list[str], folder: Path) -> None:
    compiling.build(sources, flags, folder, Readings(), _Recipe())


def _build(sources: list[Path], flags: list[str], folder: Path) -> None:
    folder.mkdir()
    languages = {*map(_language, sources)}
    sources = [_MODULE] * ("FC" in languages) + sources
    objects = [_compile(it, folder / str(number), flags) for number, it in enumerate(sources)]
    link = ["-shared", "-Wl,-Bsymbolic", "-o", "kernels.so", *objects, *flags]
    link += ["-lstdc++", "-lm"] if "CXX" in languages else ["-lm"]
    if "-fopenmp" in flags and not any(it[:2] == "-L" or it[-2:] in (".a", ".o") for it in flags):
        link.append("-Wl,--defsym=stencil_marks_thread_numbers=0")
    linker = next(it for it in _COMPILERS if it in languages)
    _run(linker, [f"-ffile-prefix-map={folder.resolve()}=.", _UNRECORDED, *link], folder)


def _compile(path: Path, own: Path, flags: list[str]) -> str:
    own.mkdir()
    shutil.copy(path, own)
    language, source, folder = _language(path), f"{own.name}/{path.name}", own.parent
    options = [*_FLAGS.split(), _UNRECORDED]
    if language == "FC":
        options.append("-frecursive")
    elif "-fopenmp" in flags:
        options.append("-Domp_get_thread_num=omp_get_thread_num_")
    options += f"-frandom-seed={source}", f"-ffile-prefix-map={INCLUDE_FOLDER}=."
    options += *_linked([f"-I{path.parent}"], own), f"-I{INCLUDE_FOLDER}", *_linked(flags, own)
    options.append(f"-ffile-prefix-map={folder.resolve()}=.")
    _run(language, [*options, "-c", source, "-o", f"{source}.o"], folder)
    return f"{source}.o"


def _linked(flags: list[str], own: Path) -> Iterator[str]:
    for before, flag in itertools.pairwise(("", *flags)):
        option, link = "-I" * (before != "-I"), f"{own.name}/_{len(os.listdir(own))}"
        is_folder = flag.startswith(f"{option}/")
        if is_folder:
            (own.parent / link).symlink_to(flag.removeprefix(option))
        yield from (option + link, f"-ffile-prefix-map={link}=.") if is_folder else (flag,)


def _language(path: Path) -> str:
    return {".c": "CC", ".cc": "CXX", ".cpp": "CXX"}.get(path.suffix.lower(), "FC")


def _run(language: str, arguments: list[str], folder: Path) -> None:
    line = [*shlex.split(os.environ.get(language, _COMPILERS[language])), *arguments]
    subprocess.run(line, cwd=folder, capture_output=True, check=True)
