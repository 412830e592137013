"""The Fortran module reads and fills a section that `associate` has named, as it does any array."""

from pathlib import Path

import numpy as np
import pytest

import stencil

KERNEL = """integer(c_int) function k(task) bind(C)
  use stencil
  type(stencil_task) :: task
  type pair
    real(8) :: left = 100, right = 1
  end type
  type(pair), target :: pairs(3)
  real(8), pointer :: rights(:)
  real(8) :: a(4, 4), drawn(2, 2), one
  integer(8) :: n(4, 4)
  integer :: b(4, 4), i
  n = reshape([(i, i = 1, 16)], [4, 4])
  a = n
  b = 1
  b(2, 3) = 2
  rights => pairs%right
  associate(q => a(2:3, 2:3), m => n(2:3, 2:3), bins => b(2:3, 2:3), back => a(4:1:-1, 1))
    {}
  end associate
  k = STENCIL_OK
end function
"""


def launched(folder: Path, lines: str, *arguments: object, reduce: object) -> np.ndarray:
    (folder / "k.f90").write_text(KERNEL.format(lines))
    with stencil.Job(reference=True) as job:
        u = job.grid((1,), (1,)).field("u")
        value = job.launch(stencil.build(folder / "k.f90").k, u, *arguments, reduce=reduce)
        return np.asarray(value, float)


def test_terms(tmp_path: Path) -> None:
    terms = "q", "m", "back", "rights", "pairs%right", "a(2, 2)", "q(2:1, :)"
    lines = (f"call stencil_contribute(task, {n}, {it})" for n, it in enumerate(terms, 1))
    sums = launched(tmp_path, "\n".join(lines), reduce=("sum",) * len(terms))
    assert [*sums] == [34, 34, 10, 3, 3, 6, 0]


@pytest.mark.parametrize("terms", ["q", "m"])
def test_terms_in_bins(tmp_path: Path, terms: str) -> None:
    line = f"call stencil_contribute(task, 1, {terms}, bins)"
    assert [*launched(tmp_path, line, reduce=stencil.Bins(2))] == [24, 10]


def test_draws(tmp_path: Path) -> None:
    lines = """call stencil_random(task, 2, q)
    call stencil_random_normal(task, 2, rights)
    call stencil_random(task, 2, one)
    one = count(q < 1) + sum(a, a >= 1) + sum(pairs%left) + floor(one)
    call stencil_contribute(task, 1, one)"""
    assert launched(tmp_path, lines, stencil.random(1), reduce="sum") == 4 + (136 - 34) + 300
