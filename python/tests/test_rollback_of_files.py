"""A rollback neither repeats nor loses the lines of logs, and a lost task changes no file."""

import functools
import os
import signal
import socket
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest
from support import Cluster, run, wait_for
from test_task_files import harmed, in_own_folder, lose_workers  # noqa: F401
from test_woken_workers import Machine, machine  # noqa: F401

import stencil
from stencil import TASK, write
from stencil._shipping.files import unobserved

NATIVE = {
    "k.f90": """
integer(c_int) function in_fortran(task) bind(C)
  use stencil
  type(stencil_task) :: task
  integer, save :: unit = 0
  if (unit == 0) open(newunit=unit, file="log", position="append")
  write(unit, "(I1)") task%iteration
  in_fortran = STENCIL_OK
end function
""",
    "k.c": """
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>
#include <stencil.h>
static char *mapping;
static FILE *pause_with(const char *mode) {
  while (!access(".stencil-pids", F_OK)) sleep(1);
  FILE *file = fopen("result", mode);
  fputs("early", file);
  fflush(file);
  mapping = mmap(NULL, 4, PROT_WRITE, MAP_SHARED, mode[1] ? fileno(file) : -1, 0);
  FILE *pids = fopen(".stencil-pids", "w");
  fprintf(pids, "%d %d", getpid(), getppid());
  fclose(pids);
  while (access(".stencil-go", F_OK)) usleep(1000);
  return file;
}
static int end(FILE *file) { return fclose(file) || fclose(fopen(".stencil-tried", "w")); }
static int put_late(FILE *file) { return fputs("late", file), end(file); }
int is_late(stencil_task *task) { return put_late(freopen("result", "w", pause_with("w"))); }
int is_late_with_open_file(stencil_task *task) { return put_late(pause_with("w")); }
int is_late_with_open_log(stencil_task *task) { return put_late(pause_with("a")); }
int is_late_with_descriptor(stencil_task *task) {
  FILE *file = pause_with("w");
  return pwrite(fileno(file), "late", 4, 0) != 4 || end(file);
}
int is_late_with_much(stencil_task *task) {
  static const char much[1 << 16];
  FILE *file = pause_with("w");
  return fwrite(much, 1, sizeof much, file), end(file);
}
int is_late_with_mapping(stencil_task *task) {
  FILE *file = pause_with("w+");
  return *mapping = '!', end(file);
}
static int add(FILE **file, int mode, stencil_task *task) {
  if (!*file) setvbuf(*file = fopen("log", "a"), NULL, mode, 4096);
  fprintf(*file, "%ld\\n", (long)task->iteration);
  return STENCIL_OK;
}
int buffered(stencil_task *task) { static FILE *file; return add(&file, _IOFBF, task); }
int unbuffered(stencil_task *task) { static FILE *file; return add(&file, _IONBF, task); }
""",
}


class Lab:
    """Opens jobs that save only when they must, and harms them."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster

    def open(self, **options: Any) -> stencil.Job:
        self.job = stencil.Job(cluster=self._cluster.folder, checkpoint_every=3600, **options)
        self.u = self.job.grid((1,), (1,)).field("u")
        return self.job

    def roll_back(self) -> None:
        lose_workers(self._cluster, self.job)


@pytest.fixture
def lab(harmed: Cluster) -> Lab:  # noqa: F811
    return Lab(harmed)


@pytest.fixture(scope="module")
def native(tmp_path_factory: pytest.TempPathFactory) -> Any:
    folder = tmp_path_factory.mktemp("native")
    for name, source in NATIVE.items():
        (folder / name).write_text(source)
    return stencil.build(*(folder / name for name in NATIVE))


def append(task: Any) -> None:
    with open("log", "a") as log:
        print(task.iteration, file=log)


def test_a_draft_goes_although_the_replay_uses_no_file(lab: Lab) -> None:
    def draft() -> None:
        if not os.path.exists(".stencil-lost"):
            os.close(tempfile.mkstemp(dir=".")[0])
            Path(".stencil-lost").touch()
            os.kill(os.getppid(), signal.SIGKILL), time.sleep(300)

    with lab.open() as job:
        job.launch(draft)
    wait_for(lambda: os.listdir() == [".stencil-lost"])


@pytest.mark.parametrize("how", ["reopened", "kept", "buffered", "unbuffered", "in_fortran"])
def test_a_log_ends_as_in_a_serial_run(lab: Lab, native: Any, how: str) -> None:
    log = functools.cache(lambda: open("log", "a"))  # noqa: SIM115
    in_python = {"reopened": append, "kept": lambda task: print(task.iteration, file=log())}
    with lab.open() as job:
        launch = (in_python[how], TASK) if how in in_python else (getattr(native, how), lab.u)
        for step in job.steps(6):
            job.launch(*launch)
            if step == 2:
                with unobserved():
                    assert Path("log").read_text().split() == [*"012"]
            if step in (1, 4):
                lab.roll_back()
    assert Path("log").read_text().split() == [*"012345"]


def test_the_script_and_another_program_keep_their_way_to_a_log(lab: Lab) -> None:
    def add() -> None:
        os.system("echo task | tee -a own other >/dev/null")
        if not os.path.exists(".stencil-begun"):
            Path(".stencil-begun").touch()
            time.sleep(300)

    def lose_it() -> None:
        wait_for(Path(".stencil-begun").exists)
        lab.roll_back()

    with open("other", "a") as other:
        program = subprocess.Popen("cat", stdin=subprocess.PIPE, stdout=other)
    with open("own", "a") as own, program, ThreadPoolExecutor() as pool:
        with lab.open() as job:
            pool.submit(lose_it)
            job.launch(add)
        own.write("later")
        program.communicate(b"later")
    assert [Path(it).read_text() for it in ("own", "other")] == ["task\nlater"] * 2


def test_a_line_stays_that_a_program_adds_in_the_midst_of_a_task(lab: Lab) -> None:
    def add() -> None:
        with open("log", "a", buffering=1) as log:
            log.write("1\n")
            Path(".stencil-begun").touch()
            while not os.path.exists(".stencil-added"):
                time.sleep(0.01)
            log.write("2\n")

    script = "until test -e .stencil-begun; do sleep 0.1; done; echo note >>log; : >.stencil-added"
    with subprocess.Popen(["timeout", "240", "sh", "-c", script]), lab.open() as job:
        job.launch(add)
        lab.roll_back()
    assert Path("log").read_text().split() == ["1", "note", "2"]


def test_no_rollback_empties_a_folder_that_the_script_has_listed(lab: Lab) -> None:
    def make() -> None:
        Path("out/again" if os.path.exists(".stencil-lost") else "out/first").touch()

    os.mkdir("out")
    with lab.open() as job:
        job.launch(make)
        listed = os.listdir("out")
        Path(".stencil-lost").touch()
        lab.roll_back()
    assert os.listdir("out") == listed == ["first"]


@pytest.mark.parametrize(
    "kernel",
    [
        "is_late",
        "is_late_with_open_file",
        "is_late_with_open_log",
        "is_late_with_descriptor",
        "is_late_with_much",
        "is_late_with_mapping",
    ],
)
def test_a_paused_task_of_a_cancelled_job_makes_no_further_change(
    kernel: str,
    own_cluster: Cluster,
    native: Any,
    machine: Machine,  # noqa: F811
) -> None:
    def cancel() -> None:
        wait_for(lambda: machine.pids and own_cluster.events("late", "resumed"))
        own_cluster.run("cancel", "late")

    with ThreadPoolExecutor() as pool, pytest.raises(stencil.Error):
        pool.submit(cancel)
        with stencil.Job("late", cluster=own_cluster.folder) as job:
            job.launch(getattr(native, kernel), job.grid((1,), (1,)).field("u"))
    Path("result").write_text("the user's")
    machine.wake_worker()
    assert Path("result").read_text() == "the user's"


def test_a_job_reads_another_jobs_file_only_once_no_rollback_can_change_it(
    own_cluster: Cluster,
) -> None:
    lab = Lab(own_cluster)

    def produce(task: Any) -> None:
        Path("sst").write_text("again" if os.path.exists(".stencil-lost") else str(task.iteration))

    def consume(u: Any) -> None:
        u += int(Path("sst").read_text())

    with lab.open(workers=1) as sea:
        for _ in sea.steps(3):
            sea.launch(produce, TASK)
        with lab.open(workers=1) as air:
            air.launch(consume, write(lab.u))
            Path(".stencil-lost").touch()
            lab.roll_back()
            assert lab.u.fetch().tolist() == [2]
    assert Path("sst").read_text() == "2"


def test_a_log_keeps_the_lines_of_a_program_on_another_machine(lab: Lab) -> None:
    with lab.open() as job:
        job.launch(append, TASK)
        # No process here shows a descriptor that is on its way through a socket.
        near, far = socket.socketpair()
        with unobserved(), open("log", "a") as log:
            socket.send_fds(near, [b"."], [log.fileno()])
        lab.roll_back()
    with near, far, open(socket.recv_fds(far, 1, 1)[1][0], "w") as log:
        log.write("note")
    assert "note" in Path("log").read_text()


@pytest.mark.parametrize("stream", ["cout", "wcout"])
def test_an_audit_prints_nothing_through_the_streams_of_cpp(stream: str) -> None:
    Path("k.cpp").write_text(
        """#include <iostream>
    #include <stencil.h>
    extern "C" int step(stencil_task *task) {
      static volatile long work;
      work = task->iteration;
      return std::cout << work << std::endl ? STENCIL_OK : 1;
    }""".replace("cout", stream)
    )
    Path("model.py").write_text("""if True:
    import stencil
    kernels = stencil.build("k.cpp")
    with stencil.Job(reference=True) as job:
        u = job.grid((1,), (1,)).field("u")
        for _ in job.steps(4):
            job.launch(kernels.step, stencil.write(u))""")
    assert run("run", "--reference", "model.py")[0].split() == [*"0123"]
