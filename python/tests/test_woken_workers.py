"""A worker that was paused and replaced changes no file that a later attempt or the user sees."""

import os
import shutil
import signal
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any

import pytest
from support import Cluster, is_running, start, wait_for
from test_task_files import in_own_folder  # noqa: F401

import stencil
from stencil import write

# Each kernel's first run waits to be paused. Names that begin with `.stencil` are not watched.
KERNELS = r"""
#include <fcntl.h>
#include <spawn.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>
#include <stencil.h>
static int mark(const char *name) { return !close(open(name, O_CREAT | O_EXCL, 0600)); }
static void await(const char *name) { while (access(name, F_OK)) usleep(1000); }
static void be_paused(void) {
  FILE *pids = fopen(".stencil-pids", "w");
  fprintf(pids, "%d %d", getpid(), getppid());
  fclose(pids);
  await(".stencil-go");
}
static int put(const char *name, const char *digit) {
  int file = open(name, O_WRONLY | O_TRUNC);
  return write(file, digit, 1) != 1 || close(file) ? 1 : STENCIL_OK;
}
static int get(const char *name) {
  char digit = 0;
  int file = open(name, O_RDONLY);
  return read(file, &digit, 1) == 1 && !close(file) ? digit - '0' : -1;
}
int finish_changes(stencil_task *task) {
  if (!mark(".stencil-first"))
    return put("open", "1"), put("mapped", "1"), put("allowed", "1"), put("program", "1");
  int file = open("open", O_WRONLY | O_TRUNC), mapped = open("mapped", O_RDWR | O_TRUNC);
  char *map = ftruncate(mapped, 1) ? NULL : mmap(NULL, 1, PROT_WRITE, MAP_SHARED, mapped, 0);
  // The opening is allowed now, and made only by `posix_spawn`.
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, 1, "allowed", O_WRONLY | O_TRUNC, 0);
  FILE *program = popen("exec 3>program; : >.stencil-opened; read go; printf 9 >&3", "w");
  await(".stencil-opened");
  be_paused();
  *map = '9';
  if (write(file, "9", 1) != 1 || pclose(program)) return 1;
  pid_t child;
  char *arguments[] = {"true", NULL};
  if (!posix_spawnp(&child, "true", &actions, NULL, arguments, NULL)) waitpid(child, NULL, 0);
  return mark(".stencil-tried");
}
int read_twice(stencil_task *task) {
  if (mark(".stencil-first")) return be_paused(), put("sum", "9"), mark(".stencil-tried");
  int before = get("sum");
  mark(".stencil-replayed");
  await(".stencil-tried");
  *(double *)stencil_write(task, 0, STENCIL_F64, 1).data = 10 * before + get("sum");
  return STENCIL_OK;
}
int put_all(stencil_task *task) {
  return put("open", "2"), put("mapped", "2"), put("allowed", "2"), put("program", "2");
}
int finish_with_no_replay(stencil_task *task) {
  if (access(".stencil-first", F_OK)) return finish_changes(task);
  return mark(".stencil-replayed"), await(".stencil-fail"), 1;
}
int begin_changes(stencil_task *task) {
  if (!mark(".stencil-first")) return put("sum", "1");
  be_paused();
  put("sum", "9");
  return system("printf 9 >>sum; mv sum moved; mkdir made"), mark(".stencil-tried");
}
"""


class Machine:
    """The worker that runs a kernel first, and its node."""

    def __init__(self) -> None:
        self.pids: list[int] = []

    def pause(self) -> None:
        pids = Path(".stencil-pids")
        self.pids += map(int, wait_for(lambda: pids.exists() and pids.read_text().split()))
        for pid in self.pids:
            os.kill(pid, signal.SIGSTOP)

    def wake_worker(self) -> None:
        """The node stays paused, since it might end its worker before the task has tried."""
        Path(".stencil-go").touch()
        os.kill(self.pids[0], signal.SIGCONT)
        wait_for(Path(".stencil-tried").exists)


@pytest.fixture
def machine(own_cluster: Cluster) -> Iterator[Machine]:
    paused = Machine()
    with ThreadPoolExecutor() as pool:
        pool.submit(paused.pause)
        yield paused
    for pid in paused.pids:
        with suppress(ProcessLookupError):
            os.kill(pid, signal.SIGCONT)


@pytest.fixture(scope="module")
def kernels(tmp_path_factory: pytest.TempPathFactory) -> Any:
    source = tmp_path_factory.mktemp("native") / "woken.c"
    source.write_text(KERNELS)
    return stencil.build(source)


def test_changes_that_were_under_way_reach_nothing(
    own_cluster: Cluster, kernels: Any, machine: Machine
) -> None:
    names = "open", "mapped", "allowed", "program"
    for name in names:
        Path(name).write_text("0")
    with stencil.Job(cluster=own_cluster.folder, checkpoint_every=3600) as job:
        job.launch(kernels.finish_changes, write(u := job.grid((1,), (1,)).field("u")))
        u.fetch()
        machine.wake_worker()
    assert {name: Path(name).read_text() for name in names} == dict.fromkeys(names, "1")


@pytest.mark.parametrize("end", ["failed", "cancelled"])
def test_nor_do_they_reach_the_next_jobs_files_if_no_replay_follows(
    own_cluster: Cluster, kernels: Any, machine: Machine, end: str
) -> None:
    def end_the_job() -> None:
        wait_for(Path(".stencil-replayed").exists)
        if end == "cancelled":
            own_cluster.run("cancel", "first")
        Path(".stencil-fail").touch()

    def run(name: str, kernel: Any) -> None:
        with stencil.Job(name, cluster=own_cluster.folder, checkpoint_every=3600) as job:
            job.launch(kernel, write(job.grid((1,), (1,)).field("u")))

    names = "open", "mapped", "allowed", "program"
    for name in names:
        Path(name).write_text("0")
    with ThreadPoolExecutor() as pool, pytest.raises(stencil.Error):
        pool.submit(end_the_job)
        run("first", kernels.finish_with_no_replay)
    [event] = own_cluster.events("first", "failed")
    assert ("cancelled" in event["reason"]) == (end == "cancelled")
    run("next", kernels.put_all)
    machine.wake_worker()
    assert {name: Path(name).read_text() for name in names} == dict.fromkeys(names, "2")


def test_nor_those_of_a_job_under_a_new_log(
    own_cluster: Cluster, kernels: Any, machine: Machine
) -> None:
    names = "open", "mapped", "allowed", "program"
    for name in names:
        Path(name).write_text("0")
    Path("woken.c").write_text(KERNELS)
    Path("first.py").write_text("""import stencil
with stencil.Job() as job:
    job.launch(stencil.build("woken.c").finish_changes, job.grid((1,), (1,)).field("u"))
""")
    controllers = own_cluster.pids("controller")
    driver = start("run", "first.py", "--cluster", own_cluster.folder)
    wait_for(lambda: machine.pids)
    for pid in *controllers, driver.pid:
        os.kill(pid, signal.SIGKILL)
    wait_for(lambda: not any(map(is_running, controllers)))
    for folder in own_cluster.folder.glob("c[0-9]"):
        shutil.rmtree(folder)
    with start("up", "--start-afresh", "--cluster", own_cluster.folder) as up:
        try:
            with stencil.Job("next", cluster=own_cluster.folder) as job:
                job.launch(kernels.put_all, write(job.grid((1,), (1,)).field("u")))
        finally:
            # It waits for the paused machine.
            up.kill()
    machine.wake_worker()
    assert {name: Path(name).read_text() for name in names} == dict.fromkeys(names, "2")


def test_no_change_begins_although_the_replay_has_changed_nothing(
    own_cluster: Cluster, kernels: Any, machine: Machine
) -> None:
    def wake_during_the_replay() -> None:
        wait_for(Path(".stencil-replayed").exists)
        machine.wake_worker()

    Path("sum").write_text("1")
    with ThreadPoolExecutor() as pool, stencil.Job(cluster=own_cluster.folder) as job:
        woken = pool.submit(wake_during_the_replay)
        job.launch(kernels.read_twice, write(u := job.grid((1,), (1,)).field("u")))
        assert u.fetch().tolist() == [11]
        woken.result()
    assert Path("sum").read_text() == "1"


def test_no_change_begins_after_the_job_has_ended(
    own_cluster: Cluster, kernels: Any, machine: Machine
) -> None:
    Path("sum").write_text("0")
    with stencil.Job(cluster=own_cluster.folder, checkpoint_every=3600) as job:
        job.launch(kernels.begin_changes, write(u := job.grid((1,), (1,)).field("u")))
        u.fetch()
        [store] = {it.readlink() for it in own_cluster.folder.glob("*/undo/*")}
    wait_for(lambda: not store.exists())
    machine.wake_worker()
    assert [it for it in ("sum", "moved", "made", store) if os.path.exists(it)] == ["sum"]
    assert Path("sum").read_text() == "1"
