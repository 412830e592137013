"""What kernels write to files that they keep open is not lost."""

import bz2
import functools
import gzip
import lzma
import os
import pickle
import shutil
import signal
import subprocess
import sys
import tarfile
import time

import netCDF4
import numpy as np
import pytest
from support import Cluster, run, wait_for

import stencil

IN_C = """
#include <stdio.h>
#include <stencil.h>
int in_c(stencil_task *task) {
  static FILE *file;
  if (!file) file = fopen("c.txt", "a");
  fprintf(file, "%ld\\n", (long)task->iteration);
  return STENCIL_OK;
}
"""
IN_FORTRAN = """
integer(c_int) function in_fortran(task) bind(C)
  use stencil
  type(stencil_task) :: task
  logical :: is_open
  inquire(10, opened=is_open)
  if (.not. is_open) open(10, file="fortran.txt", position="append")
  write(10, *) task%iteration
  in_fortran = STENCIL_OK
end function
"""


def test_a_file_that_stays_open_has_every_finished_task(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "k.c").write_text(IN_C)
    (tmp_path / "k.f90").write_text(IN_FORTRAN)
    library = stencil.build("k.c", "k.f90")
    series = functools.cache(lambda: open("python.txt", "a"))  # noqa: SIM115

    def in_python(task):
        print(task.iteration, file=series())

    cluster = Cluster(tmp_path / "cluster", machines=1, cores=1)
    with cluster, stencil.Job(cluster=cluster.folder) as job:
        u = job.grid((4,), (1,)).field("u")
        for _ in job.steps(5):
            job.launch(library.in_c, u)
            job.launch(library.in_fortran, u)
            job.launch(in_python, stencil.TASK)
        job.wait()
        for name in ("c", "fortran", "python"):
            assert {*(tmp_path / f"{name}.txt").read_text().split()} == {*"01234"}, name


def test_also_if_open_has_another_name(tmp_path):
    path, opener = tmp_path / "series.txt", open
    series = functools.cache(lambda: opener(path, "w"))
    with stencil.Job(reference=True) as job:
        job.graph(1)
        job.launch(lambda: print("done", file=series()))
        job.wait()
        assert path.read_text() == "done\n"


def test_a_kernel_can_pickle_open(job):
    opener = open

    def kernel():
        assert pickle.loads(pickle.dumps((opener, open))) == (open, open)

    job.graph(1)
    job.launch(kernel)
    job.wait()


CLOSED_AT_THE_END = """
import functools, gzip, netCDF4, stencil

@functools.cache
def files():
    dataset = netCDF4.Dataset("series.nc", "w", format="NETCDF3_CLASSIC")
    dataset.createDimension("time")
    return gzip.open("series.gz", "at"), dataset.createVariable("step", "i4", "time"), dataset

def report(task):
    print(task.iteration, file=files()[0])
    files()[1][task.iteration] = task.iteration

with stencil.Job() as job:
    job.graph(1)
    for _ in job.steps(5):
        job.launch(report, stencil.TASK)
"""


@pytest.mark.parametrize("where", [["--reference"], ["--machines", 1, "--cores", 1]])
def test_files_that_must_be_closed_are_whole_when_the_script_ends(tmp_path, where):
    (tmp_path / "model.py").write_text(CLOSED_AT_THE_END)
    run("run", "model.py", *where, cwd=tmp_path)
    assert gzip.decompress((tmp_path / "series.gz").read_bytes()).decode().split() == [*"01234"]
    with netCDF4.Dataset(tmp_path / "series.nc") as dataset:
        assert dataset["step"][:].tolist() == [0, 1, 2, 3, 4]


IN_CPP = """
#include <fstream>
#include <stencil.h>
extern "C" int in_cpp(stencil_task *task) {
  static std::ofstream file("cpp.txt", std::ios::app);
  file << task->iteration << '\\n';
  return STENCIL_OK;
}
"""


@pytest.mark.parametrize("kind", ["NETCDF3_CLASSIC", "NETCDF4"])
def test_buffers_of_libraries_hold_no_finished_task(tmp_path, monkeypatch, kind):
    """Each file is whole as a killed worker would leave it, so the next one can append to it."""
    monkeypatch.chdir(tmp_path)
    (tmp_path / "k.cpp").write_text(IN_CPP)
    library = stencil.build("k.cpp")
    with netCDF4.Dataset("series.nc", "w", format=kind) as dataset:
        dataset.createDimension("time")
        dataset.createVariable("step", "i4", "time")
    formats = {"series.gz": gzip, "series.bz2": bz2, "series.xz": lzma}

    @functools.cache
    def files():
        return netCDF4.Dataset("series.nc", "a"), [it.open(n, "at") for n, it in formats.items()]

    def report(task):
        files()[0]["step"][task.iteration] = task.iteration
        for file in files()[1]:
            print(task.iteration, file=file)

    cluster = Cluster(tmp_path / "cluster", machines=1, cores=1)
    with cluster, stencil.Job(cluster=cluster.folder) as job:
        u = job.grid((4,), (1,)).field("u")
        for _ in job.steps(5):
            job.launch(report, stencil.TASK)
            job.launch(library.in_cpp, u)
            job.launch(lambda u: None, u)
        job.wait()
        assert {*(tmp_path / "cpp.txt").read_text().split()} == {*"01234"}
        with netCDF4.Dataset(shutil.copy("series.nc", "copy.nc")) as dataset:
            assert dataset["step"][:].tolist() == [0, 1, 2, 3, 4]
        for name, module in formats.items():
            left = (tmp_path / name).read_bytes() + module.compress(b"5")
            assert {*module.decompress(left).decode().split()} == {*"012345"}


UPDATES = {
    "k.f90": """
integer(c_int) function step(task) bind(C)
  use stencil
  type(stencil_task) :: task
  integer :: last
  open(10, file="log", position="append")
  write(10, "(I1)") task%iteration
  backspace(10)
  read(10, *) last
  close(10)
  step = STENCIL_OK
end function
""",
    "k.c": """
#include <stdio.h>
#include <stencil.h>
int step(stencil_task *task) {
  FILE *file = fopen("log", "r+");
  if (!file || fgetc(file) != 'x' || fseek(file, 0, SEEK_END)) return 1;
  return fprintf(file, "%ld\\n", (long)task->iteration) < 0 || fclose(file) ? 1 : STENCIL_OK;
}
""",
}


@pytest.mark.parametrize("source", UPDATES)
def test_an_audit_does_not_change_a_large_file(tmp_path, monkeypatch, source):
    monkeypatch.chdir(tmp_path)
    (tmp_path / source).write_text(UPDATES[source])
    (tmp_path / "log").write_text("x" * (17 << 20) + "\n")
    library = stencil.build(source)
    with stencil.Job(reference=True) as job:
        u = job.grid((4,), (1,)).field("u")
        for _ in job.steps(5):
            job.launch(library.step, u)
    assert (tmp_path / "log").read_text().split()[1:] == [*"01234"]
    (tmp_path / "log").unlink()


def skip_without_attributes():
    try:
        os.setxattr(".", "user.test", b"")
    except OSError:
        pytest.skip("this file system has no extended attributes")


def test_a_file_that_stays_open_is_emptied_once_in_each_job(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    skip_without_attributes()

    @functools.cache
    def files():
        return open("series.txt", "w"), gzip.open("series.gz", "wt")

    def report(task, name):
        with open("last.txt", "w") as last:
            for file in (*files(), last):
                print(f"{name}{task.iteration}", file=file)

    with Cluster(tmp_path / "cluster", machines=1, cores=1) as cluster:
        for name in (1, 2):
            with stencil.Job(cluster=cluster.folder) as job:
                job.graph(1)
                for step in job.steps(4):
                    if step == 3:
                        job.wait()
                        os.kill(cluster.pids("worker")[0], signal.SIGKILL)
                        wait_for(lambda: cluster.events(job.name, "resumed"))
                    job.launch(report, stencil.TASK, name)
            wanted = {f"{name}{step}" for step in range(4)}
            assert {*(tmp_path / "series.txt").read_text().split()} == wanted
            series = gzip.decompress((tmp_path / "series.gz").read_bytes())
            assert {*series.decode().split()} == wanted
            assert (tmp_path / "last.txt").read_text() == f"{name}3\n"


def test_an_archive_that_stays_open_has_one_stream(tmp_path):
    (tmp_path / "model.py").write_text("""
import functools, tarfile, stencil

archive = functools.cache(lambda: tarfile.open("all.tar.gz", "w:gz"))

def add(task):
    archive().addfile(tarfile.TarInfo(str(task.iteration)))

with stencil.Job() as job:
    job.graph(1)
    for _ in job.steps(3):
        job.launch(add, stencil.TASK)
""")
    run("run", "model.py", "--reference", cwd=tmp_path)
    with tarfile.open(tmp_path / "all.tar.gz", "r|gz") as archive:
        assert archive.getnames() == [*"012"]


@pytest.mark.parametrize("ends_iterations", [True, False])
def test_a_file_is_emptied_again_only_by_the_task_that_emptied_it(
    tmp_path, monkeypatch, ends_iterations
):
    monkeypatch.chdir(tmp_path)
    skip_without_attributes()
    series = functools.cache(lambda: open("series.txt", "w"))  # noqa: SIM115

    def report(u, step):
        print(step, file=series())

    # One machine takes no checkpoint for a fetch, so the first three tasks run again.
    with (
        Cluster(tmp_path / "cluster", machines=1, cores=1) as cluster,
        stencil.Job(cluster=cluster.folder) as job,
    ):
        u = job.grid((1,), (1,)).field("u")
        for step in job.steps(4) if ends_iterations else range(4):
            if step == 3:
                u.fetch()
                os.kill(cluster.pids("worker")[0], signal.SIGKILL)
                wait_for(lambda: cluster.events(job.name, "resumed"))
            job.launch(report, stencil.write(u), step)
    assert (tmp_path / "series.txt").read_text().split() == [*"0123"]


def kill_the_worker(cluster, job):
    os.kill(cluster.pids("worker")[0], signal.SIGKILL)
    wait_for(lambda: cluster.events(job.name, "resumed"))


@pytest.mark.parametrize("is_saved", [False, True])
def test_a_task_is_told_from_its_twins_in_one_iteration(tmp_path, monkeypatch, is_saved):
    monkeypatch.chdir(tmp_path)
    skip_without_attributes()
    series = functools.cache(lambda: open("series.txt", "w"))  # noqa: SIM115

    def report(u):
        u += 1
        print(u[0], file=series())
        return u

    with (
        Cluster(tmp_path / "cluster", machines=1, cores=1) as cluster,
        stencil.Job(cluster=cluster.folder) as job,
    ):
        u = job.grid((1,), (1,)).field("u", dtype="int64")
        for last in (3, 6):
            with job.repeat() as loop:
                loop.until(job.launch(report, stencil.write(u), reduce="max") >= last)
            if last == 3:
                job.wait() if is_saved else u.fetch()
                kill_the_worker(cluster, job)
    assert (tmp_path / "series.txt").read_text().split() == [*"123456"]


def test_a_file_is_not_emptied_again_once_an_earlier_task_has_written_to_it(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    skip_without_attributes()
    host = """
import sys
from stencil._hosting import open_files
open_files.serve_job(1)
open_files.watch(lambda: task)
file = None
for block in sys.argv[1:]:
    task = int(block), 0, 0
    print(block, file=(file := file or open("series.txt", "w")))
    open_files.flush(task)
"""
    for blocks, wanted in (("57", "57"), ("53", "53"), ("5", "535")):
        subprocess.run([sys.executable, "-c", host, *blocks], check=True)
        assert (tmp_path / "series.txt").read_text().split() == [*wanted]


@pytest.mark.parametrize("mode", ["w", "a", "r+"])
def test_nor_once_another_process_has_opened_it(tmp_path, monkeypatch, mode):
    monkeypatch.chdir(tmp_path)
    skip_without_attributes()
    host = """
import sys
from stencil._hosting import open_files
task = int(sys.argv[1]), 0, 0
open_files.serve_job(1)
open_files.watch(lambda: task)
file = open("series.txt", sys.argv[2])
file.seek(0, 2)
print(task[0], file=file)
open_files.flush(task)
"""
    # After a rollback, a later task can run again before the one that emptied the file does.
    for words in (("5", "w"), ("7", mode), ("5", "w")):
        subprocess.run([sys.executable, "-c", host, *words], check=True)
    assert (tmp_path / "series.txt").read_text().split() == [*"575"]


def test_processes_that_take_turns_do_not_overwrite_each_others_lines(tmp_path, monkeypatch):
    """Each core has a process, so a partition that changes cores writes through several."""
    monkeypatch.chdir(tmp_path)
    skip_without_attributes()
    series = functools.cache(lambda: open("series.txt", "w"))  # noqa: SIM115

    def report(task):
        time.sleep(0.001 * ((task.partition + task.iteration) % 3))
        if task.partition == 0:
            print(task.iteration, file=series())

    with (
        Cluster(tmp_path / "cluster", machines=1, cores=2) as cluster,
        stencil.Job(cluster=cluster.folder) as job,
    ):
        job.graph(5)
        for _ in job.steps(200):
            job.launch(report, stencil.TASK)
    assert np.loadtxt("series.txt").tolist() == [*range(200)]


@pytest.mark.parametrize("kind", [gzip, bz2, lzma])
def test_a_process_that_ends_does_not_overwrite_later_lines(tmp_path, monkeypatch, kind):
    monkeypatch.chdir(tmp_path)
    skip_without_attributes()
    host = f"""
import subprocess, sys, {kind.__name__} as kind
from stencil._hosting import open_files
task = int(sys.argv[1]), 0, 0
open_files.serve_job(1)
open_files.watch(lambda: task)
file = kind.open("series.xz", "wt")
print(task[0], file=file)
open_files.flush(task)
if task[0] == 5:
    subprocess.run([*sys.orig_argv[:-1], "7"], check=True)
open_files.close()
"""
    subprocess.run([sys.executable, "-c", host, "5"], check=True)
    assert kind.decompress((tmp_path / "series.xz").read_bytes()) == b"5\n7\n"


@pytest.mark.parametrize("first", [0, 1])
def test_a_file_that_was_not_left_at_its_end_keeps_its_place(tmp_path, monkeypatch, first):
    monkeypatch.chdir(tmp_path)
    with Cluster(tmp_path / "cluster", machines=1, cores=1) as cluster:
        latest = functools.cache(lambda: open("latest.txt", "w"))  # noqa: SIM115

        def report(task):
            if task.iteration >= first:
                print(task.iteration, file=latest())
            latest().seek(0)

        with stencil.Job(cluster=cluster.folder) as job:
            job.graph(1)
            for _ in job.steps(4):
                job.launch(report, stencil.TASK)
    assert (tmp_path / "latest.txt").read_text() == "3\n"


@pytest.mark.parametrize("mode", ["wb", "r+b"])
def test_two_openings_in_a_script_keep_their_own_places(tmp_path, monkeypatch, mode):
    monkeypatch.chdir(tmp_path)

    @functools.cache
    def stripe(at):
        file = open("stripes.bin", mode if at else "wb")  # noqa: SIM115
        file.seek(at)
        return file

    def report(at, count):
        stripe(at).write((b"b" if at else b"a") * count)

    with (
        Cluster(tmp_path / "cluster", machines=1, cores=1) as cluster,
        stencil.Job(cluster=cluster.folder) as job,
    ):
        job.graph(1)
        for step in job.steps(4):
            job.launch(report, 0, min(step, 1))
            job.launch(report, 3, min(step, 1))
    assert (tmp_path / "stripes.bin").read_bytes() == b"aaabbb"


def take_turns(tmp_path, report, steps):
    """Has two processes run `report(turn, step)`, one after the other."""

    def kernel(task, turn):
        if task.partition == turn:
            report(turn, task.iteration)
        return 0

    with (
        Cluster(tmp_path / "cluster", machines=2, cores=1) as cluster,
        stencil.Job(cluster=cluster.folder) as job,
    ):
        job.graph(2)
        for _ in job.steps(steps):
            for turn in range(2):
                float(job.launch(kernel, stencil.TASK, turn, reduce="sum"))


@pytest.mark.parametrize("other", [None, len])
def test_processes_keep_to_their_own_parts_of_a_file(tmp_path, monkeypatch, other):
    monkeypatch.chdir(tmp_path)
    skip_without_attributes()

    @functools.cache
    def stripe(turn, other):
        file = open("stripes.bin", "wb")  # noqa: SIM115
        file.seek(3 * turn)
        return file

    def report(turn, step):
        stripe(turn, other).write(b"ab"[turn : turn + min(step, 1)])

    take_turns(tmp_path, report, 4)
    assert (tmp_path / "stripes.bin").read_bytes() == b"aaabbb"


@pytest.mark.parametrize(("files", "wanted"), [(2, b"aaa-bbb"), (1, b"\0\0\0-ababab")])
def test_so_do_those_that_hold_it_in_scratch(tmp_path, monkeypatch, files, wanted):
    monkeypatch.chdir(tmp_path)
    skip_without_attributes()
    opened = stencil.scratch({})

    def report(turn, step):
        if turn % files not in opened:
            opened[turn % files] = open("stripes.bin", "wb")  # noqa: SIM115
        if step:
            opened[turn % files].write(b"ab"[turn : turn + 1])
        elif turn:
            opened[turn % files].seek(3)
            opened[turn % files].write(b"-")

    take_turns(tmp_path, report, 4)
    assert (tmp_path / "stripes.bin").read_bytes() == wanted


def test_and_one_that_looks_while_another_task_has_written_but_not_ended(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    skip_without_attributes()
    host = """
import functools, sys
from stencil._hosting import open_files
turn = int(sys.argv[1])
open_files.serve_job(1)
open_files.watch(lambda: (0, 0, turn))

@functools.cache
def stripe(turn):
    file = open("stripes.bin", "wb", buffering=0)
    file.seek(3 * turn)
    return file

for order in sys.stdin:
    if order == "end\\n":
        open_files.flush((0, 0, turn))
    else:
        open_files.catch_up()
        stripe(turn).write(order.strip().encode())
    print(flush=True)
"""
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with (
        subprocess.Popen([sys.executable, "-c", host, "0"], **pipes) as first,
        subprocess.Popen([sys.executable, "-c", host, "1"], **pipes) as second,
    ):
        for turn, *order in ("0a", "0end", "1b", "0", "0end", "1end", "0aa", "0end", "1bb", "1end"):
            each = second if int(turn) else first
            print("".join(order), file=each.stdin, flush=True)
            assert each.stdout.readline()
    assert (tmp_path / "stripes.bin").read_bytes() == b"aaabbb"


def test_a_file_that_is_lengthened_on_opening_is_filled_from_its_start(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)

    @functools.cache
    def series():
        file = open("series", "wb")  # noqa: SIM115
        file.truncate(4)
        return file

    def report(turn, step):
        series().write(b"%d" % step if step and not turn else b"")

    take_turns(tmp_path, report, 4)
    assert (tmp_path / "series").read_bytes() == b"123\0"


def test_so_is_one_that_was_left_empty_by_undone_tasks(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    skip_without_attributes()
    host = """
import functools, os, sys
from stencil._hosting import open_files
task = (0, int(sys.argv[1]), 0)
open_files.serve_job(1)
open_files.watch(lambda: task)

@functools.cache
def work():
    file = open("work", "wb", buffering=0)
    file.truncate(12)
    return file

work().write(b"x")
print(os.path.getsize("work"))
work().seek(0)
work().truncate()
open_files.flush(task)
"""
    sizes = [subprocess.check_output([sys.executable, "-c", host, launch]) for launch in "010"]
    assert int(sizes[0]) == int(sizes[2]) == 12


def test_a_file_that_is_cut_on_opening_gets_no_hole(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    skip_without_attributes()
    host = """
import functools, sys
from stencil._hosting import open_files
open_files.serve_job(1)
open_files.watch(lambda: task)

@functools.cache
def series():
    file = open("series", "w")
    file.truncate(0)
    return file

for launch in map(int, sys.argv[1]):
    task = (0, launch, 0)
    series().write(str(launch or ""))
    open_files.flush(task)
"""
    for launches in ("01", "12"):
        subprocess.run([sys.executable, "-c", host, launches], check=True)
    assert (tmp_path / "series").read_text() == "12"


def test_a_seek_on_opening_does_not_send_other_processes_back(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    skip_without_attributes()

    @functools.cache
    def series():
        file = open("series", "wb")  # noqa: SIM115
        file.seek(2)
        return file

    take_turns(tmp_path, lambda turn, step: series().write(b"" if turn else b"%d" % step), 4)
    assert (tmp_path / "series").read_bytes() == b"\x00\x000123"


USES = {
    "rewinds": lambda file, at: (file.write(b"%d" % at), file.seek(0)),
    "rewinds later": lambda file, at: at > 2 and (file.write(b"%d" % at), file.seek(0)),
    "steps back": lambda file, at: (file.write(b"%d.." % at), file.seek(-2, 1)),
    "skips": lambda file, at: file.seek(2, 1) if at % 3 == 1 else file.write(b"%d" % at),
    "pads": lambda file, at: (file.seek(2, 1), file.write(b"%d" % at)),
    "appends zeros": lambda file, at: np.float64(at).tofile(file),
    "counts": lambda file, at: (
        (file.seek(0), file.write(b"%d" % at), file.seek(0, 2))
        if at % 3 == 0
        else file.write(b"row")
    ),
}


def test_processes_share_the_offset_of_one_opening(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    skip_without_attributes()
    opened = functools.cache(lambda name: open(name, "wb"))  # noqa: SIM115

    def report(turn, step):
        for name, use in USES.items():
            use(opened(name), 2 * step + turn)

    take_turns(tmp_path, report, 4)
    for name, use in USES.items():
        with open("plain", "wb") as plain:
            for at in range(8):
                use(plain, at)
        assert (tmp_path / name).read_bytes() == (tmp_path / "plain").read_bytes(), name


def test_a_file_that_can_be_read_too_outlasts_a_worker(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    skip_without_attributes()

    @functools.cache
    def opened(name):
        file = open(name, "w+")  # noqa: SIM115
        file.write("header ")
        return file

    def report(task):
        opened("series.txt").write(f"{task.iteration} ")
        opened("series.txt").seek(0, os.SEEK_END)
        return os.path.getsize("series.txt")

    with (
        Cluster(tmp_path / "cluster", machines=1, cores=1) as cluster,
        stencil.Job(cluster=cluster.folder) as job,
    ):
        job.graph(1)
        for step in job.steps(4):
            if step == 3:
                job.wait()
                # A task that is killed may leave something behind.
                with open("series.txt", "a") as series:
                    series.write("unfinished")
                kill_the_worker(cluster, job)
            assert int(job.launch(report, stencil.TASK, reduce="sum")) == 9 + 2 * step
    assert (tmp_path / "series.txt").read_text() == "header 0 1 2 3 "


def test_but_is_emptied_for_other_captured_values(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)

    @functools.cache
    def table():
        file = open("table.txt", "w+")  # noqa: SIM115
        file.write("x" * sizes[0])
        return file

    def report():
        table().flush()
        return os.path.getsize("table.txt")

    with (
        Cluster(tmp_path / "cluster", machines=1, cores=1) as cluster,
        stencil.Job(cluster=cluster.folder) as job,
    ):
        job.graph(1)
        for sizes in ([5], [3]):
            table.cache_clear()
            if sizes == [3]:
                job.wait()
                kill_the_worker(cluster, job)
            assert [int(job.launch(report, reduce="sum"))] == sizes


@pytest.mark.parametrize("way", ["read", "size", "descriptor", "offset", "both"])
def test_a_work_file_holds_nothing_of_undone_tasks(tmp_path, monkeypatch, way):
    monkeypatch.chdir(tmp_path)
    work = functools.cache(lambda: open("work", "w+b"))  # noqa: SIM115

    def measure(u, count):
        if way == "descriptor":
            os.pwrite(work().fileno(), b"x" * count, 0)
        elif way == "offset":
            os.lseek(work().fileno(), 0, os.SEEK_SET)
            os.write(work().fileno(), b"x" * count)
        elif way == "both":
            os.lseek(work().fileno(), 0, os.SEEK_SET)
            work().write(b"x" * count)
            work().flush()
        else:
            work().seek(0)
            work().write(b"x" * count)
            work().flush()
        if way == "read":
            work().seek(0)
        u += len(work().read()) if way == "read" else os.path.getsize("work")

    with (
        Cluster(tmp_path / "cluster", machines=1, cores=1) as cluster,
        stencil.Job(cluster=cluster.folder) as job,
    ):
        u = job.grid((1,), (1,)).field("u")
        for step in job.steps(5):
            job.launch(measure, stencil.write(u), step + 1)
            if step == 0:
                job.wait()
            if step == 3:
                u.fetch()
                kill_the_worker(cluster, job)
        assert u.fetch()[0] == 15


def test_a_file_stays_open_when_the_driver_changes_an_input(cluster, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    series = functools.cache(lambda: open("series.txt", "w"))  # noqa: SIM115
    np.save("forcing.npy", 0)

    def report():
        print(np.load("forcing.npy"), file=series())

    with stencil.Job(cluster=cluster.folder, workers=1) as job:
        job.graph(1)
        for step in job.steps(4):
            job.launch(report)
            np.save("forcing.npy", (step + 1) % 3)
    assert (tmp_path / "series.txt").read_text().split() == [*"0120"]
