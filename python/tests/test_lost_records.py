"""A job's last record outlasts a lost write, and a disk that is full for a moment."""

import errno
import time
from pathlib import Path
from typing import Any

import pytest
from support import Cluster, wait_for
from test_last_records import pair, shown
from test_output_owners import fail_once
from test_task_files import lose_workers

import stencil
from stencil._io.store import Store


def lose_write(job: stencil.Job, output: stencil.Output) -> Path:
    """Deletes what the workers write of the first record, and returns their workspace."""
    workspace = Path(output._folder, output._store.workspace)
    writers = {0, *(it for _, it in job._native.edges(output._gather._handle))}
    notes = [workspace / f"note-{it}" for it in writers]
    wait_for(lambda: all(it.exists() and it.stat().st_size for it in notes))
    for file in (*notes, *workspace.glob("record-*")):
        file.unlink()
    return workspace


@pytest.mark.parametrize(("name", "is_kernels"), [("u.zarr", False), ("u.nc", True)])
def test_a_failed_job_takes_it_from_its_checkpoint(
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
        workspace = lose_write(job, output)
        float(job.launch(lambda: 1 / 0, reduce="sum") if is_kernels else 1 / 0)
    assert shown(tmp_path / name) == [[1, 2]]
    assert not [*workspace.glob("export-*")]


@pytest.mark.parametrize("error", [KeyboardInterrupt, ZeroDivisionError])
def test_a_job_that_has_not_saved_it_does_so_before_it_ends(
    cluster: Cluster, tmp_path: Path, error: type[BaseException]
) -> None:
    job = stencil.Job(tmp_path.name, cluster=cluster.folder, checkpoint_every=3600)
    with pytest.raises(error), job:
        output = job.output(tmp_path / "u.nc", u := pair(job))
        output._publisher.stop()
        for _ in job.steps(3):
            float(u.sum())
        output.write()
        u.upload(0)
        total = u.sum()
        job.end_iteration()
        float(total)
        lose_write(job, output)
        raise error
    assert shown(tmp_path / "u.nc") == [[1, 2]]
    wanted = "cancelled" if error is KeyboardInterrupt else "failed"
    assert cluster.job(job.name)["state"] == wanted


def test_a_script_that_fails_during_a_replay_waits_for_it(
    own_cluster: Cluster, tmp_path: Path
) -> None:
    def step(u: Any) -> None:
        time.sleep(slow.exists())
        u += 1

    slow = tmp_path / ".stencil-slow"
    job = stencil.Job("sea", cluster=own_cluster.folder, checkpoint_every=3600)
    with pytest.raises(ZeroDivisionError), job:
        output = job.output(tmp_path / "u.nc", u := pair(job))
        output._publisher.stop()
        for _ in job.steps(5):
            job.launch(step, stencil.write(u))
        output.write()
        total = u.sum()
        job.end_iteration()
        float(total)
        lose_write(job, output)
        slow.touch()
        lose_workers(own_cluster, job)
        raise ZeroDivisionError
    assert shown(tmp_path / "u.nc") == [[6, 7]]


@pytest.mark.parametrize("is_pressed_again", [False, True])
def test_an_interrupt_waits_for_room_and_then_cancels(
    cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_pressed_again: bool
) -> None:
    def place(*arguments: Any) -> None:
        if faults:
            raise faults.pop()
        original(*arguments)

    original, full = Store._place, OSError(errno.ENOSPC, "No space left on device")
    faults = [KeyboardInterrupt() if is_pressed_again else full, full, full]
    monkeypatch.setattr(Store, "_place", place)
    job = stencil.Job(tmp_path.name, cluster=cluster.folder)
    with pytest.raises(KeyboardInterrupt), job:
        output = job.output(tmp_path / "u", u := pair(job))
        output._publisher.stop()
        output.write()
        float(u.sum())
        raise KeyboardInterrupt
    assert cluster.job(job.name)["state"] == "cancelled" and not faults
    assert is_pressed_again or shown(tmp_path / "u") == [[1, 2]]


def test_a_finishing_job_waits_for_room(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    with stencil.Job(reference=True) as job:
        output = job.output(tmp_path / "out", pair(job))
        output._publisher.stop()  # It might meet the full disk first.
        output.write()
        due = fail_once(monkeypatch, "replace", "out/zarr.json", errno.ENOSPC)
    assert not due and shown(tmp_path / "out") == [[1, 2]]


@pytest.mark.parametrize(("name", "file"), [("out", "out/zarr.json"), ("out.nc", "u/zarr.json")])
@pytest.mark.parametrize("has_old", [False, True])
def test_a_new_output_waits_for_room(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, name: str, file: str, has_old: bool
) -> None:
    for is_full in [False] * has_old + [True]:
        with stencil.Job(reference=True) as job:
            if is_full:
                fail_once(monkeypatch, "replace", file, errno.ENOSPC)
            job.output(tmp_path / name, pair(job), overwrite=True).write()
    assert shown(tmp_path / name) == [[1, 2]]


def test_so_does_a_flush(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    with stencil.Job(reference=True) as job:
        output = job.output(tmp_path / "out", pair(job))
        output._publisher.stop()
        output.write()
        failures = fail_once(monkeypatch, "replace", "out/zarr.json", errno.ENOSPC)
        output.flush()
        assert shown(tmp_path / "out") == [[1, 2]] and not failures
