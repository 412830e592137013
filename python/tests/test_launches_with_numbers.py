"""A launch with numbers alone runs in every partition that it tells apart, and sets things once."""

from pathlib import Path

import pytest

import stencil
from stencil import write

FORTRAN = """
module m
  use stencil
  real(8), allocatable :: table(:), more(:)
  real(8) :: rate = 1, drawn(3)
  character(9) :: name
contains
  subroutine stencil_init() bind(C)
    integer :: seed(64) = 7
    allocate(table(9))
    call random_seed(put=seed)
    call random_number(drawn)
    call random_seed(put=seed)
  end subroutine
  integer(c_int) function setup(task) bind(C)
    type(stencil_task) :: task
    real(8) :: x
    setup = STENCIL_OK
    select case (stencil_integer(task, 1))
    case (1)
      write(name, '(i0)') task%partition
    case (2)
      allocate(more(9))
      rate = rate * 2
    case (3)
      deallocate(table)
      rate = rate * 2
    case (4)
      call random_number(x)
      return
    case (5)
      call random_number(x)
      if (x == drawn(2)) rate = rate * 2
    end select
    open(11, file="tile" // achar(48 + task%partition), position="append")
    write(11, *) stencil_integer(task, 1)
    close(11)
  end function
  integer(c_int) function fill(task) bind(C)
    type(stencil_task) :: task
    real(8), pointer :: u(:)
    call stencil_write(task, 1, u)
    u = rate
    fill = STENCIL_OK
  end function
end module
"""


@pytest.mark.parametrize(
    ("calls", "rate"),
    [([0], 1), ([1], 1), ([2], 2), ([3], 2), ([4, 5], 2), ([0, 1, 2, 3], 4)],
    ids=["nothing", "scratch", "allocates", "frees", "draws", "several"],
)
def test_each_partition_writes_once_whatever_the_call_sets(
    job: stencil.Job, calls: list[int], rate: int, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.chdir(tmp_path)
    Path("k.f90").write_text(FORTRAN)
    kernels = stencil.build("k.f90")
    u = job.grid((9,), (9,)).field("u")
    for call in calls:
        job.launch(kernels.setup, call)
    job.launch(kernels.fill, write(u))
    assert set(u.fetch()) == {rate}
    logs = [[*map(int, it.read_text().split())] for it in Path().glob("tile*")]
    assert logs == [[it for it in calls if it != 4]] * 9
