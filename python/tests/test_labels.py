"""A labelled array lands where its coordinates say, or is refused, whatever it calls its axes.

Most arrays here hold their own coordinates, so a field shows where each item came from.
"""

import numpy as np
import pytest
import xarray as xr

import stencil
from stencil import BadInput

LAT, LON = np.arange(4) + 0.5, np.arange(15.0, 360, 30)
FACES, DEPTH = np.arange(5.0), np.array([5.0, 50, 500])
DIMS = ("lat", "lon")


@pytest.fixture
def job():
    with stencil.Job(reference=True) as job:
        yield job


def labelled(**coords):
    """An array that holds the coordinates along its first axis."""
    first = np.meshgrid(*coords.values(), indexing="ij")[0]
    return xr.DataArray(first, coords, tuple(coords), "a")


def load(grid, how, array, folder, **options):
    name = f"field{len(grid._job._fields)}"
    if how == "initial":
        return grid.field(name, array, **options)
    field = grid.field(name, **options)
    if how == "upload":
        field.upload(array)
    else:
        array.to_netcdf(folder / f"{name}.nc")
        field.read(folder / f"{name}.nc", "a")
    return field


@pytest.mark.parametrize("how", ["initial", "upload", "read"])
@pytest.mark.parametrize(
    "names", [("latitude", "latitude"), ("latitude", "lat"), ("lat", "y"), ("y", "latitude")]
)
def test_arrays_run_the_way_of_the_first_under_any_name(job, tmp_path, how, names):
    grid = job.grid((4, 12), (2, 2), dims=DIMS)
    for name, values in zip(names, (LAT[::-1], LAT), strict=True):
        field = load(grid, how, labelled(**{name: values, "longitude": LON}), tmp_path)
        np.testing.assert_array_equal(field[:, 0], LAT[::-1])
    if "lat" in names:
        np.testing.assert_array_equal(field.to_xarray().lat, LAT[::-1])


@pytest.mark.parametrize("how", ["initial", "upload", "read"])
@pytest.mark.parametrize("dims", [DIMS, ()], ids=["named", "unnamed"])
@pytest.mark.parametrize("name", ["lat_face", "lat_v", "yq"])
@pytest.mark.parametrize("faces_first", [False, True])
def test_faces_run_the_way_of_their_cells(job, tmp_path, how, dims, name, faces_first):
    grid = job.grid((4, 12), (2, 2), dims=dims)
    cases = [("lat", LAT, ()), (name, FACES, 0)][:: -1 if faces_first else 1]
    for (dim, values, staggered), step in zip(cases, (1, -1), strict=True):
        array = labelled(**{dim: values[::step], "lon": LON})
        field = load(grid, how, array, tmp_path, staggered=staggered)
        np.testing.assert_array_equal(field[:, 0], values)


@pytest.mark.parametrize(
    ("given", "wanted"),
    [
        (LON + 15, LON + 15),
        ((LON + 15) % 360, (LON + 15) % 360),
        (LON[::-1] - 15, LON - 15),
        (np.roll(LON, 5) - 15, LON - 15),
        (LON - 360, LON - 360),
        (LON - 195, None),
        (LON + 30, np.roll(LON + 30, 1)),
        (LON + 40, None),
        (100 + LON / 10, None),
        (np.arange(12), None),
    ],
)
@pytest.mark.parametrize("is_declared", [False, True])
def test_points_under_another_name_must_lie_beside_the_grids(job, given, wanted, is_declared):
    grid = job.grid((12,), (2,), dims=["lon"], coords={"lon": LON} if is_declared else None)
    field = grid.field("u", labelled(longitude=LON))
    if wanted is None:
        with pytest.raises(BadInput, match="does not match"):
            field.upload(labelled(longitude=given))
    else:
        field.upload(labelled(longitude=given))
        np.testing.assert_array_equal(field.fetch(), wanted)


def test_levels_follow_the_coordinates_that_they_are_given(job):
    grid = job.grid((4, 12), (2, 2), dims=DIMS)
    how = {"dims": ("depth", *DIMS), "coords": {"depth": DEPTH}}
    t = grid.field("t", labelled(lev=DEPTH[::-1], lat=LAT, lon=LON), **how)
    np.testing.assert_array_equal(t[:, 0, 0], DEPTH)
    with pytest.raises(BadInput, match="does not match"):
        t.upload(labelled(lev=DEPTH + 1000, lat=LAT, lon=LON))
    # Numbered levels take the depths in their order, and later arrays follow them.
    numbered = grid.field("numbered", labelled(k=[1, 2, 3], lat=LAT, lon=LON), **how)
    numbered.upload(labelled(k=[3, 2, 1], lat=LAT, lon=LON))
    np.testing.assert_array_equal(numbered[:, 0, 0], [1, 2, 3])


def test_nothing_later_reverses_the_labels_of_an_earlier_array(job, tmp_path):
    southwards = labelled(latitude=LAT[::-1], lon=LON)
    u = job.grid((4, 12), (2, 2), dims=DIMS).field("u", southwards)
    other = job.grid((4, 12), (2, 2), coords={"lat": LAT, "lon": LON}).field("other")
    mistakes = [
        lambda: u.grid.field("v", dims=DIMS, coords={"lat": LAT}),
        lambda: job.output(tmp_path / "out.zarr", u, dims=DIMS, coords={"lat": LAT}),
        lambda: job.launch(print, u, other),
    ]
    for mistake in mistakes:
        with pytest.raises(BadInput, match="order"):
            mistake()


def test_an_axis_is_known_by_what_an_earlier_array_called_it(job):
    grid, first = job.grid((4, 4), (2, 2), dims=("y", "x")), labelled(north=LAT, east=LAT)
    grid.field("first", first)
    np.testing.assert_array_equal(grid.field("second", first.T).fetch(), first)


def test_a_mask_by_tile_runs_the_way_of_the_grid(job):
    mask = labelled(latitude=[3, 1], lon=[90, 270]) > 2
    grid = job.grid((4, 12), (2, 2), coords={"lat": LAT, "lon": LON}, mask=mask)
    assert grid.partitions == [2, 3]


def test_a_refused_call_changes_nothing(job, tmp_path):
    good = labelled(lat=LAT, lon=LAT * 10).astype("f4")
    bad = good[::-1].T.astype("f8")
    bad.to_netcdf(tmp_path / "bad.nc")
    u = job.grid((4, 4), (2, 2)).field("u", dtype="f4")
    mistakes = [
        lambda: u.upload(bad),
        lambda: u.read(tmp_path / "bad.nc", "a"),
        lambda: u.grid.field("v", bad, dtype="f4"),
        lambda: u.grid.field("v", np.zeros((4, 5))),
        lambda: job.grid((4, 4), (2, 2), mask=bad * np.nan),
    ]
    for mistake in mistakes:
        with pytest.raises(BadInput):
            mistake()
    u.upload(good)
    np.testing.assert_array_equal([u.fetch(), u.grid.field("v", good).fetch()], [good] * 2)


@pytest.mark.parametrize("own", [("z", *DIMS), ()], ids=["named", "unnamed"])
@pytest.mark.parametrize("record", ["time", "month"])
def test_a_level_is_not_taken_for_the_record(job, tmp_path, own, record):
    data = labelled(**{record: [0, 1, 2]}, depth=DEPTH, lat=LAT, lon=LON)
    data.to_netcdf(tmp_path / "forcing.nc")
    grid = job.grid((4, 12), (2, 2), dims=DIMS)
    grid.field("climatology", data.isel(depth=0))
    t = grid.field("t", dims=own, extra=(3,))
    if record == "time":
        t.read(tmp_path / "forcing.nc", "a", at=2)
        assert float(t.min()) == 2
    else:
        with pytest.raises(BadInput, match="along `month` or `depth`"):
            t.read(tmp_path / "forcing.nc", "a", at=2)


@pytest.mark.filterwarnings("ignore:saving variable")
@pytest.mark.parametrize(
    "where", [("in.zarr", "ocean/a"), ("in.zarr/ocean/a",), ("in.zarr/ocean", "a"), ("in.nc", "a")]
)
def test_read_finds_and_unpacks_coordinates(job, tmp_path, where):
    data = labelled(lat=LAT[::-1], lon=LON)
    packed = {"lat": {"dtype": "int16", "scale_factor": 0.5}}
    data.to_zarr(tmp_path / "in.zarr", group="ocean", encoding=packed, consolidated=False)
    data.to_netcdf(tmp_path / "in.nc", encoding=packed)
    u = job.grid((4, 12), (2, 2), dims=DIMS, coords={"lat": LAT}).field("u")
    u.read(tmp_path / where[0], *where[1:])
    np.testing.assert_array_equal(u[:, 0], LAT)


def test_an_export_gives_the_grids_names_to_a_field_with_levels(cluster, tmp_path):
    with stencil.Job("x-first", cluster=cluster.folder) as job:
        job.grid((4, 4), (2, 2), dims=("x", "y")).field("deep", 1.0, extra=(2,))
        job.wait()
        cluster.run("export", "x-first", tmp_path / "saved")
    (folder,) = (tmp_path / "saved").glob("export-*")
    assert xr.open_zarr(folder, chunks=None).deep.dims == ("x", "y", "deep_0")


@pytest.mark.parametrize(
    ("cells", "points"),
    [
        (np.arange(4), np.arange(5)),
        (np.arange(1, 5), np.arange(5)),
        (np.zeros(4), np.zeros(5)),
        (np.array([240.0, 0, 120, 240, 0]) / 4, np.array([300.0, 60, 180, 300, 60]) / 4),
    ],
    ids=["numbered", "numbered from one", "blank", "with repeated columns"],
)
def test_faces_with_unusual_coordinates_suit_their_cells(job, cells, points):
    grid = job.grid((cells.size, 12), (2, 2), dims=DIMS, coords={"lat": cells}, ghosts=True)
    staggered = ["lat"] * (points.size - cells.size)
    field = grid.field("v", labelled(lat_v=points, lon=LON), staggered=staggered)
    np.testing.assert_array_equal(field[:, 0], points)
