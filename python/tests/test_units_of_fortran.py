"""A Fortran set-up call may use units as a plain program does."""

from pathlib import Path

import pytest
from test_libraries_like_programs import folder, put, results  # noqa: F401

import stencil

SOURCE = """
module m
  real(8) :: depth = 0
  integer :: unit
  character(20) :: text
end module
integer(c_int) function setup(task) bind(C)
  use stencil
  use m
  type(stencil_task) :: task
  {}
  setup = STENCIL_OK
end function
integer(c_int) function fill(task) bind(C)
  use stencil
  use m
  type(stencil_task) :: task
  real(c_double), pointer :: u(:)
  call stencil_write(task, 1, u)
  u = depth
  fill = STENCIL_OK
end function
"""


def depths(job: stencil.Job, call: str) -> list[float]:
    kernels, u = stencil.build(put("k.f90", SOURCE.format(call))), job.grid((8,), (8,)).field("u")
    job.launch(kernels.setup, 0)
    return results(job, u, kernels.fill)


@pytest.mark.parametrize("before", ["", "open(newunit=unit, file='k.f90', action='read')\n"])
def test_it_may_write_and_read_a_string(job: stencil.Job, before: str) -> None:
    assert depths(job, f"{before}write(text, '(i4)') 7; read(text, *) depth") == [7]


def test_it_may_leave_its_log_open() -> None:
    call = """depth = 2; write(text, '(a)') 'log'
  open(newunit=unit, file=text, position='append')
  if (task%partition == 0) write(unit, *) 'hello'"""
    with stencil.Job(reference=True) as job:
        assert depths(job, call) == [2]
    assert Path("log").read_text().split() == ["hello"]
