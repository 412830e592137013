"""Rank 1 of an MPI program sleeps, and rank 0 waits for it. `stencil why` is asked why."""

from pathlib import Path

from kit import STENCIL, Process, main, need, until, up, write

SOURCE = """
#include <mpi.h>
#include <sys/stat.h>
#include <unistd.h>
int main(void) {
    int rank;
    MPI_Init(0, 0);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    if (rank == 1 && !mkdir("asleep", 0700)) sleep(600);
    MPI_Barrier(MPI_COMM_WORLD);
    return MPI_Finalize();
}
"""


def case() -> str | None:
    cluster = up("--controllers", 1)
    Process(STENCIL, "mpicc", write("model.c", SOURCE), "-o", "model").finish().checked()
    cluster.start("mpirun", "-n", 2, "--name", "sea", "./model")
    need(until(Path("asleep").exists, 120), "the program did not start")

    def why() -> str:
        return cluster.run("why", "sea").checked().out

    # Rank 0 may not have come to the barrier yet.
    if until(lambda: "outside MPI, in rank 1 on" in why(), 120):
        return None
    return f"it does not name the rank that sleeps, and no other: {why()}"


main(case)
