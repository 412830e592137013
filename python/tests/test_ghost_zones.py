"""Ghost zones change no answer, and their copies print and log nothing."""

import functools
import re

import numpy as np
import pytest
from support import run, wait_for

import stencil
from stencil import halo, out

WHOLE = np.arange(2000.0).reshape(40, 50)
IN_C = """#include <stdio.h>
#include <stencil.h>
int shift(stencil_task *task) {
  stencil_array new = stencil_write(task, 0, STENCIL_F64, 2);
  stencil_array old = stencil_read(task, 1, STENCIL_F64, 2);
  if (stencil_real(task, 2)) printf("cells: %d\\n", (int)(new.shape[0] * new.shape[1]));
  for (int64_t j = 0; j < new.shape[0]; j++)
    for (int64_t i = 0; i < new.shape[1]; i++)
      STENCIL_AT2(double, new, j, i) = STENCIL_AT2(double, old, j + 1, i - 1);
  return STENCIL_OK;
}"""


@pytest.mark.parametrize("language", ["python", "c"])
def test_only_owners_print(cluster, language, tmp_path, monkeypatch):
    def shift(new, old, prints):
        if prints:
            print("cells:", new.size)
        new[...] = old[2:, :-2]

    (tmp_path / "shift.c").write_text(IN_C)
    kernel = stencil.build(tmp_path / "shift.c").shift if language == "c" else shift
    monkeypatch.setenv("STENCIL_GHOST_ZONES", "2")
    name = f"ghost-zones-in-{language}"
    with stencil.Job(name, cluster=cluster.folder, workers=3) as job:
        grid = job.grid(WHOLE.shape, "auto", periodic=True)
        a, b = grid.field("a", WHOLE), grid.field("b")
        for step in job.steps(8):
            # In this step, no task is also run in parts to test the kernel.
            job.launch(kernel, out(b), halo(a), float(step == 5))
            job.launch(kernel, out(a), halo(b), 0.0)
        assert (a.fetch() == np.roll(WHOLE, (-16, 16), (0, 1))).all()

    def cells_printed():
        printed = run("logs", name, "--cluster", cluster.folder)
        return sum(map(int, re.findall(r"cells: (\d+)", str(printed))))

    wait_for(lambda: cells_printed() >= WHOLE.size)
    assert cells_printed() == WHOLE.size


def logs_in_python(new, old, logs):
    if logs:
        with open("reopened", "a") as reopened:
            print(new.size, file=reopened)
        print(new.size, file=kept_log())
    new[...] = old[2:, :-2]


@functools.cache
def kept_log():
    return open("kept", "a")


LOGGING_SOURCES = {
    "logs.c": IN_C.replace(
        'printf("cells: %d\\n", (int)(new.shape[0] * new.shape[1]));',
        """{
    static FILE *kept;
    if (!kept) kept = fopen("kept", "a");
    FILE *reopened = fopen("reopened", "a");
    fprintf(kept, "%d\\n", (int)(new.shape[0] * new.shape[1]));
    fprintf(reopened, "%d\\n", (int)(new.shape[0] * new.shape[1]));
    fclose(reopened);
  }""",
    ),
    "logs.f90": """integer(c_int) function shift(task) bind(C)
  use stencil
  type(stencil_task) :: task
  real(c_double), pointer :: new(:, :), old(:, :)
  logical :: is_open
  call stencil_write(task, 1, new)
  call stencil_read(task, 2, old)
  if (stencil_real(task, 3) > 0) then
    inquire(unit=20, opened=is_open)
    if (.not. is_open) open(20, file="kept", position="append")
    open(21, file="reopened", position="append")
    write(20, *) size(new)
    write(21, *) size(new)
    close(21)
  end if
  new = old(0:size(new, 1) - 1, 2:size(new, 2) + 1)
  shift = STENCIL_OK
end function""",
}


@pytest.mark.parametrize("source", ["python", *LOGGING_SOURCES])
def test_only_owners_add_to_logs(cluster, source, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("STENCIL_GHOST_ZONES", "2")
    kernel = logs_in_python
    if source in LOGGING_SOURCES:
        (tmp_path / source).write_text(LOGGING_SOURCES[source])
        kernel = stencil.build(tmp_path / source).shift
    with stencil.Job(f"ghost-zones-{source}", cluster=cluster.folder, workers=3) as job:
        grid = job.grid(WHOLE.shape, "auto", periodic=True)
        a, b = grid.field("a", WHOLE), grid.field("b")
        for step in job.steps(8):
            # In these steps, no task is also run in parts to test the kernel.
            job.launch(kernel, out(b), halo(a), float(step in (4, 5, 6)))
            job.launch(kernel, out(a), halo(b), 0.0)
        assert (a.fetch() == np.roll(WHOLE, (-16, 16), (0, 1))).all()
    for log in "reopened", "kept":
        assert sum(map(int, (tmp_path / log).read_text().split())) == 3 * WHOLE.size, log
