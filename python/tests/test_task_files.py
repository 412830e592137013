"""Tasks that write files give plain Python's answer, also when they run again, or are refused."""

import ctypes.util
import functools
import os
import shutil
import signal
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest
from support import Cluster, is_running, wait_for

import stencil
from stencil import TASK, write

NATIVE = {
    "k.c": """
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
#include <stencil.h>
int run_script(stencil_task *task) { return system("sh script") ? 1 : STENCIL_OK; }
int count(stencil_task *task) {
  int calls = 0;
  char name[32];
  sprintf(name, "count%ld", (long)task->iteration - 1);
  FILE *file = fopen(name, "r");
  if (file && (fscanf(file, "%d", &calls) != 1 || fclose(file))) return 1;
  *(double *)stencil_write(task, 0, STENCIL_F64, 1).data += ++calls;
  file = fopen("draft", "w");
  fprintf(file, "%d", calls);
  sprintf(name, "count%ld", (long)task->iteration);
  return fclose(file) || rename("draft", name) ? 1 : STENCIL_OK;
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
  FILE *file = fopen("count0", "w");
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

    # The driver's own thread would wait for its tasks before it started a program.
    name = job.name
    with ThreadPoolExecutor() as pool:
        pool.submit(lose).result()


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
        assert Path("count0").read_text() == "1"
        job.end_iteration()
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


def test_it_may_write_only_in_a_folder_of_the_tasks_own(venue):
    def in_place():
        stencil.uses("sum.txt")
        subprocess.run("./add", check=True)

    def in_own_folder():
        with tempfile.TemporaryDirectory() as folder:
            stencil.uses(shutil.copy("sum.txt", folder))
            subprocess.run(os.path.abspath("add"), cwd=folder, check=True)
            shutil.copy(f"{folder}/sum.txt", "next.txt")

    def run(kernel):
        with stencil.Job(**venue) as job:
            job.graph(1)
            job.launch(kernel)

    subprocess.run(
        ["cc", "-static", "-xc", "-", "-oadd"], input=STATIC_PROGRAM.encode(), check=True
    )
    Path("sum.txt").write_text("0")
    with pytest.raises(stencil.JobFailed, match="TemporaryDirectory"):
        run(in_place)
    run(in_own_folder)
    assert [Path(it).read_text() for it in ("sum.txt", "next.txt")] == ["0", "1"]


def test_a_native_kernel_that_opens_nothing_works_in_the_drivers_folder(job):
    source = """#include <sys/stat.h>
    #include <stencil.h>
    int k() { return mkdir("b", 0700) ? 1 : STENCIL_OK; }"""
    Path("k.c").write_text(source)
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


def test_an_audit_finds_state_in_a_kernel_that_writes_a_file(native):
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
