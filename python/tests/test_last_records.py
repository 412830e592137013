"""A committed record is shown, and no error or signal in the driver spoils one."""

import errno
import os
import signal
import subprocess
import sys
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import xarray as xr
from support import PATIENCE_S, wait_for

import stencil
from stencil._io import records, workspace


def shown(path: Path) -> list[list[float]]:
    engine = "netcdf4" if path.suffix == ".nc" else "zarr"
    return xr.load_dataset(path, engine=engine).u.values.tolist() if path.exists() else []


def pair(job: stencil.Job) -> Any:
    return job.grid((2,), (2,)).field("u", np.array([1.0, 2.0]))


def test_a_record_is_shown_without_a_later_write(job: stencil.Job, tmp_path: Path) -> None:
    # That is more than one process writes in the background at once.
    u, paths = pair(job), [tmp_path / f"{n}{end}" for n in range(6) for end in (".nc", ".zarr")]
    for output in [job.output(path, u) for path in paths]:
        output.write()
    job.end_iteration()
    float(u.sum())
    wait_for(lambda: all(shown(path) == [[1, 2]] for path in paths))


@pytest.mark.parametrize("how", ["wait", "read", "read in the next iteration"])
def test_a_job_that_fails_shows_its_last_record(venue: Any, tmp_path: Path, how: str) -> None:
    with pytest.raises(RuntimeError), stencil.Job(**venue) as job:
        job.output(tmp_path / "u.nc", u := pair(job)).write()
        if "next" in how:
            job.end_iteration()
        job.wait() if how == "wait" else float(u.max())
        raise RuntimeError("the model is unstable")
    assert shown(tmp_path / "u.nc") == [[1, 2]]


def test_a_refused_write_leaves_no_trace(tmp_path: Path) -> None:
    with stencil.Job(reference=True) as job:
        stale = pair(job).max()
    with stencil.Job(reference=True) as job:
        output = job.output(tmp_path / "u", pair(job), mean=True)
        output.sample()
        with pytest.raises(stencil.BadInput):
            output.write(stale)
        output.write(1)
    assert shown(tmp_path / "u") == [[1, 2]]


@pytest.mark.parametrize("launches", [1, 2])
def test_a_signal_waits_for_the_end_of_a_write(tmp_path: Path, launches: int) -> None:
    def launch(*arguments: Any) -> None:
        plain(*arguments)
        if not next(countdown):
            signal.raise_signal(signal.SIGUSR1)

    before = signal.signal(signal.SIGUSR1, signal.default_int_handler)
    try:
        with stencil.Job(reference=True) as job:
            output = job.output(tmp_path / "u", u := pair(job))
            plain, output._launch, countdown = output._launch, launch, iter(range(1 - launches, 9))
            with pytest.raises(KeyboardInterrupt):
                output.write(0)
            assert signal.getsignal(signal.SIGUSR1) is signal.default_int_handler
            u.upload(np.array([3.0, 4.0]))
            output.write(1)
    finally:
        signal.signal(signal.SIGUSR1, before)
    assert shown(tmp_path / "u") == [[1, 2], [3, 4]]


@pytest.mark.parametrize(
    ("line", "is_typed"),
    [("-i", True), ("-m IPython --simple-prompt", True), ("-m IPython model.py", False)],
)
def test_a_typo_at_a_prompt_does_not_fail_the_job(
    tmp_path: Path, line: str, is_typed: bool
) -> None:
    script = """import stencil
job = stencil.Job(reference=True)
job.output("u", job.grid((1,), (1,)).field("u", 1.0)).write()
pirnt
"""
    (tmp_path / "model.py").write_text(script)
    words = ["env", f"IPYTHONDIR={tmp_path}/ipython", sys.executable, *line.split()]
    subprocess.run(words, input=script, text=True, cwd=tmp_path, timeout=PATIENCE_S, check=False)
    # Only a job that finishes removes its workspace.
    assert any(tmp_path.glob("u/time/.job-*")) != is_typed
    assert not is_typed or shown(tmp_path / "u") == [[1]]


def test_a_worker_waits_for_room_on_the_outputs_disk(tmp_path: Path) -> None:
    def fill_the_disk() -> None:
        def deposit(*arguments: Any) -> None:
            if next(failures, False):
                raise OSError(errno.ENOSPC, "No space left on device")
            workspace.deposit(*arguments)

        if os.getpid() != driver:
            failures, records.deposit = iter([True] * 4), deposit

    driver = os.getpid()
    with stencil.Job(reference=True) as job:
        job.setup(fill_the_disk)
        job.output(tmp_path / "u", pair(job)).write()
    assert shown(tmp_path / "u") == [[1, 2]]
