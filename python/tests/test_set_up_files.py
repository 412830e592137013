"""A set-up call that a new worker repeats finds its files as they were, and overwrites none."""

import os
import subprocess
import tempfile
from contextlib import chdir
from pathlib import Path

import pytest
from test_task_files import harmed, in_own_folder, lose_workers  # noqa: F401

import stencil
from stencil import write

SOURCES = {
    "k.c": """
#include <glob.h>
#include <stdio.h>
#include <stencil.h>
static double total;
static void add(FILE *file, int (*close)(FILE *)) {
  for (double it; file && fscanf(file, "%lf", &it) == 1;) total += it;
  if (file) close(file);
}
int set_up(stencil_task *task) {
  char path[99];
  glob_t found;
  FILE *where = fopen("where.txt", "r");
  if (fscanf(where, "%98s", path) != 1 || fclose(where)) return 1;
  add(fopen(path, "r"), fclose);
  add(fopen("absent.txt", "r"), fclose);
  add(popen("cat piped.txt", "r"), pclose);
  if (!glob("*.obs", 0, NULL, &found)) total += found.gl_pathc;
  return STENCIL_OK;
}
int step(stencil_task *task) {
  *(double *)stencil_write(task, 0, STENCIL_F64, 1).data += total;
  return STENCIL_OK;
}
""",
    "f.f90": """
integer(c_int) function begin_report(task) bind(C)
  use stencil
  type(stencil_task) :: task
  integer, save :: reports = 0
  reports = reports + 1
  open(10, file="report.txt")
  write(10, "(A, I1)") "header", reports
  close(10)
  begin_report = STENCIL_OK
end function
""",
}


@pytest.fixture(scope="module")
def model(tmp_path_factory):
    folder = tmp_path_factory.mktemp("model")
    for name, source in SOURCES.items():
        (folder / name).write_text(source)
    return stencil.build(*(folder / name for name in SOURCES))


def save(cluster, job):
    """No rollback repeats the launches so far, but new workers repeat their set-up calls."""
    job.end_iteration()
    job.wait()
    with tempfile.TemporaryDirectory() as folder:
        cluster.run("export", job.name, f"{folder}/export")


def shell(command):
    subprocess.run(command, shell=True, check=True)


def test_however_a_native_call_reads_and_writes(harmed, model):  # noqa: F811
    shell("mkdir in; yes 1 | head -200000 >in/a; echo in/a >where.txt; echo 10 >piped.txt; >1.obs")
    Path("report.txt").write_text("an earlier run\n")
    with stencil.Job(cluster=harmed.folder) as job:
        u = job.grid((3,), (3,)).field("u")
        job.launch(model.set_up, 0)
        job.launch(model.begin_report, 0)
        job.launch(model.step, write(u))
        save(harmed, job)
        shell("sed -i 5000s/1/2/ in/a; echo 5 | tee piped.txt absent.txt 2.obs >>report.txt")
        lose_workers(harmed, job)
        job.launch(model.step, write(u))
        assert u.fetch().tolist() == [2 * 200_011] * 3
    assert Path("report.txt").read_text().split() == ["header1", "5"]


def test_a_file_that_is_too_large_to_keep_must_be_restored(harmed, model):  # noqa: F811
    def run(second_name):
        with stencil.Job(cluster=harmed.folder) as job:
            u = job.grid((3,), (3,)).field("u")
            job.launch(model.set_up, 0)
            save(harmed, job)
            shell(f"echo 2 >{second_name}")
            lose_workers(harmed, job)
            job.launch(model.step, write(u))
            return u.fetch().tolist()

    prepare = "echo large >where.txt; echo 0 >piped.txt; echo 1 >large; truncate -s 5M large"
    shell(prepare)
    with pytest.raises(stencil.JobFailed, match=r"large` has changed.*a name of its own"):
        run("large")
    shell(prepare)
    assert run("other") == [1] * 3


def test_so_must_a_link_to_a_folder(harmed, model):  # noqa: F811
    shell("mkdir 1 2; echo 1 >1/a; echo 2 >2/a; ln -s 1 in; echo in/a >where.txt; >piped.txt")
    refusal = pytest.raises(stencil.JobFailed, match=r"/in` has changed.*a name of its own")
    with refusal, stencil.Job(cluster=harmed.folder) as job:
        u = job.grid((3,), (3,)).field("u")
        job.launch(model.set_up, 0)
        save(harmed, job)
        shell("ln -sfn 2 in")
        lose_workers(harmed, job)
        job.launch(model.step, write(u))


def test_so_does_a_set_up_function_in_python(harmed):  # noqa: F811
    def set_up():
        os.putenv("RATE", Path("rate.txt").read_text())
        Path("report.txt").write_text("header\n")

    def step(u):
        u += float(subprocess.getoutput("echo $RATE"))

    Path("rate.txt").write_text("1")
    with stencil.Job(cluster=harmed.folder) as job:
        u = job.grid((3,), (3,)).field("u")
        job.setup(set_up)
        job.launch(step, write(u))
        save(harmed, job)
        shell("echo 5 | tee rate.txt >>report.txt")
        lose_workers(harmed, job)
        job.launch(step, write(u))
        assert u.fetch().tolist() == [2] * 3
    os.unsetenv("RATE")
    assert Path("report.txt").read_text().split() == ["header", "5"]


def test_it_may_rename_a_draft_on_another_file_system(harmed):  # noqa: F811
    def set_up():
        Path("draft").write_text("header")
        os.replace("draft", "report.txt")

    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder, chdir(folder):
        with stencil.Job(cluster=harmed.folder) as job:
            job.graph(3)
            job.setup(set_up)
            job.launch(lambda: None)
        assert os.listdir() == ["report.txt"]
