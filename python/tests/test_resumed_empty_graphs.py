"""A graph that was set up with no edges is not confused with another such graph at a resume."""

from pathlib import Path

import pytest
from support import Cluster
from test_resumed_topologies import Model

import stencil

BEYOND_ITS_POINT = "    _Pacer.is_due = lambda _, step: step in (0, 2)\n"
WIRED_LATER = """
    def sources(task, seen):
        return sum(2.0 ** (4 * task.partition + it) for it in seen)

    job.grid((4,), (4,)).field("level")
    probe, wiring = job.array("probe", 1), [(0, 1), (1, 2)]
    graphs = [job.graph(4)] if "before" in how else []
    if "told" in how:
        graphs[0].messages("cars")
    graphs.append(rivers := job.graph(4, wiring * ("moved" in how)))
    if "bare" not in how:
        rivers.messages("water")
    if {"moved", "after"} & {*how}:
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="New field beyond a point")
def test_so_they_do_if_the_export_lies_beyond_its_point(cluster: Cluster, tmp_path: Path) -> None:
    Model(cluster, tmp_path, BEYOND_ITS_POINT + WIRED_LATER).check("moved")


def test_one_that_nothing_tells_from_a_new_one_is_refused(cluster: Cluster, tmp_path: Path) -> None:
    model = Model(cluster, tmp_path, WIRED_LATER, "first+bare")
    assert "which of the script's graphs" in model.resume("bare+before", code=2)[1]
    model.check("bare+before+told")
    model.check("bare")


@pytest.mark.parametrize("pace", ["", BEYOND_ITS_POINT], ids=["at", "beyond"])
def test_so_is_one_whose_like_was_dropped(cluster: Cluster, tmp_path: Path, pace: str) -> None:
    model = Model(cluster, tmp_path, pace + WIRED_LATER, "first+bare+before")
    assert "which of the script's graphs" in model.resume("bare", code=2)[1]
    model.check("bare+before")


def test_a_new_one_is_refused_a_named_ones_edges(cluster: Cluster, tmp_path: Path) -> None:
    model = Model(cluster, tmp_path, WIRED_LATER, "first+bare")
    line = "model.py", "--name", tmp_path.name, "--resume-from", "out", "--", "before"
    assert (
        "edges that `rivers` had"
        in cluster.run("run", *line, cwd=tmp_path, code=stencil.Refused.exit_code)[1]
    )
    cluster.run("cancel", tmp_path.name)
    model.check("after")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="New empty graph")
def test_one_that_is_renamed_keeps_its_edges(cluster: Cluster, tmp_path: Path) -> None:
    model = Model(cluster, tmp_path, WIRED_LATER, "first+bare")
    (script := tmp_path / "model.py").write_text(script.read_text().replace("rivers", "streams"))
    model.check("before")
