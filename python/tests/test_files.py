"""Input from files, and Zarr output as xarray reads it."""

import netCDF4
import numpy as np
import pytest
import xarray
import zarr
from support import wait_for

import stencil
from stencil._io import store
from stencil._io.workspace import STAMP, deposit

FORCING = np.random.default_rng(0).random((3, 11, 13))


def opened(path, **options):
    return xarray.open_zarr(path, chunks=None, **options)


def save(path, **encoding):
    if path.suffix == ".npy":
        return np.save(path, FORCING)
    data = xarray.Dataset({"wind": (("time", "y", "x"), FORCING)})
    data.wind.encoding = encoding
    if encoding:
        data["wind"] = data.wind.where(data.wind < 0.9)
        data.wind.encoding = encoding
    return data.to_netcdf(path) if path.suffix == ".nc" else data.to_zarr(path, consolidated=False)


@pytest.mark.parametrize("name", ["f.npy", "f.zarr", "f.nc"])
def test_periodic_forcing(job, tmp_path, name):
    save(tmp_path / name)
    wind = job.grid((11, 13), (2, 3)).field("wind")
    for step in job.steps(3):
        wind.read(tmp_path / name, at=step)
        np.testing.assert_array_equal(wind.fetch(), FORCING[step])


@pytest.mark.parametrize("name", ["f.zarr", "f.nc"])
@pytest.mark.parametrize("packing", [{"dtype": "int16", "scale_factor": 0.01, "add_offset": 5}, {}])
def test_packed_and_missing_items(tmp_path, name, packing):
    save(tmp_path / name, _FillValue=-9999, **packing)
    with stencil.Job(reference=True) as job:
        u = job.grid((3,), (2,)).field("u", extra=(11, 13))
        u.read(tmp_path / name, "wind")
        np.testing.assert_allclose(u.fetch(), np.where(FORCING < 0.9, FORCING, np.nan), atol=0.01)


def read(path, dtype=np.float64):
    with stencil.Job(reference=True) as job:
        u = job.grid((3,), (2,)).field("u", dtype=dtype)
        u.read(path)
        return u.fetch()


def three(values, dtype=np.float64, **attrs):
    return xarray.Dataset({"u": ("x", np.array(values).astype(dtype), attrs)})


def test_unsigned_items_in_a_format_that_has_none(tmp_path):
    data = three([1, 200, 255], np.int8, _Unsigned="true", _FillValue=np.int8(-1))
    data.to_netcdf(tmp_path / "f.nc", format="NETCDF3_CLASSIC")
    np.testing.assert_array_equal(read(tmp_path / "f.nc"), [1, 200, np.nan])
    np.testing.assert_array_equal(read(tmp_path / "f.nc", np.uint8), [1, 200, 255])


def test_fill_values_in_zarr_version_2(tmp_path):
    packing = {"dtype": "int16", "scale_factor": 0.5, "_FillValue": -99}
    three([0, np.nan, 1.5]).to_zarr(tmp_path / "f.zarr", zarr_format=2, encoding={"u": packing})
    np.testing.assert_array_equal(read(tmp_path / "f.zarr"), [0, np.nan, 1.5])
    # Without xarray's dimensions, the fill value only stands for chunks that were not written.
    zarr.save_array(tmp_path / "plain.zarr", np.arange(3.0), zarr_format=2, fill_value=0)
    np.testing.assert_array_equal(read(tmp_path / "plain.zarr"), [0, 1, 2])


def test_a_missing_value_with_more_digits_than_its_array(tmp_path):
    three([1, 1e20, 2], np.float32, missing_value=1e20).to_zarr(tmp_path / "f.zarr")
    np.testing.assert_array_equal(read(tmp_path / "f.zarr"), [1, np.nan, 2])


def test_netcdfs_own_fill_value(tmp_path):
    with netCDF4.Dataset(tmp_path / "f.nc", "w") as file:
        file.createDimension("x", 3)
        file.createVariable("u", "f4", ("x",))[:] = np.ma.masked_equal([1, 2, 3], 2)
    np.testing.assert_array_equal(read(tmp_path / "f.nc"), [1, np.nan, 3])


def test_packed_items_are_not_read_as_integers(tmp_path):
    three([1, 2, 3], np.int16, scale_factor=0.5).to_netcdf(tmp_path / "f.nc")
    with pytest.raises(stencil.BadInput, match="is packed"):
        read(tmp_path / "f.nc", np.int32)


def test_bad_input_files(venue, tmp_path):
    save(path := tmp_path / "f.nc")
    with pytest.raises(stencil.JobFailed, match=r"`read wind`.*cannot read .*gone"):  # noqa: SIM117
        with stencil.Job(**venue) as job:
            grid = job.grid((11, 13), (2, 3))
            wind, small = grid.field("wind"), grid.field("small", dtype=np.float32)
            for phrase, mistake in {
                "choose a record with at=": lambda: wind.read(path),
                "has 3 records": lambda: wind.read(path, at=3),
                "no variable `rain`, only wind": lambda: wind.read(path, "rain"),
                "would lose digits": lambda: small.read(path, "wind", at=0),
            }.items():
                with pytest.raises(stencil.BadInput, match=phrase):
                    mistake()
            wind.read(tmp_path / "gone.nc")


@pytest.mark.parametrize("shape", [(12, 12), (13, 10), (5, 7)])
def test_output_on_any_tiling_with_land(job, tmp_path, shape):
    random = np.random.default_rng(1)
    grid = job.grid(shape, (4, 3), mask=random.random((4, 3)) < 0.6)
    u = grid.field("u", random.random(shape))
    deep = grid.field("deep", random.integers(1, 9, (*shape, 2)))
    latitude = np.linspace(-1, 1, shape[0])
    extras = {"dims": ("lat", "lon"), "coords": {"lat": latitude}, "attrs": {"u": {"units": "m"}}}
    output, expected = job.output(tmp_path / "out", u, deep, **extras), []
    for step in job.steps(3):
        if step == 2:
            job.edit(remove=job.partitions[:1], add=[min({*range(12)} - {*job.partitions})])
        u.map_overlap(np.square)
        output.write(time=u.max())
        expected.append((u.fetch(), deep.fetch()))
    job.finish()
    for consolidated in (True, False):
        data = opened(output.path, consolidated=consolidated)
        np.testing.assert_array_equal(data.u, [each[0] for each in expected])
        np.testing.assert_array_equal(data.deep, [each[1] for each in expected])
        np.testing.assert_array_equal(data.time, [np.nanmax(each[0]) for each in expected])
        np.testing.assert_array_equal(data.u.iteration, [0, 1, 2])
        np.testing.assert_array_equal(data.lat, latitude)
        assert data.u.units == "m"


def test_records_appear_while_the_job_runs(job, tmp_path):
    output = job.output(tmp_path / "out", job.grid((4,), (2,)).field("u", 1.0))
    assert opened(output.path).sizes == {"time": 0, "x": 4}
    for _ in job.steps(3):
        output.write()
    job.wait()
    wait_for(lambda: len(opened(output.path).time) == 3)
    output.flush()
    assert opened(output.path).time.values.tolist() == [0, 1, 2]


def test_a_record_whose_background_write_was_lost_is_written_from_its_stage(job, tmp_path):
    u = job.grid((5,), (2,)).field("u", 7.0)
    output = job.output(tmp_path / "out", u)
    output._publisher.stop()  # It would show the record before its files can be lost.
    output.write()
    u.upload(0)
    job.wait()
    workspace = tmp_path / "out" / output._store.workspace
    notes = [workspace / f"note-{tile}" for tile in range(2)]
    wait_for(lambda: all(note.exists() and note.stat().st_size for note in notes))
    for file in (*notes, *workspace.glob("record-*")):
        file.unlink()
    output.flush()
    assert opened(output.path).u.values.tolist() == [[7] * 5]


def test_more_records_than_one_chunk_of_time(tmp_path):
    with stencil.Job(reference=True) as job:
        output = job.output(tmp_path / "out", job.grid((1,), (1,)).field("u"))
        output._written = output._settled = output._store._own.records = store.TIME_CHUNK - 1
        output.write(5)
        output.write(6)
    assert opened(output.path).time.values[-2:].tolist() == [5, 6]


def test_a_replaced_driver_cannot_shorten_the_store(tmp_path):
    with stencil.Job(reference=True) as job:
        output = job.output(tmp_path / "out", job.grid((1,), (1,)).field("u"))
        old, output._written, output._settled = output._store, 3, 3
        for record in range(9):
            deposit(tmp_path / "out" / old.workspace, 0, record, STAMP, b"[0, 0, []]")
        old.publish(3)
        new = store.Store(str(tmp_path / "out"), old._newcomer, old._contents)
        new.take_over()
        new.publish(2)
        assert len(opened(tmp_path / "out").time) == 3
        new.publish(9)
        with pytest.raises(stencil.Refused, match="taken it over"):
            old.publish(4)
    assert len(opened(tmp_path / "out").time) == 9


def test_only_stencils_own_output_is_ever_overwritten(tmp_path):
    def write(path, records, **options):
        with stencil.Job(reference=True) as job:
            output = job.output(path, job.grid((1,), (1,)).field("u"), **options)
            for _ in range(records):
                output.write()

    write(tmp_path / "out", 3)
    with pytest.raises(stencil.BadInput, match="overwrite=True"):
        write(tmp_path / "out", 1)
    with pytest.raises(stencil.BadInput, match="did not write"):
        write(tmp_path, 1, overwrite=True)
    (plots := tmp_path / "out/plots").mkdir()
    write(tmp_path / "out", 1, overwrite=True)
    assert plots.exists()
    assert len(opened(tmp_path / "out").time) == 1
    with pytest.raises(stencil.BadInput, match="cannot write the output folder /proc/out"):
        write("/proc/out", 1)


def test_an_output_folder_that_workers_cannot_write(venue, tmp_path):
    with pytest.raises(stencil.JobFailed, match="cannot write the output folder"):  # noqa: SIM117
        with stencil.Job(**venue) as job:
            output = job.output(tmp_path / "out", job.grid((4,), (2,)).field("u"))
            (tmp_path / "out" / output._store.workspace / "record-1-u%2Fc%2F1%2F0").mkdir()
            for _ in job.steps(4):
                output.write()
    assert len(opened(output.path).time) <= 1


def test_a_retried_job_replaces_records_that_were_never_committed(own_cluster, tmp_path):
    def drive(last):
        with stencil.Job("mended", cluster=own_cluster.folder, checkpoint_every=0.2) as job:
            u = job.grid((4,), (2,)).field("u")
            output = job.output(tmp_path / "out", u)
            for value in (1.0, last):
                job.launch(fill, stencil.write(u), value)
                output.write()
                job.launch(check, u)
                job.end_iteration()
                job.wait()
                wait_for(lambda: own_cluster.job("mended")["checkpoint"])

    def fill(u, value):
        u[:] = value

    def check(u):
        if u[0] < 0:
            notes = "out/time/.job-*/note-?"
            wait_for(lambda: any(note.stat().st_size == 16 for note in tmp_path.glob(notes)))
            raise ValueError("negative")

    with pytest.raises(stencil.JobFailed, match="negative"):
        drive(last=-1.0)
    own_cluster.run("retry", "mended")
    drive(last=2.0)
    assert opened(tmp_path / "out").u.values.tolist() == [[1] * 4, [2] * 4]


def test_a_resumed_job_that_ends_sooner_leaves_no_records_of_the_other(cluster, tmp_path):
    (tmp_path / "driver.py").write_text("""
import subprocess, sys, stencil
with stencil.Job() as job:
    u = job.grid((4,), (2,)).field("u", 1.0)
    output = job.output("out", u, overwrite=True)
    output.write()
    job.end_iteration()
    job.wait()
    if len(sys.argv) > 2:
        subprocess.run([sys.executable, "-m", "stencil", "export", job.name, "restart"], check=True)
    for value in sys.argv[1:]:
        u.upload(float(value))
        output.write()
""")
    cluster.run("run", "driver.py", "--", 2, 3, cwd=tmp_path)
    assert opened(tmp_path / "out").u.values[:, 0].tolist() == [1, 2, 3]
    cluster.run("run", "driver.py", "--resume-from", "restart", "--", 4, cwd=tmp_path)
    assert opened(tmp_path / "out").u.values[:, 0].tolist() == [1, 4]


def test_a_changed_driver_does_not_spoil_the_records_of_the_job_that_it_strays_from(
    cluster, tmp_path
):
    (tmp_path / "driver.py").write_text("""
import os, sys, numpy as np, stencil
with stencil.Job() as job:
    u = job.grid((4, 4), eval(sys.argv[1])).field("u", np.arange(16.0).reshape(4, 4))
    output = job.output("out", u)
    output.write()
    output.flush()
    os._exit(7)
""")
    try:
        cluster.run("run", "driver.py", "--name", "retiled", "--", "1,4", cwd=tmp_path, code=7)
        cluster.run("run", "driver.py", "--name", "retiled", "--", "2,2", cwd=tmp_path, code=3)
    finally:
        cluster.run("cancel", "retiled")
    assert opened(tmp_path / "out").u.values.ravel().tolist() == [*range(16)]


def test_a_driver_that_is_run_again_leaves_another_jobs_store_alone(cluster, tmp_path):
    (tmp_path / "driver.py").write_text("""
import os, sys, stencil
with stencil.Job() as job:
    output = job.output("out", job.grid((4,), (2,)).field("u"))
    job.wait()
    if len(sys.argv) > 1:
        os._exit(7)
    output.write()
""")
    cluster.run("run", "driver.py", "--name", "ousted", "--", "die", cwd=tmp_path, code=7)
    try:
        with stencil.Job(reference=True) as job:
            u = job.grid((4,), (2,)).field("u", 5.0)
            job.output(tmp_path / "out", u, overwrite=True).write()
        cluster.run("run", "driver.py", "--name", "ousted", cwd=tmp_path, code=3)
    finally:
        cluster.run("cancel", "ousted")
    assert opened(tmp_path / "out").u.values.tolist() == [[5] * 4]


def test_a_driver_that_is_run_again_may_mend_its_coordinates(cluster, tmp_path):
    (tmp_path / "driver.py").write_text("""
import os, sys, stencil
with stencil.Job() as job:
    u = job.grid((2, 2, 2), (2, 1, 1)).field("u")
    job.output("out", u, coords=eval(sys.argv[1])).write()
    job.wait()
    if len(sys.argv) > 2:
        os._exit(7)
""")
    line = ["run", "driver.py", "--name", "relabelled", "--"]
    cluster.run(*line, "dict(x=[1, 2], y=[3, 4])", "die", cwd=tmp_path, code=7)
    cluster.run(*line, "dict(x=[0.5, 1.5], z=[5, 6])", cwd=tmp_path)
    for consolidated in (True, False):
        data = opened(tmp_path / "out", consolidated=consolidated)
        assert (data.x.values.tolist(), data.z.values.tolist()) == ([0.5, 1.5], [5, 6])
        assert "y" not in data.coords
