"""A restored rank is the process that was saved."""

import os
import signal

import pytest
from leaks import logged
from mpi_lab import build, build_loop, running
from support import PATIENCE_S, Cluster, children, is_running, wait_for


def assert_counts_from_zero(text):
    steps = text.split()
    assert steps and steps == [str(it) for it in range(len(steps))]


INQUIRES = """
use mpi
integer :: e, u, step = 0
logical :: is_open, sees, ends = .false.
call MPI_Init(e)
do while (.not. ends)
  inquire (file='history', opened=is_open, number=u)
  if (.not. is_open) open (newunit=u, file='history')
  write (u, *) step
  flush (u)
  step = step + 1
  inquire (file='end', exist=sees)
  call MPI_Sendrecv(sees, 1, MPI_LOGICAL, 0, 0, ends, 1, MPI_LOGICAL, 0, 0, &
                    MPI_COMM_WORLD, MPI_STATUS_IGNORE, e)
end do
call MPI_Finalize(e)
end
"""


def test_fortran_knows_its_open_file_once_that_is_a_copy(own_cluster, tmp_path):
    build(tmp_path, INQUIRES, "model.f90")
    with running(own_cluster, tmp_path, ranks=1) as job:
        export = job.export()
        job.save()
        job.cancel()
    with running(own_cluster, tmp_path, "--resume-from", export, ranks=1) as job:
        job.roll_back()
        job.end()
    assert_counts_from_zero(job.text("history"))


CONSTRUCTOR = """
__attribute__((constructor)) void begin() {
    write(open("starts", O_WRONLY | O_APPEND | O_CREAT, 0644), "+", 1);
}"""


def test_constructors_run_once(own_cluster, tmp_path):
    build_loop(tmp_path, CONSTRUCTOR)
    with running(own_cluster, tmp_path) as job:
        job.roll_back()
        job.end()
    assert job.text("starts") == "++"


HOLDINGS = {
    "redirected output": "dup2(file, 1), close(file), file = 1",
    "descriptor 905": "dup2(file, 905), close(file), file = 905",
    "all others closed": "for (int fd = file + 1; fd < 1024; fd++) close(fd)",
    "files of /proc": 'open("/proc/self/statm", 0), open("/proc/thread-self/stat", 0)',
}


@pytest.mark.parametrize("holding", HOLDINGS)
def test_descriptors_survive_two_rollbacks(own_cluster, tmp_path, holding):
    opens = 'int file = open(me ? "log.1" : "log.0", O_WRONLY | O_APPEND | O_CREAT, 0644);'
    build_loop(tmp_path, before=opens + HOLDINGS[holding], each='dprintf(file, "%d ", step)')
    with running(own_cluster, tmp_path) as job:
        job.roll_back()
        export = job.export()
        job.save()
        job.cancel()
    with running(own_cluster, tmp_path, "--resume-from", export) as job:
        job.save()
        written = job.text("log.0")
        job.save()
        job.end()
    assert job.text("log.0") == job.text("log.1") != written
    assert_counts_from_zero(job.text("log.0"))


SHARES = """
int file = open("work", O_RDWR | O_CREAT, 0644), found = -1;
MPI_Barrier(MPI_COMM_WORLD);
if (!me) unlink("work")"""
PASSES = """
if (me == step % 2) pwrite(file, &step, 4, 0);
MPI_Barrier(MPI_COMM_WORLD);
if (pread(file, &found, 4, 0) != 4 || found != step) MPI_Abort(MPI_COMM_WORLD, 5)"""


def test_a_removed_file_stays_shared_through_a_move_and_a_rollback(own_cluster, tmp_path):
    build_loop(tmp_path, before=SHARES, each=PASSES)
    with running(own_cluster, tmp_path, ranks=3) as job:
        for _ in range(2):
            job.save()
            with job.awaiting("patched"):
                own_cluster.run("move", "job", "--count", 1)
            job.roll_back()
        job.end()


@pytest.mark.parametrize("link", ["file", "folder"])
def test_a_replay_fails_if_the_way_to_an_input_has_changed(own_cluster, tmp_path, link):
    for year in "1990", "1991":
        (tmp_path / year).mkdir()
        (tmp_path / year / "wind").write_text(year)
    path, target = ("now/wind", "{}") if link == "folder" else ("now", "{}/wind")
    (tmp_path / "now").symlink_to(target.format(1990))
    # The first iteration never ends, so no checkpoint can come after the read.
    build_loop(tmp_path, before=f'close(open("{path}", 0)), mkdir("read", 0777), pause()')
    with running(own_cluster, tmp_path, ranks=1) as job:
        wait_for((tmp_path / "read").exists)
        (tmp_path / "now").unlink(missing_ok=True)
        (tmp_path / "now").symlink_to(target.format(1991))
        os.kill(wait_for(job.ranks)[0], signal.SIGKILL)
        assert job.driver.wait(PATIENCE_S) == 1
    assert "/now` has changed" in job.text("errors")


def test_a_replay_may_find_an_input_that_was_awaited(own_cluster, tmp_path):
    build_loop(tmp_path, before='mkdir(open("now", 0) < 0 ? "missed" : "found", 0777), pause()')
    with running(own_cluster, tmp_path, ranks=1) as job:
        wait_for((tmp_path / "missed").exists)
        (tmp_path / "now").touch()
        os.kill(wait_for(job.ranks)[0], signal.SIGKILL)
        wait_for(lambda: (tmp_path / "found").exists() or job.driver.poll() is not None)
        assert job.driver.poll() is None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Input that appears")
def test_but_not_one_that_the_model_went_on_without(own_cluster, tmp_path):
    looks = 'mkdir(open("now", 0) < 0 ? "missed" : "found", 0777)'
    build_loop(tmp_path, before=f'{looks}, access("now", F_OK) || mkdir("replayed", 0777), pause()')
    with running(own_cluster, tmp_path, ranks=1) as job:
        wait_for((tmp_path / "missed").exists)
        (tmp_path / "now").touch()
        os.kill(wait_for(job.ranks)[0], signal.SIGKILL)
        wait_for(lambda: (tmp_path / "replayed").exists() or job.driver.poll() is not None)
    assert not (tmp_path / "found").exists()


def test_no_unread_variable_reaches_an_export_or_the_log(tmp_path, monkeypatch):
    shown = 'held, getenv("EARLY"), getenv("LATE"), getenv("GIVEN"), !getenv("DROPPED")'
    before, after = 'char *held = getenv("EARLY")', f'if (me) printf("%s %s %s %s %d", {shown})'
    build_loop(tmp_path, before=before, after=after)
    for name, value in {"EARLY": "first", "LATE": "dummy-1", "DROPPED": "dummy-2"}.items():
        monkeypatch.setenv(name, value)
    with Cluster(tmp_path / "first", machines=3, cores=1) as cluster:
        monkeypatch.delenv("DROPPED")
        for name in "EARLY", "LATE":
            monkeypatch.setenv(name, "second")
        with running(cluster, tmp_path, "-x", "GIVEN=dummy-3") as job:
            export = job.export()
            job.cancel()
    stored = [it for it in (*export.rglob("*"), *cluster.folder.rglob("*")) if it.is_file()]
    assert not [it for it in stored if b"dummy-" in it.read_bytes()]
    assert not logged(cluster.folder, known=bytes(export.parent)).count(b"dummy-")
    with (
        Cluster(tmp_path / "second", machines=1, cores=1) as cluster,
        running(cluster, tmp_path, "--resume-from", export) as job,
    ):
        assert job.end() == "first first second dummy-3 1"


def test_a_woken_rank_of_a_cancelled_job_leaves_the_next_jobs_files(own_cluster, tmp_path):
    waits = """
    if (!mkdir("first", 0777)) while (access("go", F_OK)) usleep(1000);
    int file = creat("result", 0666);
    write(file, access("go", F_OK) ? "new" : "old", 3), close(file);
    if (!access("go", F_OK)) _exit(1)"""
    build_loop(tmp_path, before=waits)
    with running(own_cluster, tmp_path, "--use-workers", 1, ranks=1) as job:
        wait_for((tmp_path / "first").exists)
        [rank] = job.ranks()
        [worker] = (it for it in own_cluster.pids("worker") if rank in children(it))
        [node] = (it for it in own_cluster.pids("node") if worker in children(it))
        try:
            for pid in node, worker, rank:
                os.kill(pid, signal.SIGSTOP)
            own_cluster.run("cancel", "job")
            (tmp_path / "end").touch()
            own_cluster.run("mpirun", "--name", "next", "-n", 1, "./model", cwd=tmp_path)
            (tmp_path / "go").touch()
            os.kill(rank, signal.SIGCONT)
            wait_for(lambda: not is_running(rank))
        finally:
            for pid in node, worker:
                os.kill(pid, signal.SIGCONT)
    assert job.text("result") == "new"
