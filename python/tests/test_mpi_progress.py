"""An MPI job is saved, and ends, whatever its ranks do or suffer."""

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
