"""A failed job shows a committed record that only its checkpoint has."""

from pathlib import Path

import pytest
from support import Cluster, wait_for
from test_last_records import pair, shown

import stencil


@pytest.mark.parametrize(("name", "is_kernels"), [("u.zarr", False), ("u.nc", True)])
def test_it_is_taken_from_there(
    cluster: Cluster, tmp_path: Path, name: str, is_kernels: bool
) -> None:
    def is_saved() -> bool:
        float(u.sum())
        job.end_iteration()
        return bool(cluster.job(job.name)["checkpoint"])

    job = stencil.Job(tmp_path.name, cluster=cluster.folder, checkpoint_every=0.1)
    with pytest.raises(Exception, match="division by zero"), job:
        output = job.output(tmp_path / name, u := pair(job))
        output._publisher.stop()  # It would show the record before its files can be lost.
        output.write()
        u.upload(0)
        wait_for(is_saved)
        workspace = Path(output._folder, output._store.workspace)
        writers = {0, *(it for _, it in job._native.edges(output._gather._handle))}
        notes = [workspace / f"note-{it}" for it in writers]
        wait_for(lambda: all(it.exists() and it.stat().st_size for it in notes))
        for file in (*notes, *workspace.glob("record-*")):
            file.unlink()
        float(job.launch(lambda: 1 / 0, reduce="sum") if is_kernels else 1 / 0)
    assert shown(tmp_path / name) == [[1, 2]]
    assert not [*workspace.glob("export-*")]
