"""A resumed script's grids, graphs, subsets and messages are not confused with others."""

import re
import shutil
from pathlib import Path

import numpy as np
import pytest
import xarray
from support import HERE, Cluster, run

import stencil

HEAD = """
import subprocess, sys, time
import numpy as np
import stencil
from stencil import halo, write
from stencil.state import _Pacer

_Pacer.is_due = lambda *_: True
how = sys.argv[1].split("+")

def pause(step):
    if "first" in how and step == 3:
        job.wait()
        line = [sys.executable, "-m", "stencil", "export", job.name, "out"]
        subprocess.run(line, check=True)

with stencil.Job() as job:
"""


class Model:
    """A script that exports itself in its fourth step, if it is told that it is the `first`.

    `how` may instead name the export that an earlier commit made of it.
    """

    def __init__(self, cluster: Cluster, folder: Path, body: str, how: str = "first") -> None:
        self.cluster, self.folder = cluster, folder
        (folder / "model.py").write_text(HEAD + body)
        if how.startswith("9819ecfa"):
            shutil.copytree(HERE / "exports" / how / "exports", folder / "out")
        else:
            cluster.run("run", "model.py", "--", how, cwd=folder)

    def resume(self, how: str, code: int = 0) -> tuple[str, str]:
        words = "model.py", "--resume-from", "out", "--", how, "resumed"
        return self.cluster.run("run", *words, cwd=self.folder, code=code)

    def check(self, how: str) -> None:
        right, _ = run("run", "--reference", "model.py", "--", how, "whole", cwd=self.folder)
        assert right and self.resume(how)[0] == right, how


SUBSETS = """
    def rain(t):
        t += 1

    t = job.grid((8,), (8,)).field("t")
    job.grid((8,), (2,)).field("height", 1.0)
    for step in job.steps(8):
        pause(step)
        job.launch(rain, write(t), over=job.subset([step]))
    print(t.fetch())
"""


def test_a_new_subset_is_not_taken_for_the_loaders(cluster: Cluster, tmp_path: Path) -> None:
    Model(cluster, tmp_path, SUBSETS).check("same")


GRAPHS = """
    def flow(task, box, level, inbox):
        level += sum(it.sum() for it in inbox.values())
        for reader in box.readers:
            box.send(reader, [task.partition + 1.0])

    def sources(task, seen):
        return sum(2.0 ** (4 * task.partition + it) for it in seen)

    level, probe = job.grid((4,), (4,)).field("level"), job.array("probe", 1)
    if "output" in how:
        output = job.output(sys.argv[2] + ".zarr", level)
    edges = {"rivers": [(0, 1), (1, 2), (2, 3)], "canals": [(0, 2)], "roads": [(3, 1)]}
    edges = {"pipes": [(1, 0)], **edges} if "add" in how else edges
    if "drop" in how:
        del edges["canals"]
    if "alter" in how:
        edges["roads"] = [(2, 0)]
    graphs = {it: job.graph(4, edges[it]) for it in (reversed(edges) if "swap" in how else edges)}
    water = graphs["rivers"].messages("water")
    for step in job.steps(8, stencil.State()):
        pause(step)
        if step == 1:
            graphs["roads"].edit(disconnect=[(3, 1)], connect=[(0, 2), (1, 3)])
        job.launch(flow, stencil.TASK, write(water), write(level), halo(water))
    print(level.fetch())
    for graph in graphs.values():
        print(float(job.launch(sources, stencil.TASK, halo(probe, graph), reduce="sum")))
"""


def test_each_graph_gets_its_own_edges(cluster: Cluster, tmp_path: Path) -> None:
    model = Model(cluster, tmp_path, GRAPHS)
    for how in "output+swap", "add", "drop":
        model.check(how)
    assert "which of the script's graphs" in model.resume("add+alter", code=2)[1]


MESSAGES = """
    def send(box):
        for reader in box.readers:
            box.send(reader, [1])

    def receive(count, inbox):
        count += sum(it.sum() for it in inbox.values())

    grid = job.grid((2, 2), (2, 2))
    count, north = grid.field("count"), job.subset([0, 1])
    floats = grid.messages("floats", np.float32 if "single" in how else np.float64)
    if "output" in how:
        output = job.output(sys.argv[2] + ".zarr", count)
    for step in job.steps(8, stencil.State()):
        pause(step)
        job.launch(send, write(floats))
        job.launch(receive, write(count), halo(floats), over=None if step == 7 else north)
    print(count.fetch())
"""


def test_waiting_messages_outlast_a_new_output(cluster: Cluster, tmp_path: Path) -> None:
    Model(cluster, tmp_path, MESSAGES).check("output")


def test_messages_are_not_read_in_another_type(cluster: Cluster, tmp_path: Path) -> None:
    _, said = Model(cluster, tmp_path, MESSAGES).resume("single", code=2)
    assert re.search("`floats` is now messages of float32, .* of float64", said)


CLOSED = """
    sea = (np.arange(16) < 8) | ("first" in how)
    t = job.grid((16,), (4,), mask=sea, ghosts=True).field("sst")
    if "regridder" in how:
        air = job.grid((16,), (2,)).field("air", 1.0)
        to_ocean = job.regridder(air, t, weights="same.nc")
    else:
        t = job.grid((16,), (4,), mask=sea).field("ice", 1.0)
    for step in job.steps(8, stencil.State()):
        pause(step)
        to_ocean(air, t) if "regridder" in how else job.launch(lambda t: None, write(t))
    print(t.fetch())
"""


@pytest.mark.parametrize("other", ["grid", "regridder"])
def test_a_closed_tile_is_closed_for_all(cluster: Cluster, tmp_path: Path, other: str) -> None:
    links = {"row": range(1, 17), "col": range(1, 17), "S": [1.0] * 16}
    weights = xarray.Dataset({name: ("n_s", [*it]) for name, it in links.items()})
    weights.to_netcdf(tmp_path / "same.nc")
    Model(cluster, tmp_path, CLOSED, f"first+{other}").check(other)


OPENED = """
    if "first" in how:
        job.grid((4,), (2,)).field("air", 1.0)
    t = job.grid((4,), (2,), mask=["open" in how] * 2 + [True] * 2).field("t", 20.0)
    for step in job.steps(8, stencil.State()):
        pause(step)
    print(t.fetch())
"""


def test_exported_land_is_known_by_its_fields(cluster: Cluster, tmp_path: Path) -> None:
    model = Model(cluster, tmp_path, OPENED)
    assert "were a tile of land" in model.resume("open", code=2)[1]
    model.check("closed")


def test_a_mesh_has_all_the_automatic_parts_that_it_asked_for(cluster: Cluster) -> None:
    side, counts = 300, []
    corner = ((side + 1) * np.arange(side)[:, None] + np.arange(side)).reshape(-1, 1)
    for dearest in 1, 40_000:
        cost = np.ones(side * side)
        cost[::40_000] = dearest
        with stencil.Job(cluster=cluster.folder) as job:
            counts.append(job.mesh(corner + np.array([0, 1, side + 2, side + 1]), cost=cost).parts)
    assert counts[0] == counts[1] > 3


def test_an_export_of_9819ecfa_outlasts_a_new_output(cluster: Cluster, tmp_path: Path) -> None:
    for name, body in ("graphs", GRAPHS), ("messages", MESSAGES):
        (tmp_path / name).mkdir()
        model = Model(cluster, tmp_path / name, body, f"9819ecfa-{name}")
        model.check("same")
        model.check("output")


def test_graphs_may_not_change_places_in_one(cluster: Cluster, tmp_path: Path) -> None:
    model = Model(cluster, tmp_path, GRAPHS, "9819ecfa-graphs")
    for how in "swap", "add":
        assert "which of the script's graphs" in model.resume(how, code=2)[1]
    model.check("same")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it does not describe its topologies")
@pytest.mark.parametrize("name", ["messages", "land"])
def test_an_export_of_9819ecfa_is_not_misread(cluster: Cluster, tmp_path: Path, name: str) -> None:
    body = {"messages": MESSAGES, "land": OPENED}[name]
    model = Model(cluster, tmp_path, body, f"9819ecfa-{name}")
    model.resume("single+open", code=2)


INTERRUPTED = """
    import os, signal

    t = job.grid((2,), (2,)).field("t")
    for seconds in 0, 3:
        t.fetch()
        job.end_iteration()
        job.launch(lambda t, seconds: time.sleep(seconds), write(t), seconds)
    signal.signal(signal.SIGALRM, signal.default_int_handler)
    # An interrupt just as the task ends might come after the fetch has returned.
    for delay in 0.3, 0.3, 0:
        try:
            signal.setitimer(signal.ITIMER_REAL, delay * ("first" in how))
            t.fetch()
            signal.setitimer(signal.ITIMER_REAL, 0)
            break
        except KeyboardInterrupt:
            pass
    print(float(t.sum()))
    if "first" in how:
        os._exit(9)
"""


def test_a_driver_that_repeated_an_interrupted_fetch_can_be_run_again(
    own_cluster: Cluster, tmp_path: Path
) -> None:
    (tmp_path / "model.py").write_text(HEAD + INTERRUPTED)
    for how, code in ("first", 9), ("again", 0):
        own_cluster.run("run", "--name", "sea", "model.py", "--", how, cwd=tmp_path, code=code)
