"""A launch with numbers alone runs in every partition that it tells apart, and sets things once."""

import mmap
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


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="Launch with numbers alone is skipped"
)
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
    job.finish()
    logs = [[*map(int, it.read_text().split())] for it in Path().glob("tile*")]
    assert logs == [[it for it in calls if it != 4]] * 9


UNSEEN = """#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include "stencil.h"
double *table, rate = 1;
FILE *file;
int first(stencil_task *task) {{ table = &rate; {}; return STENCIL_OK; }}
int second(stencil_task *task) {{
  if (task->partition < 0) puts("");
  {};
  return STENCIL_OK;
}}
int fill(stencil_task *task) {{
  *(double *)stencil_write(task, 0, STENCIL_F64, 1).data = *table;
  return STENCIL_OK;
}}"""


@pytest.mark.parametrize(
    ("first", "second"),
    [
        ('file = fopen("rates", "r")', 'fscanf(file, "%lf", table)'),
        ("setvbuf(stdout, 0, _IOLBF, 0), table = calloc(1, 8)", "*table += 2"),
        ("table = mmap(0, 8, 3, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)", "*table += 2"),
    ],
    ids=["file", "untracked", "mapped"],
)
def test_a_call_that_cannot_be_undone_acts_once(
    job: stencil.Job, first: str, second: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.chdir(tmp_path)
    Path("rates").write_text("2 3 4 5 6 7 8 9 10 11 12 13")
    Path("k.c").write_text(UNSEEN.format(first, second))
    kernels, u = stencil.build("k.c"), job.grid((12,), (12,)).field("u")
    job.launch(kernels.first, 0)
    job.launch(kernels.second, 0)
    job.launch(kernels.fill, write(u))
    assert set(u.fetch()) == {2}


def test_a_first_call_s_table_is_not_kept_for_each_partition(tmp_path: Path) -> None:
    def resident_pages() -> int:
        return int(Path("/proc/self/statm").read_text().split()[1])

    second = "table = malloc(4 << 20); for (int i = 0; i < 1 << 19; i++) table[i] = i"
    (tmp_path / "k.c").write_text(UNSEEN.format("", second))
    kernels = stencil.build(tmp_path / "k.c", flags=["-Wl,--no-as-needed", "-l:libresolv.so.2"])
    with stencil.Job(reference=True) as job:
        job.grid((100,), (100,)).field("u")
        before = resident_pages()
        job.launch(kernels.second, 0)
        job.wait()
        assert (resident_pages() - before) * mmap.PAGESIZE < 200 << 20
