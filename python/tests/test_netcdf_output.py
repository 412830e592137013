"""NetCDF output holds what Zarr output does, each record once, whatever fails."""

import errno
import itertools
import json
import os
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import netCDF4
import numpy as np
import pytest
import xarray
from netcdf_job import ATTRS, INITIAL
from support import HERE, PATIENCE_S, finish, start, wait_for
from test_input_files import roll_back
from test_output_owners import abandon

import stencil
from stencil._io import records, variables
from stencil._io.manifest import Newcomer
from stencil._io.netcdf_store import NetcdfStore

LAT = np.linspace(-60, 60, 7)[:, None] + np.sin(np.arange(9))
LON = np.arange(9) * 40.0 + np.arange(7)[:, None]


@pytest.fixture(autouse=True)
def in_own_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def series(pattern, name="time"):
    """A variable of each file that matches. None may count a record that it does not have."""
    found = {}
    for path in sorted(Path().glob(pattern)):
        with netCDF4.Dataset(path) as file:
            found[path.name] = file[name][:].data.tolist()
    return found


def small(job):
    return job.grid((7, 9), (2, 2), dims=("y", "x")).field("u", LAT)


@pytest.mark.parametrize("options", [{}, {"mean": True, "dtype": "f4", "levels": {"z": [2, 0]}}])
def test_it_holds_what_zarr_does(job, options, monkeypatch):
    for module in (records, variables):
        monkeypatch.setattr(module, "SHARD_BYTES", 400)
    sea, random = np.ones((7, 9), bool), np.random.default_rng(0)
    sea[:2] = sea[4, 4] = False
    grid = job.grid((7, 9), (3, 2), dims=("y", "x"), mask=sea)
    axes = {"dims": ("tracer", "y", "z", "x"), "coords": {"tracer": ["θ", "salt"], "z": [5, 6, 9]}}
    attrs = {"units": "°C", "valid_range": [0, 1], "checked": True, "levels": 3, "about": {"a": 1}}
    fields = (
        grid.field("t", random.random((2, 7, 3, 9)), **axes, attrs=attrs),
        grid.field("eta", LAT.astype("f4"), attrs={"_FillValue": 1e20}),
        grid.field("count", random.integers(1 << 40, size=(7, 9)), attrs={"_FillValue": -1}),
        grid.field("basin", random.integers(200, size=(7, 9), dtype="u1")),
        grid.field("ice", LAT > 30),
    )
    places = {"lat": LAT, "lon": xarray.DataArray(LON.T, dims=("x", "y"))}
    for path in ("run.nc", "run.zarr"):
        output = job.output(path, *fields, coords=places, attrs=ATTRS, **options)
        for day in (1, 2.5):
            if options:
                output.sample()
            output.write(day)
        output.flush()
    found = xarray.load_dataset("run.nc")
    xarray.testing.assert_equal(found, xarray.open_zarr("run.zarr").load())
    assert found.lon.dims == ("y", "x") and (found.t.lon == LON).all() and (found.lat == LAT).all()
    assert np.array_equal(found.eta[1], np.where(sea, LAT, np.nan).astype("f4"), equal_nan=True)
    assert found.t.valid_range.dtype == found.t.dtype and found.t.units == "°C"
    dump = subprocess.run(["ncdump", "run.nc"], capture_output=True, check=True).stdout.decode()
    for text in (
        "time = UNLIMITED ; // (2 currently)",
        'lat:units = "degrees_north"',
        ':Conventions = "CF-1.11"',
        "time = 1, 2.5 ;",
        "eta =\n  _, _, _,",
    ):
        assert text in dump


def test_faces_and_staggered_points_have_their_own_coordinates(job):
    grid = job.grid((7, 8), (2, 2), dims=("y", "x"))
    fields = grid.field("u", staggered="x"), grid.field("v"), grid.field("t")
    places = {"lat_u": LAT, "lat_v": LAT[:, 1:] + 1, "lat": LAT[:, 1:]}
    attrs = {"v": {"coordinates": "lat_v"}, "t": {"coordinates": "lat"}}
    for path in ("run.nc", "run.zarr"):
        output = job.output(path, *fields, coords=places, attrs=attrs)
        output.write()
        output.flush()
        found = xarray.load_dataset(path, decode_coords=False)
        assert found.lat_u.dims == ("y", "x_face") and "lat_u" in found.u.coordinates
        assert (found.v.coordinates, found.t.coordinates) == ("lat_v", "lat")


def test_files_are_split_by_dates(job):
    u = small(job)
    points = job.output("u_{year}{month}.nc", u, attrs=ATTRS)
    means = job.output("mean_{year}.nc", u, attrs=ATTRS, mean=True)
    for day in (10, 29.9, 30, 360, 400):
        points.write(job.variable(day))
        means.sample()
        means.write(day)
    points.write(0)
    points.flush()
    means.flush()
    assert series("*.nc") == {
        "mean_2000.nc": [10, 29.9, 30, 360],
        "mean_2001.nc": [400],
        "u_200001.nc": [10, 29.9],
        "u_200002.nc": [30],
        "u_200101.nc": [360],
        "u_200102.nc": [400, 0],
    }


def write(path, days, **options):
    with stencil.Job(reference=True) as job:
        output = job.output(path, small(job), **{"attrs": ATTRS} | options)
        for day in days:
            output.write(day)


def test_only_its_own_files_are_overwritten():
    write("u_{year}.nc", [0, 400, 800])
    with pytest.raises(stencil.BadInput, match="overwrite=True"):
        write("u_{year}.nc", [1])
    Path("u_notes.nc").write_text("mine")
    write("u_{year}.nc", [401], overwrite=True)
    assert series("u_2*.nc") == {"u_2001.nc": [401]}
    os.rename("u_notes.nc", "u_1999.nc")
    for path in ("u_{year}.nc", "u_1999.nc"):
        with pytest.raises(stencil.BadInput, match=r"u_1999\.nc is not known to be this output's"):
            write(path, [1], overwrite=True)
    assert Path("u_1999.nc").read_text() == "mine" and series("u_2*.nc") == {"u_2001.nc": [401]}


@pytest.mark.parametrize(
    ("path", "options", "message"),
    [
        ("u_{month}.nc", {}, "no pattern of dates"),
        ("u_{week}.nc", {}, "no pattern of dates"),
        ("{year}/u.nc", {}, "no pattern of dates"),
        ("u_{year}.nc", {"attrs": {}}, "split by dates, so it needs"),
        ("u_{year}.nc", {"attrs": {"time": {"units": "ages since 1"}}}, "cannot find the date"),
        ("u.nc", {"attrs": {"u": {"a/b": 1}}}, "NetCDF cannot hold"),
        ("u.nc", {"coords": {"lat": LAT.T}}, "an item for each cell or face"),
        ("u.zarr", {"coords": {"y": LAT}}, "have another name"),
    ],
)
def test_mistakes_leave_no_files(path, options, message):
    with pytest.raises(stencil.BadInput, match=message):
        write(path, [1], **options)
    assert not os.listdir()


def test_a_complete_file_may_be_moved_away_but_the_last_may_not_be_changed():
    refusal = pytest.raises(stencil.BadInput, match=r"u_2001\.nc is missing or has been changed")
    with refusal, stencil.Job(reference=True) as job:
        output = job.output("u_{year}.nc", small(job), attrs=ATTRS)
        output.write(0)
        output.flush()
        os.remove("u_2000.nc")
        output.write(400)
        output.flush()
        with netCDF4.Dataset("u_2001.nc", "a") as file:
            file.history = "edited"
        output.write(401)
    assert series("*.nc") == {"u_2001.nc": [400]}


def unpublished(days):
    """The store of a driver that has committed records, and has shown only the first."""
    job = stencil.Job(reference=True)
    output = job.output("u_{year}.nc", small(job), attrs=ATTRS, overwrite=True)
    # Otherwise its thread shows the records, if this takes long enough.
    output._closing.set()
    for day in days:
        output.write(day)
    output._settle()
    job.wait()
    abandon(job)
    output._store.publish(1)
    return output._store


def successor(old):
    new = NetcdfStore(old._pattern, Newcomer(old._newcomer.job), old._contents, old._variables)
    new.take_over()
    return new


def test_a_driver_may_die_at_any_sync(monkeypatch):
    def fsync(_):
        if not next(countdown):
            raise OSError(errno.EIO, "the driver has died")

    days, countdown = [0, 1, 400, 800], itertools.repeat(1)
    monkeypatch.setattr(os, "fsync", fsync)
    for syncs in itertools.count():
        old = unpublished(days)
        countdown = itertools.count(-syncs)
        with suppress(stencil.BadInput):
            old.publish(4)
            break
        for count in (None, 4):
            if count:
                successor(old).publish(count)
            times, items = (sum(series("*.nc", it).values(), []) for it in ("time", "u"))  # noqa: RUF017
            assert times == days[: count or len(times)] and (items == LAT).all()
    assert syncs > 20


def test_a_paused_driver_cannot_change_a_file_that_it_has_open():
    old = unpublished([0, 1, 2])
    with pytest.raises(FileNotFoundError), old._files._changing(old._files._holder(0)) as file:
        successor(old).publish(3)
        file.truncate(20)
    with pytest.raises(stencil.Error):
        old.publish(2)
    assert series("*.nc") == {"u_2000.nc": [0, 1, 2]}


def test_a_new_driver_may_have_other_attributes():
    old = unpublished([0, 1, 2])
    old._contents.attrs["/"]["history"] = "run again"
    successor(old).publish(3)
    found = xarray.load_dataset("u_2000.nc", decode_times=False)
    assert found.history == "run again" and [*found.time] == [0, 1, 2] and (found.u == LAT).all()


def drive(cluster, *words, resume=()):
    where = "--cluster", cluster.folder, "--name", "netcdf"
    return start("run", HERE / "netcdf_job.py", *where, *resume, "--", *words)


def check(rates, is_whole=True):
    """Compares both outputs with NumPy, and returns how many records the shorter has."""
    counts = []
    for pattern in ("all.nc", "u_*.nc"):
        u, count = INITIAL.copy(), 0
        for path in sorted(Path().glob(pattern)):
            with netCDF4.Dataset(path) as file:
                assert pattern == "all.nc" or count % 30 == 0 < len(file["time"]) <= 30
                for day, items in zip(file["time"][:], file["u"][:].data, strict=True):
                    u += rates[count]
                    assert day == count and np.array_equal(items, u)
                    count += 1
        counts.append(count)
    assert not is_whole or counts == [len(rates)] * 2
    return min(counts)


@pytest.mark.parametrize("state", ["declared", "undeclared"])
def test_each_record_appears_once_whatever_is_killed(own_cluster, state):
    def advance():
        """Waits for more records. Readers must find only right ones meanwhile."""
        wanted = check(endless, is_whole=False) + 12
        wait_for(lambda: check(endless, is_whole=False) >= wanted or driver.poll() is not None)
        assert driver.poll() is None, driver.communicate()

    cluster, endless = own_cluster, [0.1] * 100_000
    words = len(endless), state, "peek"
    driver = drive(cluster, *words, "hold=0")
    advance()
    roll_back(cluster, "netcdf")
    advance()
    cut = json.loads(cluster.run("export", "netcdf", "export", "--json")[0])["iteration"]
    os.kill(*wait_for(lambda: cluster.pids("controller", leader=True)), signal.SIGKILL)
    advance()
    driver.kill()
    assert "must repeat" not in driver.communicate()[1]
    steps = cluster.job("netcdf")["iteration"] + 40
    finish(drive(cluster, steps, *words[1:]))
    check([0.1] * steps)

    # The same records stay, and those beyond the new end go. Other records replace them.
    words += ("overwrite",)
    for more, rate in ((33, 0.1), (2, 0.5)):
        finish(
            drive(
                cluster, cut + more, *words[1:], f"rate={rate}", resume=("--resume-from", "export")
            )
        )
        check([0.1] * cut + [rate] * more)

    # This script ends without finishing its job, so its files are cut only as its process exits.
    cluster.run("resume", "export", "--name", "blockless")
    script = (
        f"from netcdf_job import *; simulate(stencil.Job('blockless'), {cut + 1}, *{words[1:]})"
    )
    variables = os.environ | {"STENCIL_CLUSTER": str(cluster.folder), "PYTHONPATH": str(HERE)}
    script = script.replace("'peek'", "'peek', 'rate=0.5'")
    subprocess.run([sys.executable, "-c", script], env=variables, check=True, timeout=PATIENCE_S)
    check([0.1] * cut + [0.5])
