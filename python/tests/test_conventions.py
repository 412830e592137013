"""Ordinary data files and settings that `test_generated_datasets.py` does not cover."""

import datetime
import os
import sys
from pathlib import Path

import cftime
import dask.array
import netCDF4
import numpy as np
import pandas as pd
import pytest
import xarray as xr
from support import run

import stencil
from stencil import BadInput
from stencil._io import cf, variables

DEPTH = np.array([5.0, 60, 700])
LATITUDE = np.array([-45.0, -15, 15, 45])[:, None] + 0.5 * np.arange(6)
DAYS = {"units": "days since 2000-01-01"}

pytestmark = pytest.mark.filterwarnings("ignore:Consolidated metadata")


@pytest.fixture
def job(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with stencil.Job(reference=True) as job:
        yield job


@pytest.fixture
def grid(job):
    return job.grid((4, 6), (2, 2), dims=("y", "x"))


def written(field, time=0, **options):
    """A new output of one record, as xarray reads it."""
    output = field._job.output(f"{len(os.listdir())}.zarr", field, **options)
    for weight in (0.1, 0.7, 0.3) if options.get("mean") else ():
        output.sample(weight)
    output.write(time)
    output.flush()
    return xr.load_dataset(output.path, decode_times=False).isel(time=0)


def column(dim, levels, **attrs):
    """An array that holds the number of each level."""
    items = np.arange(len(levels))[:, None, None] * np.ones((4, 6))
    return xr.DataArray(items, {dim: (dim, levels, attrs)}, (dim, "y", "x"))


@pytest.mark.parametrize(
    ("given", "wanted"),
    [
        (column("zt", -DEPTH[::-1]), [2, 1, 0]),
        (column("Z", -DEPTH, positive="down"), [0, 1, 2]),
        (column("zw", [-400.0, -30, 0.5]), [2, 1, 0]),
        (column("zt", -100 * DEPTH), [0, 1, 2]),
        (column("zt", -100 * DEPTH[::-1]), None),
        (column("p", [2e4, 5e4, 1e5], units="Pa"), [0, 1, 2]),
        (column("height", [9e3, 5e3, 2e3], positive="up"), [0, 1, 2]),
        (column("height", [2e3, 5e3, 9e3], positive="up"), None),
        (column("tracer", ["age", "salt", "temp"]), None),
    ],
)
def test_levels_run_the_same_way_however_they_are_counted(grid, given, wanted):
    field = grid.field("t", column("deptht", DEPTH, positive="down"), dims=("depth", "y", "x"))
    if wanted is None:
        with pytest.raises(BadInput, match="does not match"):
            field.upload(given)
    else:
        field.upload(given)
        assert field[:, 0, 0].tolist() == wanted


def test_a_mask_is_seen_through_any_wrapper(job, grid):
    masked = np.ma.masked_less(LATITUDE, 0)
    field = grid.field("sst")
    with netCDF4.Dataset("start.nc", "w") as file:
        for dim, length in zip("yx", masked.shape, strict=True):
            file.createDimension(dim, length)
        file.createVariable("sst", "f8", ("y", "x"), fill_value=1e20)[:] = masked
        lazy = dask.array.from_array(masked, asarray=False)
        for given in (file["sst"], lazy, [*lazy]):
            for use in (
                field.upload,
                lambda it: grid.field("other", it),
                lambda it: job.grid((4, 6), (2, 2), mask=it),
            ):
                with pytest.raises(BadInput, match=r"masked items.*filled"):
                    use(given)
        field.upload(file["sst"][:].filled(0))
    np.testing.assert_array_equal(field.fetch(), masked.filled(0))


def curvilinear(latitude, name="nav_lat"):
    return xr.DataArray(latitude, {name: (("y", "x"), latitude)}, ("y", "x"), "a")


def test_auxiliary_coordinates_may_be_staggered_renamed_or_blank_on_land(job, grid):
    field = grid.field("t", curvilinear(LATITUDE))
    blanked = np.where(np.eye(4, 6), 0, LATITUDE)
    for latitude, name in ((LATITUDE + 15, "nav_lat"), (LATITUDE, "TLAT"), (blanked, "nav_lat")):
        for step in (1, -1):
            field.upload(curvilinear(latitude[::step], name))
            np.testing.assert_array_equal(field.fetch(), latitude)
    with pytest.raises(BadInput, match=r"`nav_lat`.*does not match"):
        field.upload(curvilinear(np.roll(LATITUDE, 1, 0)))
    np.testing.assert_array_equal(field.to_xarray().nav_lat, LATITUDE)
    other = job.grid((4, 6), (2, 2), dims=("y", "x")).field("u", curvilinear(LATITUDE[::-1]))
    with pytest.raises(BadInput, match="`nav_lat` in different orders"):
        job.launch(print, field, other)


def test_other_measures_in_degrees_are_not_taken_for_latitudes(job):
    lat = LATITUDE[:, 0]
    coords = {"lat": lat, "cos_lat": ("lat", np.cos(np.radians(lat)))}
    coords["dlat"] = "lat", np.gradient(lat), {"units": "degrees_north"}
    field, given = (
        job.grid((4,), (2,), coords={"lat": lat}).field("t"),
        xr.DataArray(lat, coords, "lat"),
    )
    for step in (-1, 1):
        field.upload(given[::step])
        np.testing.assert_array_equal(field.fetch(), lat)


def test_numbered_rows_do_not_hide_that_latitudes_run_the_other_way(grid):
    field = grid.field("t", curvilinear(LATITUDE).assign_coords(y=range(4)))
    with pytest.raises(BadInput, match=r"`nav_lat`.*does not match"):
        field.upload(curvilinear(LATITUDE[::-1]).assign_coords(y=range(4)))


def test_an_auxiliary_coordinate_may_have_records_and_meet_declared_ones(job):
    data = xr.concat([curvilinear(LATITUDE[::-1], "XLAT")] * 2, "Time", coords="all")
    data.to_netcdf("in.nc")
    field = job.grid((4, 6), (2, 2), dims=("lat", "lon"), coords={"lat": LATITUDE[:, 0]}).field("a")
    field.read("in.nc", at=1)
    np.testing.assert_array_equal(field.fetch(), LATITUDE)


@pytest.mark.parametrize("dims", [None, ("lat", "lon"), ("j", "i")])
@pytest.mark.parametrize("source", ["declared", "lat", "latitude"])
def test_an_output_keeps_the_grids_coordinates(job, dims, source):
    lat = LATITUDE[:, 0]
    declared = {"dims": ("lat", "lon"), "coords": {"lat": lat} if source == "declared" else None}
    grid = job.grid((4, 6), (2, 2), **({} if source == "lat" else declared))
    first = xr.DataArray(LATITUDE, {source: lat}, (source, "lon"))
    data = written(grid.field("t", LATITUDE if source == "declared" else first), dims=dims)
    assert data.t.dims == (dims or ("lat", "lon"))
    np.testing.assert_array_equal(data[source if source == "latitude" else data.t.dims[0]], lat)
    again = job.grid((4, 6), (2, 2), dims=("lat", "lon"), coords={"lat": lat[::-1]}).field("again")
    again.read("0.zarr", "t", at=0)
    np.testing.assert_array_equal(again.fetch(), LATITUDE[::-1])


@pytest.mark.parametrize("name", ["_FillValue", "missing_value"])
@pytest.mark.parametrize("held", ["float32", "float64"])
def test_a_fill_value_is_rounded_as_its_items_are(grid, name, held):
    field = grid.field("t", np.where(LATITUDE > 0, 1, 1e20).astype(held), attrs={name: 1e20})
    for options in ({"dtype": "float32"}, {"dtype": "float64"}, {"mean": True}):
        np.testing.assert_array_equal(
            written(field, **options).t, np.where(LATITUDE > 0, 1, np.nan)
        )


def test_land_among_integers_is_their_fill_value(job, monkeypatch):
    # Some of these shards have no tile.
    monkeypatch.setattr(variables, "SHARD_BYTES", 24)
    sea = LATITUDE > 16
    field = job.grid((4, 6), (2, 2), mask=sea).field("n", dtype="i4", attrs={"_FillValue": -1})
    for data in (written(field), xr.decode_cf(field.to_xarray().to_dataset())):
        np.testing.assert_array_equal(data.n, np.where(sea, 0, np.nan))
    with pytest.raises(BadInput, match="_FillValue cannot be 1e"):
        written(field, attrs={"n": {"_FillValue": 1e20}})


def test_only_integers_are_described_as_packed(grid):
    attrs = {"scale_factor": 0.25, "add_offset": 270.0}
    assert (written(grid.field("packed", 80, dtype="i4", attrs=attrs)).packed == 290).all()
    for use in (written, stencil.TiledField.to_xarray):
        with pytest.raises(BadInput, match="scale_factor"):
            use(grid.field(use.__name__, 290.0, attrs=attrs))


def test_times_are_stored_in_the_outputs_units(grid):
    field = grid.field("t")
    for time in (
        np.datetime64("2000-01-03"),
        datetime.date(2000, 1, 3),
        pd.Timestamp("2000-01-03"),
        cftime.datetime(2000, 1, 3),
        xr.DataArray(np.datetime64("2000-01-03", "ns")),
        np.timedelta64(48, "h"),
        datetime.timedelta(2),
        xr.DataArray(np.timedelta64(2 * 86400 * 10**9, "ns")),
    ):
        assert written(field, time, attrs={"time": DAYS}).time == 2
        with pytest.raises(BadInput, match="`time` is a number, unless"):
            written(field, time)
        with pytest.raises(BadInput, match="`start` is a number, unless"):
            written(field, mean=True, start=time)
    with pytest.raises(BadInput, match='add "calendar": "noleap"'):
        written(field, cftime.DatetimeNoLeap(2000, 3, 1), attrs={"time": DAYS})
    with pytest.raises(BadInput, match="one number, date or duration"):
        written(field, "2000-01-03", attrs={"time": DAYS})


def test_an_output_claims_only_the_conventions_that_it_follows(grid):
    data = written(grid.field("t", attrs={"cell_methods": "area: mean"}), mean=True)
    assert data.t.cell_methods == "area: mean time: mean"
    assert "Conventions" not in data.attrs and "standard_name" not in data.time.attrs
    with pytest.raises(BadInput, match="two underscores"):
        written(grid.field("__t"))


def test_attributes_are_written_or_refused_by_name(grid):
    cases = {
        "units": (np.bytes_(b"degC"), "degC"),
        "flags": (np.array([b"a", b"b"]), ["a", "b"]),
        "created": (datetime.datetime(2020, 5, 1), "2020-05-01T00:00:00"),
        "epoch": (np.datetime64("2020-05-01"), "2020-05-01"),
        "source": (Path("in.nc"), "in.nc"),
        "precise": (np.longdouble(0.5), 0.5),
    }
    field = grid.field("t", attrs={name: given for name, (given, _) in cases.items()})
    attrs = written(field).t.attrs
    assert [attrs[name] for name in cases] == [wanted for _, wanted in cases.values()]
    for value in (object(), {1}, 1j, np.complex64(1), b"\xff"):
        with pytest.raises(BadInput, match="attribute `odd` of `/`"):
            written(field, attrs={"/": {"odd": value}})


@pytest.mark.parametrize(
    ("attrs", "wanted"),
    [
        ({"missing_value": "-9999"}, [0, 1, 2]),
        ({"missing_value": "NaN"}, [0, 1, 2]),
        ({"missing_value": np.int16([1, 2])}, [0, np.nan, np.nan]),
        ({"missing_value": np.int16(1), "scale_factor": np.int16(2)}, [0, np.nan, 4]),
    ],
)
def test_attributes_of_unusual_types_are_decoded(grid, attrs, wanted):
    xr.Dataset({"a": (("y", "x"), np.arange(24, dtype="i2").reshape(4, 6), attrs)}).to_netcdf(
        "in.nc"
    )
    field = grid.field("a")
    field.read("in.nc")
    np.testing.assert_array_equal(field[0, :3], wanted)


@pytest.mark.parametrize("path", ["in.nc", "in.npy"])
def test_a_file_that_is_cut_short_is_refused(job, path):
    data = xr.Dataset({"a": (("y", "x"), np.ones((40, 60)))})
    data.to_netcdf("in.nc", format="NETCDF3_CLASSIC")
    np.save("in.npy", data.a)
    os.truncate(path, data.nbytes // 2)
    with pytest.raises(BadInput, match="cut short"):
        job.grid((40, 60), (2, 2)).field("a").read(path)


@pytest.mark.parametrize("kind", ["CLASSIC", "64BIT_OFFSET", "64BIT_DATA"])
@pytest.mark.parametrize(("rows", "names"), [(4, "ab"), (None, "a"), (None, "ab")])
def test_a_classic_netcdf_file_may_lack_no_byte(kind, rows, names, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with netCDF4.Dataset("in.nc", "w", format=f"NETCDF3_{kind}") as data:
        data.createDimension("y", rows)
        data.createDimension("x", 3)
        data.title = "waves"
        for name in names:
            data.createVariable(name, "i2", ("y", "x")).weights = [0.5, 2.0]
            data[name][:] = np.full((4, 3), 257)
    whole = Path("in.nc").read_bytes()
    whole = whole[: whole.rindex(b"\1\1") + 2]
    Path("whole.nc").write_bytes(whole), Path("short.nc").write_bytes(whole[:-1])
    with stencil.Job(reference=True) as job:
        field = job.grid((4, 3), (2, 1)).field("a")
        field.read("whole.nc")
        assert (field.fetch() == 257).all()
        with pytest.raises(BadInput, match="cut short"):
            field.read("short.nc")


def test_floats_need_xarray_only_if_some_are_missing(monkeypatch):
    monkeypatch.setitem(sys.modules, "xarray", None)
    attrs = {"_FillValue": np.nan, "missing_value": 1e20}
    assert cf.decode_items(np.float32([1, 2]), attrs, "a").tolist() == [1, 2]
    with pytest.raises(BadInput, match="xarray is needed"):
        cf.decode_items(np.float32([1, 1e20]), attrs, "a")


@pytest.mark.parametrize("path", ["in.nc", "in.zarr", "in.npy"])
def test_a_record_may_be_a_whole_float_and_have_an_axis_of_one_level(grid, path):
    data = xr.DataArray(
        np.arange(72.0).reshape(3, 1, 4, 6), dims=("time", "zlev", "y", "x"), name="a"
    )
    data.to_netcdf("in.nc")
    data.to_zarr("in.zarr")
    np.save("in.npy", data)
    field = grid.field("a")
    field.read(path, at=180_000.0 // 86400)
    np.testing.assert_array_equal(field.fetch(), data[2, 0])
    for at in (1.5, np.nan, np.timedelta64(1, "ns"), [0, 1]):
        with pytest.raises(BadInput, match="number of a record"):
            field.read(path, at=at)
    with pytest.raises(BadInput, match="choose a record"):
        field.read(path)


def test_a_group_takes_coordinates_from_around_it(job):
    xr.Dataset(coords={"y": LATITUDE[::-1, 0]}).to_netcdf("in.nc")
    xr.Dataset({"a": (("y", "x"), LATITUDE[::-1])}).to_netcdf("in.nc", "a", group="observed")
    field = job.grid((4, 6), (2, 2), dims=("y", "x"), coords={"y": LATITUDE[:, 0]}).field("a")
    with pytest.raises(BadInput, match="only observed/a"):
        field.read("in.nc")
    field.read("in.nc", "observed/a")
    np.testing.assert_array_equal(field.fetch(), LATITUDE)


@pytest.mark.parametrize(
    "lon",
    [[0.494], [359.9, 0.1, 120.1, 359.9, 0.1], 300 + np.arange(6) / 1200, [-20.1, -10, 0, 10]],
)
def test_longitudes_match_in_single_precision_and_a_turn_apart(job, lon):
    lon, items = np.array(lon), np.arange(len(lon), dtype=float)
    field = job.grid(lon.shape, (1,), coords={"lon": lon}).field("a")
    for given in (lon, lon % 360, lon - 360):
        field.upload(xr.DataArray(items, {"lon": given.astype("f4")}))
        np.testing.assert_array_equal(field.fetch(), items)
    with pytest.raises(BadInput, match="360 degrees"):
        field.upload(xr.DataArray(items, {"lon": lon + (np.ptp(lon) or 1) / 10}))


def test_a_thin_axis_is_refused_with_advice_that_works(job):
    with pytest.raises(BadInput, match=r"halo of 3 along `x`.*extra=\(1,\)"):
        job.grid((8, 1), (2, 1), halo=3, dims=("y", "x")).field("u")
    assert job.grid((8,), (2,), halo=3).field("u", extra=(1,)).shape == (8, 1)
    with stencil.Job(reference=True) as other, pytest.raises(BadInput, match="at most 2 tiles"):
        other.grid((8,), (4,), halo=3).field("u")


def test_settings_expand_a_tilde_and_refuse_a_list_of_hosts(tmp_path):
    (tmp_path / "home").mkdir()
    (tmp_path / "config.toml").write_text('cluster = "~/lab"\n')
    options = {"cwd": tmp_path, "env": os.environ | {"HOME": str(tmp_path / "home")}}
    init = "--config", "config.toml", "init", "--controllers"
    for hosts in ("node[08-10]:7070", "a:7070 b:7070"):
        assert "write out each address" in run(*init, hosts, code=2, **options)[1]
    run(*init, "[::1]:7070", **options)
    options["env"]["STENCIL_CLUSTER"] = "~/other"
    run(*init, "127.0.0.1:7070, 127.0.0.1:7071, 127.0.0.1:7072\r", **options)
    made = {str(it.parent.relative_to(tmp_path)) for it in tmp_path.rglob("controllers")}
    assert made == {"home/lab", "home/other"}
