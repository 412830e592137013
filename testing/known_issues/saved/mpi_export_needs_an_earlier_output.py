"""An MPI program has written and closed a file, which is archived before its export is resumed."""

from pathlib import Path

from kit import CONTROL, STENCIL, Process, main, need, until, up, write

SOURCE = """
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
    MPI_Init(0, 0);
    FILE *file = fopen("first-year", "w");
    fputs("done", file);
    fclose(file);
    for (int step = 0; step < 1000; step++) {
        MPI_Barrier(MPI_COMM_WORLD);
        usleep(10000);
    }
    return MPI_Finalize();
}
"""


def case() -> str | None:
    cluster, run = up("--controllers", 1), ("mpirun", "-n", 1, "--name", "sea")
    Process(STENCIL, "mpicc", write("model.c", SOURCE), "-o", "model").finish().checked()
    first = cluster.start(*run, "./model")
    need(until(Path("first-year").exists, 120), "the program did not start")
    cluster.run("export", "sea", "export").checked()
    cluster.run("cancel", "sea")
    first.finish()
    if not CONTROL:
        Path("first-year").rename("archived")
    found = cluster.run(*run, "--resume-from", "export", "./model")
    return f"the resume was refused: {found.errors}" if found.code else None


main(case)
