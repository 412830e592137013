"""Tasks that write files give plain Python's answer, also when they run again, or are refused."""

import ctypes.util
import functools
import glob
import os
import shutil
import signal
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import netCDF4
import numpy as np
import pytest
from support import Cluster, is_running, wait_for
from test_restart import abandon

import stencil
from stencil import TASK, write
from stencil._shipping import files

NATIVE = {
    "k.f90": """
integer(c_int) function in_fortran(task) bind(C)
  use stencil
  type(stencil_task) :: task
  integer :: last
  open(10, file="log", position="append")
  write(10, "(I1)") task%iteration
  backspace(10)
  read(10, *) last
  close(10)
  in_fortran = STENCIL_OK
end function
""",
    "k.c": """
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
#include <stencil.h>
int run_script(stencil_task *task) { return system("sh script") ? 1 : STENCIL_OK; }
int in_c(stencil_task *task) {
  FILE *file = fopen("log", "r+");
  if (!file || fgetc(file) != 'x' || fseek(file, 0, SEEK_END)) return 1;
  return fprintf(file, "%ld\\n", (long)task->iteration) < 0 || fclose(file) ? 1 : STENCIL_OK;
}
int count(stencil_task *task) {
  int calls = 0;
  FILE *file = fopen("count", "r");
  if (file && (fscanf(file, "%d", &calls) != 1 || fclose(file))) return 1;
  *(double *)stencil_write(task, 0, STENCIL_F64, 1).data += ++calls;
  file = fopen("draft", "w");
  fprintf(file, "%d", calls);
  return fclose(file) || rename("draft", "count") ? 1 : STENCIL_OK;
}
int count_twice(stencil_task *task) {
  static int calls;
  *(double *)stencil_write(task, 0, STENCIL_F64, 1).data += ++calls;
  return count(task);
}
int count_when_told(stencil_task *task) {
  FILE *first = fopen(".stencil-pids", "wx");
  if (!first) return count(task);
  fprintf(first, "%d %d", getpid(), getppid());
  fclose(first);
  while (access(".stencil-go", F_OK)) usleep(1000);
  FILE *file = fopen("count", "r+");
  if (file) fputs("9", file), fclose(file);
  return fclose(fopen(".stencil-tried", "w")) || !file ? 1 : STENCIL_OK;
}
""",
}
ALARMED = """
#include <signal.h>
#include <unistd.h>
static volatile int alarms;
static void on_alarm(int number) { access("a", F_OK), alarms++; }
int main(void) {
  signal(SIGALRM, on_alarm);
  for (int i = 0; i < 200; i++)
    for (ualarm(1 + i % 20, 0); alarms == i;) access("b", F_OK);
}
"""
STATIC_PROGRAM = """
#include <stdio.h>
int main(void) {
  int number;
  FILE *file = fopen("sum.txt", "r+");
  return fscanf(file, "%d", &number) != 1 || fseek(file, 0, 0) || !fprintf(file, "%d", number + 1);
}
"""


@pytest.fixture(autouse=True)
def in_own_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


@pytest.fixture(autouse=True)
def with_no_compiled_code(monkeypatch):
    """A driver that has any saves after each writer, which would leave nothing to replay."""
    files.listen()
    monkeypatch.setattr(files, "_has_unheard_code", False)
    monkeypatch.setattr(files, "_note_unheard_code", lambda: None)


@pytest.fixture(scope="module")
def native(tmp_path_factory):
    folder = tmp_path_factory.mktemp("native")
    for name, source in NATIVE.items():
        (folder / name).write_text(source)
    return stencil.build(*(folder / name for name in NATIVE))


@pytest.fixture(scope="module")
def harmed(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), machines=3, cores=1) as cluster:
        yield cluster


def lose_workers(cluster, job):
    def lose():
        before = len(cluster.events(name, "resumed"))
        for pid in cluster.pids("worker"):
            os.kill(pid, signal.SIGKILL)
        wait_for(lambda: len(cluster.events(name, "resumed")) > before)

    # The driver's own thread would save a checkpoint before it started a program.
    name = job.name
    with ThreadPoolExecutor() as pool:
        pool.submit(lose).result()


def copies_of(name, kind="undo"):
    pattern = f".stencil-{kind}-*/*/*/{name}"
    return {at / it for at in Path.cwd().parents for it in glob.glob(pattern, root_dir=at)}


def test_a_replay_starts_from_the_files_of_its_checkpoint(harmed, native):
    subprocess.run(
        ["cc", "-static", "-xc", "-", "-oadd"], input=STATIC_PROGRAM.encode(), check=True
    )
    Path("sum.txt").write_text("0")
    with netCDF4.Dataset("sum.nc", "w") as dataset:
        dataset.createVariable("sum", "f8")[...] = 0

    def update(u, task):
        with netCDF4.Dataset("sum.nc", "r+") as dataset:
            dataset["sum"][...] += 1
        stencil.uses("sum.txt")
        subprocess.run("./add", check=True)
        os.mkdir("next")
        Path("next/step").write_text(str(task.iteration))
        os.renames("next", f"steps/{task.iteration}")
        u += len(os.listdir("steps"))

    others = copies_of("sum.nc")
    with stencil.Job(cluster=harmed.folder, checkpoint_every=3600) as job:
        u = job.grid((1,), (1,)).field("u")
        for step in job.steps(4):
            job.launch(update, write(u), TASK)
            job.launch(native.count, write(u))
            if step in (1, 2):
                float(u.sum())
                lose_workers(harmed, job)
        assert u.fetch().tolist() == [20]
        copies = copies_of("sum.nc") - others
        assert copies
    with netCDF4.Dataset("sum.nc") as dataset:
        assert dataset["sum"][...] == 4
    assert [Path(it).read_text() for it in ("sum.txt", "count", "steps/1/step")] == [*"441"]
    wait_for(lambda: not any(it.exists() for it in copies))


def test_a_replay_has_the_folders_and_links_of_its_checkpoint(harmed):
    os.system("mkdir 1 2 work; echo 1 >1/rate; echo 20 >2/rate; ln -s 1 current")

    def advance(u):
        Path("work/rate").write_text(Path("current/rate").read_text())
        u += float(Path("work/rate").read_text())
        os.system("rm -r work; ln -sfn 2 current")

    with stencil.Job(cluster=harmed.folder, checkpoint_every=3600) as job:
        job.launch(advance, write(u := job.grid((1,), (1,)).field("u")))
        lose_workers(harmed, job)
        assert u.fetch().tolist() == [1]


def test_a_rollback_spares_a_linked_file_and_keeps_permissions(harmed):
    os.system("echo 1 >rate; echo 20 >other; mkdir -m 700 own; echo >own/a; chmod 666 own/a")

    def advance(u):
        u += int(Path("rate").read_text()) + sum(os.stat(it).st_mode for it in ("own", "own/a"))
        os.system("rm -r own; ln -f other rate")

    with stencil.Job(cluster=harmed.folder, checkpoint_every=3600) as job:
        job.launch(advance, write(u := job.grid((1,), (1,)).field("u")))
        lose_workers(harmed, job)
        assert u.fetch().tolist() == [1 + 0o40700 + 0o100666]
    assert Path("other").read_text() == "20\n"


def test_a_rollback_keeps_what_someone_else_has_written(harmed):
    def count():
        Path("sum").write_text(str(int(Path("sum").read_text()) + 1))

    Path("sum").write_text("0")
    editor = subprocess.Popen(["sh", "-c", "read text; echo $text >sum"], stdin=subprocess.PIPE)
    with stencil.Job(cluster=harmed.folder, checkpoint_every=3600) as job:
        u = job.grid((1,), (1,)).field("u")
        job.launch(count)
        editor.communicate(os.getcwdb())
        lose_workers(harmed, job)
        u.fetch()
    assert Path("sum").read_text() == "1"
    [kept] = [it for it in copies_of("sum", "kept") if it.read_text().strip() == os.getcwd()]
    shutil.rmtree(kept.parents[2])


def test_a_job_that_is_cancelled_in_a_replay_loses_no_file_and_leaves_no_copies(harmed):
    os.system("mkdir in done; echo 1 >in/only")

    def look():
        os.listdir("done")
        if os.path.exists(".stencil-slow"):
            Path(".stencil-reached").touch()
            time.sleep(60)

    others = copies_of("only")
    with ThreadPoolExecutor() as pool:
        job = stencil.Job(cluster=harmed.folder, checkpoint_every=3600)
        job.graph(1)
        job.launch(look)
        job.launch(lambda: os.rename("in/only", "done/only"))
        Path(".stencil-slow").touch()
        copies = pool.submit(copies_of, "only").result() - others
        assert copies
        lose_workers(harmed, job)
        wait_for(Path(".stencil-reached").exists)
        pool.submit(harmed.run, "cancel", job.name).result()
        abandon(job)
    wait_for(lambda: not any(it.parents[2].exists() for it in copies))
    assert [it.read_text() for it in Path().glob("*/only")] == ["1\n"]


def test_the_driver_may_point_a_link_at_another_folder(harmed):
    os.system("mkdir 1 2; echo 1 >1/rate; echo 20 >2/rate; ln -s 1 current")

    def add(u):
        u += float(Path("current/rate").read_text())

    with stencil.Job(cluster=harmed.folder, checkpoint_every=3600) as job:
        job.launch(add, write(u := job.grid((1,), (1,)).field("u")))
        os.remove("current")
        os.symlink("2", "current")
        lose_workers(harmed, job)
        job.launch(add, write(u))
        assert u.fetch().tolist() == [21]


@pytest.mark.parametrize("language", ["c", "python"])
def test_a_program_does_not_outlive_its_worker(harmed, native, language):
    """It would change files beside the replay of its task."""

    def run_script(u):
        subprocess.run(["sh", "script"], check=True)

    def lose_workers_in_the_task():
        wait_for(Path(".stencil-pid").exists)
        lose_workers(harmed, job)
        return is_running(int(Path(".stencil-pid").read_text()))

    Path("script").write_text("test -e .stencil-pid || { echo $$ >.stencil-pid; exec sleep 60; }")
    with ThreadPoolExecutor() as pool, stencil.Job(cluster=harmed.folder) as job:
        has_survived = pool.submit(lose_workers_in_the_task)
        u = job.grid((1,), (1,)).field("u")
        job.launch(native.run_script if language == "c" else run_script, u)
        job.wait()
        assert not has_survived.result()


def test_a_host_changes_no_file_once_its_worker_is_dead(harmed):
    def add(u, step):
        if not os.path.exists(mark := f".stencil-killed-{step}"):
            Path(mark).touch()
            os.kill(worker := os.getppid(), signal.SIGKILL)
            while os.getppid() == worker:
                pass
        Path(str(step)).touch(exist_ok=False)

    for step in range(3):
        with stencil.Job(cluster=harmed.folder, workers=1) as job:
            job.launch(add, job.grid((1,), (1,)).field("u"), step)
        assert Path(str(step)).exists()


def test_a_worker_that_wakes_after_it_was_replaced_begins_no_change(own_cluster, native):
    def pause():
        pids = Path(".stencil-pids")
        paused.extend(map(int, wait_for(lambda: pids.exists() and pids.read_text().split())))
        for pid in paused:
            os.kill(pid, signal.SIGSTOP)

    paused = []
    with stencil.Job(cluster=own_cluster.folder, checkpoint_every=3600) as job:
        u = job.grid((1,), (1,)).field("u")
        try:
            with ThreadPoolExecutor() as pool:
                pool.submit(pause)
                job.launch(native.count_when_told, write(u))
                assert u.fetch().tolist() == [1]
            Path(".stencil-go").touch()
            # The node wakes last, since it might end its worker before the task has tried.
            os.kill(paused[0], signal.SIGCONT)
            wait_for(Path(".stencil-tried").exists)
        finally:
            for pid in paused:
                os.kill(pid, signal.SIGCONT)
        assert Path("count").read_text() == "1"
        job.launch(native.count, write(u))
        assert u.fetch().tolist() == [3]


def test_a_static_program_must_be_declared():
    subprocess.run(
        ["cc", "-static", "-xc", "-", "-oadd"], input=STATIC_PROGRAM.encode(), check=True
    )
    Path("sum.txt").write_text("0")
    refusal = pytest.raises(stencil.JobFailed, match=r"starts `\./add`.*`stencil\.uses\(paths\)`")
    with refusal, stencil.Job(reference=True) as job:
        job.graph(1)
        job.launch(lambda: os.system("env -i ./add") or None)


def test_a_native_kernel_that_opens_nothing_works_in_the_drivers_folder(job):
    source = """#include <stdio.h>
    #include <stencil.h>
    int k() { return rename("a", "b") ? 1 : STENCIL_OK; }"""
    for name in "k.c", "a":
        Path(name).write_text(source)
    job.launch(stencil.build("k.c").k, job.grid((1,), (1,)).field("u"))
    assert Path("b").exists()


def solve(name, is_removed, u, task):
    path = Path(name.format(task.partition))
    path.write_text(str(task.partition))
    u += float(subprocess.getoutput(f"cat {path} 2>/dev/null") or 0)
    if is_removed:
        path.unlink(missing_ok=True)


@pytest.mark.parametrize("is_removed", [False, True])
def test_tiles_need_work_files_of_their_own(venue, is_removed):
    def run(name):
        with stencil.Job(**venue) as job:
            u = job.grid((3,), (3,)).field("u")
            job.launch(functools.partial(solve, name, is_removed), write(u), TASK)
            return u.fetch().tolist()

    with pytest.raises(stencil.Error, match=r"in\.txt.*put the partition in the file's name"):
        run("in.txt")
    assert run("in_{}.txt") == [0, 1, 2]


def test_tiles_may_share_folders_logs_and_the_systems_files(job):
    def dump(task):
        if not os.path.isdir("out"):
            os.makedirs("out", exist_ok=True)
        np.save(f"out/{task.partition}", task.partition)
        with tempfile.TemporaryDirectory() as folder, open("log", "a") as log:
            Path(folder, "work").write_text("")
            print(ctypes.util.find_library("m"), file=log)
        Path("absent").unlink(missing_ok=True)
        with suppress(FileNotFoundError):
            Path("absent/optional").write_text("")

    job.graph(4)
    job.launch(dump, TASK)
    job.wait()
    assert [np.load(f"out/{it}.npy") for it in range(4)] == [0, 1, 2, 3]


def test_parts_of_automatic_tiles_write_no_files():
    def run(tiles):
        with stencil.Job(reference=True) as job:
            u = job.grid((64, 64), tiles).field("u")
            job.launch(lambda u, task: np.save(f"tile_{task.partition}", u), u, TASK)

    with pytest.raises(stencil.JobFailed, match="give the grid fixed tiles"):
        run("auto")
    run((2, 1))
    assert np.load("tile_1.npy").shape == (32, 64)


@pytest.mark.parametrize("kernel", ["in_c", "in_fortran"])
def test_an_audit_does_not_change_a_large_file(native, kernel):
    Path("log").write_text("x" * (17 << 20) + "\n")
    with stencil.Job(reference=True) as job:
        u = job.grid((4,), (1,)).field("u")
        for _ in job.steps(5):
            job.launch(getattr(native, kernel), u)
    assert Path("log").read_text().split()[1:] == [*"01234"]
    os.remove("log")


def test_an_audit_finds_state_in_a_kernel_that_updates_a_file(native):
    with (
        pytest.raises(stencil.JobFailed, match="depends on state"),
        stencil.Job(reference=True) as job,
    ):
        job.launch(native.count_twice, write(job.grid((1,), (1,)).field("u")))


@pytest.mark.parametrize(
    ("target", "name"), [("$PWD/in/log", "link"), ("in/log", "link"), ("$PWD/in", "link/log")]
)
def test_an_audit_changes_no_file_through_a_link_that_the_task_makes(native, target, name):
    os.system("mkdir in; echo 0 >in/log")
    Path("script").write_text(f"ln -s {target} link && echo 1 >>{name} && rm link")
    with stencil.Job(reference=True) as job:
        job.launch(native.run_script, job.grid((1,), (1,)).field("u"))
    assert Path("in/log").read_text().split() == [*"01"]


@pytest.mark.parametrize("option", ["-O", "-fsanitize=address"])
def test_a_program_may_use_files_in_a_signal_handler_and_have_a_sanitizer(option):
    subprocess.run(["cc", option, "-xc", "-", "-oalarmed"], input=ALARMED.encode(), check=True)
    with stencil.Job(reference=True) as job:
        job.graph(1)
        assert float(job.launch(lambda: os.system("timeout -s9 20 ./alarmed"), reduce="max")) == 0
