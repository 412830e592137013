"""Compiles source files into a library, and caches the object files.

The library's bytes must not depend on where its sources lie, since a driver that is run again, even
on another machine, must ship the same code. So each file is compiled through a link to its
folder, and no folder's name is left in the debugging data or in the messages of assertions.

An object file is cached under a digest of the commands that its compiler would run, and of every
file that those read. A quick pass of the compiler lists the files at each build. For Fortran, that
pass also writes the module files that later sources use. An entry begins with a checksum, and is
made only if none of those files was edited meanwhile.
"""

import functools
import gzip
import hashlib
import itertools
import os
import re
import secrets
import shlex
import shutil
import subprocess
import time
from collections.abc import Iterator, Sequence
from contextlib import suppress
from pathlib import Path

from stencil import _native
from stencil._capture.platform import processor_flags
from stencil._io import disk
from stencil._libraries import assembly, fortran_options
from stencil._libraries.readings import Readings
from stencil.errors import BadInput

INCLUDE_FOLDER = Path(__file__).parents[1] / "include"
# With fused multiply-adds, which the compiler may use on one machine and not on another, about one
# result in five differs in its last bit. With -fPIC alone, GCC inlines no function that a
# library exports, and so cannot vectorise a loop that calls one.
_FLAGS = ["-O3", "-fPIC", "-fno-semantic-interposition", "-ffp-contract=off", "-fexceptions"]
# Backtraces need line numbers. The recorded switches would name temporary files.
_LINE_NUMBERS = ["-g1", "-gno-record-gcc-switches"]
# GCC asks for a thread's number in each loop that it shares out. These give the calls in C sources
# the name that they have in Fortran, and tell workers so, which can then tell the two kinds apart.
_RENAMES_THREAD_NUMBERS = "-Domp_get_thread_num=omp_get_thread_num_"
_MARKS_THREAD_NUMBERS = "-Wl,--defsym=stencil_marks_thread_numbers=0"
_GCC = re.compile(r"/(cc1|cc1plus|f951)\b")
_LOOSE = re.compile(r"-Ofast|-f(fast|unsafe|associative)-math|-fno-signed-zeros|-contract=fast")
_EXACT_HEADERS = ["-isystem", str(INCLUDE_FOLDER / "exact")]
# GCC inlines nothing into a function that names a processor of its own, or fewer instructions.
_OWN_PROCESSOR = re.compile(r'target(__)?[\s(]*"[^)\n]*\b(arch=|no-)')
_BUILT_IN = re.compile(r"\b__builtin_(copysign|fmin|fmax)")
_OWN_DEFINITION = re.compile(
    r"\b((?:copysign|fmin|fmax)f?)\s*\("
    r"(?:\s*(?:const )?(?:double|float) +(?!__)\w+\s*[,)]){2}[\w\s()]*\{"
)
_HEADER_OPTIONS = "-I", "-iquote", "-isystem", "-idirafter"
_COMPILERS = {"CC": "cc", "CXX": "c++", "FC": "gfortran"}
_LANGUAGES = {".c": "CC", ".cc": "CXX", ".cpp": "CXX", ".f": "FC", ".f90": "FC"}
_NOT_CACHED = re.compile(
    rb'\.inc(bin|lude) +\\"|-f(profile-use|profile-instr|auto-profile|plugin|lto)'
)
"""With these, a compiler reads files that it does not list, or notes its folder for the linker."""
_KEPT_S = 30 * 86400
"""How long an object file stays in the cache without being used."""


def build(
    sources: list[Path], flags: Sequence[str], folder: Path, readings: Readings
) -> tuple[Path, list[Path]]:
    """Builds a library in the new `folder`. Returns its path, and those of its object files."""
    folder.mkdir()
    languages = {_language(source) for source in sources}
    if "FC" in languages:
        sources = [INCLUDE_FOLDER / "stencil.F90", *sources]
    objects = [
        _compile(it, folder / str(number), flags, readings) for number, it in enumerate(sources)
    ]
    if "FC" in languages and (text := fortran_options.constructor([*_compiler("FC"), *flags])):
        (folder / "options.c").write_text(text)
        _run("CC", ["-fPIC", "-c", "options.c"], folder)
        objects.append("options.o")
    linker = next(each for each in ("FC", "CXX", "CC") if each in languages)
    runtimes = ["-lstdc++", "-lm"] if "CXX" in languages else ["-lm"]
    # Symbolic, so that a kernel's helper called `step` is not the C library's.
    link = ["-shared", "-Wl,-Bsymbolic", "-o", "kernels.so", *objects, *flags, *runtimes]
    has_other_code = any(it.startswith("-L") or it.endswith((".a", ".o")) for it in flags)
    link += [_MARKS_THREAD_NUMBERS] if "-fopenmp" in flags and not has_other_code else []
    # With -flto, the linker compiles too.
    _run(linker, [_unnamed(folder), "-gno-record-gcc-switches", *link], folder)
    return folder / "kernels.so", [folder / it for it in objects]


def is_fortran(source: Path) -> bool:
    return _LANGUAGES.get(source.suffix.lower()) == "FC"


def plans(sources: list[Path], flags: Sequence[str], folder: Path) -> Iterator[str]:
    """For each language in `sources`, the commands that its compiler would run."""
    for language, source in {_language(it): it for it in sources}.items():
        yield _run(language, [*flags, "-###", "-S", str(source)], folder).stderr


def preprocess(source: Path, flags: Sequence[str], folder: Path) -> str:
    """A C or C++ file as its compiler sees it."""
    flags = [*_anchored(flags)]
    options = [*_FLAGS, f"-I{INCLUDE_FOLDER}", *flags, *_last_resort(source, source.parent, flags)]
    return _run(_language(source), [*options, "-E", "-P", str(source)], folder).stdout


def _scalar_maths(source: str, folder: Path) -> list[str]:
    """Flags that keep gfortran from calling the C library's vector versions of `exp` and the like.

    Those round differently, so an item's result would depend on its place in a row, and thus on the
    tiles. The flag that leaves out their declarations also hides modules such as `ieee_arithmetic`.
    """
    plan = _run("FC", ["-###", "-S", source], folder).stderr
    if "math-vector-fortran.h" not in plan:
        return []
    modules = _run("FC", ["-print-file-name=finclude"], folder).stdout.strip()
    return ["-nostdinc", "-fintrinsic-modules-path", modules]


def _unnamed(folder: Path) -> str:
    return f"-ffile-prefix-map={folder.resolve()}=."


def _language(path: Path) -> str:
    if path.suffix.lower() not in _LANGUAGES:
        raise BadInput(f"cannot compile {path}: it does not end in {', '.join(_LANGUAGES)}")
    if not path.is_file():
        raise BadInput(f"cannot compile {path}: there is no such file")
    return _LANGUAGES[path.suffix.lower()]


def _compile(path: Path, link: Path, flags: Sequence[str], readings: Readings) -> str:
    """Makes the object file of `path`, and returns its name as the linker needs it."""
    link.symlink_to(path.parent)
    (own_folder := link.with_name(f"{link.name}_")).mkdir()
    readings.note(path)
    language, source, folder = _language(path), f"{link.name}/{path.name}", link.parent
    # Fortran would otherwise keep large local arrays in static memory, where writes cause audits.
    # A frame that is too large for the stack must crash, and not land in other memory.
    options = [*_FLAGS, *_LINE_NUMBERS, "-fstack-clash-protection"]
    options += ["-frecursive", *_scalar_maths(source, folder)] if language == "FC" else []
    options += [_RENAMES_THREAD_NUMBERS] if "-fopenmp" in flags and language != "FC" else []
    options += [f"-frandom-seed={source}", f"-ffile-prefix-map={INCLUDE_FOLDER}=."]
    options += [f"-ffile-prefix-map={link.name}/=./", f"-ffile-prefix-map={source}={source}"]
    flags = [*_anchored(flags)]
    options += [f"-I{INCLUDE_FOLDER}", *_linked(flags, own_folder)]
    options += _last_resort(path, Path(link.name), flags)
    plan = _run(language, [*options, "-###", "-S", source], folder).stderr
    is_exact = os.uname().machine == "x86_64" and _GCC.search(plan) and not _LOOSE.search(plan)
    options += _EXACT_HEADERS if is_exact and language != "FC" else []
    name = f"{own_folder.name}/{path.name}.o"
    made, cached = folder / name, None
    # The file is compiled if it is not in the cache, or if the cache cannot be used.
    with suppress(BadInput, OSError, RuntimeError, ValueError):
        digest = _digest(language, source, options, own_folder, readings)
        cached = _cache() / digest
        checksum, _, code = cached.read_bytes().partition(b"\n")
        if checksum == _checksum(code):
            made.write_bytes(code)
            os.utime(cached)
            return name
    options.append(_unnamed(folder))
    given = [source]
    if is_exact and language == "FC":
        given = _reproducible_fortran(plan, source, options, folder)
    elif is_exact:
        text = _run(language, [*options, "-E", source], folder).stdout
        options += ["-DSTENCIL_CANNOT_INLINE"] if _OWN_PROCESSOR.search(text) else []
        options += ["-include", "stencil_builtins.h"] if _BUILT_IN.search(text) else []
        options += [f"-DSTENCIL_OWN_{name}" for name in _OWN_DEFINITION.findall(text)]
    _run(language, [*options, "-c", *given, "-o", name], folder)
    with suppress(OSError):
        if cached and not readings.edited():
            code, draft = made.read_bytes(), cached.with_suffix(f".{secrets.token_hex(8)}")
            disk.replace_file(cached, _checksum(code) + b"\n" + code, draft)
    return name


def _last_resort(source: Path, folder: Path, flags: Sequence[str]) -> list[str]:
    """Flags that find a header in the `folder` of `source`, if it is nowhere else."""
    if is_fortran(source):
        return [f"-I{folder}"]
    # GCC would drop the same folder from its earlier place.
    named = (os.path.realpath(it.removeprefix("-I")) for it in flags if it.startswith(("-I/", "/")))
    return [] if os.path.realpath(source.parent) in named else ["-idirafter", str(folder)]


def _checksum(code: bytes) -> bytes:
    return hashlib.sha256(code).hexdigest().encode()


def _reproducible_fortran(plan: str, source: str, options: list[str], folder: Path) -> list[str]:
    """The arguments that name the rewritten assembly of `source`, or else `source` itself."""
    code, dump = Path("assembly", source), Path("assembly", f"{source}.dump")
    (folder / code).parent.mkdir(parents=True)

    def translate(flags: list[str]) -> tuple[str, str]:
        outputs = [f"-fdump-tree-optimized={dump}", "-S", source, "-o", str(code)]
        # GCC writes no dump for a file without functions.
        (folder / dump).write_text("")
        _run("FC", [*options, *flags, *outputs], folder)
        return (folder / code).read_text("latin-1"), (folder / dump).read_text("latin-1")

    if (rewritten := assembly.reproducible(plan, translate)) is None:
        return [source]
    (folder / code).write_text(rewritten, "latin-1")
    return ["-x", "assembler", str(code)]


def _anchored(flags: Sequence[str]) -> Iterator[str]:
    """`flags`, with absolute paths of headers, since the compiler runs in another folder."""
    for before, flag in itertools.pairwise(("", *flags)):
        option = next((it for it in _HEADER_OPTIONS if flag.startswith(it)), "")
        folder = flag.removeprefix(option)
        is_folder = (option or before in _HEADER_OPTIONS) and os.path.isdir(folder)
        is_file = before == "-include" and os.path.isfile(flag)
        yield option + os.path.join(os.getcwd(), folder) if is_folder or is_file else flag


def _linked(flags: Sequence[str], own_folder: Path) -> Iterator[str]:
    """`flags`, with links in place of the folders of headers, whose paths Fortran would keep."""
    for before, flag in itertools.pairwise(("", *flags)):
        option = "" if before == "-I" else "-I"
        link = f"{own_folder.name}/_{len(os.listdir(own_folder))}"
        if before == "-include" and flag.startswith("/"):
            (own_folder.parent / link).symlink_to(Path(flag).parent)
            yield from (f"{link}/{Path(flag).name}", f"-ffile-prefix-map={link}=.")
        elif flag.startswith(f"{option}/"):
            (own_folder.parent / link).symlink_to(flag.removeprefix(option))
            yield from (option + link, f"-ffile-prefix-map={link}=.")
        else:
            yield flag


def _digest(
    language: str, source: str, options: list[str], own_folder: Path, readings: Readings
) -> str:
    """A digest of all on which the object file of `source` depends."""
    folder = own_folder.parent
    # A wrapper or a file of options may add to the command. `-save-temps` avoids random names.
    plan = _run(language, [*options, "-###", "-save-temps", source], folder).stderr
    plan = plan.replace(str(folder.resolve()), ".")
    scanned, listing = Path(source), own_folder / "listed"
    beside = []
    if scanned.suffix in (".f", ".f90") and not re.search(r"[ '\"]-cpp\b", plan):
        # Only the preprocessor lists files, and it could change this one. It leaves Fortran's own
        # `include` lines to the compiler.
        beside = [f"-I{scanned.parent}"]
        scanned = Path(own_folder.name, "_scan" + scanned.suffix.upper())
        (folder / scanned).write_text(f'      include "{Path(source).name}"\n')
    _run(language, [*beside, *options, "-M", "-MF", str(listing), str(scanned)], folder)
    rule = listing.read_text().replace("\\\n", " ").partition("\n")[0]
    names = shlex.split(rule.partition(": ")[2])
    for path in (folder / name for name in names):
        if not path.resolve().is_relative_to(folder.resolve()):
            readings.note(path)
    contents = [_contents(folder / name) for name in (source, *names)]
    if not names or any(map(_NOT_CACHED.search, (plan.encode(), *contents))):
        raise ValueError("it cannot be cached")
    programs = [assembly.__file__, *filter(None, map(shutil.which, _compiler(language)))]
    digests = [
        hashlib.sha256(it).digest() for it in (*contents, *map(_contents, map(Path, programs)))
    ]
    compiler = _compiler(language), _run(language, ["--version"], folder).stdout, plan
    # With -march=native, the code depends on the processor.
    described = compiler, sorted(processor_flags()), source, options, digests
    return hashlib.sha256(repr(described).encode()).hexdigest()


def _contents(path: Path) -> bytes:
    """A module file's first line is left out, since it names the pass that wrote the file."""
    data = path.read_bytes()
    return gzip.decompress(data).partition(b"\n")[2] if path.suffix == ".mod" else data


@functools.cache
def _cache() -> Path:
    """The folder of cached object files, from which old ones have been deleted.

    One that another account could change is refused, and everything is then compiled afresh.
    """
    folder = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache", "stencil", "objects")
    _native.private_folder(folder)
    for cached in folder.iterdir():
        if cached.stat().st_mtime < time.time() - _KEPT_S:
            cached.unlink()
    return folder


def _compiler(language: str) -> list[str]:
    return shlex.split(os.environ.get(language, _COMPILERS[language]))


def _run(language: str, arguments: list[str], folder: Path) -> subprocess.CompletedProcess[str]:
    """Runs the compiler of `language` in `folder`."""
    compiler = _compiler(language)
    try:
        run = subprocess.run(
            [*compiler, *arguments], cwd=folder, capture_output=True, errors="surrogateescape"
        )
    except FileNotFoundError:
        raise BadInput(f"`{compiler[0]}` is not installed; install it, or set {language}") from None
    if run.returncode != 0:
        raise BadInput(f"`{compiler[0]}` failed:\n{run.stderr.rstrip()}")
    return run
