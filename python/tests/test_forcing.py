"""`grid.forcing` gives NumPy's bits, from files as laboratories save them, whatever fails."""

import json
import os
import time
from datetime import date, datetime, timedelta

import cftime
import netCDF4
import numpy as np
import pytest
import xarray
from support import HERE, finish, run, start, wait_for
from test_input_files import roll_back

import stencil
from stencil import halo, out, write
from stencil._io import recent, weights
from stencil._shipping.files import unobserved

LAT, LON = np.linspace(-75, 75, 6), np.arange(8) * 45.0
FINE_LAT, FINE_LON = np.linspace(-70, 70, 9), np.arange(10) * 36.0
DAYS, DIMS = "days since 2000-01-01", ("time", "lat", "lon")
WIND = np.random.default_rng(0).normal(size=(12, LAT.size, LON.size))


def dataset(items, times, units=DAYS, dims=DIMS, **attrs):
    coords = {
        "time": ("time", np.asarray(times), {"units": units, **attrs}),
        "lat": LAT,
        "lon": LON,
    }
    return xarray.Dataset({"wind": (dims, items, {"units": "m/s"})}, coords)


def save_thirds(items=WIND, stem="wind"):
    """Three files of four days, whose names are not in the order of their times."""
    for name, days in zip("bca", np.split(np.arange(12), 3), strict=True):
        encoding = {"wind": {"zlib": True, "chunksizes": (3, 4, 5)}}
        dataset(items[days], days).to_netcdf(f"{stem}_{name}.nc", encoding=encoding)


def linear(records, day):
    before, weight = int(day), day % 1
    after = (before + 1) % len(records)
    return (1 - weight) * records[before] + weight * records[after] if weight else records[before]


def same(found, expected):
    assert found.dtype == expected.dtype
    np.testing.assert_array_equal(found, expected)


def save_weights(kind, lat=FINE_LAT[:, None], lon=FINE_LON):
    """Saves random weights onto 9 by 10 cells, and returns a serial loop that applies them."""
    random = np.random.default_rng(1)
    rows = random.permutation(np.repeat(np.arange(kind == "scrip", 90), 5))
    columns, factors = random.integers(48, size=rows.size), random.random(rows.size)
    places = [*np.broadcast_arrays(LAT[:, None], LON), *np.broadcast_arrays(lat, lon)]
    found = {"row": ("n", rows + 1), "col": ("n", columns + 1), "S": ("n", factors)}
    names, units = ["yc_a", "xc_a", "yc_b", "xc_b"], "degrees"
    if kind == "scrip":
        found = {"dst_address": found["row"], "src_address": found["col"]}
        found["remap_matrix"] = ("n", "num_wgts"), factors[:, None]
        names = [f"{it}_grid_center_{axis}" for it in ("src", "dst") for axis in ("lat", "lon")]
        places, units = map(np.radians, places), "radians"
    if kind != "xesmf":
        found |= {"src_grid_dims": ("rank", [8, 6]), "dst_grid_dims": ("rank", [10, 9])}
        for name, it in zip(names, places, strict=True):
            found[name] = f"n{it.size}", it.ravel(), {"units": units}
    xarray.Dataset(found).to_netcdf("weights.nc")

    def regrid(records):
        mapped = np.zeros((*records.shape[:-2], 90))
        for row, column, factor in zip(rows, columns, factors, strict=True):
            mapped[..., row] += factor * records[..., column // 8, column % 8]
        mapped[..., : rows.min()] = np.nan
        return mapped.reshape(*records.shape[:-2], 9, 10)

    return regrid


def force(u, wind):
    u += wind - 0.01 * u


def forced(records, days, u=None):
    u = np.zeros(records.shape[1:]) if u is None else u
    for day in days:
        force(u, linear(records, day % 12))
    return u


def coarse(job, tiles=(2, 3), **options):
    return job.grid(WIND.shape[1:], tiles, coords={"lat": LAT, "lon": LON}, **options)


@pytest.fixture(autouse=True)
def in_own_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


@pytest.fixture
def grid():
    with stencil.Job(reference=True) as job:
        yield coarse(job)


def test_times_in_any_order_and_of_any_kind(job):
    save_thirds()
    wind = coarse(job, "auto").forcing("wind_*.nc", "wind")
    assert wind.times.tolist() == [*range(12)] and "wind_a.nc" in repr(wind)
    for day in (0, 0.3, 1.3, 3.9, 11, 2.5, 1.25, 2):
        same(wind.at(day).fetch(), linear(WIND, day))
    noons = datetime(2000, 1, 5, 12), np.datetime64("2000-01-05T12", "ns"), timedelta(hours=108)
    for noon in (*noons, cftime.datetime(2000, 1, 5, 12), np.float32(4.5), job.variable(4.5)):
        same(wind.at(noon).fetch(), linear(WIND, 4.5))
    same(wind.at(datetime.fromisoformat("2000-01-05T09:00+09:00")).fetch(), WIND[4])
    labelled = wind.at(date(2000, 1, 3)).to_xarray()
    xarray.testing.assert_identical(labelled, dataset(WIND, range(12)).wind[2].drop_vars("time"))


def test_workers_choose_the_times_in_loops_and_branches(job):
    save_thirds()
    grid = coarse(job)
    wind, u, day = grid.forcing("wind_*.nc", "wind"), grid.field("u"), job.variable(0.0)
    for loop in job.repeat():
        with job.when(day > 2):
            job.launch(force, write(u), wind.at(day))
        day += 0.75
        loop.until(day > 10)
    same(u.fetch(), forced(WIND, np.arange(2.25, 10, 0.75)))


def test_a_tile_that_is_added_later_reads_its_records(job):
    save_thirds()
    wind = coarse(job).forcing("wind_*.nc", "wind")
    job.edit(remove=[1])
    wind.at(0.25)
    job.edit(add=[1])
    same(wind.at(0.5).fetch(), linear(WIND, 0.5))


def test_two_times_at_once(grid):
    def subtract(change, before, after):
        change[...] = after[1:-1, 2:] - before

    save_thirds()
    job, wind = grid._job, grid.forcing("wind_*.nc", "wind")
    change, kept = grid.field("change"), grid.field("kept")
    job.launch(subtract, out(change), wind.at(1, out=kept), halo(wind.at(2)))
    same(change[:, :-1], WIND[2, :, 1:] - WIND[1, :, :-1])
    earlier = wind.at(1)
    job.launch(subtract, out(change), earlier, halo(earlier))
    later = wind.at(2)
    for use in (earlier.fetch, lambda: job.launch(subtract, out(change), earlier, halo(later))):
        with pytest.raises(stencil.BadInput, match="overwritten by a later one"):
            use()


def test_each_file_is_decoded_and_aligned_by_itself(job):
    masked = np.where(WIND > 1.5, np.nan, WIND)
    packing = {"dtype": "int16", "scale_factor": 1e-3, "add_offset": 2.0, "_FillValue": -32767}
    first = dataset(masked[:3], [0, 24, 48], "hours since 2000-01-01 00:00:0.0")
    first.to_netcdf("0.nc", format="NETCDF3_CLASSIC", encoding={"wind": packing})
    second = dataset(masked[3:6], 946684800 + 86400 * np.arange(3, 6), "seconds since 1970-01-01")
    second = second.isel(lat=slice(None, None, -1), time=slice(None, None, -1))
    second.time.attrs["calendar"], second.wind.attrs["units"] = "proleptic_gregorian", "m s**-1"
    second.rename(time="valid_time", lat="latitude", lon="longitude").to_netcdf("1.nc")
    third = dataset(masked[6:7].astype("f4"), [6], calendar="Gregorian").expand_dims("height", 1)
    third = third.assign_coords(lon=(LON + 180) % 360 - 180).sortby("lon")
    third.to_netcdf("2.nc", encoding={"wind": {"_FillValue": 1e20}})
    dataset(masked[7:], range(7, 12)).transpose("lon", "time", "lat").to_zarr(
        "3.zarr", consolidated=False
    )
    masked[:3], masked[6] = xarray.load_dataset("0.nc").wind, masked[6].astype("f4")
    wind = coarse(job).forcing(["3.zarr", "?.nc"], "u10", variable="wind", time_units=DAYS)
    filled = coarse(job).forcing("*.*[cr]", "wind", time_units=DAYS, fill=0, dtype=np.float32)
    for day in np.arange(0, 11, 0.625):
        same(wind.at(day).fetch(), linear(masked, day))
        same(filled.at(day).fetch(), linear(np.nan_to_num(masked), day).astype("f4"))


@pytest.mark.parametrize(
    ("own", "models", "march"),
    [
        ("noleap", None, 3),
        ("365_day", "noleap", 3),
        (None, "noleap", 4),
        ("360_day", None, 4),
        ("all_leap", None, 4),
        ("julian", "standard", 4),
        ("standard", "noleap", 4),
    ],
)
def test_calendars(grid, own, models, march):
    dataset(WIND, range(56, 68), **({"calendar": own} if own else {})).to_netcdf("wind.nc")
    calendars = {"calendar": models, "file_calendar": "standard"}
    wind = grid.forcing("wind.nc", "wind", time_units="hours since 2000-03-01", **calendars)
    same(wind.at(0).fetch(), WIND[march])
    same(wind.at(date(2000, 3, 2)).fetch(), WIND[march + 1])
    # A model that has no leap day skips its record.
    same(wind.at(-12).fetch(), linear(WIND[[march - 1 - (own in ("standard", None)), march]], 0.5))
    if "noleap" in (own, models):
        with pytest.raises(stencil.BadInput, match="which the calendar noleap lacks"):
            wind.at(date(2000, 2, 29))


def test_a_climatology_repeats_and_records_may_be_held(grid):
    dataset(WIND, 15 + 30 * np.arange(12), "days").to_netcdf("wind.nc")
    for method, expected in (("previous", WIND[11]), ("nearest", WIND[0]), ("linear", None)):
        wind = grid.forcing("wind.nc", method, variable="wind", period=360, method=method)
        for day in (7.5, 367.5, -352.5):
            same(wind.at(day).fetch(), linear(WIND, 11.75) if expected is None else expected)
        same(wind.at(765).fetch(), WIND[1])


def test_levels_faces_and_land(job):
    deep = np.stack([WIND, 2 * WIND, 3 * WIND], 1)
    levels = dataset(deep, range(12), dims=("time", "z", "lat", "lon")).assign_coords(z=[9, 5, 1])
    levels.rename(lon="lon_u").to_netcdf("wind.nc")
    sea = np.ones((6, 7), bool)
    sea[0] = False
    grid = job.grid((6, 7), (2, 2), dims=("lat", "lon"), mask=sea, ghosts=True)
    axes = {"dims": ("lat", "z", "lon"), "extra": (3,)}
    grid.field("t", coords={"z": [1, 5, 9]}, **axes)
    wind = grid.forcing("wind.nc", "wind", staggered="lon", **axes)
    same(wind.at(2.25)[1:], linear(deep, 2.25)[::-1].transpose(1, 0, 2)[1:])


@pytest.mark.parametrize(
    ("middle", "options", "message"),
    [
        (None, {}, r"no record between 3 \(2000-01-04.*wind_b.nc and 8 .*wind_a.nc.*gap_max=5"),
        (None, {"files": ["wind_b.nc", "wind_c.nc"]}, "no forcing file .*wind_c.nc"),
        (lambda it: it.drop_isel(time=1), {}, "no record between 4 .*wind_c.nc and 6 "),
        (lambda it: dataset(WIND[:5], range(3, 8)), {}, "two records .*wind_b.nc.*wind_c.nc"),
        (lambda it: dataset(WIND[:2], [4, np.nan]), {}, "wind_c.nc have no time"),
        (lambda it: dataset(WIND[:0], []), {}, "wind_c.nc has 0 records"),
        (lambda it: dataset(WIND[:1], [4], calendar="noleap"), {}, "wind_c.nc has noleap"),
        (lambda it: dataset(WIND[:1], [4], "months since 2000-01"), {}, "times of .*wind_c.nc"),
        (lambda it: it.assign(wind=it.wind.assign_attrs(units="cm/s")), {}, "`cm/s` in .*_c.nc"),
        (lambda it: it.assign_coords(lat=LAT / 2), {}, "wind_c.nc runs from .* does not match"),
        (lambda it: it.isel(lon=slice(4)), {}, r"wind_c.nc has \(4, 6, 4\)"),
        (lambda it: it.drop_vars("time"), {}, "wind_c.nc has no coordinate that gives the times"),
        (lambda it: it.isel(time=0), {}, "wind_c.nc needs named axes, with one for time"),
        (lambda it: it.rename(wind="u10"), {}, "wind_c.nc has no variable `wind`"),
        (lambda it: it, {"span": (0, date(2000, 1, 13))}, "no value at 12 .*wind_a.nc"),
        (lambda it: it, {"period": 11}, "must be longer"),
        (lambda it: it, {"period": timedelta(365)}, "no record between 11 .* and 0 "),
        (lambda it: it, {"period": np.timedelta64(1, "Y")}, "`period` cannot be"),
        (lambda it: it, {"calendar": "lunar"}, "cannot use the calendar"),
        (lambda it: it, {"time_units": "fortnights"}, "cannot convert the times"),
        (lambda it: it, {"method": "cubic"}, "`method` is one of"),
        (lambda it: it, {"dtype": int}, "holds floats"),
        (lambda it: it, {"weights": "wind_a.nc"}, "has no variable `S`"),
    ],
)
def test_mistakes_are_refused_by_name_before_the_run(grid, middle, options, message):
    save_thirds()
    os.remove("wind_c.nc")
    if middle:
        middle(dataset(WIND[4:8], range(4, 8))).to_netcdf("wind_c.nc")
    with pytest.raises(stencil.BadInput, match=message):
        grid.forcing(**{"files": "wind_*.nc", "name": "wind"} | options)
    wind = grid.forcing("wind_[ab].nc", "wind", gap_max=timedelta(5))
    same(wind.at(5.5).fetch(), linear(WIND[[3, 8]], 0.5))


def test_files_that_are_padded_and_count_from_their_own_dates(grid):
    dataset(WIND[:7], range(7)).to_netcdf("0.nc")
    dataset(WIND[5:], range(-1, 6), "days since 2000-01-07").to_netcdf("1.nc")
    wind = grid.forcing("?.nc", "wind")
    same(wind.at(datetime(2000, 1, 7, 6)).fetch(), linear(WIND, 6.25))
    for when, message in (
        (6.25, "time_units="),
        (grid._job.variable(1), "time_units="),
        ("2000-01-02", "cannot be '2000-01-02'"),
        (date(1999, 12, 31), "no value at -1 "),
    ):
        with pytest.raises(stencil.BadInput, match=message):
            wind.at(when)


@pytest.mark.parametrize("kind", ["esmf", "scrip", "xesmf"])
def test_weights_give_the_bits_of_a_serial_loop(job, kind):
    deep, regrid = np.stack([WIND, WIND**2], 1), save_weights(kind)
    dataset(deep, range(12), dims=("time", "z", "lat", "lon")).to_netcdf("wind.nc")
    grid = job.grid((9, 10), (4, 3), dims=("y", "x"))
    wind = grid.forcing("wind.nc", "wind", weights="weights.nc", extra=(2,))
    same(wind.at(7.3).fetch(), np.moveaxis(linear(regrid(deep), 7.3), 0, -1))


@pytest.mark.parametrize("is_curved", [False, True])
def test_weights_are_matched_to_both_grids_by_their_places(job, is_curved):
    lat = FINE_LAT[:, None] + is_curved * np.sin(np.radians(FINE_LON))
    regrid, grid = save_weights("scrip", lat), job.grid((9, 10), (2, 2), dims=("y", "x"))
    turned = dataset(WIND, range(12)).isel(lat=slice(None, None, -1)).roll(lon=3, roll_coords=True)
    turned.transpose("time", "lon", "lat").to_netcdf("wind.nc")
    places = {"nav_lat": (("y", "x"), lat[::-1])} if is_curved else {"y": FINE_LAT[::-1]}
    grid.field("depth", xarray.DataArray(lat, places, ("y", "x")))
    wind = grid.forcing("wind.nc", "wind", weights="weights.nc", fill=-1)
    same(wind.at(3).fetch(), np.nan_to_num(regrid(WIND[3]), nan=-1)[::-1])


def test_weights_for_other_grids_are_refused(grid):
    save_thirds()
    save_weights("esmf", FINE_LAT[:, None] / 3)
    dataset(WIND, range(12)).assign_coords(lat=LAT / 3).to_netcdf("tropics.nc")
    fine = grid._job.grid((9, 10), (2, 3), coords={"lat": FINE_LAT, "lon": FINE_LON})
    bare = grid._job.grid((9, 10), (2, 3), dims=("lat", "lon"))
    for target, files, message in (
        (grid, "wind_*.nc", r"target grid of .*weights.nc has shape \(9, 10\)"),
        (fine, "wind_*.nc", "target grid of .*weights.nc runs from"),
        (bare, "tropics.nc", "tropics.nc runs from"),
    ):
        with pytest.raises(stencil.BadInput, match=message):
            target.forcing(files, "wind", weights="weights.nc")


def test_weights_are_read_in_blocks_that_must_not_change(monkeypatch):
    monkeypatch.setattr(weights, "_BLOCK_LINKS", 3)
    expected = save_weights("esmf")(WIND[0]).ravel()
    index, _, _ = weights.Weights.scan("weights.nc")
    for cells in (np.array([0]), np.array([89, 4]), np.arange(40, 46).reshape(2, 3)):
        same(index.links_to(cells).apply(WIND[0].ravel()), expected[cells])
    with netCDF4.Dataset("weights.nc", "a") as file:
        file["S"][100] = 2
    with pytest.raises(stencil.BadInput, match=r"weights\.nc has changed"):
        index.links_to(np.arange(90))


def test_a_process_reads_a_chunk_once_unless_its_file_changes(monkeypatch):
    def take(*index):
        with recent.open_items(path, "wind") as stored:
            return stored.items[index]

    path, loads, load = os.path.abspath("wind_b.nc"), [], recent._Blocks._load
    monkeypatch.setattr(recent, "_SETTLED_S", 0)
    monkeypatch.setattr(recent._Blocks, "_load", lambda *it: loads.append(it) or load(*it))
    for count, items in enumerate((WIND, -WIND), 1):
        save_thirds(items)
        time.sleep(0.05)
        same(take(1, slice(1, 3), slice(6, None)), items[1, 1:3, 6:])
        same(take(2, slice(0, 4), slice(5, 7)), items[2, :4, 5:7])
        assert len(loads) == count


@pytest.mark.parametrize("chunk", [(1, 6, 8), (5, 4, 5)])
def test_a_process_reads_ahead_only_of_records_that_are_wanted_in_order(monkeypatch, chunk):
    loads, load = [], recent._Blocks._load
    monkeypatch.setattr(recent, "_SETTLED_S", -1)
    monkeypatch.setattr(recent, "_AHEAD_BYTES", 10 * WIND[0].nbytes)
    monkeypatch.setattr(recent._Blocks, "_load", lambda *it: loads.append(it[1][0]) or load(*it))
    for name, records in (("onward.nc", range(12)), ("back.nc", range(11, -1, -1))):
        dataset(WIND, range(12)).to_netcdf(name, encoding={"wind": {"chunksizes": chunk}})
        for record in records:
            with recent.open_items(os.path.abspath(name), "wind") as stored:
                same(stored.items[record, 1:3, 6:], WIND[record, 1:3, 6:])
    lengths = [1, 10, 1, *12 * [1]] if chunk[0] == 1 else [5, 7, 2, 5, 5]
    assert [it.stop - it.start for it in loads] == lengths


@pytest.mark.parametrize("changed", [None, "wind_b.nc", "weights.nc"])
def test_a_replay_gives_the_same_bits_or_names_the_file_that_changed(own_cluster, changed):
    def simulate():
        with stencil.Job("forced", cluster=own_cluster.folder, checkpoint_every=3600) as job:
            grid = job.grid((9, 10), (3, 4))
            wind, u = grid.forcing("wind_*.nc", "wind", weights="weights.nc"), grid.field("u")
            for step in job.steps(70):
                job.launch(force, write(u), wind.at(step / 7))
                if step == 40:
                    float(u.sum())
                    # This stands for somebody else, of whom the driver knows nothing.
                    with unobserved():
                        if changed:
                            os.replace("other.nc", changed)
                        roll_back(own_cluster, "forced")
            return u.fetch()

    save_thirds()
    expected = forced(save_weights("esmf")(WIND), np.arange(70) / 7)
    if changed:
        other = xarray.load_dataset(changed, decode_times=False)
        other["wind" if "wind" in other else "S"].values *= 2
        other.to_netcdf("other.nc")
        with pytest.raises(stencil.JobFailed, match=changed):
            simulate()
    else:
        same(simulate(), expected)


def test_a_file_that_is_turned_over_before_its_first_use_fails_the_job(venue):
    save_thirds()
    failure = pytest.raises(stencil.JobFailed, match=r"wind_a\.nc has other times, coordinates")
    with failure, stencil.Job(**venue) as job:
        wind = coarse(job).forcing("wind_*.nc", "wind")
        dataset(WIND[8:], range(8, 12)).isel(lat=slice(None, None, -1)).to_netcdf("wind_a.nc")
        wind.at(9).fetch()


def drive(cluster, *words, resume=()):
    where = "--cluster", cluster.folder, "--name", "forced"
    return start("run", HERE / "forcing_job.py", *where, *resume, "--", *words)


@pytest.mark.parametrize("state", ["declared", "undeclared"])
def test_a_killed_driver_and_a_resume_with_other_files_and_tiles(cluster, state):
    save_thirds()
    save_thirds(-WIND, "calm")
    records = save_weights("esmf")(WIND)
    driver = drive(cluster, 100_000, "wind_*.nc", 2, state, "hold=30")
    wait_for(lambda: os.path.exists("held") or driver.poll() is not None)
    cut = json.loads(cluster.run("export", "forced", "export", "--json")[0])["iteration"]
    driver.kill()
    assert "must repeat" not in driver.communicate()[1]
    days = np.arange(cluster.job("forced")["iteration"] + 100) / 7
    finish(drive(cluster, days.size, "wind_*.nc", 2, state))
    same(np.load("u.npy"), forced(records, days))

    rows = 3 if state == "declared" else 2
    finish(drive(cluster, days.size, "calm_*.nc", rows, state, resume=("--resume-from", "export")))
    same(np.load("u.npy"), forced(-records, days[cut:], forced(records, days[:cut])))


def test_a_forced_job_passes_the_check():
    save_thirds()
    save_weights("esmf")
    run("run", "--check", HERE / "forcing_job.py", "--", 9, "wind_*.nc", 2, "declared")
