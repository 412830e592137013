"""`stencil.build` compiles for several instruction levels, and the choice changes no bit."""

import math
import os
import signal
from collections.abc import Iterator, Sequence
from pathlib import Path

import numpy as np
import pytest
from support import Cluster, wait_for

import stencil
from stencil import _native, halo, write
from stencil._libraries import levels

V2, V3, V4 = "x86-64-v2", "x86-64-v3", "x86-64-v4"
BEST = 2 + len(_native.instruction_levels())
pytestmark = pytest.mark.skipif(BEST == 2, reason="this processor has one level")

START = np.random.default_rng(5).uniform(-2, 2, 12 * 37)
FORTRAN = """
integer(c_int) function level(task) bind(C)
  use stencil
  use iso_fortran_env
  use ieee_arithmetic
  type(stencil_task) :: task
  real(c_double), pointer :: new(:)
  call stencil_write(task, 1, new)
  new = 2
  if (index(compiler_options(), "-mavx2") > 0) new = 3
  if (index(compiler_options(), "-mavx512") > 0) new = 4
  level = STENCIL_OK
end
subroutine physics(n, u, new)
  real(8) :: u(0:n + 1), new(n)
  new = %s
end
integer(c_int) function step(task) bind(C)
  use stencil
  type(stencil_task) :: task
  real(c_double), pointer :: new(:), u(:)
  call stencil_write(task, 1, new)
  call stencil_read(task, 2, u)
  call physics(size(new), u, new)
  step = STENCIL_OK
end
"""
WAVES = "exp(u(0:n - 1) / 4) * sin(3 * u(2:n + 1)) + u(1:n) * 0.3d0"
C = """#include <complex.h>
#include <math.h>
#include "stencil.h"
%s
int stir(stencil_task *task) {
  stencil_array u = stencil_write(task, 0, STENCIL_F64, 1);
  double *x = u.data;
  for (int64_t i = 0; i < u.shape[0]; i++) x[i] = x[i] * 0.9 + 0.1;
  for (int64_t i = 0; i < u.shape[0]; i++) x[i] += exp(sin(x[i])) / 8;
  return STENCIL_OK;
}
"""
exp, sin = np.vectorize(math.exp), np.vectorize(math.sin)


def sources(folder: Path, fortran: str = WAVES, c: str = "") -> list[Path]:
    (folder / "k.f90").write_text(FORTRAN % fortran)
    (folder / "k.c").write_text(C % c)
    return [folder / "k.f90", folder / "k.c"]


@pytest.fixture(scope="module")
def mixed(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    """`m0` has this processor's level, `m1` has AVX2, and `m2` has neither."""
    with Cluster(tmp_path_factory.mktemp("levels") / "cluster", machines=1, cores=1) as cluster:
        for count, level in (2, V3), (3, V2):
            with pytest.MonkeyPatch.context() as patch:
                patch.setenv("STENCIL_LEVEL", level)
                cluster.run("up", "--machines", count, "--cores", 1)
        yield cluster


def levels_used(job: stencil.Job, library: stencil.Library, field: stencil.Field) -> set[float]:
    job.launch(library.level, write(field))
    return {*field.fetch()}


def test_mixed_levels_give_scalar_bits_through_a_move_and_a_rollback(
    mixed: Cluster, tmp_path: Path
) -> None:
    library, expected = stencil.build(*sources(tmp_path)), START
    with stencil.Job(cluster=mixed.folder, workers=3) as job:
        field = job.grid(START.shape, (12,)).field("level")
        assert levels_used(job, library, field) == {2, 3, BEST}
    with stencil.Job(cluster=mixed.folder, workers=3) as job:
        grid = job.grid(START.shape, (12,), periodic=True)
        u, new = grid.field("u", START), grid.field("new")
        for step in range(30):
            job.launch(library.step, write(new), halo(u))
            job.launch(library.stir, write(new))
            u, new = new, u
            if step == 10:
                job.wait()
                mixed.run("move", job.name, "--count", 6)
                wait_for(lambda: mixed.events(job.name, "patched"))
            if step == 20:
                u.fetch()
                os.kill(*mixed.pids("worker", machine="m0"), signal.SIGKILL)
        result = u.fetch()
    assert mixed.events(job.name, "resumed")
    for _ in range(30):
        left, right = np.roll(expected, 1), np.roll(expected, -1)
        expected = (exp(left / 4) * sin(3 * right) + expected * 0.3) * 0.9 + 0.1
        expected += exp(sin(expected)) / 8
    assert result.tobytes() == expected.tobytes()


@pytest.mark.parametrize("level", [3, 4])
def test_sums_and_products_keep_their_order_at_each_level(
    level: int, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    product = "sum(matmul(reshape(u(1:81), [9, 9]), u(1:9)))"
    library = stencil.build(*sources(tmp_path, f"sum(u(1:n)) + dot_product(u, u) + {product}"))

    def run(level: int) -> bytes:
        monkeypatch.setenv("STENCIL_LEVEL", f"x86-64-v{level}")
        with stencil.Job(reference=True) as job:
            grid = job.grid(START.shape, (3,), periodic=True)
            u, new = grid.field("u", START), grid.field("new")
            assert levels_used(job, library, new) == {min(level, BEST)}
            job.launch(library.step, write(new), halo(u))
            return new.fetch().tobytes()

    assert run(level) == run(2)


@pytest.mark.parametrize(
    ("c", "flags", "kept"),
    [
        ("", ["-fno-trapping-math", "-mtune=znver2"], [V3, V4]),
        ("double larger(double a, double b) { return a > b ? a : b; }", [], [V3, V4]),
        ("double f(double x) { return fma(x, x, 1); }", [], [V3]),
        ("#ifdef __AVX512F__\nint lanes = 8;\n#endif", [], [V3]),
        ('#pragma GCC optimize("fast-math")', [], []),
        *(("", [it], []) for it in ("-Ofast", "-fopenmp-simd", "-march=native", "-mfma", "-flto")),
    ],
)
def test_a_level_that_might_round_differently_is_dropped(
    tmp_path: Path, c: str, flags: Sequence[str], kept: list[str]
) -> None:
    built = levels.build(sources(tmp_path, c=c)[1:], flags, tmp_path / "built")
    assert [*built] == [levels.BASELINE, *kept]


def test_complex_products_are_not_fused(tmp_path: Path) -> None:
    times = """int multiply(stencil_task *task) {
      double complex *z = stencil_write(task, 0, STENCIL_F64, 1).data;
      for (int i = 0; i < 64; i++) z[i] *= z[i + 64];
      return STENCIL_OK;
    }"""
    library = stencil.build(sources(tmp_path, c=times)[1], flags=["-fcx-fortran-rules"])
    with stencil.Job(reference=True) as job:
        u = job.grid((256,), (1,)).field("u", START[:256])
        job.launch(library.multiply, write(u))
        a, b = START[:128], START[128:256]
        assert [*u.fetch()[:128:2]] == [*(a[::2] * b[::2] - a[1::2] * b[1::2])]


def test_a_compiler_without_the_flags_builds_one_level(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (tmp_path / "old").write_text('case "$*" in *-mavx*) exit 1;; esac; exec cc "$@"')
    monkeypatch.setenv("CC", f"sh {tmp_path}/old")
    assert [*levels.build(sources(tmp_path)[1:], [], tmp_path / "built")] == [levels.BASELINE]


def test_fortrans_maximum_is_the_same_on_machines_of_every_level(
    mixed: Cluster, tmp_path: Path
) -> None:
    wait_for(lambda: len(mixed.pids("worker")) == 3)
    library = stencil.build(*sources(tmp_path, "max(u(1:n), 0d0)"))
    start = np.resize([-0.0, -np.nan, 0.0, 2.0, -1.0], START.shape)
    with stencil.Job(cluster=mixed.folder, workers=3) as job:
        grid = job.grid(START.shape, (12,))
        u, new = grid.field("u", start), grid.field("new")
        assert levels_used(job, library, new) == {2, 3, BEST}
        job.launch(library.step, write(new), halo(u))
        assert new.fetch().tobytes() == np.resize([0, np.nan, 0, 2, 0], START.shape).tobytes()
