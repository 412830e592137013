"""A resume keeps every committed record, and what the stored numbers mean."""

import json
import os
import shutil
import sysconfig
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import xarray as xr
from support import HERE, Cluster

BOTH, MONTHLY = ["a.zarr", "mean.nc"], "m_{year}-{month}.nc"


class Runs:
    """Runs `resumed_output_job.py` in a folder. Each run goes on from the last export, if any."""

    def __init__(self, cluster: Cluster, folder: Path) -> None:
        self.cluster, self.folder = cluster, folder

    def __call__(
        self, paths: list[str], code: int = 0, is_new: bool = False, **options: Any
    ) -> str:
        is_resumed = (self.folder / "exports").exists() and not is_new
        line = ["--name", "resumed", *["--resume-from", "exports"] * is_resumed]
        line += ["--", json.dumps(options | {"paths": paths})]
        script = HERE / "resumed_output_job.py"
        return self.cluster.run("run", script, *line, cwd=self.folder, code=code)[1]

    def export(self, paths: list[str], stop: int, **options: Any) -> None:
        self(paths, 9, stop=stop, **options)
        self.cluster.run("export", "resumed", self.folder / "exports")
        self.cluster.run("cancel", "resumed")

    def load(self, path: str) -> xr.Dataset:
        engine = "netcdf4" if path.endswith(".nc") else "zarr"
        return xr.load_dataset(self.folder / path, engine=engine, decode_times=False)

    def check(self, path: str, days: range) -> None:
        data, lag = self.load(path), 4.5 * ("mean" in path)
        assert data.time.values.tolist() == [*days]
        assert (data.temp == data.time - lag).all() and (data.salt == 100 + data.temp).all()


@pytest.fixture
def runs(cluster: Cluster, tmp_path: Path) -> Iterator[Runs]:
    yield Runs(cluster, tmp_path)
    if cluster.job("resumed").get("state") not in (None, "finished", "failed", "cancelled"):
        cluster.run("cancel", "resumed")


def test_fields_may_be_listed_in_another_order(runs: Runs) -> None:
    runs.export(BOTH, 25)
    runs.export(BOTH, 45, is_swapped=True)
    runs(BOTH)
    for path in BOTH:
        runs.check(path, range(10, 61, 10))


def test_so_they_may_in_the_outputs_of_9819ecfa(cluster: Cluster, runs: Runs) -> None:
    shutil.copytree(HERE / "exports/9819ecfa-labelled-outputs", runs.folder, dirs_exist_ok=True)
    line = "model.py", "--name", "resumed", "--resume-from", "exports", "--", "swap"
    cluster.run("run", *line, cwd=runs.folder)
    records = xr.concat([runs.load(f"sea_2000-0{it}.nc") for it in (1, 2, 3)], "time")
    for data, lag in ((records, 0), (runs.load("means"), 4.5)):
        assert data.time.values.tolist() == [*range(10, 61, 10)]
        assert (data.salt == 100 + data.time - lag).all()
        assert (data.temp - data.salt == np.arange(8).reshape(2, 4) - 100).all()


def test_a_resume_into_new_outputs_completes_those_of_a_killed_driver(runs: Runs) -> None:
    runs.export(BOTH, 25, is_mute=True, output={"coords": {"x": ["a", "bb", "c"], "y": [1, 2]}})
    runs(["b.zarr"])
    for path in BOTH:
        runs.check(path, range(10, 21, 10))
        assert runs.load(path).x.values.tolist() == ["a", "bb", "c"]
    runs.check("b.zarr", range(30, 61, 10))


def test_so_it_does_if_that_driver_was_just_showing_a_record(runs: Runs) -> None:
    runs.export(BOTH, 15, is_mute=True)
    (place := runs.folder / "a.zarr/temp/c/0/0/0").parent.mkdir(parents=True)
    next(runs.folder.glob("a.zarr/time/.job-*/record-0-temp*")).rename(place)
    runs(["b.zarr"])
    # A NetCDF file's count of records is raised only after the manifest's.
    with open(runs.folder / "mean.nc", "r+b") as file:
        file.seek(4)
        file.write(bytes(8))
    runs(["c.zarr"])
    for path in BOTH:
        runs.check(path, range(10, 11))


def test_a_record_that_only_the_export_holds_is_not_dropped(runs: Runs) -> None:
    runs.export(["a.zarr"], 25, is_mute=True)
    next(runs.folder.glob("a.zarr/time/.job-*/record-1-temp*")).unlink()
    assert "a record that never reached" in runs(["b.zarr"], 2)
    runs(["a.zarr"])
    runs.check("a.zarr", range(10, 61, 10))


def test_complete_files_may_be_moved_or_compressed_before_a_resume(runs: Runs) -> None:
    runs.export([MONTHLY], 15)
    runs([MONTHLY], steps=140)
    january = runs.load("m_2000-01.nc")
    january.to_netcdf(runs.folder / "m_2000-01.nc", encoding={"temp": {"zlib": True}})
    shutil.copy(runs.folder / "m_2000-02.nc", runs.folder / "archived.nc")
    before = {it: it.read_bytes() for it in runs.folder.glob("*.nc")}
    # Nothing tells a file that was moved from one that was deleted, so it comes back as it was.
    (runs.folder / "m_2000-02.nc").unlink()
    runs([MONTHLY], steps=140)
    assert {it: it.read_bytes() for it in runs.folder.glob("*.nc")} == before
    # Earlier releases kept no digests, and then nothing shows whether the records are the same.
    (runs.folder / f"{MONTHLY}.stencil/digests-0").unlink()
    assert "m_2000-01.nc is missing or has been changed" in runs([MONTHLY], 2, steps=140)
    assert {it: it.read_bytes() for it in runs.folder.glob("*.nc")} == before


@pytest.mark.parametrize("steps", [140, 100])
def test_files_that_are_gone_or_cut_short_are_written_again(runs: Runs, steps: int) -> None:
    runs.export([MONTHLY], 15)
    runs([MONTHLY], steps=140)
    for month in 1, 2:
        cut_short(runs.folder / f"m_2000-0{month}.nc")
    for month in 4, 5:
        (runs.folder / f"m_2000-0{month}.nc").unlink()
    runs([MONTHLY], steps=steps, output={"overwrite": steps < 140})
    for first in range(0, steps + 1, 30):
        days = range(first or 10, min(first + 30, steps + 1), 10)
        runs.check(f"m_2000-0{first // 30 + 1}.nc", days)


def test_one_that_lacks_records_from_before_the_export_is_refused(runs: Runs) -> None:
    runs.export([MONTHLY], 75, steps=100)
    cut_short(runs.folder / "m_2000-02.nc")
    assert "02.nc no longer has the exported job's record 4" in runs([MONTHLY], 2, steps=100)


def cut_short(path: Path) -> None:
    os.truncate(path, path.stat().st_size - 1)


@pytest.mark.parametrize("between", [[], ["mean.nc"]])
def test_a_dropped_output_is_not_overwritten_later(runs: Runs, between: list[str]) -> None:
    overwrite = {"overwrite": True}
    runs.export(BOTH, 25, output=overwrite)
    runs.export(between, 45, output=overwrite)
    assert "this run's records from before the export" in runs(BOTH, 2, output=overwrite)
    runs.check("a.zarr", range(10, 21, 10))


def test_a_resume_does_not_overwrite_the_run_that_has_replaced_its_output(runs: Runs) -> None:
    overwrite = {"overwrite": True}
    runs.export(BOTH, 25)
    runs(BOTH, is_new=True, output=overwrite)
    for path in BOTH:
        assert "holds another job's output" in runs([path], 3, output=overwrite)
        runs.check(path, range(10, 61, 10))


def test_a_resume_overwrites_a_new_output_only_once_it_is_accepted(runs: Runs) -> None:
    runs.export(["a.zarr"], 25)
    runs(["mean.zarr"])
    assert "saved state" in runs(["mean.zarr"], 2, steps=5, output={"overwrite": True})
    assert runs.load("mean.zarr").time.size == 4
    runs(["mean.zarr"], steps=40, output={"overwrite": True})
    assert runs.load("mean.zarr").time_bounds.values.tolist() == [[30, 30], [30, 40]]


def test_a_resume_cannot_change_what_earlier_records_mean(runs: Runs) -> None:
    first = {"temp": {"units": "m/s", "_FillValue": 1e20}, "output": {"coords": {"x": [1, 2, 3]}}}
    runs.export(BOTH, 25, **first)
    changes = {
        "`time` has units": {"time": {"units": "hours since 2000-01-01"}},
        "`time` has calendar": {"time": {"calendar": "noleap"}},
        "`temp` has units": {"temp": {"units": "cm/s", "_FillValue": 1e20}},
        "`temp` has _FillValue": {"temp": {"units": "m/s", "_FillValue": -999}},
        "`x` is in another order": {"output": {"coords": {"x": [3, 2, 1]}}},
    }
    for nth, (message, change) in enumerate(changes.items()):
        assert message in runs([BOTH[nth % 2]], 2, **first | change)
    respelt = {"units": "m s-1", "_FillValue": 1e20, "long_name": "speed"}
    runs(BOTH, temp=respelt, time={"units": "days since 2000-1-1 00:00:00"})
    runs.check("mean.nc", range(10, 61, 10))


def test_new_outputs_leave_out_the_set_up(runs: Runs) -> None:
    runs.export(BOTH, 25, writes_first=True)
    runs(["b.zarr", "mean_{year}-{month}.nc"], writes_first=True)
    runs.check("b.zarr", range(30, 61, 10))
    # Its bounds are both the first of February, and its samples are of January.
    assert runs.load("mean_2000-01.nc").temp.values[:, 0, 0].tolist() == [28]


def test_the_first_mean_keeps_its_start(runs: Runs) -> None:
    runs.export(["mean.zarr"], 5, output={"start": 0})
    runs(["mean.zarr"], output={"start": 5})
    assert runs.load("mean.zarr").time_bounds[0].values.tolist() == [0, 10]


def test_a_resumed_job_may_be_exported_between_restart_points(runs: Runs) -> None:
    paths = ["a.zarr", "b.zarr", "mean.zarr"]
    runs.export(paths[:1], 10, writes_first=True)
    for stop in (25, 45):
        runs.export(paths, stop, writes_first=True, at_point=False)
    runs(paths, writes_first=True, at_point=False)
    for path, first in zip(paths, (0, 20, 20), strict=True):
        runs.check(path, range(first, 61, 10))


def test_a_resumed_job_may_be_exported_before_its_first_launch(runs: Runs) -> None:
    for _ in range(3):
        runs.export(BOTH, 25, is_declared=False)
    runs(BOTH, is_declared=False)
    for path in BOTH:
        runs.check(path, range(10, 61, 10))


def test_fewer_writes_before_the_export_overwrite_no_record(runs: Runs, tmp_path: Path) -> None:
    (tmp_path / "model.py").write_text("""
import os, sys, stencil
with stencil.Job(workers=1) as job:
    u = job.grid((2,), (1,)).field("u")
    first, second = job.output("a.zarr", u), job.output(sys.argv[1], u)
    for day in job.steps(9):
        (second if day < 3 and sys.argv[1] == "new" else first).write(day)
        first.flush()
        if day == 5 and sys.argv[1] == "old":
            job.end_iteration()
            job.wait()
            os._exit(9)
""")
    line = "run", "model.py", "--name", "resumed"
    runs.cluster.run(*line, "--", "old", cwd=tmp_path, code=9)
    runs.cluster.run("export", "resumed", tmp_path / "exports")
    runs.cluster.run("cancel", "resumed")
    line += "--resume-from", "exports", "--", "new"
    assert "would overwrite" in runs.cluster.run(*line, cwd=tmp_path, code=2)[1]
    assert runs.load("a.zarr").time.values.tolist() == [*range(6)]


def test_a_backup_that_is_not_whole_is_refused_and_left_as_it_is(runs: Runs) -> None:
    runs(BOTH, 9, stop=25)
    shutil.copytree(manifest := runs.folder / "mean.nc.stencil", runs.folder / "backup")
    runs.export(BOTH, 45)
    runs(BOTH)
    shutil.rmtree(manifest)
    (runs.folder / "backup").rename(manifest)
    assert "an older copy" in runs(["mean.nc"], 2)
    runs.check("mean.nc", range(10, 61, 10))
    shutil.rmtree(runs.folder / "a.zarr/salt/c/1")
    assert "record 1 in full" in runs(["a.zarr"], 2)


def test_a_script_with_no_state_may_add_an_output(runs: Runs) -> None:
    runs.export(["a.zarr"], 20, is_declared=False)
    runs.export(BOTH[::-1], 45, is_declared=False)
    runs(BOTH[::-1], is_declared=False)
    runs.check("a.zarr", range(10, 61, 10))
    runs.check("mean.nc", range(30, 61, 10))


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="the export's record has a checksum for each dropped write",
)
def test_it_may_drop_one(runs: Runs) -> None:
    runs.export(BOTH, 25, is_declared=False)
    runs(["a.zarr"], is_declared=False)
    runs.check("a.zarr", range(10, 61, 10))


def test_a_rerun_may_have_its_packages_elsewhere(
    runs: Runs, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.delenv("HDF5_PLUGIN_PATH", raising=False)
    runs(["a.nc"], 9, stop=25, is_declared=False)
    (moved := runs.folder / "site-packages").symlink_to(sysconfig.get_path("platlib"))
    monkeypatch.setenv("PYTHONPATH", str(moved))
    runs(["a.nc"], is_declared=False)
    runs.check("a.nc", range(10, 61, 10))


def test_a_rerun_may_inherit_hdf5s_plugin_path(runs: Runs, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.delenv("HDF5_PLUGIN_PATH", raising=False)
    runs(["a.nc"], 9, stop=25, is_declared=False)
    monkeypatch.setenv("HDF5_PLUGIN_PATH", str(runs.folder))
    runs(["a.nc"], is_declared=False)
