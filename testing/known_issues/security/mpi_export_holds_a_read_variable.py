"""An MPI program reads a dummy token, and keeps nothing of it. Its export is searched for that.

With --control the program reads another variable.
"""

from pathlib import Path

from kit import CONTROL, STENCIL, Process, main, need, until, up, write

SOURCE = f"""
#include <mpi.h>
#include <stdlib.h>
#include <sys/stat.h>
int main(void) {{
    MPI_Init(0, 0);
    if (getenv("{"HOME" if CONTROL else "API_TOKEN"}")) mkdir("read", 0700);
    for (;;) MPI_Barrier(MPI_COMM_WORLD);
}}
"""


def case() -> str | None:
    cluster = up("--controllers", 1)
    Process(STENCIL, "mpicc", write("model.c", SOURCE), "-o", "model").finish().checked()
    cluster.start("mpirun", "-n", 2, "--name", "sea", "-x", "API_TOKEN=dummy-token", "./model")
    need(until(Path("read").exists, 120), "the program did not start")
    cluster.run("export", "sea", "export").checked()
    cluster.run("cancel", "sea").checked()
    if any(b"dummy-token" in it.read_bytes() for it in Path("export").rglob("*") if it.is_file()):
        return "the token is in the export"
    return None


main(case)
