"""A later copy of a library is set up as the first was, or the job is refused."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest
from support import Cluster

import stencil

INSTALLED = ["-Wl,--no-as-needed", "-l:libresolv.so.2"]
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
  real(8) :: rate
contains
  integer(c_int) function fill(task) bind(C)
    type(stencil_task) :: task
    real(8), pointer :: u(:)
    call stencil_write(task, 1, u)
    u = rate
    fill = STENCIL_OK
  end function
  integer(c_int) function setup(task) bind(C)
    type(stencil_task) :: task
    integer :: status
    status = 0
    if (stencil_integer(task, 1) == 1) open(10, file="rate.txt", action="read")
    if (stencil_integer(task, 1) == 2) read(10, *, iostat=status)
    if (stencil_integer(task, 1) == 3) read(10, *, iostat=status) rate
    setup = merge(STENCIL_OK, 0, status == 0)
  end function
end module
"""


@pytest.fixture(autouse=True)
def folder(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)
    for name, text in {"k.c": C, "k.f90": FORTRAN, "rate.txt": "1\n2\n3\n"}.items():
        Path(name).write_text(text)


def test_stencil_init_sees_the_variables_of_the_first_launch(
    job: stencil.Job, monkeypatch: pytest.MonkeyPatch
) -> None:
    add, u = stencil.build("k.c").add, job.grid((1,), tiles=(1,)).field("u")
    for rate in "15555555":
        monkeypatch.setenv("RATE", rate)
        job.launch(add, stencil.write(u))
    assert u.fetch().tolist() == [8]


def test_and_its_folder_on_a_new_worker(cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    init = 'fscanf(fopen("rate.txt", "r"), "%lf", rate);'
    Path("k.c").write_text(re.sub(r"\*rate = getenv.*;", init, C))
    Path("next").mkdir()
    Path("next/rate.txt").write_text("5")
    add = stencil.build("k.c", flags=["-w"]).add
    with stencil.Job(cluster=cluster.folder) as job:
        u = job.grid((6,), tiles=(6,)).field("u")
        job.launch(add, stencil.write(u), over=job.subset([0]))
        job.wait()
        monkeypatch.chdir("next")
        job.launch(add, stencil.write(u))
        assert u.fetch().tolist() == [2, 1, 1, 1, 1, 1]


@pytest.mark.parametrize("flags", [[], INSTALLED], ids=["alone", "installed"])
def test_a_change_to_a_first_call_s_file_is_refused_at_once(flags: list[str]) -> None:
    add = stencil.build("k.c", flags=flags).read_and_add
    refusal = pytest.raises(stencil.JobFailed, match=r"iteration 37.*in `stencil_init`")
    with refusal, stencil.Job(reference=True) as job:
        u = job.grid((1,), tiles=(1,)).field("u")
        for step in job.steps(39):
            if step == 37:
                job.wait()
                os.system("echo 50 >rate.txt")
            job.launch(add, stencil.write(u))


@pytest.mark.parametrize("flags", [[], INSTALLED], ids=["alone", "installed"])
def test_a_late_change_to_allocated_memory_is_refused(flags: list[str]) -> None:
    kernels = stencil.build("k.c", flags=flags)
    refusal = pytest.raises(stencil.JobFailed, match="cannot repeat it")
    with refusal, stencil.Job(reference=True) as job:
        job.grid((1,), tiles=(1,))
        for step in range(130):
            job.launch(kernels.set, float(step))


def test_a_call_that_only_skips_a_line_is_made_once() -> None:
    kernels = stencil.build("k.f90")
    with stencil.Job(reference=True) as job:
        u = job.grid((9,), tiles=(9,)).field("u")
        for call in 1, 2, 3:
            job.launch(kernels.setup, call)
        job.launch(kernels.fill, stencil.write(u))
        assert set(u.fetch()) == {2}


def test_an_audit_repeats_no_wide_print(capfd: pytest.CaptureFixture[str]) -> None:
    Path("k.cpp").write_text("""#include <cstdio>
#include <iostream>
#include "stencil.h"
static volatile double work;
extern "C" int speak(stencil_task *task) {
  work = 1 + task->partition;
  std::wcout << L"wide" << std::endl;
  perror("plain");
  return STENCIL_OK;
}""")
    script = """import stencil
with stencil.Job(reference=True) as job:
    job.launch(stencil.build("k.cpp").speak, job.grid((3,), (3,)).field("u"))"""
    subprocess.run([sys.executable, "-c", script], check=True)
    printed = capfd.readouterr()
    assert (printed.out.count("wide"), printed.err.count("plain")) == (3, 3)


def test_audits_need_no_temporary_folder(monkeypatch: pytest.MonkeyPatch) -> None:
    log = 'open(11, file="log", position="append"); write(11, *) 1; close(11)'
    Path("k.f90").write_text(FORTRAN.replace("u = rate", log))
    kernels = stencil.build("k.f90")
    # No file can be made there, as on a full disk.
    monkeypatch.setenv("TMPDIR", "/proc")
    with stencil.Job(reference=True) as job:
        job.launch(kernels.fill, stencil.write(job.grid((9,), tiles=(9,)).field("u")))
    assert Path("log").read_text().split() == ["1"] * 9
