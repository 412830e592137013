"""A finished run is extended from its last export, and its script overwrites the final output."""

from pathlib import Path

import xarray
from support import Cluster
from test_resumed_topologies import HEAD

EXTENDED = """
    def add(u):
        u += 1

    u = job.grid((1,), (1,)).field("u")
    for step in job.steps(int(how[0]), stencil.State()):
        if step == int(how[1]):
            job.wait()
            subprocess.run([sys.executable, "-m", "stencil", "export", job.name, "out"], check=True)
            if "stops" in how:
                break
        job.launch(add, write(u))
    else:
        job.output("final.zarr", u, overwrite=True).write(0)
"""


def test_that_may_take_two_resumes(cluster: Cluster, tmp_path: Path) -> None:
    (tmp_path / "model.py").write_text(HEAD + EXTENDED)
    cluster.run("run", "model.py", "--", "4+3", cwd=tmp_path)
    for how in "8+6+stops", "8+9":
        cluster.run("run", "model.py", "--resume-from", "out", "--", how, cwd=tmp_path)
    assert xarray.load_dataset(tmp_path / "final.zarr", engine="zarr").u.values.tolist() == [[8]]
