"""The exports and outputs of earlier commits. Those commits wrote them; never write them again."""

import shutil
from pathlib import Path

import numpy as np
import pytest
import xarray
from support import HERE, Cluster

# These are what the reference run of 2c8e4fa printed.
ANSWERS = {
    "ties": """[7, 7, 7, 7, 7, 7, 7, 7, 7]
{'dt': 7} {'dt': 7} 7 7.0
7.0 1 True
7.0 7.0
465.0 435 435.0 435 deque([28, 29], maxlen=2) 487.6713629723966
2600.0 4.0 3.0 240.0""",
    "first-ties": "7.0 7 7 8.0",
    "plain": "[19.0, 15.0, 37.0, 21.0, 55.0, -9.0, 73.0, -183.0] [-183.0, 73.0, -183.0, 73.0]",
    "inside": "[639.0, 639.0, 639.0, 639.0]",
    "native": "107079.0 [50841.0, 50113.0, 50843.0, 52299.0, 53029.0, 52301.0]",
    "files": "[40.0, 40.0, 40.0, 40.0] run",
}


def resume(
    cluster: Cluster, fixture: str, folder: Path, *words: object, code: int = 0
) -> tuple[str, str]:
    """Resumes a copy of a fixture's export with its own script, and returns what that prints."""
    if not (folder / "exports").exists():
        shutil.copytree(HERE / "exports" / fixture, folder, dirs_exist_ok=True)
    line = "run", "model.py", "--name", fixture, "--resume-from", "exports", *words
    out, errors = cluster.run(*line, cwd=folder, code=code)
    return out.strip(), errors


@pytest.mark.parametrize("kind", ANSWERS)
def test_an_export_of_2c8e4fa_resumes_whole(cluster: Cluster, tmp_path: Path, kind: str) -> None:
    out, errors = resume(cluster, f"2c8e4fa-{kind}", tmp_path)
    assert out == ANSWERS[kind]
    assert "Resuming" in errors and "the state held" not in errors
    assert cluster.events(f"2c8e4fa-{kind}", "committed")[0]["iteration"] >= 4


def test_so_do_its_outputs(cluster: Cluster, tmp_path: Path) -> None:
    resume(cluster, "2c8e4fa-outputs", tmp_path)
    records, means = (xarray.open_zarr(tmp_path / it, chunks=None) for it in ("records", "means"))
    start = np.arange(8.0).reshape(2, 2, 2)
    assert records.time.values.tolist() == [*range(4, 25, 4)]
    np.testing.assert_array_equal(records.u, [start + it for it in range(4, 25, 4)])
    assert means.time.values.tolist() == [2, 24] and means.depth.values.tolist() == [50]
    np.testing.assert_array_equal(means.u, [start[1:] + 1.5, start[1:] + 13.5])
