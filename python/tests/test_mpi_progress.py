"""An MPI job is saved, and ends, whatever its ranks do or suffer."""

import os
import signal

import pytest
from mpi_lab import build_loop, running

# The library makes this call while it saves a rank.
STOPS_IN_A_SAVE = """
int waitid() {
    if (step && !me && !access("stop", F_OK)) raise(SIGSTOP);
    return -1;
}"""


def test_a_rank_that_is_stopped_in_a_save_is_replaced(own_cluster, tmp_path):
    build_loop(tmp_path, STOPS_IN_A_SAVE)
    with running(own_cluster, tmp_path) as job:
        job.save()
        with job.awaiting("resumed"):
            (tmp_path / "stop").touch()
        (tmp_path / "stop").unlink()
        job.save()
        job.end()


def test_a_model_with_slow_steps_is_saved_every_few_steps(own_cluster, tmp_path):
    build_loop(tmp_path, each="usleep(2200000); if (step == 50) exit(9)")
    with running(own_cluster, tmp_path) as job:
        job.save()
        job.end()


def test_one_rank_that_makes_only_collective_calls_is_saved(own_cluster, tmp_path):
    build_loop(tmp_path)
    with running(own_cluster, tmp_path, ranks=1) as job:
        job.save()
        job.end()


PASSES_ON = "void pass_on(int number) { signal(number, SIG_DFL), raise(number); }"


@pytest.mark.parametrize(
    ("code", "number"),
    [
        ("raise(SIGTERM)", signal.SIGTERM),
        ("kill(getpid(), SIGKILL)", signal.SIGKILL),
        ("signal(SIGINT, pass_on), raise(SIGINT)", signal.SIGINT),
    ],
)
def test_a_rank_that_kills_itself_fails_its_job(own_cluster, tmp_path, code, number):
    build_loop(tmp_path, PASSES_ON, each=f"if (me && step == 3) {code}")
    _, errors = own_cluster.run("mpirun", "-n", 2, "./model", cwd=tmp_path, code=128 + number)
    assert "it sent itself a signal" in errors


def test_a_kill_from_outside_that_a_handler_passes_on_costs_only_a_rollback(own_cluster, tmp_path):
    build_loop(tmp_path, PASSES_ON, before="signal(SIGTERM, pass_on)")
    with running(own_cluster, tmp_path) as job:
        job.save()
        with job.awaiting("resumed"):
            os.kill(job.ranks()[0], signal.SIGTERM)
        job.end()


PASSES_ROUND = """
int sent = me + step, got;
MPI_Sendrecv(&sent, 1, MPI_INT, (me + 1) % 6, 0, &got, 1, MPI_INT, (me + 5) % 6, 0, MPI_COMM_WORLD,
             MPI_STATUS_IGNORE);
if (got != (me + 5) % 6 + step) exit(5)"""


def test_workers_without_rank_0_find_each_other_after_every_move(own_cluster, tmp_path):
    build_loop(tmp_path, each=PASSES_ROUND)
    with running(own_cluster, tmp_path, ranks=6) as job:
        for count in 1, 6, 3:
            job.save()
            with job.awaiting("patched"):
                own_cluster.run("move", "job", "--count", count)
        job.save()
        assert not own_cluster.events("job", "resumed")
        job.roll_back()
        job.end()
