"""Zeros of both signs and NaNs give the same results on any tiles, at any instruction level."""

import os
import random
from collections.abc import Callable
from pathlib import Path

import numpy as np
import pytest
import zarr

import stencil
from stencil import write
from stencil.task import Array

SEEDS = range(int(os.environ.get("OPERAND_SEEDS", 1)))
LEVELS = ["x86-64-v2", "x86-64-v3", "x86-64-v4"]
KERNELS, DEPTHS, ITEMS = 32, 4, 1009
Arithmetic = Callable[..., Array]


def extreme(pick: Arithmetic, is_negative: Arithmetic) -> Arithmetic:
    """`pick`, with -0 below +0."""

    def ordered(a: Array, b: Array) -> Array:
        tie = np.where(is_negative(np.signbit(a), np.signbit(b)), -abs(a), abs(a))
        return np.where(a == b, tie, pick(a, b))

    return ordered


def with_sign(a: Array, b: Array) -> Array:
    return np.copysign(a, np.where(np.isnan(b), 1, b))


SHARED: dict[str, Arithmetic] = {
    "({0} + {1})": np.add,
    "({0} - {1})": np.subtract,
    "({0} * {1})": np.multiply,
    "({0})": lambda a, _: a,
    "(-{0})": lambda a, _: -a,
}
OPERATIONS: dict[str, dict[str, Arithmetic]] = {
    "f90": {
        "max({0}, {1})": extreme(np.maximum, np.logical_and),
        "min({0}, {1})": extreme(np.minimum, np.logical_or),
        "sign({0}, {1})": with_sign,
        "abs({0})": lambda a, _: abs(a),
        "merge({0}, {1}, {0} > {1})": lambda a, b: np.where(a > b, a, b),
        "merge({0}, {1}, {0} < {1})": lambda a, b: np.where(a < b, a, b),
    },
    "c": {
        "fmax({0}, {1})": extreme(np.fmax, np.logical_and),
        "fmin({0}, {1})": extreme(np.fmin, np.logical_or),
        "copysign({0}, {1})": with_sign,
        "({0} > {1} ? {0} : {1})": lambda a, b: np.where(a > b, a, b),
    },
}
SIGNS = {
    "f90": ["sign(zero + 1, {})"],
    "c": ["copysign(zero + 1, {})", "signbit({}) ? -1 : 1"],
}
KERNEL = {
    "f90": """
integer(c_int) function k{number}(task) bind(C)
  use stencil
  type(stencil_task) :: task
  real(c_{real}), pointer :: new(:), a(:), b(:), c(:)
  call stencil_write(task, 1, new)
  call stencil_read(task, 2, a)
  call stencil_read(task, 3, b)
  call stencil_read(task, 4, c)
  call loop{number}(size(new), new, a, b, c)
  k{number} = STENCIL_OK
end
subroutine loop{number}(n, new, a, b, c)
  use iso_c_binding
  real(c_{real}) :: new(n), a(n), b(n), c(n)
  real(c_{real}), parameter :: zero = 0
  new = {text}
end
""",
    "c": """#include <tgmath.h>
#include "stencil.h"
#define READ(n) (({real} *)stencil_read(task, n, STENCIL_F{bits}, 1).data)
int k{number}(stencil_task *task) {{
  stencil_array new = stencil_write(task, 0, STENCIL_F{bits}, 1);
  const {real} *as = READ(1), *bs = READ(2), *cs = READ(3), zero = 0;
  for (int64_t i = 0; i < new.shape[0]; i++) {{
    {real} a = as[i], b = bs[i], c = cs[i];
    (({real} *)new.data)[i] = {text};
  }}
  return STENCIL_OK;
}}
""",
}


def awkward(seed: int, dtype: np.dtype) -> list[Array]:
    """Three arrays of zeros, infinities, a few numbers, and NaNs of any sign and payload."""
    rng, bits = np.random.default_rng(seed), f"u{dtype.itemsize}"
    items = rng.choice([0, 0, np.nan, 1.5, 0.3, np.inf], (3, ITEMS)).astype(dtype)
    items = np.copysign(items, rng.choice([-1, 1], items.shape).astype(dtype))
    items.view(bits)[...] |= rng.integers(9, size=items.shape, dtype=bits) * np.isnan(items)
    return [*items]


def expression(
    rng: random.Random, forms: dict[str, Arithmetic], leaves: dict[str, Array], depth: int
) -> tuple[str, Array]:
    """A random expression, and its value."""
    if depth == 0:
        return rng.choice([*leaves.items()])
    form, function = rng.choice([*forms.items()])
    parts = [expression(rng, forms, leaves, it) for it in (depth - 1, rng.randrange(depth))]
    texts, values = zip(*rng.sample(parts, 2), strict=True)
    with np.errstate(invalid="ignore"):
        return form.format(*texts), function(*values)


def canonical(items: Array) -> bytes:
    return np.where(np.isnan(items), np.nan, items).tobytes()


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("reads_signs", [False, True])
@pytest.mark.parametrize("real", ["float", "double"])
@pytest.mark.parametrize("language", KERNEL)
def test_random_expressions_depend_on_neither_tiles_nor_level(
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
    language: str,
    real: str,
    reads_signs: bool,
    seed: int,
) -> None:
    rng, dtype = random.Random(f"{seed}{real}{reads_signs}"), np.dtype(real[0])
    inputs = awkward(seed, dtype)
    leaves = dict(zip("abc", inputs, strict=True), zero=np.zeros(ITEMS, dtype))
    # A file that reads signs is compiled without AVX-512.
    every = SHARED | OPERATIONS[language]
    operations = {form: it for form, it in every.items() if reads_signs or "sign" not in form}
    cases = [expression(rng, operations, leaves, 1 + it % DEPTHS) for it in range(KERNELS)]
    if reads_signs:
        forms, one = SIGNS[language], leaves["zero"] + 1
        cases = [(rng.choice(forms).format(text), with_sign(one, value)) for text, value in cases]
    with open(source := tmp_path / f"k.{language}", "w") as file:
        for number, (text, _) in enumerate(cases):
            text = text.replace(",", ", &\n") if language == "f90" else text
            bits = 8 * dtype.itemsize
            file.write(KERNEL[language].format(number=number, real=real, bits=bits, text=text))
    flags = rng.choice([[], ["-fno-trapping-math"], ["-funroll-loops"], ["-O0"]])
    library = stencil.build(source, flags=flags)
    # Single operations are compared with NumPy too. GCC simplifies longer expressions in ways that
    # NumPy does not, such as `max(min(a, b), b)` to `b`, and `0 - abs(a)` to `-abs(a)`.
    results = [set() if n % DEPTHS else {canonical(value)} for n, (_, value) in enumerate(cases)]
    for level in LEVELS:
        monkeypatch.setenv("STENCIL_LEVEL", level)
        for tiles in 1, rng.randrange(20, 70), rng.randrange(70, 400):
            with stencil.Job(reference=True) as job:
                grid = job.grid((ITEMS,), (tiles,))
                new, *fields = (grid.field(it, leaves[it], dtype=dtype) for it in ("zero", *"abc"))
                for number, seen in enumerate(results):
                    job.launch(getattr(library, f"k{number}"), write(new), *fields)
                    seen.add(new.fetch().tobytes())
    wrong = [text for (text, _), seen in zip(cases, results, strict=True) if len(seen) > 1]
    assert not wrong, f"with {flags}: {wrong}"


def add(new: Array, a: Array, b: Array) -> None:
    with np.errstate(invalid="ignore"):
        new[:] = a + b


@pytest.mark.parametrize("tiles", ["auto", (37,)], ids=str)
def test_fetches_and_output_hold_one_nan(
    job: stencil.Job, tmp_path: Path, tiles: str | tuple[int]
) -> None:
    a, b, wanted = awkward(0, np.dtype("d"))
    grid = job.grid((ITEMS,), tiles)
    new = grid.field("new")
    job.launch(add, write(new), grid.field("a", a), grid.field("b", b))
    job.output(tmp_path / "out.zarr", new).write()
    add(wanted, a, b)
    assert new.fetch().tobytes() == canonical(wanted)
    job.finish()
    assert zarr.open_array(tmp_path / "out.zarr/new")[0].tobytes() == canonical(wanted)
