"""A resume whose mask opens land gives those cells the set-up's values."""

from pathlib import Path

import pytest
from support import Cluster
from test_resumed_topologies import Model

BODY = """
    def warm(u, task):
        u[...] = np.where(task.sea, u + 1, -9999)

    def add(v):
        v += 1

    sea = np.ones((8, 8), bool)
    sea[6, 6:], sea[1, 1:3], sea[4:, :4] = False, "open" in how, "open" in how
    tiles = (2, 1) if "retiled" in how else (8, 4) if "finer" in how else (2, 2)
    grid = job.grid((8, 8), tiles, dims=("y", "x"), mask=None if "unmasked" in how else sea)
    u = grid.field("u", np.full((8, 8), 10.0))
    v = grid.field("v", np.full((2, 8, 8), 10.0), dims=("z", "y", "x"))
    for step in job.steps(8, STATE):
        pause(step)
        job.launch(warm, write(u), stencil.TASK)
        job.launch(add, write(v))
    for level in u.fetch(), *v.fetch():
        print(level[0, 0], *level[1, 1:3], level[5, 1])
"""


@pytest.mark.parametrize("state", ["stencil.State()", "None"])
def test_opened_cells_begin_as_opened_tiles_do(
    cluster: Cluster, tmp_path: Path, state: str
) -> None:
    model = Model(cluster, tmp_path, BODY.replace("STATE", state))
    model.check("same")
    assert "opens" not in model.resume("same+finer")[1]
    steps_left = 8 - exported_iteration(tmp_path)
    for how in ("open", "open+retiled", "open+unmasked"):
        printed, said = model.resume(how)
        assert printed == ("18.0" + f" {10.0 + steps_left}" * 3 + "\n") * 3, how
        assert "opens cells of land" in said


def exported_iteration(folder: Path) -> int:
    return int(next(folder.glob("out/export-*")).name.split("-")[1])


FACES = """
    def add(u):
        u += 1

    sea = np.array([1, 1, 0, 0, 0, 1], bool)
    sea[3] = "open" in how
    grid = job.grid((6,), (1,), dims=("x",), mask=sea, ghosts=True)
    u = grid.field("u", np.full(7, 10.0), staggered="x")
    for step in job.steps(8, stencil.State()):
        pause(step)
        job.launch(add, write(u))
    print(*u.fetch())
"""


def test_so_do_the_faces_that_lay_between_two_cells_of_land(
    cluster: Cluster, tmp_path: Path
) -> None:
    printed = Model(cluster, tmp_path, FACES).resume("open")[0]
    opened = 18 - exported_iteration(tmp_path)
    assert [*map(float, printed.split())] == [18, 18, 18, opened, opened, 18, 18]
