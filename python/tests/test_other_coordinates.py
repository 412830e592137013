"""Arrays whose coordinates are not their grid's are put in order, refused, or keep their own."""

from contextlib import suppress
from datetime import datetime, timedelta
from pathlib import Path

import numpy as np
import pytest
import xarray as xr
from support import Cluster

import stencil

CENTRES = np.arange(15, 360, 30.0)


def column(dim: str, levels: list[float], name: str | None = None) -> xr.DataArray:
    """An array that holds its own levels."""
    items = np.array(levels)[:, None, None] + np.zeros((2, 4))
    return xr.DataArray(items, {name or dim: (dim, levels)}, (dim, "y", "x"))


def test_a_periodic_forcing_takes_the_record_of_the_very_hour(tmp_path: Path) -> None:
    hours = np.arange(24.0)
    time = "time", hours / 24, {"units": "days since 2000-01-01"}
    xr.Dataset({"q": (("time", "x"), hours[:, None])}, {"time": time}).to_netcdf(tmp_path / "q.nc")
    with stencil.Job(reference=True) as job:
        grid = job.grid((1,), (1,))
        q = grid.forcing(tmp_path / "q.nc", "q", period=timedelta(days=1), method="previous")
        asked = [*range(-30, 72), *range(10**6, 10**6 + 24)]
        found = [q.at(datetime(2000, 1, 1) + timedelta(hours=it))[0] for it in asked]
        assert found == [it % 24 for it in asked]
        assert q.at(datetime(2000, 1, 3, 1, 59, 59))[0] == 1


def test_staggered_points_are_put_where_earlier_ones_of_their_name_lie() -> None:
    with stencil.Job(reference=True) as job:
        u = job.grid((12,), (2,), coords={"lon": CENTRES}).field("u")
        for faces in (CENTRES - 15, CENTRES + 15):
            u.upload(xr.DataArray(faces % 360, {"longitude": faces}))
            assert u.fetch().tolist() == (CENTRES - 15).tolist()


def test_and_are_refused_if_they_lie_a_whole_cell_from_those() -> None:
    with stencil.Job(reference=True) as job:
        u = job.grid((4,), (2,), coords={"x": [0.5, 1.5, 2.5, 3.5]}).field("u")
        u.upload(xr.DataArray(np.ones(4), {"x_u": [0.0, 1, 2, 3]}))
        with pytest.raises(stencil.BadInput, match="does not match"):
            u.upload(xr.DataArray(np.ones(4), {"x_u": [1.0, 2, 3, 4]}))


@pytest.mark.parametrize(
    ("first", "second", "name"),
    [
        (column("z", [5, 15, 25], "depth"), column("z", [3000, 2000, 1000], "depth"), "depth"),
        (column("z", [5, 15, 25, 35]), column("z", [0, 100, 1000]), "z"),
        (column("plev", [1000, 850, 500]), column("level", [300, 200, 100]), "level"),
    ],
)
@pytest.mark.parametrize("is_read", [False, True])
def test_a_field_is_labelled_with_its_own_levels(
    tmp_path: Path, first: xr.DataArray, second: xr.DataArray, name: str, is_read: bool
) -> None:
    with stencil.Job(reference=True) as job:
        grid = job.grid((2, 4), (1, 2), dims=("y", "x"))
        a, b = (
            grid.field(it, dims=("z", "y", "x"), extra=(len(array),))
            for it, array in (("a", first), ("b", second))
        )
        for field, array in ((a, first), (b, second)):
            array.to_dataset(name=field.name).to_netcdf(path := tmp_path / f"{field.name}.nc")
            field.read(path) if is_read else field.upload(array)
        job.output(tmp_path / "out.nc", b, levels=[1, 2]).write()
        found = [a.to_xarray(), b.to_xarray()]
    found.append(xr.load_dataset(tmp_path / "out.nc").b[0])
    for array in found:
        labels = [it.values.tolist() for key, it in array.coords.items() if key != "time"]
        assert array.values[:, 0, 0].tolist() in labels
    assert name in found[2].coords and "plev" not in found[2].coords


def test_a_mask_of_tiles_may_have_another_seam() -> None:
    mask = xr.DataArray([False, True, True, True], {"lon": [-135.0, -45, 45, 135]})
    with stencil.Job(reference=True) as job:
        u = job.grid((12,), (4,), coords={"lon": CENTRES}, mask=mask).field("u", 1.0)
        assert CENTRES[np.isnan(u.fetch())].tolist() == [195, 225, 255]


@pytest.mark.parametrize("name", ["in.nc", "in.zarr"])
def test_a_variable_has_the_coordinates_that_another_names(tmp_path: Path, name: str) -> None:
    southward = "y", [30.0, 10, -10]
    data = xr.Dataset({"t": (*southward, {"coordinates": "lat"}), "s": southward, "lat": southward})
    path = tmp_path / name
    data.to_netcdf(path) if name == "in.nc" else data.to_zarr(path, consolidated=False)
    with stencil.Job(reference=True) as job:
        s = job.grid((3,), (1,), coords={"lat": [-10, 10, 30]}).field("s")
        s.read(path)
        assert s.fetch().tolist() == [-10, 10, 30]


@pytest.mark.parametrize(
    ("ours", "theirs"), [(["T", "S", "O2"], ["S", "T", "DIC"]), ([10, 8, 5], [500, 800, 1000])]
)
def test_a_regridder_does_not_pair_levels_against_their_labels(
    tmp_path: Path, ours: list[object], theirs: list[object]
) -> None:
    links = {"S": ("n", [1.0, 1.0]), "row": ("n", [1, 2]), "col": ("n", [1, 2])}
    xr.Dataset(links).to_netcdf(tmp_path / "weights.nc")
    with stencil.Job(reference=True) as job:
        a, b = (
            job.grid((2,), (1,), dims=("x",)).field(
                name, extra=(3,), dims=("k", "x"), coords={"k": levels}
            )
            for name, levels in (("a", ours), ("b", theirs))
        )
        regrid = job.regridder(a.grid, b.grid, weights=tmp_path / "weights.nc")
        with pytest.raises(stencil.BadInput, match="does not match the order"):
            regrid(a, b)


def test_a_whole_day_may_be_a_time_in_milliseconds(tmp_path: Path) -> None:
    attrs = {"time": {"units": "milliseconds since 2000-01-01"}}
    with stencil.Job(reference=True) as job:
        output = job.output(tmp_path / "out.nc", job.grid((2,), (1,)).field("u"), attrs=attrs)
        output.write(np.datetime64("2000-01-02"))
        output.write(np.timedelta64(2, "D"))
    times = xr.load_dataset(tmp_path / "out.nc", decode_times=False).time
    assert times.values.tolist() == [864e5, 2 * 864e5]


def test_an_exports_mesh_field_is_not_read_in_the_order_of_its_parts(
    cluster: Cluster, tmp_path: Path
) -> None:
    with stencil.Job(cluster=cluster.folder) as job:
        mesh = job.mesh([[0, 1, 2], [1, 3, 2], [2, 3, 4]], parts=[1, 0, 1])
        a, b = mesh.field("a", np.arange(3.0), on="faces"), mesh.field("b", on="faces")
        for _ in job.steps(1):
            a.fetch()
        cluster.run("export", job.name, tmp_path / "export")
        with pytest.raises(stencil.BadInput, match="open_checkpoint"):
            b.read(next(tmp_path.glob("export/export-*")), "a")
        b.upload(stencil.open_checkpoint(tmp_path / "export").a)
        assert b.fetch().tolist() == [0, 1, 2]


def test_a_field_is_labelled_with_its_own_points_of_a_shared_name(tmp_path: Path) -> None:
    lon, lat = np.meshgrid(np.arange(8.0), np.arange(6.0))
    with stencil.Job(reference=True) as job:
        grid = job.grid((6, 8), (1, 2), dims=("y", "x"))
        u, t = grid.field("u"), grid.field("t")
        for field, own in ((u, lon + 0.5), (t, lon)):
            coords = {"nav_lon": (("y", "x"), own), "nav_lat": (("y", "x"), lat)}
            field.upload(xr.DataArray(own, coords, ("y", "x")))
        found = [u.to_xarray(), t.to_xarray()]
        job.output(tmp_path / "both.nc", u, t).write()
    assert all((it == it.nav_lon).all() for it in found)
    assert "nav_lon" in xr.load_dataset(tmp_path / "both.nc").coords


@pytest.mark.parametrize("edges", [[0, 90, 180, 270], [90, 180, 270, 360]])
def test_a_mask_of_tiles_that_is_labelled_by_their_edges_keeps_its_order(edges: list[int]) -> None:
    mask = xr.DataArray([False, True, True, True], {"lon": edges})
    with stencil.Job(reference=True) as job:
        grid = job.grid((360,), (4,), coords={"lon": np.arange(1.0, 361)}, mask=mask)
        assert np.flatnonzero(np.isnan(grid.field("u", 1.0).fetch())).tolist() == [*range(90)]


def test_a_computed_field_keeps_the_grids_beside_one_with_its_own(tmp_path: Path) -> None:
    lon, lat = np.meshgrid(np.arange(4.0), np.arange(2.0))
    with stencil.Job(reference=True) as job:
        grid = job.grid((2, 4), (1, 2), dims=(yx := ("y", "x")))
        for name, own in ("bottom", lon), ("u", lon + 0.5):
            u = grid.field(name, xr.DataArray(own, {"lon": (yx, own), "lat": (yx, lat)}, yx))
        ssh, dims = grid.field("ssh"), ("depth", *yx)
        t = grid.field("t", dims=dims, extra=(3,), coords={"depth": [5, 15, 25]})
        w = grid.field("w", column("depthw", [0, 10, 20]), dims=dims)
        for name, fields in {"surface": (ssh, u), "deep": (t, w), "w": (ssh, w)}.items():
            job.output(tmp_path / f"{name}.nc", *fields).write()
    surface, deep, alone = (
        xr.load_dataset(tmp_path / f"{it}.nc") for it in ("surface", "deep", "w")
    )
    assert (surface.lon == lon).all()
    assert deep.depth.values.tolist() == [5, 15, 25] and deep.depthw.values.tolist() == [0, 10, 20]
    assert "depthw" in alone.coords and "depth" not in alone.coords


def test_the_grids_own_points_may_have_another_seam_after_staggered_ones() -> None:
    with stencil.Job(reference=True) as job:
        u = job.grid((12,), (2,), coords={"lon": CENTRES}).field("u")
        for places in (CENTRES + 15, CENTRES - 180):
            u.upload(xr.DataArray(places % 360, {"longitude": places}))
        assert u.fetch().tolist() == CENTRES.tolist()


@pytest.mark.parametrize("has_initial", [False, True])
def test_declared_levels_outlast_later_arrays(tmp_path: Path, has_initial: bool) -> None:
    centimetres = column("z_t", [500, 1500, 2500])
    centimetres.to_dataset(name="t").to_netcdf(tmp_path / "t.nc")
    with stencil.Job(reference=True) as job:
        grid, first = (
            job.grid((2, 4), (1, 2), dims=("y", "x")),
            centimetres if has_initial else None,
        )
        t = grid.field("t", first, extra=(3,), dims=("z", "y", "x"), coords={"z": [5, 15, 25]})
        t.upload(column("lev", [5.02, 15.3, 25.9]))
        found = [t.to_xarray()]
        if has_initial:
            t.read(tmp_path / "t.nc")
            found.append(t.to_xarray())
    assert all(it.z.values.tolist() == [5, 15, 25] for it in found)


@pytest.mark.parametrize("is_known", [False, True])
def test_rival_places_of_neighbours_orient_a_variable_and_label_nothing(
    tmp_path: Path, is_known: bool
) -> None:
    lon, lat = np.meshgrid(CENTRES, np.arange(35, -40, -10.0))
    yx, radians = ("y", "x"), {"units": "radians"}
    items = {"ULAT": lat + 5, "ULONG": lon + 15, "TLAT": lat, "TLONG": lon, "kmt": lat}
    data = xr.Dataset({name: (yx, it) for name, it in items.items()})
    data["ulon"], data["ulat"] = ((yx, np.radians(it), radians) for it in (lon, lat))
    for name, named in {"u": "ULONG ULAT", "sst": "TLONG TLAT", "angle": "ulon ulat"}.items():
        data[name] = yx, lat, {"coordinates": named}
    data.to_netcdf(path := tmp_path / "pop.nc")
    with stencil.Job(reference=True) as job:
        coords = {"lat": lat[::-1, 0], "lon": CENTRES} if is_known else None
        grid = job.grid(lat.shape, (2, 2), coords=coords)
        kmt, sst = grid.field("kmt"), grid.field("sst")
        kmt.read(path)
        sst.read(path)
        assert kmt.fetch().tolist() == sst.fetch().tolist() == lat[:: 1 - 2 * is_known].tolist()
        assert {*sst.to_xarray().coords} == {"TLAT", "TLONG", *(coords or ())}


@pytest.mark.parametrize("faces", [CENTRES - 15, CENTRES - 165])
def test_a_plane_with_another_seam_lands_on_the_grids_own_points(faces: np.ndarray) -> None:
    with stencil.Job(reference=True) as job:
        grid = job.grid((4, 12), (2, 2), coords={"lat": np.arange(4.0), "lon": CENTRES})
        u = grid.field("u")
        for places in faces, CENTRES - 180:
            lon, lat = np.meshgrid(places, np.arange(4.0))
            coords = {"nav_lon": (("y", "x"), lon), "nav_lat": (("y", "x"), lat)}
            u.upload(xr.DataArray(lon % 360, coords, ("y", "x")))
        assert (u.fetch() == CENTRES).all()


def test_a_variable_with_only_a_longitude_has_the_latitude_that_another_names(
    tmp_path: Path,
) -> None:
    southward = ("y", "lon"), np.array([[30.0], [10], [-10]]) + np.zeros(12)
    items = {"t": (*southward, {"coordinates": "lat"}), "s": southward}
    data = xr.Dataset(items | {"lat": ("y", [30.0, 10, -10])}, {"lon": CENTRES})
    data.to_netcdf(tmp_path / "in.nc")
    with stencil.Job(reference=True) as job:
        s = job.grid((3, 12), (1, 1), coords={"lat": [-10, 10, 30], "lon": CENTRES}).field("s")
        s.read(tmp_path / "in.nc")
        assert s.fetch()[:, 0].tolist() == [-10, 10, 30]


def test_a_duration_may_be_too_long_for_microseconds(tmp_path: Path) -> None:
    attrs = {"time": {"units": "hours since 2000-01-01"}}
    with stencil.Job(reference=True) as job:
        output = job.output(tmp_path / "out.nc", job.grid((2,), (1,)).field("u"), attrs=attrs)
        with pytest.raises(stencil.BadInput, match="no unit"):
            output.write(np.timedelta64(3))
        output.write(np.timedelta64(0))
        output.write(np.timedelta64(146_000_000, "D"))
    times = xr.load_dataset(tmp_path / "out.nc", decode_times=False).time
    assert times.values.tolist() == [0, 24 * 146e6]


@pytest.mark.parametrize("units", ["radians", "degrees"])
def test_a_neighbours_places_in_radians_orient_a_variable(tmp_path: Path, units: str) -> None:
    def save(name: str, way: int, units: str) -> Path:
        lon, lat = np.meshgrid(CENTRES, np.arange(-35, 40, 10.0)[::way])
        yx, scale = ("y", "x"), np.radians if units == "radians" else np.asarray
        data = {
            key: (yx, scale(it), {"units": units}) for key, it in (("ulon", lon), ("ulat", lat))
        }
        data |= {"a": (yx, lat, {"coordinates": "ulon ulat"}), "kmt": (yx, lat, {})}
        xr.Dataset(data).to_netcdf(tmp_path / name)
        return tmp_path / name

    with stencil.Job(reference=True) as job:
        grid = job.grid((8, 12), (2, 2))
        a, kmt = grid.field("a"), grid.field("kmt")
        a.read(save("first.nc", 1, units))
        kmt.read(save("second.nc", -1, "radians"))
        assert kmt.fetch().tolist() == a.fetch().tolist()


@pytest.mark.parametrize("order", [1, -1])
def test_a_line_and_a_plane_of_the_same_faces_land_together(order: int) -> None:
    lon, lat = np.meshgrid(CENTRES - 165, np.arange(4.0))
    coords = {"nav_lon": (("y", "x"), lon), "nav_lat": (("y", "x"), lat)}
    line = {"lat": np.arange(4.0), "longitude": CENTRES + 15}
    arrays = [
        xr.DataArray(lon % 360, coords, ("y", "x")),
        xr.DataArray(np.tile((CENTRES + 15) % 360, (4, 1)), line, ("lat", "longitude")),
    ]
    with stencil.Job(reference=True) as job:
        grid = job.grid((4, 12), (2, 2), coords={"lat": np.arange(4.0), "lon": CENTRES})
        a, b = (grid.field(name, it) for name, it in zip("ab", arrays[::order], strict=True))
        assert (a.fetch() == b.fetch()).all()
        for each in arrays:
            b.upload(each)
            assert (a.fetch() == b.fetch()).all()


def test_so_do_eastern_faces_and_then_western_ones() -> None:
    lon, lat = np.meshgrid(CENTRES - 15, np.arange(4.0))
    coords = {"nav_lon": (("y", "x"), lon), "nav_lat": (("y", "x"), lat)}
    line = {"lat": np.arange(4.0), "longitude": CENTRES + 15}
    with stencil.Job(reference=True) as job, suppress(stencil.BadInput):
        grid = job.grid((4, 12), (2, 2), coords={"lat": np.arange(4.0), "lon": CENTRES})
        a = grid.field("a", xr.DataArray((lon + 30) % 360, line, ("lat", "longitude")))
        b = grid.field("b", xr.DataArray(lon, coords, ("y", "x")))
        assert (a.fetch() == b.fetch()).all()


def points(name: str, east: float, north: float, is_plane: bool, turn: float = 0) -> xr.DataArray:
    """An array so many cells from the centres, on a grid that is turned by so many degrees."""
    x, y = 10.5 + east + np.arange(9), 20.5 + north + np.arange(7)
    if not is_plane:
        return xr.DataArray(y[:, None] + 100 * x, {f"lat_{name}": y, f"lon_{name}": x})
    places = np.exp(1j * np.radians(turn)) * (x + 1j * y[:, None])
    planes = {f"lon_{name}": places.real, f"lat_{name}": places.imag}
    coords = {key: (("y", "x"), it) for key, it in planes.items()}
    return xr.DataArray(y[:, None] + 100 * x, coords, ("y", "x"))


@pytest.mark.parametrize("planes", [(False, False), (False, True), (True, False), (True, True)])
@pytest.mark.parametrize(("east", "north"), [(0.5, 0), (-0.5, 0), (0, 0.5), (0, -0.5)])
def test_opposite_faces_are_refused_unless_they_go_by_position(
    planes: tuple[bool, bool], east: float, north: float
) -> None:
    opposite = points("v", -east, -north, planes[1])
    with stencil.Job(reference=True) as job:
        grid = job.grid((7, 9), (1, 2))
        grid.field("t", points("t", 0, 0, False))
        grid.field("a", points("u", east, north, planes[0]))
        with pytest.raises(stencil.BadInput, match="does not match"):
            grid.field("b", opposite)
        assert (grid.field("b", opposite.values).fetch() == opposite.values).all()


@pytest.mark.parametrize("turn", [None, 0, 15, 26.6, 45, 90])
@pytest.mark.parametrize(("east", "north"), [(0.5, 0.5), (-0.5, -0.5), (0.5, -0.5)])
def test_one_side_on_each_axis_is_not(turn: float | None, east: float, north: float) -> None:
    offsets = {"t": (0, 0), "u": (east, 0), "v": (0, north), "f": (east, north)}
    with stencil.Job(reference=True) as job:
        grid = job.grid((7, 9), (1, 2))
        for name, offset in offsets.items():
            array = points(name, *offset, turn is not None, turn or 0)
            assert (grid.field(name, array).fetch() == array.values).all()
