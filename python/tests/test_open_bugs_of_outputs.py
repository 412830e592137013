"""What outputs still get wrong when something fails. `docs/known-issues.md` describes each."""

import errno
from contextlib import suppress
from pathlib import Path

import pytest
from support import Cluster
from test_last_records import pair, shown
from test_lost_records import lose_write
from test_output_histories import drive
from test_output_owners import fail_once

import stencil
from stencil._io import disk

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")


def test_a_kernels_failure_hides_no_record_that_is_unsaved(
    cluster: Cluster, tmp_path: Path
) -> None:
    job = stencil.Job(tmp_path.name, cluster=cluster.folder, checkpoint_every=3600)
    with pytest.raises(stencil.JobFailed), job:
        output = job.output(tmp_path / "u.nc", u := pair(job))
        output._publisher.stop()
        output.write()
        float(u.sum())
        lose_write(job, output)
        float(job.launch(lambda: 1 / 0, reduce="sum"))
    assert shown(tmp_path / "u.nc") == [[1, 2]]


def test_a_job_outlasts_a_disk_that_stays_full_for_long(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(disk, "FULL_PATIENCE_S", -1)
    with suppress(stencil.BadInput), stencil.Job(reference=True) as job:
        fail_once(monkeypatch, "replace", "out/zarr.json", errno.ENOSPC)
        job.output(tmp_path / "out", pair(job)).write()
    assert job._state == "finished"


def test_a_rerun_reads_back_only_the_records_that_it_has_come_to(
    cluster: Cluster, tmp_path: Path
) -> None:
    (tmp_path / "model.py").write_text("""import os, sys, stencil, xarray
with stencil.Job() as job:
    output = job.output("u.zarr", job.grid((1,), (1,)).field("u"))
    for step in job.steps(2):
        output.write()
        output.flush()
        print(xarray.load_dataset(output.path, engine="zarr").time.size, flush=True)
    if os.path.exists(".stencil-dies"):
        os.remove(".stencil-dies")
        os._exit(9)
""")
    (tmp_path / ".stencil-dies").touch()
    line = "run", "model.py", "--name", tmp_path.name
    first, second = (cluster.run(*line, cwd=tmp_path, code=it)[0] for it in (9, 0))
    assert first == second


def test_a_job_gets_back_the_records_that_another_log_has_replaced(tmp_path: Path) -> None:
    drive(out := tmp_path / "out", (0, 1), 0, [0, 1, 2, 3])
    found = drive(out, (77, 2, 0), 2, [20, 30, 40])
    with suppress(stencil.BadInput):
        found = drive(out, (88, 2, 0), 4, [4])
    assert found == [0, 1, 2, 3, 4]
