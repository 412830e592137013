"""Unchanged MPI programs give the same files and output whatever happens to their cluster."""

import os
import re
import shutil
import signal
import sys
import time
from contextlib import suppress
from subprocess import DEVNULL, TimeoutExpired

import pytest
from support import HERE, Cluster, children, finish, is_running, run, start, wait_for

OCEAN_STEPS, MODEL_STEPS = 400, 4000
OFTEN = "--checkpoint-every", 0.2
NEVER = "--checkpoint-every", 10000, "--work-lost-max", "none"


class HeldJob:
    """A job that advances only while a test waits for it to, so that it cannot end too soon.

    Its driver issues one iteration at a time, and is kept stopped.
    """

    def __init__(self, cluster, folder, *words):
        self.cluster, self.printed = cluster, folder / "printed"
        self.line = "mpirun", "--cluster", cluster.folder, "--name", "job", "--wdir", folder, *words
        self.start()

    def start(self):
        with open(self.printed, "a") as file:
            self.driver = start(*self.line, stdout=file)
        while not self.cluster.job("job"):
            self.release(0.2)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.driver.kill()

    def release(self, seconds=0.03):
        assert self.driver.poll() is None, finish(self.driver)
        self.driver.send_signal(signal.SIGCONT)
        time.sleep(seconds)
        self.driver.send_signal(signal.SIGSTOP)

    def advance(self, what="iteration"):
        """Runs until the job's `iteration` or `checkpoint` is beyond its present iteration."""
        before = self.cluster.job("job").get("iteration", 0)
        wait_for(lambda: self.release() or (self.cluster.job("job").get(what) or 0) > before)

    def suffer(self, action, event):
        """Does `action` in the middle of an iteration, and runs until the job has got over it."""
        seen = len(self.cluster.events("job", event))
        self.release()
        action()
        wait_for(lambda: len(self.cluster.events("job", event)) > seen)
        self.advance()

    def ranks(self):
        """The processes of the ranks, by their workers'."""
        found = {worker: children(worker) for worker in self.cluster.pids("worker")}
        return {worker: ranks for worker, ranks in found.items() if ranks}

    def kill(self, pid, event="resumed"):
        self.suffer(lambda: os.kill(pid, signal.SIGKILL), event)

    def finish(self, code=0):
        self.driver.send_signal(signal.SIGCONT)
        return finish(self.driver, code)[1]


def send(pids, number):
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, number)


def pause_a_machine(job):
    worker, ranks = wait_for(job.ranks).popitem()
    machine = [*(it for it in job.cluster.pids("node") if worker in children(it)), worker, *ranks]
    try:
        job.suffer(lambda: send(machine, signal.SIGSTOP), "resumed")
    finally:
        send(machine, signal.SIGCONT)
    wait_for(lambda: not any(map(is_running, ranks)))


def export(job, folder, *options):
    command = start("export", "job", folder, *options, "--cluster", job.cluster.folder)
    for doublings in range(9):
        job.release(0.2)
        with suppress(TimeoutExpired):
            command.wait(0.5 * 2**doublings)
            break
    finish(command)


@pytest.fixture(scope="module", autouse=True)
def own_cache(tmp_path_factory):
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("XDG_CACHE_HOME", str(folder := tmp_path_factory.mktemp("cache")))
        yield
    shutil.rmtree(folder)


@pytest.fixture(scope="module")
def model(tmp_path_factory):
    path = tmp_path_factory.mktemp("mpi") / "model"
    run("mpicc", "-O1", HERE / "mpi_model.c", "-o", path)
    yield path
    path.unlink()


def results(folder, printed):
    """Each rank's lines in their own order, and the files."""
    lines = sorted(printed.splitlines(), key=lambda line: line.split()[0])
    return lines, {file.name: file.read_text() for file in folder.glob("log.*")}


@pytest.fixture(scope="module")
def expected(model, tmp_path_factory):
    folder = tmp_path_factory.mktemp("reference")
    printed, _ = run("mpirun", "--reference", "-n", 7, model, MODEL_STEPS, "plain", cwd=folder)
    assert printed.count("\n") == 6 * MODEL_STEPS
    return results(folder, printed)


def test_the_ocean_gives_the_bits_of_open_mpi_through_faults_and_an_export(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(HERE.parent.parent / "examples" / "ocean")
    import mpi_ocean

    del sys.modules["mpi_ocean"], sys.modules["world"]
    world, folder = mpi_ocean.World(4.0, 6), tmp_path / "run"
    options = ["--oversubscribe", "--bind-to", "none", "--mca", "mpi_yield_when_idle", "1"]
    _, rounds, planes = mpi_ocean.run(world, 1, OCEAN_STEPS, options=options)
    folder.mkdir()
    mpi_ocean.prepare(world, folder, [sys.executable, "-m", "stencil", "mpif90"])
    words = "-n", 6, "./ocean", "world", "result", OCEAN_STEPS, 0
    with (
        Cluster(tmp_path / "first", machines=5, cores=1) as cluster,
        HeldJob(cluster, folder, *OFTEN, *words) as job,
    ):
        job.advance("checkpoint")
        job.kill(min(wait_for(job.ranks)))
        job.kill(wait_for(lambda: cluster.pids("controller", leader=True))[0], "leader_changed")
        pause_a_machine(job)
        job.advance("checkpoint")
        cluster.run("drain", "m1")
        export(job, tmp_path / "export")
        job.advance()
    with Cluster(tmp_path / "second", machines=1, cores=2) as cluster:
        resume = "--name", "job", "--resume-from", tmp_path / "export"
        printed, _ = cluster.run("mpirun", *resume, *words, cwd=folder)
        assert cluster.events("job", "imported")[0]["iteration"] > 0
    assert printed.split()[1:] == [str(rounds)]
    assert (folder / "result").read_bytes() == planes.tobytes()


def test_lines_and_files_are_written_once_through_moves_and_rollbacks(
    model, expected, own_cluster, tmp_path
):
    with HeldJob(own_cluster, tmp_path, *OFTEN, "-n", 7, model, MODEL_STEPS, "plain") as job:
        job.advance("checkpoint")
        job.suffer(lambda: own_cluster.run("move", "job", "--count", 7), "patched")
        job.kill(wait_for(job.ranks).popitem()[1][0])
        pause_a_machine(job)
        assert "FIELDS" in own_cluster.run("why", "job")[0]
        assert "clock" in wait_for(lambda: own_cluster.run("logs", "job")[0])
        assert job.finish().count("clock") == MODEL_STEPS // 10
    assert results(tmp_path, job.printed.read_text()) == expected
    assert not [*tmp_path.glob(".stencil*")]
    wait_for(lambda: not job.ranks())


def test_a_resume_undoes_what_was_written_after_the_export_and_a_driver_can_be_run_again(
    model, expected, own_cluster, tmp_path
):
    words = "-n", 7, model, MODEL_STEPS, "plain"
    with HeldJob(own_cluster, tmp_path, *NEVER, *words) as job:
        job.advance()
        job.driver.kill()
        _, errors = run(*job.line, "more", code=3)
        assert "another command" in errors
        job.start()
        export(job, tmp_path / "export")
        job.advance()
        own_cluster.run("cancel", "job")
    resume = "--name", "job", "--resume-from", tmp_path / "export"
    own_cluster.run("mpirun", *resume, *words, cwd=tmp_path)
    assert results(tmp_path, "")[1] == expected[1]


def test_old_exports_are_resumed_unless_an_output_has_changed(model, own_cluster, tmp_path):
    words, plain = ("-n", 4, model, MODEL_STEPS, "history"), tmp_path / "plain"
    plain.mkdir()
    reference = start("mpirun", "--reference", *words, cwd=plain, stdout=DEVNULL, stderr=DEVNULL)
    with HeldJob(own_cluster, tmp_path, *OFTEN, *words) as job:
        wait_for(lambda: job.release() or (tmp_path / "log.history.20").exists())
        export(job, tmp_path / "once")
        export(job, tmp_path / "often", "--every", 1)
        wait_for(lambda: job.release() or len(own_cluster.events("job", "exported")) > 3)
        own_cluster.run("export", "job", "--stop")
        for _ in range(2):
            job.advance("checkpoint")
        pause_a_machine(job)
        job.advance("checkpoint")
        own_cluster.run("cancel", "job")

    with HeldJob(own_cluster, tmp_path, *OFTEN, "--resume-from", tmp_path / "often", *words) as job:
        wait_for(lambda: job.release() or own_cluster.events("job", "imported"))
        job.advance("checkpoint")
        own_cluster.run("cancel", "job")
    resume = "mpirun", "--name", "job", "--resume-from", tmp_path / "once", *words
    (tmp_path / "log.history.0").rename(tmp_path / "aside")
    (tmp_path / "log.history.0").write_text("another run's")
    assert "/log.history.0` has changed" in own_cluster.run(*resume, cwd=tmp_path, code=1)[1]
    (tmp_path / "log.history.0").unlink()
    own_cluster.run(*resume, cwd=tmp_path)
    (tmp_path / "aside").rename(tmp_path / "log.history.0")
    assert reference.wait() == 0
    assert results(tmp_path, "")[1] == results(plain, "")[1]


def test_ranks_leave_a_slow_machine_and_a_frozen_one_is_replaced(model, own_cluster, tmp_path):
    slow = next(it for it in own_cluster.status()["processes"] if it["role"] == "worker")

    def is_relieved():
        workers = own_cluster.job("job").get("workers", [])
        counts = {it["worker"]: it["partitions"] for it in workers}
        return sum(counts.values()) == 16 and counts.get(f"{slow['machine']}/0", 0) < 4

    def reasons(event):
        return " ".join(it["reason"] for it in own_cluster.events("job", event))

    with HeldJob(own_cluster, tmp_path, "-n", 16, model, 10**6, "slow", slow["pid"]) as job:
        job.driver.send_signal(signal.SIGCONT)
        wait_for(is_relieved)
        assert "balancing" in reasons("patched")
        wait_for(lambda: re.search(r"^mpi +100\.0%", own_cluster.run("why", "job")[0], re.M))

        def freeze():
            send([pid for ranks in [*job.ranks().values()][:1] for pid in ranks], signal.SIGSTOP)
            return "was frozen" in reasons("resumed")

        wait_for(freeze)


def test_a_replay_that_sends_other_bytes_fails_the_job(model, own_cluster, tmp_path):
    with HeldJob(own_cluster, tmp_path, *NEVER, "-n", 5, model, 10**5, "unrepeatable") as job:
        for _ in range(3):
            job.advance()
        os.kill(min(wait_for(job.ranks)), signal.SIGKILL)
        assert "sent other messages" in job.finish(code=1)


@pytest.mark.parametrize(
    ("mode", "code", "words"),
    [
        ("abort", 7, "MPI_Abort"),
        ("exit", 9, "it exited"),
        ("stop", 1, "without calling MPI_Finalize"),
        ("crash", 128 + signal.SIGSEGV, "it crashed"),
    ],
)
def test_a_failed_rank_ends_the_job_with_its_code_and_last_lines(
    model, where, tmp_path, mode, code, words
):
    _, errors = run("mpirun", *where, "-n", 5, model, 100, mode, code=code, cwd=tmp_path)
    for part in "MPI rank 2 failed", words, "rank 2 complains", "rank 0 explains":
        assert part in errors


def test_waiting_for_a_message_that_nobody_sends_is_a_deadlock(model, where, tmp_path):
    _, errors = run("mpirun", *where, "-n", 5, model, 100, "deaf", code=1, cwd=tmp_path)
    assert "deadlocked: every rank that has not ended (0, 1, 2, 3, 4)" in errors


@pytest.mark.parametrize(
    ("line", "code", "words"),
    [
        ("-n 2 ./absent", 2, "there is no program"),
        ("-n 0 true", 2, "1..=16384"),
        ("-n 2 -x NOT_SET ./model", 2, "NOT_SET=VALUE"),
        ("-n 2 --resume-from . ./model", 2, "needs --cluster and --name"),
        ("-n 2 ./model : -n 2 ./model", 2, "all ranks of a job run one program"),
        ("-n 2 -x OMP_NUM_THREADS=2 ./model", 2, "OMP_NUM_THREADS must be 1"),
        ("-n 2 true", 2, "stencil mpicc"),
    ],
)
def test_bad_input_is_refused(model, line, code, words):
    assert words in run("mpirun", "--reference", *line.split(), code=code, cwd=model.parent)[1]


def test_a_job_goes_on_after_several_recoveries_from_one_old_log(model, expected, tmp_path):
    """Each recovery draws its attempt's number at random, so a later one may be lower."""
    cluster, backup = Cluster(tmp_path / "cluster", machines=3, cores=1), tmp_path / "backup"
    cluster.size += ["--controllers", 1]
    with cluster, HeldJob(cluster, tmp_path, *NEVER, "-n", 7, model, MODEL_STEPS, "plain") as job:
        job.advance()
        [pid] = cluster.pids("controller")
        with open(f"/proc/{pid}/cmdline") as line:
            data = line.read().partition("--data=")[2].partition("\0")[0]
        for _ in range(3):
            job.advance()
            job.driver.kill()
            job.driver.communicate()
            cluster.run("down")
            if backup.exists():
                shutil.rmtree(data)
            else:
                os.rename(data, backup)
            shutil.copytree(backup, data)
            cluster.run("recover", "--accept-loss", "--data", data)
            cluster.run("up")
            job.start()
        job.finish()
        # After a failure, the next driver would have begun another job.
        assert len(cluster.status()["jobs"]) == 1
    assert results(tmp_path, "")[1] == expected[1]
