"""Generated C and Fortran, with bit operations on reals, give what the plain compiler gives."""

import ctypes
import os
import random
import subprocess
from pathlib import Path

import numpy as np
import pytest
from test_operand_order import ITEMS, KERNEL, LEVELS, canonical

import stencil
from stencil import write
from stencil.task import Array

SEEDS = range(int(os.environ.get("COMPILER_SEEDS", 1)))
KERNELS = 24
# None of these makes a NaN, or takes the extreme of two zeros, so each has one right result.
ARITHMETIC = ["({0} + {1})", "({0} * {1})", "(-{0})"]
FORMS = {
    "f90": [
        "sign({0}, {1})",
        "abs({0})",
        "max({0}, abs({1}) + 1)",
        "min({0}, abs({1}) + 1)",
        "merge({0}, {1}, {0} > {1})",
        "merge({0}, zero, btest(transfer({1}, mask), 3))",
        "transfer(iand(transfer({0}, mask), mask), zero)",
        "transfer(ibclr(transfer({0}, mask), 5), zero)",
        "transfer(ieor(transfer({0}, mask), not(mask)), zero)",
        "transfer(shiftl(shiftr(transfer({0}, mask), 9), 9), zero)",
        "transfer(iand(transfer({0}, mask), ior(mask, transfer({1}, mask))), zero)",
    ],
    "c": [
        "copysign({0}, {1})",
        "fabs({0})",
        "fmax({0}, fabs({1}) + 1)",
        "fmin({0}, fabs({1}) + 1)",
        "({0} > {1} ? {0} : {1})",
        "(signbit({1}) ? {0} : zero)",
        "number(bits({0}) & mask)",
        "number(bits({0}) ^ ~mask)",
        "number(bits({0}) & (mask | bits({1})))",
    ],
}
TARGETS = ["", "avx2", "avx512f,avx512dq,avx512vl,prefer-vector-width=512"]
PRELUDE = {
    "f90": "",
    "c": """#include <stdint.h>
#include <tgmath.h>
typedef union {{ {real} number; uint{bits}_t bits; }} both;
static inline uint{bits}_t bits({real} it) {{ return (both){{.number = it}}.bits; }}
static inline {real} number(uint{bits}_t it) {{ return (both){{.bits = it}}.number; }}
static const uint{bits}_t mask = -1024;
""",
}
LOOP = {
    "f90": """
subroutine loop{number}(n, new, a, b, c)
  use iso_c_binding
  real(c_{real}) :: new(n), a(n), b(n), c(n)
  real(c_{real}), parameter :: zero = 0
  integer(c_int{bits}_t), parameter :: mask = -1024
  do i = 1, n
    new(i) = {text}
  end do
end
""",
    "c": """{attribute} void loop{number}_(
    int *n, {real} *restrict new, const {real} *a, const {real} *b, const {real} *c) {{
  const {real} zero = 0;
  for (int i = 0, end = *n; i < end; i++) new[i] = {text};
}}
""",
}
ENTRY = KERNEL["f90"].partition("subroutine loop")[0]


def expression(rng: random.Random, language: str, depth: int) -> str:
    if depth == 0:
        return rng.choice("abc") + ("(i)" if language == "f90" else "[i]")
    parts = [expression(rng, language, it) for it in (depth - 1, rng.randrange(depth))]
    return rng.choice(ARITHMETIC + FORMS[language]).format(*parts)


def loops(rng: random.Random, language: str, **sizes: object) -> list[str]:
    """Each has a sign beside its other operations."""
    processor = Path("/proc/cpuinfo").read_text()
    targets = [it for it in TARGETS if it.partition(",")[0] in processor]
    made = []
    for number in range(KERNELS):
        sign = FORMS[language][0].format(*(expression(rng, language, it) for it in (0, 1)))
        text = f"{expression(rng, language, 1 + number % 3)} * {sign}"
        text = text.replace(",", ", &\n") if language == "f90" else text
        target = rng.choice(targets)
        attribute = target and f'__attribute__((target("{target}")))'
        made.append(LOOP[language].format(number=number, text=text, attribute=attribute, **sizes))
    return made


def plain_results(source: Path, inputs: list[Array]) -> list[bytes]:
    built = source.with_suffix(".so")
    subprocess.run(["gfortran", "-shared", "-fPIC", source, "-o", built], check=True)
    library, new, results = ctypes.CDLL(str(built)), np.empty_like(inputs[0]), []
    for number in range(KERNELS):
        arrays = (it.ctypes for it in (new, *inputs))
        library[f"loop{number}_"](ctypes.byref(ctypes.c_int(ITEMS)), *arrays)
        results.append(canonical(new))
    return results


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("real", ["float", "double"])
@pytest.mark.parametrize("language", FORMS)
def test_random_loops_agree_with_the_plain_compiler_at_each_level(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, language: str, real: str, seed: int
) -> None:
    rng, dtype = random.Random(f"{seed}{real}"), np.dtype(real[0])
    sizes = {"real": real, "bits": 8 * dtype.itemsize}
    numbers = np.random.default_rng(seed).normal(size=(3, ITEMS))
    inputs = [*(numbers * (abs(numbers) > 0.2)).astype(dtype)]
    texts, source = loops(rng, language, **sizes), tmp_path / f"loops.{language}"
    source.write_text(PRELUDE[language].format(**sizes) + "".join(texts))
    entries = tmp_path / "entries.f90"
    entries.write_text("".join(ENTRY.format(number=it, real=real) for it in range(KERNELS)))
    wanted, library = plain_results(source, inputs), stencil.build(source, entries)
    for level in LEVELS:
        monkeypatch.setenv("STENCIL_LEVEL", level)
        with stencil.Job(reference=True) as job:
            grid = job.grid((ITEMS,), (7,))
            new = grid.field("new", dtype=dtype)
            fields = [grid.field(*it, dtype=dtype) for it in zip("abc", inputs, strict=True)]
            for number, text in enumerate(texts):
                job.launch(getattr(library, f"k{number}"), write(new), *fields)
                assert new.fetch().tobytes() == wanted[number], f"at {level}: {text}"


FIXED_RESULTS = """#include <cmath>
#include "stencil.h"
#ifndef STENCIL_CANNOT_INLINE
static_assert(std::fmax(1.f, 2.f) == std::copysign(2., 1.), "constants are still folded");
#endif
volatile REAL zero = 0, lost = -NAN;
ATTRIBUTE int fixed() {
  REAL plus = zero, minus = -zero, one = 1;
  return (1 / std::fmax(plus, minus) > 0) + (1 / std::fmax(minus, REAL(zero)) > 0) +
         (1 / std::fmin(plus, minus) < 0) + (1 / std::fmin(minus, REAL(zero)) < 0) +
         (std::copysign(one, lost) == 1) + !std::signbit(lost) + std::signbit(minus) +
         (std::fmax(lost, one) == 1) + (std::fmin(one, lost) == 1);
}
extern "C" int kernel(stencil_task *task) {
  stencil_contribute(task, 0, fixed());
  return STENCIL_OK;
}"""


@pytest.mark.parametrize("attribute", ["", '__attribute__((target("arch=nehalem")))'])
@pytest.mark.parametrize("real", ["float", "double"])
def test_cpp_has_the_fixed_results_for_zeros_and_nans(
    tmp_path: Path, real: str, attribute: str
) -> None:
    (source := tmp_path / "k.cpp").write_text(FIXED_RESULTS)
    library = stencil.build(source, flags=[f"-DREAL={real}", f"-DATTRIBUTE={attribute}"])
    with stencil.Job(reference=True) as job:
        job.graph(1)
        assert job.launch(library.kernel, reduce="sum") == 9


OWN = "inline double fmax(double a, double b) { return a > b ? a : b; }\n"
MATH = "#include <math.h>\n"


@pytest.mark.parametrize(
    ("suffix", "beginning", "flags"),
    [
        ("cpp", MATH, ["-fno-builtin"]),
        ("cpp", MATH + OWN, []),
        ("c", f"static {OWN}{MATH}", []),
        ("c", MATH + '__attribute__((target("no-fma")))', ["-mfma"]),
        ("c", MATH, ["-std=c99", "-pedantic", "-Wall", "-Wextra", "-Werror"]),
    ],
)
def test_unusual_sources_still_build(
    tmp_path: Path, suffix: str, beginning: str, flags: list[str]
) -> None:
    use = "double f(double a, double b) { return copysign(fmax(a, b), b) + signbit(a); }\n"
    (source := tmp_path / f"k.{suffix}").write_text(beginning + use)
    assert stencil.build(source, flags=flags)._code


def test_the_built_in_names_have_the_fixed_results_too(tmp_path: Path) -> None:
    (source := tmp_path / "k.c").write_text("""#include "stencil.h"
volatile double lost = -__builtin_nan("");
int kernel(stencil_task *task) {
  stencil_contribute(task, 0, __builtin_copysign(1, lost));
  return STENCIL_OK;
}""")
    with stencil.Job(reference=True) as job:
        job.graph(1)
        assert job.launch(stencil.build(source).kernel, reduce="sum") == 1
