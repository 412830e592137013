"""A graph that was set up with no edges is not confused with another such graph at a resume."""

from pathlib import Path

import pytest
from support import Cluster
from test_resumed_topologies import Model

WIRED_LATER = """
    def sources(task, seen):
        return sum(2.0 ** (4 * task.partition + it) for it in seen)

    job.grid((4,), (4,)).field("level")
    probe, wiring = job.array("probe", 1), [(0, 1), (1, 2)]
    graphs = [job.graph(4)] if "before" in how else []
    graphs.append(rivers := job.graph(4, wiring * ("moved" in how)))
    if "bare" not in how:
        rivers.messages("water")
    if "moved" in how:
        graphs.append(job.graph(4))
        graphs[-1].messages("cars")
    for step in job.steps(8, stencil.State()):
        pause(step)
        if step == 1 and "moved" not in how:
            rivers.edit(connect=wiring)
        job.launch(lambda it: None, write(probe))
    for graph in graphs:
        print(float(job.launch(sources, stencil.TASK, halo(probe, graph), reduce="sum")))
"""


def test_its_messages_tell_which_it_is(cluster: Cluster, tmp_path: Path) -> None:
    Model(cluster, tmp_path, WIRED_LATER).check("moved")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the first such graph is taken")
def test_one_with_no_messages_keeps_its_edges(cluster: Cluster, tmp_path: Path) -> None:
    Model(cluster, tmp_path, WIRED_LATER, "first+bare").check("bare+before")
