"""A rollback undoes all that tasks have done to files and nothing else, or else the job stops."""

import functools
import mmap
import os
import shutil
import signal
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest
from support import Cluster, run, wait_for
from test_task_files import harmed, in_own_folder, lose_workers, with_no_compiled_code  # noqa: F401
from test_woken_workers import Machine, machine  # noqa: F401

import stencil
from stencil import TASK, write
from stencil._shipping.files import unobserved

NATIVE = {
    "k.f90": """
integer(c_int) function rewinds(task) bind(C)
  use stencil
  type(stencil_task) :: task
  open(10, file="rewinds", position="append")
  if (mod(task%iteration, 3) == 0) rewind(10)
  write(10, "(I1)") task%iteration
  close(10)
  open(10, file="stream", position="append", access="stream", form="formatted")
  write(10, "(I1)", pos=1) task%iteration
  close(10)
  rewinds = STENCIL_OK
end function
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


def known_issue(reason: str) -> pytest.MarkDecorator:
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


class Lab:
    """Opens jobs that save only when they must, and harms them."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster

    def open(self, **options: Any) -> stencil.Job:
        self._earlier = self._stores()
        self.job = stencil.Job(cluster=self._cluster.folder, checkpoint_every=3600, **options)
        self.u = self.job.grid((1,), (1,)).field("u")
        return self.job

    def roll_back(self) -> None:
        lose_workers(self._cluster, self.job)

    @unobserved()
    def _stores(self) -> set[Path]:
        return {it.resolve() for it in self._cluster.folder.glob("**/undo/*")}

    def store(self) -> Path:
        [store] = self._stores() - self._earlier
        return store


@pytest.fixture
def lab(harmed: Cluster) -> Lab:  # noqa: F811
    return Lab(harmed)


@pytest.fixture(scope="module")
def native(tmp_path_factory: pytest.TempPathFactory) -> Any:
    folder = tmp_path_factory.mktemp("native")
    for name, source in NATIVE.items():
        (folder / name).write_text(source)
    return stencil.build(*(folder / name for name in NATIVE))


def count(u: Any) -> None:
    u += (number := int(Path("count").read_text()) + 1)
    Path("count").write_text(str(number))


def append(task: Any) -> None:
    with open("log", "a") as log:
        print(task.iteration, file=log)


def test_a_fortran_file_may_be_opened_to_append_and_then_rewound(job: Any, native: Any) -> None:
    u = job.grid((1,), (1,)).field("u")
    for _ in job.steps(6):
        job.launch(native.rewinds, u)
    assert [Path(it).read_text().split() for it in ("rewinds", "stream")] == [[*"345"], ["5"]]


def test_a_draft_goes_although_the_replay_uses_no_file(lab: Lab) -> None:
    def draft() -> None:
        if not os.path.exists(".stencil-lost"):
            os.close(tempfile.mkstemp(dir=tempfile.mkdtemp(dir="."))[0])

    with lab.open() as job:
        job.launch(draft)
        Path(".stencil-lost").touch()
        lab.roll_back()
    assert os.listdir() == [".stencil-lost"]


def test_modes_and_times_are_put_back(lab: Lab) -> None:
    def adjust(u: Any) -> None:
        u += sum(os.stat(it).st_mode & 0o777 for it in "ab") + os.stat("c").st_mtime
        os.chmod("a", 0o700)
        with open("b") as file:
            os.fchmod(file.fileno(), 0o700)
        os.utime("c", (7, 7))

    os.system("touch -d @5 a b c; chmod 600 a b")
    with lab.open() as job:
        job.launch(adjust, write(lab.u))
        lab.roll_back()
        assert lab.u.fetch().tolist() == [2 * 0o600 + 5]


def test_a_file_that_is_added_to_and_then_rewritten_is_put_back(lab: Lab) -> None:
    def note(u: Any, task: Any) -> None:
        append(task)
        u += len(lines := Path("log").read_text().split())
        Path("log").write_text(" ".join(lines) + " ")

    with lab.open() as job:
        for step in job.steps(4):
            job.launch(note, write(lab.u), TASK)
            if step == 0:
                job.wait()
        lab.roll_back()
        assert lab.u.fetch().tolist() == [10]


@pytest.mark.parametrize("how", ["reopened", "kept", "buffered", "unbuffered", "in_fortran"])
def test_a_log_ends_as_in_a_serial_run(lab: Lab, native: Any, how: str) -> None:
    log = functools.cache(lambda: open("log", "a"))  # noqa: SIM115
    in_python = {"reopened": append, "kept": lambda task: print(task.iteration, file=log())}
    with lab.open() as job:
        launch = (in_python[how], TASK) if how in in_python else (getattr(native, how), lab.u)
        for step in job.steps(6):
            job.launch(*launch)
            if step == 2:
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


@pytest.mark.parametrize("reader", ["kernel", "script"])
def test_another_programs_line_stays_and_the_job_may_not_read_the_rest(
    lab: Lab, reader: str
) -> None:
    def read() -> None:
        Path("log").read_text()

    program = subprocess.Popen(["sh", "-c", "read it; echo $it >>log"], stdin=subprocess.PIPE)
    with (
        pytest.raises(stencil.Error, match=f"{reader}.*log`.* some lines twice"),
        lab.open() as job,
    ):
        job.launch(append, TASK)
        program.communicate(b"note")
        lab.roll_back()
        job.launch(append, TASK)
        job.launch(read) if reader == "kernel" else read()
    assert Path("log").read_text().split() == ["0", "note", "0", "0"]


def test_so_does_a_line_that_it_adds_in_the_midst_of_a_task(lab: Lab) -> None:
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
    assert Path("log").read_text().split() == ["1", "note", "2", "1", "2"]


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
        pytest.param("is_late_with_mapping", marks=known_issue("Late write after a cancelled job")),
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


def rot(store: Path) -> None:
    [copy] = store.glob("*/*/count")
    copy.write_bytes(b"7" + copy.read_bytes()[1:])


def delete_copy(store: Path) -> None:
    [copy] = store.glob("*/*/count")
    copy.unlink()


@pytest.mark.parametrize("harm", [rot, delete_copy, shutil.rmtree])
def test_a_job_stops_if_its_copies_are_lost(lab: Lab, harm: Callable[[Path], None]) -> None:
    Path("count").write_text("0")
    why = "count`.* is damaged" if harm is rot else "count`, which is not as tasks had left it"
    with pytest.raises(stencil.JobFailed, match=why), lab.open() as job:
        for step in job.steps(4):
            job.launch(count, write(lab.u))
            if step == 1:
                job.wait()
        with unobserved():
            harm(lab.store())
        lab.roll_back()


def test_so_it_does_if_the_notes_of_a_log_are(lab: Lab) -> None:
    with pytest.raises(stencil.JobFailed, match="log`, which is not as"), lab.open() as job:
        job.launch(append, TASK)
        with unobserved():
            shutil.rmtree(lab.store())
        lab.roll_back()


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


COUNTS = """
import os, sys, stencil
from pathlib import Path
path, last = Path(sys.argv[1]), int(sys.argv[2])
def count(u, task):
    u += (number := int(path.read_text()) + 1)
    path.write_text(str(number))
    if task.iteration == 2 and os.path.exists(".stencil-kill"):
        os.remove(".stencil-kill")
        os.kill(os.getppid(), 9)
with stencil.Job("counts", checkpoint_every=3600) as job:
    u = job.grid((1,), (1,)).field("u")
    for step in job.steps(6):
        job.launch(count, stencil.write(u), stencil.TASK)
        if step == last:
            job.wait()
            os.kill(os.getpid(), 9)
    print(u.fetch()[0])
"""


def test_a_hidden_folder_of_the_home_folder_is_put_back(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("HOME", os.path.abspath("home"))
    (path := Path.home() / ".model/count").parent.mkdir(parents=True)
    path.write_text("0")
    Path("model.py").write_text(COUNTS)
    Path(".stencil-kill").touch()
    with Cluster(Path("cluster").absolute(), machines=3, cores=1) as cluster:
        assert cluster.run("run", "model.py", "--", path, -1)[0] == "21.0\n"


@pytest.mark.parametrize(
    "folder",
    [
        "site-packages",
        "lib/python3.99/site-packages/model",
        pytest.param("__pycache__", marks=known_issue("Files in caches and packages")),
    ],
)
def test_so_is_a_file_among_packages(lab: Lab, folder: str) -> None:
    def add() -> None:
        if not os.path.exists(out):
            os.mkdir(out)
        with open(f"{out}/log", "a") as log:
            log.write("line")

    os.makedirs(folder)
    out = os.path.abspath(f"{folder}/out")
    with lab.open() as job:
        job.launch(add)
        lab.roll_back()
    assert Path(out, "log").read_text() == "line"


def test_a_log_is_cut_if_its_task_was_stopped_in_a_second_opening(lab: Lab) -> None:
    def add() -> None:
        with open("log", "a") as log:
            log.write("line ")
        with open("log", "a") as log:
            print("begin ", end="", file=log, flush=True)
            if not os.path.exists(".stencil-stopped"):
                Path(".stencil-stopped").touch()
                for pid in workers - {os.getppid()}:
                    os.kill(pid, signal.SIGKILL)
                time.sleep(240)
            log.write("end")

    with lab.open() as job:
        lab.u.fetch()
        workers = {*lab._cluster.pids("worker")}
        job.launch(add)
    assert Path("log").read_text() == "line begin end"


def test_a_folder_that_tasks_list_may_grow_before_a_rollback(lab: Lab) -> None:
    def count_names(u: Any) -> None:
        u += len(os.listdir("out"))

    with lab.open() as job:
        job.launch(lambda: os.mkdir("out"))
        job.launch(count_names, write(lab.u))
        job.launch(lambda: Path("out/first").touch())
        job.wait()
        job.launch(count_names, write(lab.u))
        lab.roll_back()
        assert lab.u.fetch().tolist() == [1]


@pytest.mark.parametrize("is_renamed", [False, True])
def test_a_link_that_leads_nowhere_is_put_back(lab: Lab, is_renamed: bool) -> None:
    def rotate(u: Any) -> None:
        u += len(os.readlink("latest"))
        os.rename("latest", "previous") if is_renamed else os.remove("latest")

    os.symlink("gone", "latest")
    with lab.open() as job:
        job.launch(rotate, write(lab.u))
        lab.roll_back()
        assert lab.u.fetch().tolist() == [4]
    assert (os.path.islink("latest"), os.path.islink("previous")) == (False, is_renamed)


def test_so_is_a_file_in_memory_that_a_task_has_mapped(lab: Lab) -> None:
    def add() -> None:
        with open(path, "r+b") as file, mmap.mmap(file.fileno(), 1) as mapping:
            mapping[0] += 1

    def look() -> None:
        time.sleep(0.05)
        Path(path).read_bytes()

    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        Path(path := f"{folder}/count").write_bytes(b"\0")
        with lab.open() as job:
            # A hash is remembered once its file has been seen twice, a tick of the clock apart.
            job.launch(look)
            job.launch(look)
            job.launch(add)
            lab.roll_back()
        assert Path(path).read_bytes() == b"\1"


@known_issue("Log that is held open")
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


@pytest.mark.parametrize("has_finished", [False, True])
def test_a_cluster_that_is_put_back_from_a_copy_repeats_no_update(has_finished: bool) -> None:
    def drive(last: int, code: int) -> tuple[str, str]:
        with cluster:
            return run("run", "--cluster", "lab", "model.py", "--", "count", last, code=code)

    def delete_copies() -> None:
        for link in Path("lab").glob("*/undo/*"):
            shutil.rmtree(link.resolve(), ignore_errors=True)

    cluster = Cluster(Path("lab").absolute(), machines=3, cores=1)
    Path("count").write_text("0")
    Path("model.py").write_text(COUNTS)
    drive(1, -signal.SIGKILL)
    subprocess.run(["cp", "-a", "lab", "copy"], check=True)
    drive(*((-1, 0) if has_finished else (3, -signal.SIGKILL)))
    if has_finished:
        # A node does so soon after the job's end, unless it is stopped first.
        delete_copies()
    shutil.rmtree("lab")
    os.rename("copy", "lab")
    if has_finished:
        assert "count`" in drive(-1, 1)[1]
        delete_copies()
        Path("count").write_text("2")
        with cluster:
            cluster.run("retry", "counts")
    assert drive(-1, 0)[0] == "21.0\n"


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
