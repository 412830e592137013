"""A task leaves nothing open for writing but a log, and no program running."""

import bz2
import functools
import gzip
import io
import logging
import lzma
import os
import subprocess
import tempfile
from pathlib import Path

import h5py
import netCDF4
import numpy as np
import pytest
from support import is_running, wait_for
from test_task_files import harmed, in_own_folder, lose_workers  # noqa: F401

import stencil
from stencil._shipping.files import unobserved

NATIVE = {
    "k.c": """
#include <stdio.h>
#include <stdlib.h>
#include <stencil.h>
static int note(FILE **file, const char *mode, stencil_task *task) {
  if (!*file) *file = fopen("c.txt", mode);
  fprintf(*file, "%ld\\n", (long)(4 * task->iteration + task->partition));
  return STENCIL_OK;
}
int log_in_c(stencil_task *task) { static FILE *file; return note(&file, "a", task); }
int keep_in_c(stencil_task *task) { static FILE *file; return note(&file, "w", task); }
int leave_program(stencil_task *task) { return system("sleep 60 &") ? 1 : STENCIL_OK; }
""",
    "k.cpp": """
#include <fstream>
#include <stencil.h>
extern "C" int keep_in_cpp(stencil_task *task) {
  static auto *file = new std::ofstream("cpp.txt", std::ios::app);
  *file << task->iteration << '\\n';
  return STENCIL_OK;
}
extern "C" int log_in_cpp(stencil_task *task) {
  std::ofstream("cpp.txt", std::ios::app) << 4 * task->iteration + task->partition << '\\n';
  return STENCIL_OK;
}
""",
    "f.f90": """
integer(c_int) function log_in_fortran(task) bind(C)
  use stencil
  type(stencil_task) :: task
  logical :: is_open
  inquire(10, opened=is_open)
  if (.not. is_open) open(10, file="fortran.txt", position="append")
  write(10, *) 4 * task%iteration + task%partition
  log_in_fortran = STENCIL_OK
end function
integer(c_int) function keep_in_fortran(task) bind(C)
  use stencil
  type(stencil_task) :: task
  open(10, file="fortran.txt")
  write(10, *) task%iteration
  keep_in_fortran = STENCIL_OK
end function
""",
}


@pytest.fixture(scope="module")
def native(tmp_path_factory):
    folder = tmp_path_factory.mktemp("native")
    for name, source in NATIVE.items():
        (folder / name).write_text(source)
    languages = zip(("c", "cpp", "fortran"), NATIVE, strict=True)
    return {language: stencil.build(folder / name) for language, name in languages}


def launch_once(venue, kernel, tiles=1):
    with stencil.Job(**venue) as job:
        job.launch(kernel, job.grid((4,), (tiles,)).field("u"))


def test_logs_that_stay_open_have_every_finished_task(job, native):
    """They are read while they are open, and so as a killed worker would leave them."""
    formats = {"log.gz": gzip, "log.bz2": bz2, "log.xz": lzma}

    @functools.cache
    def logs():
        handler = logging.FileHandler("python.txt")
        return handler.stream, *(module.open(name, "at") for name, module in formats.items())

    def log_in_python(task):
        for log in logs():
            print(4 * task.iteration + task.partition, file=log)

    u = job.grid((4,), (4,)).field("u")
    for _ in job.steps(5):
        job.launch(log_in_python, stencil.TASK)
        for language, library in native.items():
            job.launch(getattr(library, f"log_in_{language}"), u)
    job.wait()
    with unobserved():
        texts = [Path(f"{it}.txt").read_bytes() for it in ("python", *native)]
        texts += [module.decompress(Path(name).read_bytes()) for name, module in formats.items()]
    assert [{*map(int, it.split())} for it in texts] == [{*range(20)}] * 7


def updated(mode):
    file = open("out", mode)  # noqa: SIM115
    file.write("header")
    return file


def emptied_log():
    Path("out").write_text("header")
    return updated("a")


KEPT = {
    "w": lambda: updated("w"),
    "w+": lambda: updated("w+"),
    "r+": lambda: Path("out").write_text("") or updated("r+"),
    "unwritten": lambda: open("out", "wb"),  # noqa: SIM115
    "emptied log": emptied_log,
    "descriptor": lambda: os.dup(os.open("out", os.O_WRONLY | os.O_TRUNC)),
    "memmap": lambda: np.memmap("out", mode="w+", shape=1),
    "netcdf": lambda: netCDF4.Dataset("out", "w", format="NETCDF3_CLASSIC"),
    "hdf5": lambda: h5py.File("out", "w"),
}


@pytest.mark.parametrize("kind", KEPT)
def test_any_other_file_must_be_closed(kind):
    opened = KEPT[kind]
    cached = functools.cache(opened)

    def keeps(u):
        cached()

    def closes(u):
        opened()

    Path("out").write_text("before")
    with pytest.raises(stencil.JobFailed, match=r"out` open for writing.*close the file in each"):
        launch_once({"reference": True}, keeps)
    if kind not in ("descriptor", "netcdf"):
        launch_once({"reference": True}, closes)


@pytest.mark.parametrize("language", ["c", "cpp", "fortran"])
def test_also_by_a_native_kernel(venue, native, language):
    Path(f"{language}.txt").write_text("before\n")
    with pytest.raises(stencil.JobFailed, match=rf"{language}\.txt` open for writing"):
        launch_once(venue, getattr(native[language], f"keep_in_{language}"))


@pytest.mark.parametrize("mode", ["w", "w+"])
def test_also_if_scratch_holds_it(venue, mode):
    files = stencil.scratch([])
    with pytest.raises(stencil.JobFailed, match=r"out` open for writing"):
        launch_once(venue, lambda u: files.append(updated(mode)), tiles=2)


def test_the_remedies_survive_lost_workers(harmed):  # noqa: F811
    """Machines take turns at a log, with a kernel that changes at every step."""

    @functools.cache
    def log():
        file = open("log", "a")  # noqa: SIM115
        file.write("" if file.tell() else "header\n")
        return file

    def report(sizes, task):
        if step % 3 == task.partition:
            print(step, file=log())
            records = Path(f"records{step - 1}").read_text() if step else ""
            sizes += Path(f"records{step}").write_text(records + str(step))

    with stencil.Job(cluster=harmed.folder, checkpoint_every=3600) as job:
        sizes = job.grid((3,), (3,)).field("sizes")
        for step in job.steps(6):
            job.launch(report, stencil.write(sizes), stencil.TASK)
            if step == 3:
                lose_workers(harmed, job)
        assert float(sizes.sum()) == 21
    assert Path("records5").read_text() == "012345"
    header, *lines = Path("log").read_text().split()
    assert (header, {*lines}) == ("header", {*"012345"})


def test_a_gzip_log_gets_each_stream_in_one_write(job):
    class Counted(io.FileIO):
        writes = 0

        def write(self, data):
            self.writes += 1
            return super().write(data)

    @functools.cache
    def log():
        raw = Counted("whole.gz", "a")
        return raw, gzip.open(io.BufferedWriter(raw), "at")

    def kernel():
        print("line", file=log()[1])
        return log()[0].writes

    job.graph(1)
    assert all(float(job.launch(kernel, reduce="max")) <= step for step in range(8))
    with unobserved():
        assert gzip.decompress(Path("whole.gz").read_bytes()).startswith(b"line\n" * 8)


def test_inputs_and_nameless_work_files_may_stay_open(job):
    Path("in").write_text("7")
    files = functools.cache(lambda: (open("in"), tempfile.TemporaryFile()))  # noqa: SIM115

    def kernel(u):
        files()[1].write(b"work")
        u += float(os.pread(files()[0].fileno(), 1, 0))

    job.launch(kernel, stencil.write(u := job.grid((4,), (4,)).field("u")))
    assert u.fetch().tolist() == [7] * 4


def test_a_program_must_end_with_its_task(cluster, native):
    def starts(command, u):
        subprocess.run(["sh", "-c", command], check=True, env={})

    venue = {"cluster": cluster.folder}
    with pytest.raises(stencil.JobFailed, match=r"program `sleep` running.*wait for it"):
        launch_once(venue, functools.partial(starts, "sleep 60 & echo $! >pid"))
    wait_for(lambda: not is_running(int(Path("pid").read_text())))
    with pytest.raises(stencil.JobFailed, match="program `sleep` running"):
        launch_once(venue, native["c"].leave_program)
    launch_once(venue, functools.partial(starts, "(sleep 0.1; echo 1 >out) & wait"))
    assert Path("out").read_text() == "1\n"


@pytest.mark.parametrize("mode", ["r", "a"])
def test_no_task_replaces_a_file_that_the_script_holds(cluster, mode):
    Path("sum").write_text("0")
    refusal = pytest.raises(stencil.JobFailed, match=r"sum`, which (the job has read|is a log)")
    with refusal, stencil.Job(cluster=cluster.folder) as job, open("sum", mode):
        job.graph(1)
        job.launch(lambda: Path("sum").write_text("1") and None)
    assert Path("sum").read_text() == "0"
