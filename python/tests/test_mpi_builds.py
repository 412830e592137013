"""Programs that `stencil mpicc` and `stencil mpif90` build do what the MPI standard says."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest
from mpi_lab import build, build_loop
from support import PATIENCE_S, run


@pytest.mark.parametrize("name", ["libstencil_mpi.a", "mpi.h", "*"])
def test_a_damaged_cache_is_not_used(tmp_path, name):
    folder = tmp_path / "model"
    folder.mkdir()
    source = "#include <mpi.h>\nint main() { MPI_Init(0, 0); return MPI_Finalize() - MPI_SUCCESS; }"
    build(folder, source)
    assert [it.write_bytes(b"") for it in tmp_path.glob(f"mpi-cache/stencil-mpi/*/{name}")]
    build(folder, source)
    run("mpirun", "--reference", "-n", 1, "./model", cwd=folder)


def reference(folder, ranks=2, **options):
    return run("mpirun", "--reference", "-n", ranks, "./model", cwd=folder, **options)


def test_fortran_has_every_constant_that_open_mpi_has(tmp_path, monkeypatch):
    def names(files):
        code = re.sub("!.*", "", "".join(it.read_text() for it in files))
        return set(re.findall(r"\bMPI_(?!T_ERR|FORTRAN_)\w+", code.upper()))

    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    folders = subprocess.check_output(["mpif90", "--showme:incdirs"], text=True).split()
    folders += subprocess.check_output(["mpicc", "--showme:incdirs"], text=True).split()
    parts = "config", "constants", "handles", "io-constants", "io-handles", "sentinels"
    theirs = names(it for at in folders for part in parts for it in Path(at).glob(f"mpif-{part}.h"))
    assert "MPI_MODE_APPEND" in theirs
    assert not theirs - names([Path(run("mpicc", "--include-folder")[0].strip(), "mpif.h")])


FILES = """
MPI_File file;
void use(char *name, int mode) { MPI_File_open(MPI_COMM_WORLD, name, mode, MPI_INFO_NULL, &file); }
void put(char *text) {
    MPI_File_write_all(file, text, strlen(text), MPI_CHAR, MPI_STATUS_IGNORE);
    MPI_File_close(&file);
}"""
USES_MODES = """
char text[] = ".........";
MPI_Status status;
use("log", MPI_MODE_WRONLY | MPI_MODE_CREATE | MPI_MODE_EXCL), put("one");
use("log", MPI_MODE_WRONLY | MPI_MODE_APPEND | MPI_MODE_UNIQUE_OPEN), put("two");
use("work", MPI_MODE_RDWR | MPI_MODE_CREATE | MPI_MODE_DELETE_ON_CLOSE), put("three");
use("log", MPI_MODE_RDONLY), MPI_File_read_all(file, text, 9, MPI_CHAR, &status);
MPI_Get_count(&status, MPI_CHAR, &step);
if (me) printf("%s %d", text, step)"""


def test_every_mode_of_a_file_works_and_a_read_may_pass_its_end(tmp_path):
    build_loop(tmp_path, FILES, USES_MODES, "break")
    assert reference(tmp_path)[0] == "onetwo... 6"
    assert not (tmp_path / "work").exists()
    assert "File exists" in reference(tmp_path, code=1)[1]


def test_closing_a_file_reports_a_late_error(tmp_path):
    fails = "\n#include <errno.h>\nint fsync(int fd) { errno = EDQUOT; return -1; }"
    writes = 'use("log", MPI_MODE_WRONLY | MPI_MODE_CREATE), put("one")'
    build_loop(tmp_path, FILES + fails, writes, "break")
    assert "quota" in reference(tmp_path, code=1)[1]


SECTIONS = """
integer :: a(3, 4) = 0, b(4) = [1, 2, 3, 4], c(2, 3, 2) = 0, one, plain(4), odd(8), e
integer, allocatable :: heap(:)
character(4) :: text
real(16) :: third = 1 / 3.0_16, total, least
call MPI_Init(e)
allocate (heap(4))
call MPI_Irecv(a(2, 4:1:-1), 4, MPI_INTEGER, 0, 0, MPI_COMM_SELF, r(1), e)
call MPI_Irecv(heap, 4, MPI_INTEGER, 0, 0, MPI_COMM_SELF, r(2), e)
call MPI_Irecv(odd(::2), 4, MPI_INTEGER, 0, 0, MPI_COMM_SELF, r(3), e)
call receive(plain)
do one = 1, 4
  call MPI_Send(b, 4, MPI_INTEGER, 0, 0, MPI_COMM_SELF, e)
end do
call MPI_Iallreduce(b, c(:, 2, :), 4, MPI_INTEGER, MPI_SUM, MPI_COMM_WORLD, r(5), e)
call MPI_Iallreduce(b(4), one, 1, MPI_INTEGER, MPI_SUM, MPI_COMM_WORLD, r(6), e)
call MPI_Irecv(text, 4, MPI_CHARACTER, 0, 0, MPI_COMM_SELF, r(7), e)
call MPI_Send('word', 4, MPI_CHARACTER, 0, 0, MPI_COMM_SELF, e)
call MPI_Waitall(7, r, MPI_STATUSES_IGNORE, e)
call MPI_Allreduce(third, total, 1, MPI_REAL16, MPI_SUM, MPI_COMM_WORLD, e)
call MPI_Allreduce(third, least, 1, MPI_REAL16, MPI_PROD, MPI_COMM_WORLD, e)
print *, all(a(2, 4:1:-1) == b), sum(a) == 10, all(c(:, 2, :) == reshape(2 * b, [2, 2])), &
  sum(c) == 20, one == 8, all(heap == b), all(plain == b), all(odd(::2) == b), text == 'word', &
  total == 2 * third, least == third * third
call MPI_Finalize(e)
contains
subroutine receive(into)
  integer :: into(*)
  call MPI_Irecv(into, 4, MPI_INTEGER, 0, 0, MPI_COMM_SELF, r(4), e)
end subroutine
end
"""


@pytest.mark.parametrize("start", ["mpi\ninteger", "mpi_f08\ntype(MPI_Request)"])
def test_fortran_receives_into_sections_and_sums_its_widest_reals(tmp_path, start):
    build(tmp_path, f"use {start} :: r(7){SECTIONS}", "model.f90")
    assert reference(tmp_path)[0].split() == ["T"] * 22


WRAPPERS = """
integer :: a(3, 4) = 0, b(4) = [1, 2, 3, 4], c(2, 8) = 0, d(2, 4) = 0, r(3), e, n
call MPI_Init(e)
call unchecked(a(2, :))
call every_other(c(2, :))
call MPI_Irecv(d(1, :), 4, MPI_INTEGER, 0, 0, MPI_COMM_SELF, r(3), e)
do n = 1, 3
  call MPI_Send(b, 4, MPI_INTEGER, 0, 0, MPI_COMM_SELF, e)
end do
call MPI_Waitall(3, r, MPI_STATUSES_IGNORE, e)
print *, all(a(2, :) == b), all(c(2, 2::2) == b), all(d(1, :) == b), sum(a) + sum(c) + sum(d) == 30
call MPI_Finalize(e)
contains
subroutine unchecked(into)
  type(*) :: into(*)
  call MPI_Irecv(into, 4, MPI_INTEGER, 0, 0, MPI_COMM_SELF, r(1), e)
end subroutine
subroutine every_other(into)
  integer :: into(8)
  call MPI_Irecv(into(2::2), 4, MPI_INTEGER, 0, 0, MPI_COMM_SELF, r(2), e)
end subroutine
end
"""


@pytest.mark.parametrize("options", ["-O0 -static-libgfortran", "-O2"])
@pytest.mark.parametrize("start", ["use mpi", "include 'mpif.h'"])
def test_a_receive_follows_a_section_through_wrappers(tmp_path, start, options):
    source = WRAPPERS if start == "use mpi" else WRAPPERS.replace("type(*)", "integer")
    build(tmp_path, start + source, "model.f90", *options.split())
    assert reference(tmp_path)[0].split() == ["T"] * 8


COMPONENT = """use mpi
type pair
  integer :: left = 0, right = 0
end type
type(pair), allocatable :: pairs(:)
integer, allocatable :: unused(:)
integer :: r, e
allocate(pairs(2), unused(2))
call MPI_Init(e)
call MPI_Irecv(unused, 2, MPI_INTEGER, 0, 1, MPI_COMM_SELF, r, e)
deallocate(unused)
pairs%left = 7
call MPI_Isend(pairs%left, 2, MPI_INTEGER, 0, 0, MPI_COMM_SELF, r, e)
call MPI_Recv(pairs%right, 2, MPI_INTEGER, 0, 0, MPI_COMM_SELF, MPI_STATUS_IGNORE, e)
call MPI_Wait(r, MPI_STATUS_IGNORE, e)
print *, sum(pairs%right)
flush(6)
call MPI_Irecv(pairs%right, 2, MPI_INTEGER, 0, 0, MPI_COMM_SELF, r, e)
call MPI_Send([8, 8], 2, MPI_INTEGER, 0, 0, MPI_COMM_SELF, e)
call MPI_Wait(r, MPI_STATUS_IGNORE, e)
call MPI_Finalize(e)
end
"""


@pytest.mark.parametrize("level", ["-O0", "-O2"])
def test_a_receive_into_a_freed_copy_fails_the_job(tmp_path: Path, level: str) -> None:
    build(tmp_path, COMPONENT, "model.f90", level)
    printed, errors = reference(tmp_path, ranks=1, code=1)
    assert "14" in printed + errors and "Use a plain array" in errors


ASKS = """
void add(void *left, void *right, int *count, MPI_Datatype *type) {
    MPI_Type_size(*type, &step), *(int *)right += *(int *)left + step;
}"""
REDUCES = """
long double own[] = {-1 / 3.L, -1 / 7.L}, sum, most;
long double _Complex pair[] = {1 + 2.iL / 3, 3 - 1.iL / 7}, product;
int total;
MPI_Op op;
MPI_Allreduce(own + me, &sum, 1, MPI_LONG_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
MPI_Allreduce(own + me, &most, 1, MPI_LONG_DOUBLE, MPI_MAX, MPI_COMM_WORLD);
MPI_Allreduce(pair + me, &product, 1, MPI_C_LONG_DOUBLE_COMPLEX, MPI_PROD, MPI_COMM_WORLD);
MPI_Op_create(add, 1, &op), MPI_Allreduce(&me, &total, 1, MPI_INT, op, MPI_COMM_WORLD);
printf("%d%d%d%d ", sum == own[0] + own[1], most == own[1], product == pair[0] * pair[1], total)"""


def test_long_doubles_are_reduced_and_an_operator_may_ask_about_its_type(tmp_path):
    build_loop(tmp_path, ASKS, REDUCES, "break")
    assert reference(tmp_path)[0] == "1115 1115 "


SHOWS_ALIGNMENTS = r"""
char name[20];
sprintf(name, "out.%d.%d", me, step % 7);
fclose(fopen(name, "w"));
if (me) printf("%ld %ld\n", (intptr_t)malloc(24 + step * 40) % 256, (intptr_t)name % 256);
if (step == 500) break"""


def test_arrays_are_aligned_as_in_the_reference_run(cluster, tmp_path):
    build_loop(tmp_path, each=SHOWS_ALIGNMENTS)
    printed, _ = cluster.run("mpirun", "--checkpoint-every", 0.1, "-n", 2, "./model", cwd=tmp_path)
    for more in {"ONE": "1"}, {"ONE": "1" * 40, "TWO": "2"}:
        assert reference(tmp_path, env=os.environ | more)[0].split() == printed.split()


def test_the_words_after_the_program_are_its_own(tmp_path):
    build_loop(tmp_path, before="puts(argv[2])", each="break")
    (tmp_path / "stencil.toml").write_text("[mpirun]\nranks = 1")
    for own in "-n 1", "--config stencil.toml":
        line = f"mpirun {own} --reference ./model --config model.toml"
        assert run(*line.split(), cwd=tmp_path)[0] == "model.toml\n"


def test_a_reference_run_raises_its_limit_on_open_files(tmp_path):
    build_loop(tmp_path, each="break")
    line = 'ulimit -Sn 1024 && exec "$0" -m stencil mpirun --reference -n 350 ./model'
    subprocess.run(["sh", "-c", line, sys.executable], cwd=tmp_path, check=True, timeout=PATIENCE_S)
