"""Moving large partitions changes no answer, and repeats nothing that kernels print or write."""

import collections
import re

from support import finish, start, wait_for

SCRIPT = """
import pathlib, sys
import numpy as np
import zarr
import stencil

folder, shape = pathlib.Path(sys.argv[1]), (3072, 1024)

def smooth(u):
    return (u[:-2, 1:-1] + u[2:, 1:-1] + u[1:-1, :-2] + u[1:-1, 2:]) / 4

def advance(task, new, u):
    new[...] = smooth(u)
    print("advanced")
    with open(folder / "tasks", "a") as file:
        file.write(f"{task.partition} {task.iteration}\\n")

wanted = np.random.default_rng(1).random(shape)
with stencil.Job(balance=False) as job:
    grid = job.grid(shape, (3, 1), periodic=True, star=True)
    u, new = grid.field("u"), grid.field("new")
    u.upload(wanted)
    output = job.output(folder / "out.zarr", u)
    for step in job.steps(10_000):
        job.launch(advance, stencil.TASK, stencil.write(new), stencil.halo(u))
        u, new = new, u
        wanted = smooth(np.pad(wanted, 1, "wrap"))
        if step % 8 == 7:
            output.write()
            job.wait()
            if (folder / "enough").exists():
                break
    assert np.array_equal(u.fetch(), wanted)
assert np.array_equal(zarr.open(folder / "out.zarr")["u"][-1], wanted)
"""


def test_a_move_repeats_no_effects(own_cluster, tmp_path):
    (tmp_path / "model.py").write_text(SCRIPT)
    line = ["run", tmp_path / "model.py", "--cluster", own_cluster.folder, "--name", "moving"]
    driver = start(*line, "--", tmp_path)
    try:
        wait_for(lambda: own_cluster.job("moving").get("iteration", 0) > 0)
        for _ in range(3):
            patches = len(own_cluster.events("moving", "patched"))
            own_cluster.run("move", "moving", "--count", 1)
            wait_for(lambda seen=patches: len(own_cluster.events("moving", "patched")) > seen)
    finally:
        (tmp_path / "enough").touch()
    finish(driver)

    tasks = (tmp_path / "tasks").read_text().splitlines()
    assert len(set(tasks)) == len(tasks)
    logs = "".join(log.read_text() for log in own_cluster.folder.rglob("worker-*.out"))
    prints = collections.Counter(re.findall(r"partition (\d+), iteration (\d+)\] advanced", logs))
    assert set(prints.values()) == {1}
    assert own_cluster.job("moving")["attempt"] == 0
