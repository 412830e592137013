"""Corners, masks, tilings and named axes: no answer may depend on the tiling."""

import math

import numpy as np
import pytest
import xarray as xr

import stencil
from stencil import TASK, halo, write

SEA = np.ones((8, 8), bool)
SEA[:2, :2] = SEA[5, 3:6] = SEA[7, 7] = False
START = np.arange(1.0, 65).reshape(8, 8)


def box_sum(u):
    inner = [cells - 2 for cells in u.shape]
    boxes = (tuple(map(slice, at, np.add(at, inner))) for at in np.ndindex((3,) * u.ndim))
    return sum(u[box] for box in boxes)


@pytest.mark.parametrize("shape", [(6, 7), (4, 5, 6)])
def test_corners_are_filled_by_default(job, shape):
    whole = np.random.default_rng(0).integers(100, size=shape)
    u = job.grid(shape, (2,) * len(shape), periodic=True).field("u", whole)
    u.map_overlap(box_sum)
    np.testing.assert_array_equal(u.fetch(), box_sum(np.pad(whole, 1, "wrap")))


def test_a_star_stencil_that_reads_corners_shows_it(job):
    u = job.grid((8, 8), (2, 2), star=True).field("u", 1.0)
    assert float(job.launch(lambda u: u[2:, 1:-1] + u[1:-1, 2:], halo(u), reduce="sum")) == 112
    u.map_overlap(box_sum)
    assert np.isnan(u.fetch()[3:5, 3:5]).all()


@pytest.mark.parametrize("tiles", [(1, 1), (4, 4), (3, 2)])
def test_land_is_the_same_in_any_tiling(job, library, tiles, tmp_path):
    grid = job.grid((8, 8), tiles, periodic=True, mask=SEA)
    u, out = grid.field("u", START), grid.field("out")
    assert [float(u.sum()), float(u.min()), float(u.max())] == [START[SEA].sum(), 3, 63]
    total = job.launch(library.f_shift, write(out), halo(u), 0.5, 0, reduce="sum")
    moved = np.roll(START * SEA, 1, axis=0) + 0.5 * np.roll(START * SEA, -1, axis=1)
    assert float(total) == math.fsum(moved[SEA])
    subtotals = [
        job.launch(lambda u, task: u[task.sea].sum(), u, TASK, reduce="sum"),
        job.launch(lambda u, task: u[SEA[task.index]].sum(), u, TASK, reduce="sum"),
    ]
    assert list(map(float, subtotals)) == [START[SEA].sum()] * 2
    output = job.output(tmp_path / "out.zarr", out)
    output.write()
    output.flush()
    for got in (out.fetch(), xr.open_zarr(output.path, consolidated=False).out[0]):
        np.testing.assert_array_equal(got, np.where(SEA, moved, np.nan))


@pytest.mark.parametrize("tiles", [(1, 1), (2, 2)])
def test_land_is_zero_through_halos_and_otherwise_as_kernels_left_it(job, tiles):
    """A field alternates between being zero on land and not, and is read both ways in between."""
    sea = np.indices((8, 8)).sum(0) % 3 > 0
    grid = job.grid((8, 8), tiles, periodic=True, mask=sea)
    u, seen = grid.field("u"), grid.field("seen")
    is_sea = grid.field("sea", sea)

    def set_to(u, is_sea, at_sea, on_land):
        u[...] = np.where(is_sea, at_sea, on_land)

    def add_neighbours(seen, u):
        seen += u[:-2, 1:-1] + u[1:-1, 2:]

    def add_largest(seen, u):
        seen += u.max()

    wanted = np.zeros((8, 8))
    for step, on_land in enumerate([0.0, 100.0, 100.0, 0.0, 300.0]):
        job.launch(set_to, write(u), is_sea, step + 1.0, on_land)
        for _ in range(2):
            job.launch(add_neighbours, write(seen), halo(u))
            job.launch(add_largest, write(seen), u)
            add_neighbours(wanted, np.pad(sea * (step + 1.0), 1, "wrap"))
            wanted += max(step + 1, on_land)
    # A task that changes a field through its halos finds the land zero, and leaves it so.
    job.launch(lambda u: None, write(halo(u)))
    job.launch(add_largest, write(seen), u)
    np.testing.assert_array_equal(seen.fetch(), np.where(sea, wanted + 5, np.nan))


@pytest.mark.parametrize("is_native", [False, True])
def test_a_subtotal_that_must_include_land_is_refused(library, is_native):
    with (
        pytest.raises(stencil.JobFailed, match="includes land"),
        stencil.Job(reference=True) as job,
    ):
        u = job.grid((4,), (2,), mask=[1, 1, 0, 1]).field("u", np.ones(4, int))
        kernel = library.c_add_integers if is_native else lambda u, _: (u, u.sum())
        job.launch(kernel, u, 1, reduce=("sum", "sum"))


@pytest.mark.parametrize(
    ("kernel", "reduce"),
    [
        (lambda u: u.min(), "min"),
        (lambda u: u[u < 9], "min"),
        (lambda u: (u < 9).sum(), "sum"),
        (lambda u: abs(u).max(), "max"),
    ],
)
def test_the_zeros_of_land_do_not_slip_into_a_subtotal(kernel, reduce):
    with (
        pytest.raises(stencil.JobFailed, match=r"includes land.*TASK"),
        stencil.Job(reference=True) as job,
    ):
        job.launch(
            kernel, job.grid((8, 8), (2, 2), mask=SEA).field("u", START * SEA), reduce=reduce
        )


@pytest.mark.parametrize(
    ("first", "second", "lines_up"),
    [
        (((16, 16), (4, 4)), ((16, 16), (2, 8)), False),
        (((16, 16), (4, 1)), ((16, 16), (1, 4)), False),
        (((16,), (4,)), ((16,), (2,)), False),
        (((10,), (3,)), ((20,), (3,)), False),
        (((10,), (3,)), ((11,), (3,)), False),
        (((16,), (4,)), ((17,), (4,)), True),
        (((8, 8), (2, 2)), ((16, 24), (2, 2)), True),
        (((16, 9), (4, 1)), ((16,), (4,)), True),
    ],
)
def test_one_launch_takes_only_tiles_that_line_up(first, second, lines_up):
    with stencil.Job(reference=True) as job:
        a, b = job.grid(*first).field("a"), job.grid(*second).field("b")
        if lines_up:
            job.launch(lambda a, b: None, write(a), b)
        else:
            with pytest.raises(stencil.BadInput, match="different parts of the domain"):
                job.launch(lambda a, b: None, write(a), b)


WIND = xr.DataArray(
    np.arange(96.0).reshape(4, 4, 2, 3),
    dims=("lat", "lon", "depth", "member"),
    coords={"lat": [-0.3, -0.1, 0.1, 0.3], "lon": [0, 90, 180, 270], "depth": [5, 50]},
    name="wind",
)
REARRANGED = {
    "transposed": WIND.transpose("member", "lon", "depth", "lat"),
    "flipped": WIND.isel(lat=slice(None, None, -1), depth=[1, 0]),
    "rolled": WIND.roll(lon=1, roll_coords=True),
    "renamed": WIND.rename(lat="y", lon="x").isel(y=[3, 2, 1, 0]).transpose("x", "y", ...),
    "single": WIND.assign_coords(lat=WIND.lat.astype("f4")).isel(lat=[3, 2, 1, 0]),
}


@pytest.mark.parametrize("how", REARRANGED)
def test_xarray_objects_and_files_are_matched_by_name_and_coordinate(job, how, tmp_path):
    grid, other = job.grid((4, 4), (2, 3)), REARRANGED[how]
    fields = [grid.field("wind", WIND), grid.field("initial", other)]
    fields += [grid.field(name, extra=(2, 3)) for name in ("uploaded", "netcdf", "zarr")]
    fields[2].upload(other)
    other.to_netcdf(tmp_path / "wind.nc")
    fields[3].read(tmp_path / "wind.nc", "wind")
    records = xr.concat([other * 0, other], "time").transpose(..., "time")
    records.to_zarr(tmp_path / "wind.zarr", consolidated=False)
    fields[4].read(tmp_path / "wind.zarr", "wind", at=1)
    for field in fields:
        np.testing.assert_array_equal(field.fetch(), WIND, field.name)


def test_declared_axes_govern_masks_and_output(job, tmp_path):
    surface = WIND[:, :, 0, 0].drop_vars("depth")
    coords = {name: surface[name] for name in surface.dims}
    grid = job.grid((4, 4), (2, 2), coords=coords, mask=(surface > 6).T[:, ::-1])
    output = job.output(tmp_path / "out.zarr", grid.field("u", surface.T))
    output.write()
    output.flush()
    written = xr.open_zarr(output.path, consolidated=False).u[0]
    xr.testing.assert_equal(written.drop_vars(["time", "iteration"]), surface.where(surface > 6))


def test_labels_that_cannot_be_matched_are_refused(tmp_path):
    shifted = WIND.assign_coords(lon=WIND.lon - 135)
    shifted.to_netcdf(tmp_path / "shifted.nc")
    with stencil.Job(reference=True) as job:
        u = job.grid((4, 4), (2, 2)).field("wind", WIND)
        backwards = {"lat": WIND.lat[::-1]}
        mistakes = [
            lambda: u.upload(shifted),
            lambda: u.read(tmp_path / "shifted.nc"),
            lambda: u.upload(WIND.rename(lat="y").assign_coords(y=[9, 8, 7, 6])),
            lambda: job.output(tmp_path / "a", u, dims=("lon", "lat")),
            lambda: job.output(tmp_path / "b", u, dims=("lat", "lon"), coords=backwards),
            lambda: job.grid((2,), (2,), mask=[1, np.nan]),
        ]
        for mistake in mistakes:
            with pytest.raises(stencil.BadInput):
                mistake()
        u.read(tmp_path / "shifted.nc", align=False)
        np.testing.assert_array_equal(u.fetch(), WIND)


def test_a_field_of_booleans_stays_one(job, tmp_path):
    def clear(u, is_large):
        u[is_large] = 0
        return ~is_large

    grid = job.grid((8, 8), (2, 2))
    u, is_large = grid.field("u", START), grid.field("is_large", START > 20)
    assert int(job.launch(clear, write(u), is_large, reduce="sum")) == 20
    np.testing.assert_array_equal(u.fetch(), np.where(START > 20, 0, START))
    output = job.output(tmp_path / "out.zarr", is_large)
    output.write()
    output.flush()
    for got in (is_large.fetch(), xr.open_zarr(output.path, consolidated=False).is_large[0].values):
        np.testing.assert_array_equal(got, START > 20, strict=True)


SURFACE = xr.DataArray(START, dims=("x", "y"), coords={"x": np.arange(8) * 45.0})


def test_names_carry_over_from_masks_to_fields_and_output(tmp_path):
    with stencil.Job(reference=True) as job:
        by_tile = xr.DataArray([[1, 1], [0, 1]], dims=("y", "x"))
        declared = job.grid((8, 8), (2, 2), dims=("x", "y"), mask=by_tile)
        assert declared.partitions == [0, 2, 3]
        wanted = declared.field("u", SURFACE).fetch()
        grid = job.grid((8, 8), (2, 2), mask=by_tile.T)
        v, w = grid.field("v", SURFACE.T), grid.field("w", START)
        w.upload(xr.DataArray(START.T, dims=("y_u", "x_u")))
        output = job.output(tmp_path / "out.zarr", v)
        output.write()
        output.flush()
        written = xr.open_zarr(output.path, consolidated=False).v[0].transpose("x", "y")
        for got in (v.fetch(), w.fetch(), written):
            np.testing.assert_array_equal(got, wanted)


def test_grids_that_disagree_share_no_launch():
    with stencil.Job(reference=True) as job:
        u = job.grid((8, 8), (2, 2), mask=SEA).field("u", SURFACE)
        others = {
            "the axes": job.grid((4, 4), (2, 2)).field("coarse", SURFACE[::2, ::2].T),
            "different orders": job.grid((8, 8), (2, 2), dims=("x", "y")).field("v", SURFACE[::-1]),
            "different masks": job.grid((8, 8), (2, 2), mask=SEA.T).field("w"),
        }
        for reason, other in others.items():
            with pytest.raises(stencil.BadInput, match=reason):
                job.launch(lambda u, _: u, u, other, reduce="sum")
        with pytest.raises(stencil.BadInput, match="does not match"):
            u.upload(SURFACE.assign_coords(x=SURFACE.x - 180).rename(x="lon"))


@pytest.mark.parametrize(("rows", "levels"), [(3, 4), (2, 2)])
def test_selected_sea_cells_that_happen_to_have_the_shape_of_a_tile(venue, rows, levels):
    def clear(u, task):
        return u, u.sum(axis=-1)[..., None], u[task.sea].sum()

    sea = np.ones((8, 8), bool)
    sea[:rows, :4] = False
    with pytest.raises(stencil.JobFailed, match="levels of its sea"), stencil.Job(**venue) as job:
        u = job.grid((8, 8), (2, 2), mask=sea).field("u", 1.0, extra=(levels,))
        totals = [*job.launch(clear, u, TASK, reduce=("sum",) * 3)]
        totals += job.launch(lambda u: (u.sum(axis=-1),), u, reduce=("sum",))
        numbers = list(map(float, totals))
        job.launch(lambda u, task: u[task.sea].ravel(), u, TASK, reduce="sum")
    assert numbers == [sea.sum() * levels] * 4


def test_a_task_without_a_tile_has_no_index():
    refusal = pytest.raises(stencil.JobFailed, match="takes a field of a grid")
    with refusal, stencil.Job(reference=True) as job:
        job.grid((8, 8), (2, 2))
        job.launch(lambda task: START[task.index], TASK, reduce="sum")
