"""Copies, twins and other checks change nothing that a sound kernel does."""

import subprocess
from pathlib import Path

import numpy as np
import pytest

import stencil
from stencil import write

FORTRAN = """
module m
  use stencil
  real(8), allocatable :: table(:)
  integer :: unit
  real(8) :: rate = 0
contains
  subroutine stencil_init() bind(C)
    allocate(table(9))
    open(newunit=unit, file="rate.txt", action="read")
    open(10, file="other.txt", action="read")
  end subroutine
  integer(c_int) function note(task) bind(C)
    type(stencil_task) :: task
    note = STENCIL_OK
    if (task%partition /= stencil_integer(task, 1)) return
    open(11, file="log", position="append")
    write(11, *) task%partition
    close(11)
  end function
  integer(c_int) function add(task) bind(C)
    type(stencil_task) :: task
    real(8), pointer :: u(:)
    character(30) :: text
    if (rate == 0) read(10, *) rate
    if (rate /= 1) call abort()
    write(text, *) rate
    read(text, *) rate
    open(12, file="/dev/stdout", action="write", position="append")
    write(12, *) "added"
    close(12)
    call stencil_write(task, 1, u)
    u = u + rate
    add = STENCIL_OK
  end function
end module
"""


@pytest.fixture(autouse=True)
def folder(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)
    for name, text in {"k.f90": FORTRAN, "rate.txt": "1\n", "other.txt": "1\n2\n3\n"}.items():
        Path(name).write_text(text)


def test_a_call_that_sets_nothing_runs_in_every_partition(job: stencil.Job) -> None:
    note = stencil.build("k.f90").note
    job.graph(8)
    for partition in range(8):
        job.launch(note, partition)
    job.finish()
    assert "".join(sorted(Path("log").read_text().split())) == "01234567"


def test_a_first_call_may_read_an_open_unit(capfd: pytest.CaptureFixture[str]) -> None:
    add = stencil.build("k.f90").add
    with stencil.Job(reference=True) as job:
        u = job.grid((1,), (1,)).field("u")
        for _ in job.steps(9):
            job.launch(add, write(u))
        assert u.fetch() == 9
    assert capfd.readouterr().out.count("added") == 9


def test_a_library_keeps_its_own_functions(job: stencil.Job) -> None:
    Path("k.c").write_text("""#include "stencil.h"
double gamma(double x) { return 1.4; }
int fill(stencil_task *task) {
  *(double *)stencil_write(task, 0, STENCIL_F64, 1).data = gamma(300);
  return STENCIL_OK;
}""")
    flags = "-shared", "-fPIC", "-fno-builtin", f"-I{stencil.include_folder()}"
    subprocess.run(["cc", *flags, "k.c", "-o", "k.so"], check=True)
    u = job.grid((1,), (1,)).field("u")
    job.launch(stencil.Library("k.so").fill, write(u))
    assert u.fetch() == 1.4


def test_rounding_by_blas_is_no_dependence_on_parts(job: stencil.Job) -> None:
    start, dz = np.random.default_rng(0).random((30, 47)), np.linspace(1, 9, 47)
    mesh = job.mesh([[n, n + 1, n + 2] for n in range(28)], parts="auto")
    total, t = mesh.field("total", on="nodes"), mesh.field("t", start, on="nodes")
    job.launch(lambda total, t: np.copyto(total, t @ dz), write(total), t)
    np.testing.assert_allclose(total.fetch(), start @ dz)


def test_a_large_work_array_is_not_made_for_each_task() -> None:
    Path("k.c").write_text("""#include <stdlib.h>
#include "stencil.h"
void *work;
int step(stencil_task *task) {
  if (!work) work = malloc(200 << 20), ++*(long *)stencil_integer(task, 1);
  return STENCIL_OK;
}""")
    step, first_calls = stencil.build("k.c").step, np.zeros(1, np.int64)
    with stencil.Job(reference=True) as job:
        u = job.grid((1,), (1,)).field("u")
        for _ in job.steps(100):
            job.launch(step, u, first_calls.ctypes.data)
    assert 0 < first_calls[0] <= 8, "one is the job's, and seven are audits"


LOGS = """
module m
  use stencil
  real(8) :: work
contains
  subroutine stencil_init() bind(C)
    open(10, file="open.log", position="append")
  end subroutine
  integer(c_int) function step(task) bind(C)
    type(stencil_task) :: task
    work = task%iteration + 1
    write(10, '(a)') repeat("x", 9999)
    step = STENCIL_OK
  end function
end module
"""


def test_a_twins_log_does_not_grow(own_cluster, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    Path("logs.f90").write_text(LOGS)
    step = stencil.build("logs.f90").step
    with stencil.Job(cluster=own_cluster.folder) as job:
        u = job.grid((1,), (1,)).field("u")
        for _ in job.steps(100):
            job.launch(step, write(u))
        job.wait()
        folders = [f"/proc/{it}/fd" for it in own_cluster.pids("worker")]
        line = "find", *folders, "-lname", "*/open.log (deleted)"
        found = subprocess.run(line, capture_output=True, text=True).stdout.split()
        assert found and sum(Path(it).stat().st_blocks * 512 for it in found) < 500_000
