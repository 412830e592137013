"""A task leaves nothing open for writing but a log, and no program running."""

import bz2
import functools
import gc
import gzip
import io
import logging
import lzma
import os
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import h5py
import netCDF4
import numpy as np
import pytest
from support import is_running, wait_for
from test_task_files import harmed, in_own_folder, lose_workers  # noqa: F401

import stencil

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
IN_NETCDF = """
#include <stddef.h>
#include <stencil.h>
int nc_open(const char *, int, int *), nc_put_var1_int(int, int, const size_t *, const int *);
int nc_sync(int), nc_close(int);
static int record(stencil_task *task, int (*end)(int)) {
  size_t at = task->iteration;
  int file, step = at;
  if (step % 3 != task->partition) return STENCIL_OK;
  return nc_open("out.nc", 1, &file) || nc_put_var1_int(file, 0, &at, &step) || end(file)
      ? 1 : STENCIL_OK;
}
int syncs(stencil_task *task) { return record(task, nc_sync); }
int closes(stencil_task *task) { return record(task, nc_close); }
"""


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
    "r+": lambda: updated("r+"),
    "unwritten": lambda: open("out", "wb"),  # noqa: SIM115
    "emptied log": emptied_log,
    "descriptor": lambda: os.dup(os.open("out", os.O_WRONLY)),
    "memmap": lambda: np.memmap("out", mode="r+"),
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
    """Machines take turns at each file, with a kernel that changes at every step."""
    [netcdf] = Path(netCDF4.__file__).parents[1].glob("net*4.libs/libnetcdf*")
    Path("k.c").write_text(IN_NETCDF)
    # Workers must load the driver's zlib, also if that came with its Python.
    libraries = [netcdf, *Path(sys.base_prefix).glob("lib/libz.so.1")]
    flags = [f"-Wl,--no-as-needed,-rpath,{it.parent},{it}" for it in libraries]
    in_c = stencil.build("k.c", flags=flags)
    with netCDF4.Dataset("out.nc", "w", format="NETCDF3_CLASSIC") as dataset:
        dataset.createVariable("step", "i4", dataset.createDimension("time"))
    empty = Path("out.nc").read_bytes()
    with pytest.raises(stencil.JobFailed, match=r"out\.nc` open for writing"):
        launch_once({"cluster": harmed.folder}, in_c.syncs)
    Path("out.nc").write_bytes(empty)

    @functools.cache
    def log():
        file = open("log", "a")  # noqa: SIM115
        file.write("" if file.tell() else "header\n")
        return file

    def report(sizes, task):
        if step % 3 == task.partition:
            print(step, file=log())
            with open("records", "r+" if step else "w+") as records:
                sizes += len(records.read())
                records.seek(2 + step)
                records.write(str(step))

    with stencil.Job(cluster=harmed.folder, checkpoint_every=3600) as job:
        sizes = job.grid((3,), (3,)).field("sizes")
        for step in job.steps(6):
            job.launch(report, stencil.write(sizes), stencil.TASK)
            job.launch(in_c.closes, sizes)
            if step == 1:
                job.wait()
            if step == 3:
                lose_workers(harmed, job)
        assert float(sizes.sum()) == 3 + 4 + 5 + 6 + 7
    assert Path("records").read_text() == "\0\0" + "012345"
    header, *lines = Path("log").read_text().split()
    assert (header, {*lines}) == ("header", {*"012345"})
    with netCDF4.Dataset("out.nc") as dataset:
        assert dataset["step"][:].tolist() == [*range(6)]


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


def put(digit):
    with open("sum", "r+") as file:
        file.write(digit)


HOLDERS = {
    "file": lambda: open("sum"),  # noqa: SIM115
    "log": lambda: open("sum", "a"),  # noqa: SIM115
    "memmap": lambda: np.memmap("sum", mode="r"),
}
HELD = r"script.* has `.*/sum` open or mapped while a task writes it.*Close it"


@pytest.mark.parametrize("kind", HOLDERS)
def test_the_script_may_not_hold_a_file_that_a_task_writes(cluster, kind):
    Path("sum").write_text("0")
    with pytest.raises(stencil.Refused, match=HELD), stencil.Job(cluster=cluster.folder) as job:
        job.graph(1)
        job.launch(lambda: put("1"))
        _held = HOLDERS[kind]()
        job.launch(lambda: put("2"))
        pytest.fail("the launch has returned")
    assert cluster.events(job.name, "failed")


def test_nor_one_that_a_rollback_has_replaced(harmed):  # noqa: F811
    def kernel():
        put("1")
        if not os.path.exists(".stencil-begun"):
            Path(".stencil-begun").touch()
            time.sleep(300)

    def lose_it():
        wait_for(Path(".stencil-begun").exists)
        lose_workers(harmed, job)

    Path("sum").write_text("0")
    with open("sum") as held, ThreadPoolExecutor() as pool:
        with pytest.raises(stencil.Refused, match=HELD), stencil.Job(cluster=harmed.folder) as job:
            job.graph(1)
            pool.submit(lose_it)
            job.launch(kernel)
        assert os.fstat(held.fileno()).st_nlink == 0


def test_nor_may_its_program(cluster):
    Path("sum").write_text("0")
    with open("sum") as file:
        program = subprocess.Popen("cat", stdin=subprocess.PIPE, pass_fds=[file.fileno()])
    refusal = pytest.raises(stencil.Refused, match=HELD)
    with program, refusal, stencil.Job(cluster=cluster.folder) as job:
        job.graph(1)
        job.launch(lambda: put("1"))


def test_it_may_hold_a_finished_file_or_a_log_and_leave_garbage(cluster):
    def copy_to_log():
        with open("log", "a") as log:
            log.write(Path("sum").read_text())

    Path("sum").write_text("0")
    Path("log").touch()
    with open("log") as log, stencil.Job(cluster=cluster.folder) as job:
        job.graph(1)
        cycle = [HOLDERS["memmap"]()]
        cycle.append(cycle)
        gc.collect()  # It is now too old to be collected by chance.
        del cycle
        job.launch(lambda: put("1"))
        with open("sum") as finished:
            job.launch(copy_to_log)
            job.launch(copy_to_log)
            job.wait()
            assert (finished.read(), log.read()) == ("1", "11")
