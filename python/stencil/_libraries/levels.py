"""Builds a library for several instruction levels, so that each machine can load its best.

Flags alone cannot make the levels agree, so the machine code is inspected. A level that might round
differently from the baseline is dropped. See journal/instruction-levels.md.
"""

import re
import shutil
import subprocess
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from stencil import _native
from stencil._libraries import compiling
from stencil._libraries.readings import Readings
from stencil.errors import BadInput

BASELINE = "its library"
"""The name of the build that runs on any processor, as errors show it."""
_FLAGS = {
    "x86-64-v3": ["-mavx2"],
    "x86-64-v4": ["-mavx512vl", "-mavx512dq", "-mavx512bw", "-mprefer-vector-width=512"],
}
_GCC_FOR_X86 = re.compile(r"/(cc1|cc1plus|f951)\b.*-march=x86-64")
_OWN_CHOICES = re.compile(
    r"""[ "']-(Ofast|ffast-math|f(unsafe|associative|reciprocal|finite)-math|fno-signed-zeros"""
    r"""|fopen(mp|acc)|flto|m(?!(64|tune=[\w-]+|arch=x86-64(-v2)?)["'\s]))"""
)
"""Flags that choose instructions, let results depend on a vector's width, or postpone compiling."""
_ROUNDS_DIFFERENTLY = re.compile(r"\tvfc?n?m(add|sub|ulc)|\tv(rcp|rsqrt)|\b_ZGV[b-e]")
"""Fused and approximate arithmetic, and vector maths functions. GCC fuses complex products even
with -ffp-contract=off."""
_OWN_OPTIMISATION = re.compile(r"pragma GCC optimize|optimize(__)? *\( *\"")
_ATTEMPTS = 3
NOTICE = (
    "this state was saved by an earlier release, whose `stencil.build` let Fortran's `exp`, `sin` "
    "and the like, and minima and maxima of zeros, give other last bits"
)
is_notice_due = False
"""Whether this process has built a library for which that may be true."""


def build(sources: list[Path], flags: Sequence[str], folder: Path) -> dict[str, Path]:
    """The libraries to ship, narrowest first. They are built side by side in the empty `folder`."""
    global is_notice_due
    _native.private_folder(folder)
    for _ in range(_ATTEMPTS):
        readings = Readings()
        builds = _build_all(sources, flags, folder, readings)
        if not (edited := readings.edited()):
            break
        for level in folder.iterdir():
            shutil.rmtree(level)
    else:
        raise BadInput(
            f"{edited and edited.resolve()} keeps changing while it is compiled; try again"
        )
    is_notice_due |= any(map(compiling.is_fortran, sources))
    is_notice_due |= bool(re.search(rb"\0f(min|max)f?\0", builds[BASELINE].read_bytes()))
    return builds


def _build_all(
    sources: list[Path], flags: Sequence[str], folder: Path, readings: Readings
) -> dict[str, Path]:
    with ThreadPoolExecutor() as pool:
        started = {
            it: pool.submit(_build_wide, sources, flags, folder / it, readings) for it in _FLAGS
        }
        baseline, _ = compiling.build(sources, flags, folder / "baseline", readings)
        wide = {level: built for level, it in started.items() if (built := it.result())}
    return {BASELINE: baseline} | wide


def best_flags() -> list[str]:
    """The flags of the widest level that this process runs."""
    return [[], *(_FLAGS[it] for it in _native.instruction_levels())][-1]


def _build_wide(
    sources: list[Path], flags: Sequence[str], folder: Path, readings: Readings
) -> Path | None:
    """Builds for the level after which `folder` is named, unless that could change a result."""
    wide = [*_FLAGS[folder.name], *flags]
    try:
        for plan in compiling.plans(sources, flags, folder.parent):
            if not _GCC_FOR_X86.search(plan) or _OWN_CHOICES.search(plan):
                return None
        for source in (it for it in sources if not compiling.is_fortran(it)):
            # Headers such as Eigen's choose their algorithms by macros such as `__AVX2__`.
            ours, usual = (compiling.preprocess(source, it, folder.parent) for it in (wide, flags))
            if ours != usual or _OWN_OPTIMISATION.search(ours):
                return None
        library, objects = compiling.build(sources, wide, folder, readings)
        for path in objects:
            line = ["objdump", "--disassemble", "--reloc", "--no-show-raw-insn", str(path)]
            code = subprocess.run(line, capture_output=True, text=True, check=True).stdout
            if _ROUNDS_DIFFERENTLY.search(code):
                return None
    except (BadInput, OSError, UnicodeError, subprocess.CalledProcessError):
        # The tools are too old or absent. The baseline's build reports errors in the sources.
        return None
    return library
