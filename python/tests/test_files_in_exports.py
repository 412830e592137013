"""A resume writes again the files that tasks wrote after the export."""

from pathlib import Path

from support import Cluster
from test_driver_files import drive  # noqa: F401
from test_skipped_effects import Drive

SNAPSHOTS = """
import netCDF4

u = begin()
for step in job.steps(4, stencil.State()):
    job.wait()
    if f"die{step}" in sys.argv:
        os._exit(9)
    job.launch(lambda step: netCDF4.Dataset(f"{step}.nc", "w").close(), step)
"""


def test_a_file_that_a_library_only_replaces_is_no_update(
    drive: Drive,  # noqa: F811
    cluster: Cluster,
    tmp_path: Path,
) -> None:
    drive("run", SNAPSHOTS, "die1", code=9)
    cluster.run("export", tmp_path.name, tmp_path / "export")
    drive("run", SNAPSHOTS)
    cluster.run("resume", tmp_path / "export")
    drive("run", SNAPSHOTS)
