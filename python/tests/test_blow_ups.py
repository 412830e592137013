"""A model that blows up: what the error says, and running the failed task again in a debugger."""

import os
import re
import select
import subprocess
import sys

import numpy as np
import pytest
from support import PATIENCE_S, run, start

import stencil
from stencil import halo, write

MODEL = """
import sys

import numpy as np

import stencil
from stencil import halo, write


def heat(t, rate, task):
    inside = t[1:-1, 1:-1]
    inside += rate * (t[:-2, 1:-1] + t[2:, 1:-1] + t[1:-1, :-2] + t[1:-1, 2:] - 4 * inside) + 1
    rows, columns = np.mgrid[task.index]
    if task.iteration == 40:
        inside[(rows == 15) & (columns == 21)] = np.nan


with stencil.Job(checkpoint_every=0.05) as job:
    tiles = "auto" if "auto" in sys.argv else (2, 2)
    t = job.grid((32, 48), tiles, periodic=True, dims=("lat", "lon")).field("t")
    for step in job.steps(60):
        job.launch(heat, write(halo(t)), 0.125, stencil.TASK)
        if step == 42:
            t.max()
"""


def debug(*words, typed, code=0):
    """Runs a command with these lines as its input, and returns all that it prints."""
    process = start(*words, stdin=subprocess.PIPE)
    try:
        out, errors = process.communicate("".join(f"{line}\n" for line in typed), PATIENCE_S)
    finally:
        process.kill()
    assert process.returncode == code, out + errors
    return out + errors


def script(tmp_path, text):
    (path := tmp_path / "model.py").write_text(text)
    return path


def spoil(u, task):
    if task.partition == 3:
        u[2, 3, 1:] = np.nan


@pytest.mark.parametrize("dtype", [np.float32, np.float64])
def test_the_error_names_the_field_and_the_cell(venue, dtype):
    where = r"`salt` is NaN at \[7, 9, 1\], and is not finite at 2 more"
    with pytest.raises(stencil.JobFailed, match=where), stencil.Job(**venue) as job:
        salt = job.grid((10, 12), (2, 2)).field("salt", extra=(4,), dtype=dtype)
        job.launch(spoil, write(salt), stencil.TASK)
        salt.sum()


def test_the_cell_follows_the_fields_own_axes(venue):
    def spoil_a_face(u, task):
        if task.partition == 3:
            u[2, 1, -1] = np.inf

    where = r"`u` is inf at \[depth=2, lat=6, lon_face=12\]$"
    with pytest.raises(stencil.JobFailed, match=where), stencil.Job(**venue) as job:
        grid = job.grid((10, 12), (2, 2), dims=("lat", "lon"), halo=2)
        u = grid.field("u", dims=("depth", "lat", "lon"), extra=(4,), staggered="lon")
        job.launch(spoil_a_face, write(u), stencil.TASK)
        u.sum()


def test_land_and_halos_are_not_blamed(venue):
    def fail(_, __):
        raise ValueError("no reason")

    sea = np.ones((8, 8), bool)
    sea[1, 1] = False
    with (
        pytest.raises(stencil.JobFailed, match="no reason") as failure,
        stencil.Job(**venue) as job,
    ):
        grid = job.grid((8, 8), (2, 2), mask=sea, star=True)
        u, v = (grid.field(name, np.where(sea, 1, np.nan)) for name in "uv")
        job.launch(fail, halo(u), v)
    assert "NaN" not in str(failure.value)


def test_arrays_and_lists_are_named_too(venue):
    def fill(array, items):
        array[1, 2], items.items = -np.inf, [0.0, 0.0, np.nan]

    where = r"`a` is -inf at \[1, 2\]\n`b` is NaN at \[2\]"
    with pytest.raises(stencil.JobFailed, match=where), stencil.Job(**venue) as job:
        job.graph(2)
        a, b = job.array("a", (2, 3)), job.list("b")
        job.launch(fill, write(a), write(b))
        job.launch(lambda a, b: b, a, b, reduce="sum")


@pytest.mark.parametrize("tiles", ["fixed", "auto"])
def test_the_task_that_made_the_first_nan_runs_again_on_its_inputs(where, tmp_path, tiles):
    model, folder = script(tmp_path, MODEL), tmp_path / "saved-tasks"
    plain = run("run", model, *where, "--", tiles, code=1, cwd=tmp_path)[1]
    assert "`t` is NaN at [lat=" in plain and "--debug" in plain and not folder.exists()

    errors = run("run", model, *where, "--debug", "--", tiles, code=1, cwd=tmp_path)[1]
    assert re.search(
        r"`heat` in partition \d+ at iteration 40, `t` is NaN at .lat=15, lon=21", errors
    )
    assert f"stencil debug {folder}/failed.task" in errors
    assert sorted(os.listdir(folder)) == ["failed.task", "nan-in-t.task"]

    # The kernel works in place, so these are the values from before it began, halos included.
    typed = ["p 'seen', float(t.min()), float(t.max()), rate, task.iteration", "continue"]
    printed = debug("debug", folder / "nan-in-t.task", typed=typed)
    assert "heat()" in printed and "('seen', 40.0, 40.0, 0.125, 40)" in printed
    assert "`t` is NaN at [lat=15, lon=21]" in printed
    assert "NaN to a max" in run("debug", folder / "failed.task", "--no-debugger", code=1)[1]


HEALTHY = """
import os, sys, numpy as np, stencil

def smooth(u):
    return (u[:-2, 1:-1] + u[2:, 1:-1] + np.sqrt(u[1:-1, :-2] * u[1:-1, 2:])) / 3

with stencil.Job(checkpoint_every=0.1) as job:
    grid = job.grid((40, 48), "auto", periodic=True)
    u = grid.field("u", np.random.default_rng(0).random(grid.shape))
    gaps = grid.field("gaps", np.where(np.eye(40, 48), np.nan, 1))
    for step in job.steps(60):
        u.map_overlap(smooth)
        gaps.map_overlap(lambda it: it + 1)
        if step == 30 and sys.argv[1:]:
            job.wait()
            os.kill(int(sys.argv[1]), 9)
    print(u.sum())
"""


def test_a_watched_job_gives_the_same_answer_through_a_fault_and_saves_nothing(
    own_cluster, tmp_path
):
    model, victim = script(tmp_path, HEALTHY), own_cluster.pids("worker")[0]
    printed = own_cluster.run("run", model, "--debug", "--name=sound", "--", victim, cwd=tmp_path)[
        0
    ]
    assert printed == run("run", model, "--reference")[0] and own_cluster.events("sound", "resumed")
    assert not os.listdir(tmp_path / "saved-tasks")


def test_a_retried_job_is_debugged_from_its_checkpoint(cluster, tmp_path):
    slow = "        job.wait()\n        while step == 20 and not saved():\n            job.wait()\n"
    saved = f"""
def saved():
    import json, subprocess
    command = [sys.executable, "-m", "stencil", "jobs", "--json", "--cluster={cluster.folder}"]
    jobs = map(json.loads, subprocess.check_output(command).splitlines())
    return any(it["name"] == "retried" and (it["checkpoint"] or 0) > 10 for it in jobs)

with stencil"""
    text = MODEL.replace("\nwith stencil", saved).replace(
        "        if step ==", slow + "        if step =="
    )
    model = script(tmp_path, text)
    cluster.run("run", model, "--name=retried", code=1)
    cluster.run("retry", "retried")
    errors = cluster.run("run", model, "--name=retried", f"--debug={tmp_path / 'd'}", code=1)[1]
    assert cluster.events("retried", "resumed")[0]["iteration"] > 10
    assert f"stencil debug {tmp_path}/d/failed.task" in errors
    cluster.run("cancel", "retried")


def test_a_submitted_job_saves_a_task_that_raises_and_pdb_stops_where_it_did(cluster, tmp_path):
    text = MODEL.replace("inside[(rows == 15) & (columns == 21)] = np.nan", "lost = 17; {}[lost]")
    cluster.run("submit", script(tmp_path, text), "--debug", "--wait", code=1, cwd=tmp_path)
    saved = tmp_path / "saved-tasks/failed.task"
    printed = debug("debug", saved, typed=["continue", "p lost + 100", "continue"], code=1)
    assert "117" in printed and "KeyError: 17" in printed


CRASH = """
#include "stencil.h"
int advance(stencil_task *task) {
  stencil_array u = stencil_write(task, 0, STENCIL_F64, 2);
  STENCIL_AT2(double, u, 0, 0) += 1;
  if (task->partition == 2 && STENCIL_AT2(double, u, 0, 0) == 12) *(volatile int *)8 = 0;
  return STENCIL_OK;
}
"""


def test_a_task_that_crashes_its_worker_crashes_again_under_gdb(own_cluster, tmp_path):
    (tmp_path / "crash.c").write_text(CRASH)
    text = """
import stencil
kernels = stencil.build("crash.c", flags=["-g", "-O0"])
with stencil.Job() as job:
    u = job.grid((8, 8), (2, 2)).field("u")
    for step in job.steps(9):
        job.launch(kernels.advance, stencil.write(u))
        job.launch(kernels.advance, stencil.write(u))
"""
    errors = own_cluster.run("run", script(tmp_path, text), "--debug", code=1, cwd=tmp_path)[1]
    assert "crashed its worker" in errors and "saved-tasks/crashed.task" in errors
    typed = ["print task->iteration", "continue", "print *(double *)u.data", "kill", "quit"]
    printed = debug("debug", tmp_path / "saved-tasks/crashed.task", typed=typed)
    assert "$1 = 5" in printed and "$2 = 12" in printed
    assert re.search(r"SIGSEGV.*\n.*advance .*crash\.c:6", printed), printed


FORTRAN = """
integer(c_int) function drain(task) bind(C)
  use stencil
  type(stencil_task) :: task
  real(c_double), pointer :: u(:, :)
  call stencil_write(task, 1, u)
  u = u - 1
  if (task%partition == 1) u(2, 1) = log(u(2, 1))
  drain = STENCIL_OK
end function
"""


def test_gdb_shows_the_arrays_of_a_fortran_task(tmp_path):
    """Unlike one in C, such a library is edited to link to its own copy of a run-time library."""
    (tmp_path / "drain.f90").write_text(FORTRAN)
    text = """
import stencil
kernels = stencil.build("drain.f90", flags=["-g", "-O0"])
with stencil.Job() as job:
    job.launch(kernels.drain, stencil.write(job.grid((4, 3), (2, 1)).field("u", 0.5)))
"""
    run("run", script(tmp_path, text), "--reference", "--debug", cwd=tmp_path)
    typed = ["break drain.f90:8", "continue", "print u(2, 1)", "continue"]
    printed = debug("debug", tmp_path / "saved-tasks/nan-in-u.task", typed=typed)
    assert "$1 = -0.5" in printed and "`u` is NaN at [2, 1]" in printed, printed


STOPS = """
import stencil

def step(u, task):
    u += task.partition
    if task.iteration == 2:
        breakpoint()

with stencil.Job() as job:
    u = job.grid((4, 4), (1, 2)).field("u")
    for _ in job.steps(4):
        job.launch(step, stencil.write(u), stencil.TASK)
    print("sum", u.sum())
"""


def test_breakpoint_stops_in_each_task_of_the_reference_run(tmp_path):
    typed = ["p 'first', task.partition", "continue", "p 'second', float(u[0, 0])", "continue"]
    printed = debug("run", script(tmp_path, STOPS), "--reference", typed=typed)
    assert "('first', 0)" in printed and "('second', 3.0)" in printed and "sum 32.0" in printed
    assert "debugger was quit" in debug(
        "run", tmp_path / "model.py", "--reference", typed=[], code=1
    )


def test_on_a_terminal_the_prompt_shows_before_anything_is_typed(tmp_path):
    ours, theirs = os.openpty()
    line = [sys.executable, "-m", "stencil", "run", script(tmp_path, STOPS), "--reference"]
    with subprocess.Popen(line, stdin=theirs, stdout=theirs, stderr=theirs) as driver:
        os.close(theirs)
        try:
            for awaited, typed in [(b"(Pdb) ", b"continue\n")] * 2 + [(b"32.0", b"")]:
                shown = b""
                while awaited not in shown:
                    assert select.select([ours], [], [], PATIENCE_S)[0], shown
                    shown += os.read(ours, 4096)
                os.write(ours, typed)
        finally:
            driver.kill()
            os.close(ours)


def test_breakpoint_on_a_cluster_says_what_to_do(cluster, tmp_path):
    errors = cluster.run("run", script(tmp_path, STOPS), code=1)[1]
    assert "breakpoint()" in errors and "--reference" in errors


def test_a_file_that_is_no_task_is_refused(tmp_path):
    assert "no task" in run("debug", script(tmp_path, STOPS), code=2)[1]
