"""A rank's `rmdir` never takes a file with it, whatever the other ranks do meanwhile."""

from pathlib import Path

import pytest
from mpi_lab import HEADERS, build
from support import Cluster, run

ROUNDS = 600
MODEL = """
int main(int argc, char **argv) {
    int me;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &me);
    for (int round = 0; round < ROUNDS; round++) {
        char folder[20], draft[40], result[40];
        sprintf(folder, "o%d", round);
        sprintf(draft, "o%d/draft", round), sprintf(result, "o%d/result", round);
        if (!me) mkdir(folder, 0755), BEFORE;
        MPI_Barrier(MPI_COMM_WORLD);
        if (me) { CHANGE; } else usleep(round % 300), rmdir(folder);
        MPI_Barrier(MPI_COMM_WORLD);
    }
    return MPI_Finalize();
}"""


# The bug is a race, which a run may miss.
@pytest.mark.xfail(strict=False, raises=AssertionError, reason="Folder that a rank removes")
@pytest.mark.parametrize(
    ("before", "change"),
    [
        ("0", "while (close(creat(result, 0644))) mkdir(folder, 0755)"),
        ("close(creat(draft, 0644))", "rename(draft, result)"),
    ],
    ids=["made", "renamed"],
)
def test_every_file_outlasts_a_racing_rmdir(
    own_cluster: Cluster, tmp_path: Path, before: str, change: str
) -> None:
    includes = "".join(f"#include <{it}.h>\n" for it in HEADERS.split())
    options = f"-DROUNDS={ROUNDS}", f"-DBEFORE={before}", f"-DCHANGE={change}"
    build(tmp_path, includes + MODEL, "model.c", *options)
    run("mpirun", "--cluster", own_cluster.folder, "-n", 2, "./model", cwd=tmp_path)
    assert len([*tmp_path.glob("o*/result")]) == ROUNDS
