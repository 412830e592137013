"""Cases that testers suspected from reading the code. `journal/leads.md` has the verdicts."""

import os
import shutil
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import xarray as xr
from support import PATIENCE_S, Cluster, start
from test_driver_files import drive  # noqa: F401
from test_skipped_effects import Drive, export

import stencil


def test_a_message_goes_with_its_edge_although_another_graph_has_that(job: stencil.Job) -> None:
    def send(outbox: Any) -> None:
        for reader in outbox.readers:
            outbox.send(reader, [1.0])

    rivers, roads = (job.graph(2, [(0, 1)]) for _ in range(2))
    water, cars = rivers.messages("water"), roads.messages("cars")
    for each in water, cars:
        job.launch(send, stencil.write(each))
    rivers.edit(disconnect=[(0, 1)])
    rivers.edit(connect=[(0, 1)])
    count = lambda inbox: sum(map(len, inbox.values()))  # noqa: E731
    assert [int(job.launch(count, stencil.halo(it), reduce="sum")) for it in (water, cars)] == [
        0,
        1,
    ]


HIDDEN = {
    "buffer": "import io; it = io.BytesIO(bytes(1)); view = it.getbuffer",
    "jitclass": """
from numba.experimental import jitclass
import numba

@jitclass([("counts", numba.int64[:])])
class Tally:
    def __init__(self):
        self.counts = np.zeros(1, np.int64)

it = Tally()
view = lambda: it.counts
""",
}
COUNTS = """
u = begin()
for step in job.steps(6, stencil.State()):
    job.launch(lambda u: None, u)
    view()[0] += 1
    if step == 3:
        die()
print(view()[0])
"""


@pytest.mark.parametrize("kind", HIDDEN)
def test_no_step_is_skipped_that_changes_compiled_data(drive: Drive, kind: str) -> None:  # noqa: F811
    drive("run", HIDDEN[kind] + COUNTS, "die", code=9)
    assert drive("run", HIDDEN[kind] + COUNTS)[0] == "6"


SWAPPED = """
u = begin(); v = u.grid.field("v", 5.0)
output = job.output("out.nc", *((u, v) if "die" in sys.argv else (v, u)), mean=True)
for step in job.steps(4, stencil.State()):
    if step == 3:
        die()
    output.sample()
output.write()
"""


def test_a_rerun_may_reorder_an_outputs_fields(drive: Drive, tmp_path: Path) -> None:  # noqa: F811
    drive("run", SWAPPED, "die", code=9)
    drive("run", SWAPPED)
    assert xr.load_dataset(tmp_path / "out.nc").v.values.tolist() == [[5] * 4]


@pytest.mark.parametrize("kind", ["array", "field"])
def test_a_wrong_weight_leaves_the_job_open(job: stencil.Job, tmp_path: Path, kind: str) -> None:
    u = job.grid((2,), (2,)).field("u", 1.0)
    output = job.output(tmp_path / "u", u, mean=True)
    with pytest.raises(stencil.BadInput):
        output.sample(u if kind == "field" else np.ones(3))
    assert float(u.sum()) == 2


MOVED = """
u = begin()
def add(u):
    u += float(open("input").read())
for step in job.steps(6, stencil.State()):
    job.launch(add, write(u))
    job.wait()
    if step == 3:
        die()
print(u[0])
"""


def resume(cluster: Cluster, folder: Path, there: Path) -> str:
    words = "--cluster", cluster.folder, "model.py", "--name", folder.name, *export(cluster, folder)
    with start("run", *words, cwd=there, env=os.environ | {"NAME": folder.name}) as driver:
        return str(driver.communicate(timeout=PATIENCE_S)[0]).strip()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="exports name inputs by full paths")
def test_a_resume_in_a_copied_folder_checks_its_inputs(
    drive: Drive,  # noqa: F811
    cluster: Cluster,
    tmp_path: Path,
) -> None:
    (tmp_path / "input").write_text("1")
    drive("run", MOVED, "die", code=9)
    shutil.copytree(tmp_path, there := tmp_path.with_name(f"{tmp_path.name}-copy"))
    (there / "input").write_text("100")
    assert resume(cluster, tmp_path, there) in ("", "6.0", "600.0")


SET_UP = """
u = begin(); u.upload(1.0); job.wait()
die()
v = u.grid.field("v", 7.0)
def add(u, v):
    u += v
job.launch(add, write(u), v)
for step in job.steps(3, %s):
    job.launch(add, write(u), v)
print(u[0])
"""


@pytest.mark.parametrize("state", ["None", "stencil.State()"])
def test_an_export_from_the_set_up_resumes(
    drive: Drive,  # noqa: F811
    cluster: Cluster,
    tmp_path: Path,
    state: str,
) -> None:
    drive("run", SET_UP % state, "die", code=9)
    assert resume(cluster, tmp_path, tmp_path) == "29.0"
