"""Regridders give the bits of a serial loop over their file, whatever the partitions."""

import json
import os
from math import prod

import numpy as np
import pytest
import xarray
from coupled_job import AIR, ICE, OCEAN, SEA, Model, serial, triangles
from numpy.testing import assert_array_equal as same
from support import HERE, finish, run, start, wait_for
from test_input_files import roll_back

import stencil
from stencil import halo, out, write


@pytest.fixture(autouse=True)
def in_own_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def save_weights(path, source, target, kind="esmf", unlinked=0, seed=1, **more):
    """Saves random weights between these shapes, and returns a serial loop that applies them."""
    random = np.random.default_rng(seed)
    rows = np.arange(unlinked, prod(target))
    rows = random.permutation(np.repeat(rows, random.integers(1, 12, rows.size)))
    columns, factors = random.integers(prod(source), size=rows.size), random.normal(size=rows.size)
    found = {"row": ("n", rows + 1), "col": ("n", columns + 1), "S": ("n", factors)}
    if kind == "scrip":
        found = {"dst_address": found["row"], "src_address": found["col"]}
        found["remap_matrix"] = ("n", "num_wgts"), factors[:, None]
    if kind != "xesmf":
        found |= {"src_grid_dims": ("a", [*source[::-1]]), "dst_grid_dims": ("b", [*target[::-1]])}
    xarray.Dataset(found | more).to_netcdf(path)

    def regrid(items, fill=np.nan):
        """Any levels come last."""
        levels = items.shape[len(source) :]
        items, mapped = items.reshape(-1, *levels), np.zeros((prod(target), *levels))
        for row, column, factor in zip(rows, columns, factors, strict=True):
            mapped[row] += factor * items[column]
        mapped[:unlinked] = fill
        return mapped.reshape(*target, *levels)

    return regrid


def save_all(seed=1):
    up = save_weights("up.nc", SEA.shape, AIR.shape, seed=seed)
    across = save_weights("across.nc", AIR.shape, ICE.shape, seed=seed)
    return up, across, save_weights("down.nc", ICE.shape, SEA.shape, "scrip", seed=seed)


@pytest.mark.parametrize(
    "tiles", [[(3, 4), (3, 4)], [(4, 4), (1, 2)], [(2, 2), (3, 5)], ["auto", "auto"]], ids=str
)
def test_a_coupled_model_has_the_serial_bits_on_any_tiles(job, tiles):
    wanted, model = serial(6, *save_all()), Model(job, *tiles)
    for _ in job.steps(2):
        rounds = job.variable(0)
        with job.repeat() as loop:
            model.step(job)
            rounds += 1
            loop.until(rounds == 3)
    same(model.t.fetch(), wanted[0])
    same(model.q.fetch(), wanted[1])


def test_ghost_zones_of_the_air_see_each_regridding_and_never_compute_land(cluster, monkeypatch):
    def shift(new, old, other):
        new[...] = old[2:, :-2] + old[:-2, 2:] + other + 1

    def shifted(old, other):
        return np.roll(old, (-1, 1), (0, 1)) + np.roll(old, (1, -1), (0, 1)) + other + 1

    monkeypatch.setenv("STENCIL_GHOST_ZONES", "4")
    sea = np.arange(2000).reshape(40, 50) > 1234
    regrid, air = save_weights("up.nc", sea.shape, (30, 36)), np.zeros((30, 36))
    with stencil.Job(cluster=cluster.folder, workers=3) as job:
        grids = [job.grid(it.shape, "auto", periodic=True, mask=it) for it in (sea, air == 0)]
        s, t, none = map(grids[0].field, ("s", "t", "none"))
        p, q, sst = map(grids[1].field, ("p", "q", "sst"))
        up, ocean = job.regridder(*grids, weights="up.nc", land=0), np.zeros(sea.shape)
        assert 0 not in t.grid.partitions
        for _ in job.steps(6):
            up(t, sst)
            for new, old in 2 * [(p, q), (q, p)]:
                job.launch(shift, out(new), halo(old), sst)
                job.launch(lambda s, t: np.copyto(s, t + 1), out(s), t)
                air = shifted(air, regrid(ocean))
            job.launch(shift, out(t), halo(s), none)
            ocean = sea * shifted(sea * (ocean + 1), 0)
        same(q.fetch(), air)
        same(t.fetch(0), ocean)


@pytest.mark.parametrize("dims", ["zyxk", "yzkx", "zkyx"])
def test_levels_lie_anywhere_and_faces_have_their_own_weights(job, dims):
    ocean = job.grid(SEA.shape, (3, 2), dims=("y", "x"), halo=2)
    air = job.grid(AIR.shape, (2, 3), dims=("y", "x"))
    items = np.random.default_rng(2).random((12, 17, 3, 2), np.float32)
    u = ocean.field("u", np.einsum(f"yxzk->{dims}", items), dims=[*dims], staggered="x")
    v = air.field("v", extra=(3, 2), dims=[*"zyxk"], staggered="y", dtype=np.float32)
    wanted = save_weights("weights.nc", (12, 17), (10, 10), "xesmf")(items).astype(np.float32)
    job.regridder(u, v, weights="weights.nc")(u, out(v))
    same(v.fetch(), np.moveaxis(wanted, 2, 0))


@pytest.mark.parametrize(
    ("options", "held"), [({}, np.nan), ({"fill": -1}, -1), ({"fill": None}, 7)]
)
def test_cells_with_no_weight(job, options, held):
    regrid = save_weights("weights.nc", SEA.shape, AIR.shape, unlinked=35)
    counts = job.grid(SEA.shape, (2, 2)).field("counts", items := (9 * OCEAN).astype(np.int32))
    surface = job.grid(AIR.shape, (3, 2)).field("surface", 7.0)
    job.regridder(counts.grid, surface.grid, weights="weights.nc", **options)(
        counts, write(surface)
    )
    same(surface.fetch(), regrid(items, held))


def test_both_grids_are_matched_to_the_weights_by_their_coordinates(job):
    places, grids = {}, []
    for suffix, (rows, columns) in zip("ab", (SEA.shape, AIR.shape), strict=True):
        lat, lon = np.linspace(-70, 70, rows), np.arange(columns) * 360 / columns
        for name, it in zip(("yc", "xc"), np.meshgrid(lat, lon, indexing="ij"), strict=True):
            places[f"{name}_{suffix}"] = f"n_{suffix}", it.ravel()
        coords = {"lat": lat[::-1], "lon": lon} if suffix == "a" else {"lon": lon, "lat": lat}
        grids.append(job.grid([*map(len, coords.values())], (2, 3), coords=coords))
    regrid = save_weights("weights.nc", SEA.shape, AIR.shape, **places)
    t, sst = grids[0].field("t", OCEAN[::-1]), grids[1].field("sst")
    job.regridder(*grids, weights="weights.nc")(t, sst)
    same(sst.fetch(), regrid(OCEAN).T)
    tropics = job.grid(AIR.shape, (1, 1), coords={"lat": lat / 3, "lon": lon})
    with pytest.raises(stencil.BadInput, match=r"target grid of .*weights\.nc runs from"):
        job.regridder(grids[0], tropics, weights="weights.nc")
    job.regridder(grids[0], tropics, weights="weights.nc", align=False)(t, u := tropics.field("u"))
    same(u.fetch(), regrid(OCEAN[::-1]))


@pytest.mark.parametrize(("parts", "tiles"), [(3, (3, 4)), (14, (2, 2)), ("auto", "auto")])
@pytest.mark.parametrize("is_mesh_first", [False, True])
def test_from_a_grid_through_two_meshes_and_back(job, parts, tiles, is_mesh_first):
    mesh = is_mesh_first and job.mesh(triangles(8, 9), parts=parts)
    ocean = job.grid(SEA.shape, tiles, mask=SEA, dims=("y", "x"))
    mesh = mesh or job.mesh(triangles(8, 9), parts=parts)
    coarse = job.mesh(triangles(4, 5), parts=2, name="coarse")
    shapes = [SEA.shape, (72,), (24,), SEA.shape]
    loops = [save_weights(f"{nth}.nc", *shapes[nth : nth + 2]) for nth in range(3)]
    items = np.stack([OCEAN, OCEAN**2], -1)
    t = ocean.field("t", np.moveaxis(items, 2, 0), dims=("z", "y", "x"))
    ice, snow = (
        mesh.field("ice", on="nodes", extra=(2,)),
        coarse.field("snow", on="faces", extra=(2,)),
    )
    job.regridder(ocean, mesh, weights="0.nc", land=0)(t, ice)
    job.regridder(ice, coarse, weights="1.nc")(ice, snow)
    job.regridder(coarse, ocean, weights="2.nc")(snow, t)
    same(ice.fetch(), wanted := loops[0](items * SEA[..., None]))
    assert job.launch(np.ones_like, ice, reduce="sum") == wanted.size
    same(t.fetch(), np.where(SEA, np.moveaxis(loops[2](loops[1](wanted)), 2, 0), np.nan))
    with pytest.raises(stencil.BadInput, match="give a field in place of the mesh"):
        job.regridder(ocean, coarse, weights="0.nc")


@pytest.mark.parametrize(
    ("spoil", "message"),
    [
        (lambda it: it.assign(col=it.col - 1), "must count its cells from 1"),
        (lambda it: it.assign(S=it.S.where(it.n != 5)), "finite weights"),
        (lambda it: it.assign(row=it.row + 1), r"names cell 91 of the target .* has 90"),
        (lambda it: it.assign(col=it.col + 0.5), "must count its cells from 1"),
        (lambda it: it.assign(src_grid_dims=it.src_grid_dims[::-1]), r"has shape \(16, 12\)"),
        (lambda it: it[["row", "S"]].assign(col=it.col + 9), "has at least 201 cells"),
        (lambda it: it.drop_vars("row"), "needs an item of each"),
        (lambda it: it.drop_vars("S"), "has no variable `S`"),
        (lambda it: it.isel(n=slice(0)), "holds no weights"),
        (lambda it: it, r"weights in .*bad\.nc read the source's land, as at \(\d+, \d+\)"),
    ],
)
def test_bad_weights_are_refused_and_change_nothing(spoil, message):
    wanted = serial(1, *save_all())
    spoil(xarray.load_dataset("up.nc")).to_netcdf("bad.nc", unlimited_dims=["n"])
    with stencil.Job(reference=True) as job:
        model = Model(job, (3, 4), (2, 2))
        with pytest.raises(stencil.BadInput, match=message):
            job.regridder(model.t.grid, model.q.grid, weights="bad.nc")
        model.step(job)
        same(model.q.fetch(), wanted[1])


def test_mistakes_in_calls():
    save_all()
    with stencil.Job(reference=True) as job:
        it = Model(job, (4, 4), (2, 2))
        air = it.q.grid
        for mistake, message in [
            (lambda: job.regridder(it.t, air, weights="none.nc"), r"none\.nc"),
            (lambda: job.regridder(OCEAN, air, weights="up.nc"), "joins its job's grids"),
            (lambda: it.up(it.q, it.t), "`q` does not lie at the points of the source grid"),
            (lambda: it.up(it.t, air.field("v", staggered=0)), "`v` does not lie at the points"),
            (lambda: it.up(it.t, air.field("deep", extra=(3,))), r"`deep` have \(3,\)"),
            (lambda: it.up(it.t, air.field("whole", dtype=int)), "`whole` holds int64"),
            (lambda: it.up(it.t, write(halo(it.q))), r"or to out\(field\)"),
            (lambda: it.up(job.list("listed"), it.q), "maps the fields of grids"),
            (lambda: job.edit(remove=[11]), "partition 11 .* has a regridder"),
            (lambda: job.edit(add=[5]), "partition 5 .* has a regridder"),
        ]:
            with pytest.raises(stencil.BadInput, match=message):
                mistake()


def test_killed_workers_change_no_bit_of_the_fields_or_their_output(own_cluster):
    loops, times = save_all(), range(10, 61, 10)
    with stencil.Job("coupled", cluster=own_cluster.folder, checkpoint_every=0.1) as job:
        model = Model(job, (4, 4), (3, 2))
        outputs = [job.output("t.nc", model.t), job.output("q.zarr", model.q)]
        for step in job.steps(60):
            model.step(job)
            for output in outputs if step + 1 in times else ():
                output.write(step + 1)
            if step == 25:
                job.wait()
                wait_for(lambda: own_cluster.events("coupled", "checkpoint_saved"))
            if step in (5, 35):
                roll_back(own_cluster, "coupled")
    wanted = [serial(steps, *loops) for steps in times]
    for nth, (name, output) in enumerate(zip("tq", outputs, strict=True)):
        same(xarray.load_dataset(output.path)[name], [it[nth] for it in wanted])


def drive(cluster, *words, resume=()):
    where = "--cluster", cluster.folder, "--name", "coupled"
    return start("run", HERE / "coupled_job.py", *where, *resume, "--", *words)


@pytest.mark.parametrize("state", ["declared", "undeclared"])
def test_a_killed_driver_and_a_resume_with_other_tiles_and_weights(cluster, state):
    loops = save_all()
    driver = drive(cluster, 100_000, "1x2", "3x2", state, "hold=20")
    wait_for(lambda: os.path.exists("held") or driver.poll() is not None)
    cut = json.loads(cluster.run("export", "coupled", "export", "--json")[0])["iteration"]
    driver.kill()
    assert "must repeat" not in driver.communicate()[1]
    steps = cluster.job("coupled")["iteration"] + 20
    finish(drive(cluster, steps, "1x2", "3x2", state))
    same(np.load("t.npy"), serial(steps, *loops)[0])

    exported, at_cut = stencil.open_checkpoint("export"), serial(cut, *loops)
    assert {*exported.data_vars} <= {"t", "heat", "q", "sst", "ice"}
    same(exported.q, at_cut[1])
    # The land that kernels wrote in the old tiles now lies in tiles that only the air has.
    loops = save_all(seed=2)
    finish(drive(cluster, steps, "4x4", "2x2", state, resume=("--resume-from", "export")))
    same(np.load("t.npy"), serial(steps - cut, *loops, *at_cut)[0])


def test_a_coupled_job_passes_the_check():
    save_all()
    _, errors = run("run", "--check", HERE / "coupled_job.py", "--", 4, "2x2", "2x2", "declared")
    assert "could be tried only" not in errors
