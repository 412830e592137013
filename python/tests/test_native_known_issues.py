"""Set-up that does not yet behave as it does in a plain program."""

from pathlib import Path

import pytest

import stencil

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")

C = """
#include <stdio.h>
#include <stdlib.h>
#include "stencil.h"
static double *rate, first;
void stencil_init(void) { rate = malloc(8); *rate = getenv("RATE") ? atof(getenv("RATE")) : 0; }
int set(stencil_task *t) { *rate = stencil_real(t, 0); return STENCIL_OK; }
int add(stencil_task *t) {
  STENCIL_AT1(double, stencil_write(t, 0, STENCIL_F64, 1), 0) += *rate + first;
  return STENCIL_OK;
}
int read_and_add(stencil_task *t) {
  if (!first) {
    FILE *file = fopen("rate.txt", "r");
    if (fscanf(file, "%lf", &first) != 1) abort();
    fclose(file);
  }
  return add(t);
}
"""
FORTRAN = """
module m
  use stencil
contains
  integer(c_int) function setup(task) bind(C)
    type(stencil_task) :: task
    integer :: status
    status = 0
    if (stencil_integer(task, 1) == 1) open(10, file="rate.txt", action="read")
    if (stencil_integer(task, 1) == 2) read(10, *, iostat=status)
    setup = merge(STENCIL_OK, 0, status == 0)
  end function
end module
"""


@pytest.fixture(autouse=True)
def folder(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)
    for name, text in {"k.c": C, "k.f90": FORTRAN, "rate.txt": "1\n"}.items():
        Path(name).write_text(text)


@pytest.mark.parametrize("kernel", ["add", "read_and_add"])
def test_a_new_copy_sees_what_the_first_saw(kernel: str, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("RATE", "1" if kernel == "add" else "0")
    add = getattr(stencil.build("k.c"), kernel)
    try:
        with stencil.Job(reference=True) as job:
            u = job.grid((1,), tiles=(1,)).field("u")
            job.launch(add, stencil.write(u))
            job.wait()
            if kernel == "add":
                monkeypatch.setenv("RATE", "5")
            else:
                Path("rate.txt").write_text("5\n")
            for _ in range(7):
                job.launch(add, stencil.write(u))
            assert u.fetch().tolist() == [8]
    except stencil.Error as error:
        raise AssertionError(error) from None


def test_a_late_change_to_allocated_memory_is_refused() -> None:
    kernels = stencil.build("k.c")
    refusal = ""
    try:
        with stencil.Job(reference=True) as job:
            job.grid((1,), tiles=(1,))
            for step in range(130):
                job.launch(kernels.set, float(step))
    except stencil.Error as error:
        refusal = str(error)
    assert "cannot repeat it" in refusal


def test_a_call_that_only_skips_a_line_is_made_once() -> None:
    kernels = stencil.build("k.f90")
    try:
        with stencil.Job(reference=True) as job:
            job.grid((9,), tiles=(9,))
            job.launch(kernels.setup, 1)
            job.launch(kernels.setup, 2)
    except stencil.Error as error:
        raise AssertionError(error) from None
