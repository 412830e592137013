"""A driver that continues a job notices what has been edited since its first."""

import os
from pathlib import Path

import numpy as np
from support import Cluster
from test_driver_files import HEAD, drive  # noqa: F401
from test_skipped_effects import Drive, export

INITIAL = """
u, dt = begin(), job.variable({0})
u.upload(np.full(4, {0}))
u.grid.field("kept", 3.0)
job.array("own", 1).upload([[{0}]])
for step in job.steps(6, stencil.State(dt=dt)):
    job.launch(lambda u, dt: None, u, dt)
    if step == 3:
        die()
print(u[0], float(dt))
"""

MAPPED = """
u, table = begin(), np.memmap("table", float, "r")

def add(u):
    u += table[0]

for step in job.steps(4):
    job.launch(add, write(u))
    job.wait()
    if step == 1:
        die()
print(u[0])
"""


def test_a_resume_names_an_edited_initial_value(
    drive: Drive,  # noqa: F811
    cluster: Cluster,
    tmp_path: Path,
) -> None:
    drive("run", INITIAL.format(1.0), "die", code=9)
    (tmp_path / "model.py").write_text(HEAD + INITIAL.format(2.0))
    words = "run", "model.py", "--name", tmp_path.name, *export(cluster, tmp_path)
    output, errors = cluster.run(*words, cwd=tmp_path, env=os.environ | {"NAME": tmp_path.name})
    assert output.split() == ["1.0", "1.0"]
    named = {it for it in ("u", "own", "state.dt", "kept") if f"first value of `{it}`" in errors}
    assert named == {"u", "own", "state.dt"}


def test_a_huge_mapped_file_is_known_by_its_contents(
    drive: Drive,  # noqa: F811
    tmp_path: Path,
) -> None:
    def store(number: float) -> None:
        np.memmap(tmp_path / "table", float, "w+", shape=33 << 20)[0] = number
        os.utime(tmp_path / "table", (1e9, 1e9))

    store(1)
    drive("run", MAPPED, "die", code=9)
    store(100)
    assert "diverged" in drive("run", MAPPED, code=3)[1]
    store(1)
    assert drive("run", MAPPED)[0] == "4.0"
