"""Bugs of MPI jobs that are still open. Only each test's last check may fail."""

import pytest
from mpi_lab import build, build_loop, running
from support import PATIENCE_S, run
from test_mpi_resumes import APPENDS


class BugShowed(Exception):
    pass


def expect(holds: bool) -> None:
    if not holds:
        raise BugShowed


pytestmark = pytest.mark.xfail(strict=True, raises=BugShowed)


def resumes(job, export) -> bool:
    (job.folder / "end").touch()
    with running(job.cluster, job.folder, "--resume-from", export) as resumed:
        return resumed.driver.wait(PATIENCE_S) == 0


RECEIVES = """
type pair
  integer :: left = 0, right = 0
end type
type(pair) :: pairs(2)
integer :: a(2, 2) = 0, r, e
call MPI_Init(e)
call MPI_Irecv({0}, 2, MPI_INTEGER, 0, 0, MPI_COMM_SELF, r, e)
call MPI_Send([7, 7], 2, MPI_INTEGER, 0, 0, MPI_COMM_SELF, e)
call MPI_Wait(r, MPI_STATUS_IGNORE, e)
print *, sum({0})
call MPI_Finalize(e)
end
"""


@pytest.mark.parametrize(("start", "buffer"), [("use mpi", "pairs%right")])
def test_a_nonblocking_receive_fills_an_array_that_fortran_copies(tmp_path, start, buffer):
    build(tmp_path, start + RECEIVES.format(buffer), "model.f90")
    expect(run("mpirun", "--reference", "-n", 1, "./model", cwd=tmp_path)[0].split() == ["14"])


def test_an_export_holds_no_variable_that_the_program_has_read(own_cluster, tmp_path):
    build_loop(tmp_path, before='if (!getenv("TOKEN")) return 1')
    with running(own_cluster, tmp_path, "-x", "TOKEN=dummy-1") as job:
        export = job.export()
        job.end()
    expect(not any(b"dummy-1" in it.read_bytes() for it in export.rglob("*") if it.is_file()))


def test_an_export_resumes_after_the_files_have_gone_back_to_before_it(own_cluster, tmp_path):
    build_loop(tmp_path, **APPENDS)
    with running(own_cluster, tmp_path) as job:
        early, late = job.export("early"), job.export("late")
        job.end()
    assert resumes(job, early)
    expect(resumes(job, late))
