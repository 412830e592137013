"""Weights, outputs, grids and resumes all compare coordinates, in any order of declaration."""

from collections.abc import Iterator
from pathlib import Path

import netCDF4
import numpy as np
import pytest
import xarray as xr
from labelled_data import (
    DEPTH,
    LAT,
    LON,
    NORTH,
    REVERSED,
    check,
    curvilinear,
    regular,
    save_series,
    save_weights,
)
from support import Cluster
from test_output_owners import abandon

import stencil
from stencil import BadInput

SQUARE, WEIGHTS, SERIES = ((8, 8), (2, 2)), Path("weights.nc"), Path("series.nc")


@pytest.fixture
def job(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[stencil.Job]:
    monkeypatch.chdir(tmp_path)
    with stencil.Job(reference=True) as job:
        yield job


def bent() -> xr.DataArray:
    """Like a tripolar grid, it is regular but for its northern rows."""
    data = curvilinear(regular())
    lats = data.nav_lat.values - np.outer(LAT > 40, 35 * np.sin(np.radians(LON)) ** 2)
    return data.assign_coords(nav_lat=(data.dims, lats, NORTH))


def test_coordinates_with_one_axis_are_compared_with_those_with_two(job: stencil.Job) -> None:
    field = job.grid(*SQUARE).field("v", curvilinear(regular(lon=LON - 180)))
    field.upload(regular())
    check(field.to_xarray())
    with pytest.raises(BadInput, match="does not match"):
        field.upload(regular(lon=100 + LON / 10))
    with pytest.raises(BadInput, match="does not match"):
        job.grid(*SQUARE).field("plain", regular()).upload(bent())


def test_weights_bind_a_grid_that_has_no_coordinates_yet(job: stencil.Job) -> None:
    grid, weights = job.grid(*SQUARE), save_weights(WEIGHTS, regular(), regular())
    forcing = grid.forcing(save_series(SERIES, regular()), "v", weights=weights)
    assert not forcing.at(0).to_xarray().coords
    with pytest.raises(BadInput, match="does not match"):
        grid.field("elsewhere", regular(lon=100 + LON / 10))
    grid.field("first", regular()[::-1])
    check(forcing.at(0).to_xarray())


def test_the_levels_of_a_regridded_forcing_are_matched(job: stencil.Job) -> None:
    grid = job.grid(*SQUARE).field("first", regular(depth=DEPTH)).grid
    options = {"weights": save_weights(WEIGHTS, regular(), regular()), "extra": (3,)}
    with pytest.raises(BadInput, match="does not match"):
        grid.forcing(save_series(Path("deep.nc"), regular(depth=DEPTH * 7)), "v", **options)
    forcing = grid.forcing(save_series(SERIES, regular(depth=DEPTH[::-1]).T), "v", **options)
    np.testing.assert_array_equal(forcing.at(0).fetch(), regular(depth=DEPTH))


def test_so_are_those_of_a_regridder_a_launch_and_a_mesh(job: stencil.Job) -> None:
    down = job.grid(*SQUARE).field("down", regular(depth=DEPTH))
    up = job.grid(*SQUARE).field("up", 0 * regular(depth=DEPTH[::-1]))
    job.regridder(down, up, weights=save_weights(WEIGHTS, regular(), regular()))(down, up)
    check(up.to_xarray())
    with pytest.raises(BadInput, match="`depth` in different orders"):
        job.launch(lambda *_: None, down, up)
    mesh = job.mesh([[0, 1, 2], [1, 2, 3]], parts=1)
    for on, depth in (("faces", DEPTH), ("nodes", DEPTH[::-1])):
        data = xr.DataArray(depth, {"depth": depth}).expand_dims(row=mesh.counts[on])
        np.testing.assert_array_equal(mesh.field(on, data, on=on)[0], DEPTH)


def test_each_grid_has_its_own_coordinates(job: stencil.Job) -> None:
    ocean, air, nest = (job.grid(*SQUARE).field(it) for it in ("ocean", "air", "nest"))
    ocean.upload(regular())
    air.upload(regular()[::-1])
    np.testing.assert_array_equal(air.fetch(), regular()[::-1])
    assert not nest.to_xarray().coords
    job.launch(lambda *_: None, ocean, nest)
    with pytest.raises(BadInput, match="different orders"):
        nest.upload(regular()[::-1])
    with pytest.raises(BadInput, match="different orders"):
        job.launch(lambda *_: None, nest, air)


def test_an_output_binds_the_levels_and_names_that_it_was_given(job: stencil.Job) -> None:
    field = job.grid(*SQUARE, dims=("lat", "lon")).field(
        "v", dims=("depth", "lat", "lon"), extra=[3]
    )
    job.output("deep.nc", field, coords={"depth": DEPTH, "lat": LAT})
    field.upload(regular(depth=DEPTH[::-1])[::-1])
    np.testing.assert_array_equal(field.fetch(), regular(depth=DEPTH).transpose("depth", ...))
    job.output("plain.nc", plain := job.grid(*SQUARE).field("plain"))
    with pytest.raises(BadInput, match="an output that was declared before"):
        plain.upload(xr.DataArray(np.zeros((8, 8)), dims=("x", "y")))


def test_the_names_of_a_grids_axes_do_not_transpose_weights(job: stencil.Job) -> None:
    weights = save_weights(WEIGHTS, regular(), bent(), col=("n_s", np.arange(1, 65)))
    grid = job.grid(*SQUARE, dims=("i", "j"))
    forcing = grid.forcing(save_series(SERIES, regular()), "v", weights=weights)
    np.testing.assert_array_equal(forcing.at(0).fetch(), regular())


def test_weights_for_points_between_the_cells_are_refused(job: stencil.Job) -> None:
    weights = save_weights(WEIGHTS, regular(lon=LON + 22.5), regular())
    field = job.grid(*SQUARE).field("first", regular())
    for nth, data in enumerate((regular(), curvilinear(regular()))):
        with pytest.raises(BadInput, match="lie between"):
            field.grid.forcing(save_series(Path(f"{nth}.nc"), data), "v", weights=weights)
    with pytest.raises(BadInput, match="lie between"):
        job.regridder(field.grid, field.grid, weights=weights)
    job.regridder(field, field.grid, weights=weights)


@pytest.mark.parametrize("lengths", [[32], [32, 1], [1, 32], [4, 8, 1]])
def test_weights_may_give_only_a_count_of_cells(job: stencil.Job, lengths: list[int]) -> None:
    data = regular(lon=LON[::2])
    flat = {f"{it}_grid_dims": (f"{it}_grid_rank", lengths) for it in ("src", "dst")}
    weights = save_weights(WEIGHTS, data, data, **flat)
    grid = job.grid((4, 8), (2, 2)).field("first", data[::-1].T).grid
    check(grid.forcing(save_series(SERIES, data), "v", weights=weights).at(0).to_xarray())


def test_a_weight_of_nan_marks_a_masked_cell(job: stencil.Job) -> None:
    is_sea = np.arange(64) % 5 > 0
    masked = {"col": np.where(is_sea, np.arange(1, 65), 1), "S": np.where(is_sea, 1, np.nan)}
    save_weights(WEIGHTS, regular(), regular(), **{k: ("n_s", it) for k, it in masked.items()})
    forcing = job.grid(*SQUARE).forcing(
        save_series(SERIES, regular()), "v", weights=WEIGHTS, fill=7
    )
    np.testing.assert_array_equal(
        forcing.at(0).fetch(), np.where(is_sea.reshape(8, 8), regular(), 7)
    )


def test_a_regridder_that_keeps_gaps_keeps_ghost_cells(job: stencil.Job) -> None:
    sea = np.ones((8, 8), bool)
    sea[1, 1] = False
    source = job.grid(*SQUARE).field("source")
    target = job.grid(*SQUARE, mask=sea, ghosts=True).field("target")
    job.launch(lambda tile: tile.fill(7), stencil.write(target))
    weights = save_weights(WEIGHTS, regular(), regular())
    job.regridder(source, target, weights=weights, fill=None)(source, target)
    assert (
        job.launch(
            lambda _, tile: stencil.subtotal(tile.max()),
            stencil.TASK,
            stencil.halo(target),
            reduce="max",
        )
        == 7
    )


def test_an_output_keeps_attributes_and_coordinates_usable(job: stencil.Job) -> None:
    data = regular(depth=DEPTH).assign_attrs(valid_range=[-9, 9], actual_range=[np.nan, 2])
    data.encoding = {"dtype": "int16", "scale_factor": 100.0}
    grid = job.grid(*SQUARE)
    job.output("out.nc", grid.field("v", data), grid.field("depth")).write()
    job.finish()
    with netCDF4.Dataset("out.nc") as file:
        assert file["v"][:].count() == data.size
        np.testing.assert_array_equal(file["v"].actual_range, [np.nan, 2])
        np.testing.assert_array_equal(file["depth_coordinate"], DEPTH)


def test_like_outputs_leave_their_assumptions_once(job: stencil.Job) -> None:
    field, counts = job.grid(*SQUARE).field("v"), set()
    for month in range(3):
        job.output(f"{month}.zarr", field, dims=("lat", "lon"), coords={"lat": LAT, "lon": LON})
        counts.add(len(field.grid._axes.assumed))
    assert len(counts) == 1


TRACERS = regular().expand_dims(tracer=["salt", "temp"], axis=-1)
MOM = "yh", "xh"


@pytest.mark.parametrize(
    ("first", "changed", "mended"),
    [
        (regular(MOM), regular(MOM, LON - 180), regular(MOM, (LON + 180) % 360 - 179.5)),
        (bent(), bent().isel(y=REVERSED), curvilinear(regular())),
        (bent(), curvilinear(regular(lon=LON - 180)), bent().drop_vars(["nav_lat", "nav_lon"])),
        (TRACERS, TRACERS[..., ::-1], TRACERS.assign_coords(tracer=["salinity", "temp"])),
    ],
    ids=["seam", "curvilinear", "curvilinear seam", "names"],
)
def test_a_resume_is_refused_if_an_index_means_another_place(
    cluster: Cluster,
    tmp_path: Path,
    first: xr.DataArray,
    changed: xr.DataArray,
    mended: xr.DataArray,
) -> None:
    def begin(data: xr.DataArray | np.ndarray) -> stencil.Job:
        job = stencil.Job("places", cluster=cluster.folder, workers=1)
        job.grid(*SQUARE).field("v", data)
        job.end_iteration()
        return job

    (job := begin(first)).wait()
    abandon(job)
    cluster.run("export", "places", tmp_path)
    cluster.run("cancel", "places")
    cluster.run("resume", tmp_path, "--name", "places")
    with pytest.raises(BadInput, match="keep the exported order"):
        begin(changed).finish()
    begin(mended).finish()
    # The grid may also learn its coordinates only once the export is loaded.
    cluster.run("resume", tmp_path, "--name", "places")
    refusal = pytest.raises(BadInput, match="keep the exported order")
    with refusal, begin(first.values) as job:
        job.wait()
        job._fields["v"].upload(changed)
