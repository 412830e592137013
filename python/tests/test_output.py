"""Compact output, and fields and checkpoints in xarray. `test_files.py` has output's guarantees."""

import os
import queue
import signal

import numpy as np
import pytest
import xarray
from support import finish, run, start, wait_for

import stencil
from stencil import write
from stencil._io import records, variables

DEPTH = xarray.DataArray([5.0, 15, 30, 60], dims="depth", attrs={"units": "m", "positive": "down"})
LAT = xarray.DataArray(np.linspace(-50, 50, 11), dims="lat", attrs={"units": "degrees_north"})


def opened(path):
    return xarray.open_zarr(path, chunks=None)


def files(folder):
    return [path for path in folder.rglob("*") if path.is_file()]


def grow(u, factor):
    u *= factor


def ocean(job, tiles=(3, 4)):
    """Fields with levels first, with levels last, and on faces, around a coast."""
    random = np.random.default_rng(2)
    sea = random.random((11, 13)) < 0.7
    sea[:4, :7] = False
    options = {"mask": sea, "ghosts": True, "coords": {"lat": LAT}, "periodic": (False, True)}
    grid = job.grid(sea.shape, tiles, dims=("lat", "lon"), **options)
    t = grid.field(
        "t",
        random.random((4, 11, 13)),
        dims=("depth", "lat", "lon"),
        coords={"depth": DEPTH},
        attrs={"units": "degC", "valid_range": np.array([-2.0, 40]), "missing": np.nan},
    )
    count = grid.field("count", random.integers(1, 9, (11, 13, 3), np.int32))
    v = grid.field("v", random.random((12, 13)), staggered="lat")
    return t, count, v


@pytest.fixture
def small_shards(monkeypatch):
    for module in (variables, records):
        monkeypatch.setattr(module, "SHARD_BYTES", 200)
    monkeypatch.setattr(variables, "_CHUNK_BYTES", 60)


def test_the_files_follow_the_data_and_not_the_tiles(venue, tmp_path):
    smooth = np.add.outer(np.arange(240.0), np.arange(360.0))
    for tiles in ((1, 1), (7, 9)):
        with stencil.Job(**venue) as job:
            grid = job.grid(smooth.shape, tiles)
            fields = grid.field("u", smooth), grid.field("v", -smooth)
            output = job.output(tmp_path / str(tiles), *fields)
            for _ in job.steps(12):
                output.write()
    one, many = (sorted(files(tmp_path / str(tiles))) for tiles in ((1, 1), (7, 9)))
    assert len(one) == len(many) == 2 * 12 + 7
    assert sum(file.stat().st_size for file in many) < 2 * 12 * smooth.nbytes / 3
    shards = [(a, b) for a, b in zip(one, many, strict=True) if a.name != "zarr.json"]
    assert all(a.read_bytes() == b.read_bytes() for a, b in shards)
    np.testing.assert_array_equal(opened(tmp_path / "(7, 9)").v[11], -smooth)


def test_a_large_record_has_several_shards_of_many_chunks(cluster, tmp_path):
    def fill(u, task):
        rows, columns = np.ogrid[task.index]
        u[...] = np.arange(5)[:, None, None] + 10 * (rows * 2101 + columns)

    with stencil.Job(cluster=cluster.folder) as job:
        grid = job.grid((1001, 2101), (3, 5), dims=("y", "x"))
        u = grid.field("u", dims=("z", "y", "x"), extra=(5,))
        job.launch(fill, write(u), stencil.TASK)
        job.output(tmp_path / "out", u).write()
    assert len(files(tmp_path / "out/u/c")) == 2
    written = opened(tmp_path / "out").u
    assert np.prod(written.encoding["chunks"]) * 8 <= 1 << 20
    expected = np.arange(5)[:, None, None] + 10 * np.arange(1001 * 2101).reshape(1001, 2101)
    np.testing.assert_array_equal(written[0], expected)


@pytest.mark.parametrize("tiles", [(1, 1), (3, 4), (5, 2)])
def test_every_layout_in_shards_that_cut_across_tiles(job, tmp_path, small_shards, tiles):
    fields = ocean(job, tiles)
    output, expected = job.output(tmp_path / "out", *fields), []
    for _ in job.steps(2):
        job.launch(grow, write(fields[0]), 2.0)
        output.write()
        expected.append(xarray.merge(field.to_xarray() for field in fields))
    output.flush()
    assert len(files(tmp_path / "out/t/c/0")) > 10
    for record, wanted in enumerate(expected):
        got = (
            opened(output.path).isel(time=record, drop=True).drop_vars("iteration", errors="ignore")
        )
        xarray.testing.assert_equal(got, wanted)


def test_metadata_follows_the_cf_conventions(job, tmp_path):
    t, count, _ = ocean(job)
    attrs = {"time": {"units": "hours since 2000-01-01"}, "/": {"title": "A test"}}
    output = job.output(tmp_path / "out", t, count, dtype="float32", attrs=attrs)
    output.write(36)
    output.flush()
    data = opened(output.path)
    assert (data.Conventions, data.title) == ("CF-1.11", "A test")
    assert (data.t.units, data.t.cell_methods, data.t.valid_range) == (
        "degC",
        "time: point",
        [-2, 40],
    )
    assert (data.depth.positive, data.lat.units, data.time.axis) == ("down", "degrees_north", "T")
    assert data.time[0] == np.datetime64("2000-01-02T12")
    assert (data.t.dtype, data["count"].dtype) == (np.float32, np.int32)
    np.testing.assert_array_equal(data.t[0], t.fetch().astype(np.float32))
    data.to_netcdf(tmp_path / "converted.nc")


def test_some_levels(job, tmp_path):
    t, count, v = ocean(job)
    named = job.output(tmp_path / "named", t, count, v, levels={"depth": [3, 0]})
    first = job.output(tmp_path / "first", t, count, v, levels=slice(1, 3))
    for output in (named, first):
        output.write()
        output.flush()
    data = opened(named.path)
    assert (data.depth.values.tolist(), data["count"].shape[-1]) == ([60, 5], 3)
    np.testing.assert_array_equal(data.t[0], t.fetch()[[3, 0]])
    data = opened(first.path)
    assert (data.depth.values.tolist(), data.count_0.values.tolist()) == ([15, 30], [1, 2])
    np.testing.assert_array_equal(data["count"][0], count[..., 1:3])
    np.testing.assert_array_equal(data.v[0], v.fetch())


def test_weighted_means(job, tmp_path):
    t, count, _ = ocean(job)
    first, counts = t.fetch(), count.fetch().astype(float)
    counts[counts == 0] = np.nan
    output = job.output(tmp_path / "out", t, count, mean=True, start=10, levels={"depth": [1]})
    for step in job.steps(4):
        job.launch(grow, write(t), 2.0)
        output.sample(weight=job.variable(step + 1) + 0)
        if step % 2:
            output.write(time=20 + step)
    output.flush()
    data = opened(output.path)
    means = [(2 * 1 + 4 * 2) / 3, (8 * 3 + 16 * 4) / 7]
    np.testing.assert_allclose(data.t, [first[[1]] * mean for mean in means], rtol=1e-15)
    np.testing.assert_allclose(data["count"], [counts, counts], rtol=1e-15)
    assert data.time_bounds.values.tolist() == [[10, 21], [21, 23]]
    assert (data.t.cell_methods, data.time.bounds) == ("time: mean", "time_bounds")


def test_samples_in_a_loop_on_automatic_tiles(job, tmp_path):
    u = job.grid((40, 40), "auto").field("u", 1.0)
    output = job.output(tmp_path / "out", u, mean=True)
    with job.repeat() as loop:
        job.launch(grow, write(u), 2.0)
        output.sample()
        loop.until(u.max() > 7)
    output.write()
    output.flush()
    assert (opened(output.path).u == (2 + 4 + 8) / 3).all()


def test_mistakes_in_what_is_asked(tmp_path):
    with stencil.Job(reference=True) as job:
        t, _, v = ocean(job)
        for phrase, (fields, options) in {
            "float32 or float64": ([t], {"dtype": "int8"}),
            "its 4 indices": ([t], {"levels": [4]}),
            r"axis of \['lat'\]": ([t], {"levels": {"lat": [0]}}),
            r"axis of \['levels'\]": ([v], {"levels": [0]}),
            "a number for each item": ([t], {"coords": {"depth": [1]}}),
            "attrs for `s`": ([t], {"attrs": {"s": {}}}),
        }.items():
            with pytest.raises(stencil.BadInput, match=phrase):
                job.output(tmp_path / "out", *fields, **options)
        with pytest.raises(stencil.BadInput, match="mean=True"):
            job.output(tmp_path / "out", t).sample()
    with pytest.raises(stencil.BadInput, match="call sample"), stencil.Job(reference=True) as job:
        job.output(tmp_path / "mean", job.grid((2,), (1,)).field("u"), mean=True).write()


def test_a_field_in_xarray(job):
    t, count, v = ocean(job)
    array = t.to_xarray()
    assert (array.name, array.dims, array.units) == ("t", ("depth", "lat", "lon"), "degC")
    assert (array.depth.units, array.lat.units) == ("m", "degrees_north")
    np.testing.assert_array_equal(array.sel(depth=15, lat=LAT[7]), t[1, 7])
    assert count.to_xarray().dims == ("lat", "lon", "count_0")
    assert v.to_xarray().dims == ("lat_face", "lon")
    np.testing.assert_array_equal(v[3:5, 6:], v.fetch()[3:5, 6:])


def test_an_xarray_object_comes_back_as_it_was_given(job):
    values = np.random.default_rng(0).random((11, 4))
    given = xarray.DataArray(values, {"lat": LAT, "depth": DEPTH}, name="s", attrs={"units": "1"})
    xarray.testing.assert_identical(job.grid((11,), (2,)).field("s", given).to_xarray(), given)


MODEL = """
import os, sys, time, numpy as np, stencil
from stencil._io import records, variables
records.SHARD_BYTES = variables.SHARD_BYTES = 2000

def stir(t, task):
    time.sleep(0.1 * os.path.exists(".stencil-slow"))
    t[...] = np.sin(t + task.iteration) if not os.path.exists("blow") else np.nan
    return t

with stencil.Job(checkpoint_every=0.3) as job:
    grid = job.grid((23, 17), (3, 3), dims=("y", "x"), mask=np.arange(9).reshape(3, 3) != 4)
    t = grid.field("t", np.arange(3.0 * 23 * 17).reshape(3, 23, 17), dims=("z", "y", "x"))
    output = job.output("out", t, mean=True, dtype=sys.argv[1], levels=[0, 2])
    for step in job.steps(300, stencil.State()):
        job.launch(stir, stencil.write(t), stencil.TASK, reduce="max")
        # A new driver waits for the newest restart point, which must not be the job's last.
        time.sleep(0.1 * max(job.iteration - job.committed - 30, 0))
        output.sample()
        if step == 100:
            job.edit(remove=[0, 7], add=[4])
        if step % 3 == 2:
            output.write()
"""


@pytest.fixture(scope="module")
def means(tmp_path_factory):
    folder = tmp_path_factory.mktemp("means")
    (folder / "model.py").write_text(MODEL)
    run("run", "model.py", "--reference", "--", "float32", cwd=folder)
    return opened(folder / "out").load().drop_attrs()


def test_means_outlive_a_worker_a_leader_a_driver_and_their_cluster(own_cluster, tmp_path, means):
    def drive(*options, dtype="float32"):
        where = ["--cluster", own_cluster.folder, "--name", "model"]
        return start("run", "model.py", *where, *options, "--", dtype, cwd=tmp_path)

    def shown():
        """Checks what a reader sees just now, and returns how many records that is."""
        if not (tmp_path / "out/zarr.json").exists():
            return 0
        seen = opened(tmp_path / "out").load().drop_attrs()
        assert seen.identical(means.isel(time=slice(len(seen.time))))
        return len(seen.time)

    def await_records():
        before = shown()
        try:
            wait_for(lambda: shown() > before + 1 or driver.poll() is not None)
            assert shown() > before + 1, "the driver has ended"
        except AssertionError as error:
            driver.kill()
            error.add_note(f"{before} records; the driver: {driver.communicate()}")
            error.add_note(f"its code: {driver.returncode}; the cluster: {own_cluster.status()}")
            raise

    (tmp_path / "model.py").write_text(MODEL)
    (tmp_path / ".stencil-slow").touch()
    driver = drive()
    for role, wanted in (("worker", {"machine": "m1"}), ("controller", {"leader": True})):
        await_records()
        os.kill(own_cluster.pids(role, **wanted)[0], signal.SIGKILL)
    await_records()
    driver.kill()
    # The workers go on, so the next driver finds committed records that are not in place yet.
    committed, before = own_cluster.job("model")["iteration"], shown()
    wait_for(lambda: own_cluster.job("model")["iteration"] > committed + 9)
    assert shown() == before
    driver = drive()
    await_records()
    own_cluster.run("export", "model", tmp_path / "exports")
    await_records()
    own_cluster.run("cancel", "model")
    finish(driver, code=1)
    assert "other fields, types" in finish(drive("--resume-from", "exports", dtype="f8"), 2)[1]
    (tmp_path / ".stencil-slow").unlink()
    driver = drive("--resume-from", "exports")
    while driver.poll() is None:
        shown()
    finish(driver)
    assert shown() == len(means.time) == 100


def test_a_driver_that_dies_while_it_moves_a_record_loses_nothing(cluster, tmp_path, means):
    dying = """
import pathlib
moves, move = [], pathlib.Path.replace
def replace(path, to):
    if path.name.startswith("record-5-") and moves.append(1) is None and len(moves) == 2:
        os._exit(7)
    return move(path, to)
pathlib.Path.replace = replace
"""
    line = ["run", "model.py", "--name", "mover", "--", "float32"]
    (tmp_path / "model.py").write_text(MODEL.replace("\nwith stencil", f"{dying}\nwith stencil"))
    cluster.run(*line, cwd=tmp_path, code=7)
    assert len(files(tmp_path / "out/t/c/5")) == 1 and len(opened(tmp_path / "out").time) <= 5
    (tmp_path / "model.py").write_text(MODEL)
    cluster.run(*line, cwd=tmp_path)
    assert opened(tmp_path / "out").drop_attrs().identical(means)


@pytest.mark.parametrize("lost", ["stamp", "v%2F*"])
def test_a_record_that_lacks_a_file_is_not_shown(tmp_path, lost):
    def write_only_when_settling():
        # The background thread of the kernels' process could put the deleted file back.
        records._background = queue.Queue

    def has_no_background():
        return int(records._background is queue.Queue)

    refusal = pytest.raises(stencil.BadInput, match="record 0 lacks a file")
    with refusal, stencil.Job(reference=True) as job:
        job.setup(write_only_when_settling)
        output = job.output(tmp_path / "out", *ocean(job))
        assert job.launch(has_no_background, reduce="min") == 1
        output.write()
        with output._store._lock:
            output._settle()
            job.wait()
            [file] = tmp_path.glob(f"out/time/.job-*/record-0-{lost}")
            file.unlink()
        output.flush()
    assert len(opened(tmp_path / "out").time) == 0


def test_the_checkpoint_of_a_failed_job_opens_with_one_call(cluster, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "model.py").write_text(MODEL)
    (tmp_path / ".stencil-slow").touch()
    where = ["--cluster", cluster.folder, "--name", "blown"]
    driver = start("run", "model.py", *where, "--", "float32")
    wait_for(lambda: cluster.job("blown").get("checkpoint"))
    (tmp_path / "blow").touch()
    assert 'open_checkpoint("blown")' in finish(driver, code=1)[1]
    try:
        state = stencil.open_checkpoint("blown", cluster.folder)
    finally:
        cluster.run("cancel", "blown")
    assert [*state.data_vars] == ["t"] and state.t.dims == ("z", "y", "x")
    expected = np.arange(3.0 * 23 * 17).reshape(3, 23, 17)
    for iteration in range(state.attrs["iteration"]):
        expected = np.sin(expected + iteration)
    np.testing.assert_allclose(state.t[:, :7], expected[:, :7], rtol=1e-9)
    assert stencil.open_checkpoint("blown.restart").identical(state)
    monkeypatch.delenv("STENCIL_CLUSTER", raising=False)
    assert stencil.open_checkpoint("blown").identical(state)
    with pytest.raises(stencil.BadInput, match="no export, nor a job"):
        stencil.open_checkpoint("unknown", cluster.folder)


@pytest.mark.parametrize("face", ["lon_face", "lon_u"])
def test_a_staggered_field_with_levels_names_its_faces_when_it_begins_with_xarray(tmp_path, face):
    given = xarray.DataArray(np.arange(84.0).reshape(3, 4, 7), dims=("depth", "lat", face))
    with stencil.Job(reference=True) as job:
        grid = job.grid((4, 6), (2, 2), dims=("lat", "lon"))
        u = grid.field("u", given, staggered="lon")
        job.output(tmp_path / "u.zarr", u, grid.field("ssh")).write(0.0)
    written = opened(tmp_path / "u.zarr").u[0]
    assert written.dims == ("lat", "lon_face", "depth")
    assert np.array_equal(written, given.transpose("lat", face, "depth"))
