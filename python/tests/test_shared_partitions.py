"""Grids, meshes and graphs share a job's partitions, and none changes what another has."""

from pathlib import Path

import numpy as np
import pytest
from support import Cluster

import stencil
from stencil import halo, write


@pytest.mark.parametrize("ghosts", [False, True])
def test_a_graph_leaves_a_grids_land_alone(job: stencil.Job, ghosts: bool) -> None:
    sea = np.ones((12, 12), bool)
    sea[:9, :9] = False
    ocean = job.grid(sea.shape, (2, 2), mask=sea, ghosts=ghosts)
    mail = job.graph(4, [(it, (it + 1) % 4) for it in range(4)]).messages("mail")
    heat = ocean.field("heat", np.where(sea, 20.0, -999.0))
    assert ocean.partitions == [1, 2, 3]
    assert (float(heat.sum()), float(heat.min())) == (20 * sea.sum(), 20)
    assert job.launch(lambda box: len(box.readers), write(mail), reduce="sum") == 4


def test_messages_are_not_received_through_another_graph(job: stencil.Job) -> None:
    whole, near = job.graph(3, [(0, 1), (1, 2), (0, 2)]), job.graph(3, [(0, 1)])
    mail = whole.messages("mail")

    def send(box: stencil.task.Outbox) -> None:
        for reader in box.readers:
            box.send(reader, [1])

    job.launch(send, write(mail))
    with pytest.raises(stencil.BadInput, match=r"receive it with halo\(mail\)"):
        job.launch(len, halo(mail, near), reduce="sum")
    assert job.launch(lambda box: sum(map(len, box.values())), halo(mail, whole), reduce="sum") == 3


def test_a_refused_cost_declares_nothing(job: stencil.Job) -> None:
    with pytest.raises(stencil.BadInput, match="`cost` has shape"):
        job.grid((8, 8), (4, 4), cost=[[1, 2], [3, 4]])
    for cost in [1, 2], {9: 1}:
        with pytest.raises(stencil.BadInput, match="`cost`"):
            job.graph(5, cost=cost)
    assert not job.partitions


NEW_MESH = """
import subprocess, sys
import numpy as np
import stencil

cells = [[9 * i + j + it for it in (0, 1, 10, 9)] for i in range(8) for j in range(8)]
with stencil.Job() as job:
    air = job.grid((4, 4), (2, 2)).field("air", 1.0)
    ice = sys.argv[1:] and job.mesh(cells, 8).field("ice", np.ones(64), on="faces")
    for step in job.steps(2, stencil.State()):
        if step == 1 and not sys.argv[1:]:
            job.wait()
            subprocess.run([sys.executable, "-m", "stencil", "export", job.name, "out"], check=True)
    print(sys.argv[1:] and float(ice.sum()))
"""


def test_a_resumed_script_keeps_the_parts_of_a_new_mesh(cluster: Cluster, tmp_path: Path) -> None:
    (tmp_path / "model.py").write_text(NEW_MESH)
    cluster.run("run", "model.py", cwd=tmp_path)
    printed, _ = cluster.run("run", "model.py", "--resume-from", "out", "--", "ice", cwd=tmp_path)
    assert printed.split()[-1] == "64.0"
