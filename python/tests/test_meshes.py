"""Unstructured meshes give serial NumPy's bits on any parts, whatever fails."""

import ctypes
import json
import math
import os
import signal
from pathlib import Path

import netCDF4
import numpy as np
import pytest
import xarray
from mesh_job import CELLS, in_numpy, polygons, total
from support import HERE, finish, run, start, wait_for

import stencil
from stencil import BadInput, halo, out, padded, write
from stencil._io import variables

ON = ["nodes", "faces", "edges"]
PAIRS = [(of, to) for of in ON for to in ON if (of, to) != ("edges", "edges")]
NODES = CELLS.max() + 1
RESUME = "--resume-from", "export"
LON, LAT = np.random.default_rng(2).random((2, NODES))


@pytest.fixture(autouse=True)
def here(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


@pytest.fixture
def alone():
    with stencil.Job(reference=True) as job:
        yield job


def same(found, expected):
    assert (found.shape, found.dtype) == (expected.shape, expected.dtype)
    assert found.tobytes() == expected.tobytes()


def values(mesh, on, *levels):
    return np.random.default_rng(3).random((mesh.counts[on], *levels))


def test_connectivity_is_as_its_help_says(alone):
    mesh = alone.mesh(CELLS, 3)
    faces = [[it for it in row if it >= 0] for row in CELLS.tolist()]
    sides = [[sorted(it) for it in zip(row, [*row[1:], row[0]], strict=True)] for row in faces]
    edges = [[*it] for it in sorted({(*side,) for row in sides for side in row})]

    def holders(rows, item):
        return [at for at, row in enumerate(rows) if item in row]

    expected = {
        ("faces", "nodes"): faces,
        ("faces", "edges"): [[*map(edges.index, row)] for row in sides],
        ("faces", "faces"): [
            [max({*holders(sides, side), -1} - {at}) for side in row]
            for at, row in enumerate(sides)
        ],
        ("edges", "nodes"): edges,
        ("edges", "faces"): [holders(sides, it) for it in edges],
        ("nodes", "faces"): [holders(faces, it) for it in range(NODES)],
        ("nodes", "edges"): [holders(edges, it) for it in range(NODES)],
        ("nodes", "nodes"): [[sum(it) - at for it in edges if at in it] for at in range(NODES)],
    }
    for pair in PAIRS:
        width = max(map(len, expected[pair]))
        rows = [row + [-1] * (width - len(row)) for row in expected[pair]]
        assert mesh.connectivity(*pair).tolist() == rows, pair


def gather(result, source, table):
    result[...] = source[table]


@pytest.mark.parametrize(
    "parts", [1, 7, "auto", np.arange(len(CELLS)) // 4], ids=["1", "7", "auto", "strewn"]
)
def test_every_table_finds_its_neighbours_in_the_halo(job, parts):
    mesh = job.mesh(CELLS, parts)
    fields = {on: mesh.field(on, values(mesh, on, 2), on=on) for on in ON}
    for of, to in PAIRS:
        table = mesh.connectivity(of, to)
        found = mesh.field(of + to, on=of, extra=(table.shape[1], 2))
        job.launch(gather, out(found), halo(fields[to]), mesh.table(of, to))
        same(found.fetch(), np.vstack([values(mesh, to, 2), [0, 0]])[table])
    for on, field in fields.items():
        assert float(field.sum()) == math.fsum(values(mesh, on, 2).flat)
        assert int(job.launch(lambda it: it, mesh.numbers(on), reduce="sum")) == sum(
            range(len(field.fetch()))
        )


def smooth_twice(h, work, near):
    work[:-1] = total(h, near[:-1])
    h[...] = total(work, near)


@pytest.mark.parametrize("depth", [1, 2])
def test_a_deeper_halo_allows_two_steps_and_a_shallow_one_gives_nan(job, depth):
    mesh = job.mesh(CELLS, 5, halo=depth)
    h, work = mesh.field("h", values(mesh, "faces"), on="faces"), mesh.field("work", on="faces")
    job.launch(
        smooth_twice, write(halo(h)), write(padded(work)), halo(mesh.table("faces", "faces"))
    )
    expected, found = values(mesh, "faces"), h.fetch()
    for _ in range(2):
        expected = total(np.append(expected, 0), mesh.connectivity("faces", "faces"))
    assert np.isnan(found).any() == (depth == 1)
    same(np.where(np.isnan(found), expected, found), expected)


def test_kernels_in_c_and_fortran_in_a_loop_that_workers_run(job):
    library = stencil.build(
        HERE.parent.parent / "examples/mesh/kernels.c", HERE / "mesh_kernels.f90"
    )
    mesh = job.mesh(CELLS, np.arange(len(CELLS)) // 4)
    expected, near = values(mesh, "nodes", 5), mesh.connectivity("nodes", "nodes")
    t, new = (mesh.field(name, expected, on="nodes") for name in ("t", "new"))
    from_0, from_1 = (mesh.table("nodes", "nodes", first=it) for it in (0, 1))
    rounds = job.variable(0)
    with job.repeat() as loop:
        job.launch(library.diffuse, write(new), halo(t), from_0)
        job.launch(library.f_diffuse, out(t), halo(new), from_1)
        rounds += 1
        loop.until(rounds >= 3)
    for _ in range(6):
        steps = (np.where(it[:, None] < 0, 0, 0.1 * (expected[it] - expected)) for it in near.T)
        expected = sum(steps, expected)
    same(t.fetch(), expected)


def test_parts_are_even_by_cost_and_the_same_each_time(alone):
    cells = polygons(40)
    cost, found = 1.0 + 9 * (cells[:, 3] >= 0), []
    for name in "ab":
        part = alone.mesh(cells, 6, cost=cost, name=name).field(name, on="faces", dtype=int)
        alone.launch(lambda task, it: it.fill(task.partition), stencil.TASK, out(part))
        found.append(part.fetch())
    same(*found)
    assert np.bincount(found[0], cost).max() < 1.03 * cost.sum() / 6


def test_partitioning_leaves_the_c_librarys_generator_alone(alone):
    libc = ctypes.CDLL(None)
    libc.srand(7)
    expected = libc.rand()
    libc.srand(7)
    alone.mesh(CELLS, 5)
    assert libc.rand() == expected


def test_meshes_and_a_grid_share_a_job(job):
    first, grid = job.mesh(CELLS, 3), job.grid((8, 8), (2, 2))
    second = job.mesh(polygons(7), 6, name="second")
    u, fields = grid.field("u", 1.0), []
    for mesh in (first, second):
        fields.append(h := mesh.field(mesh.name, values(mesh, "faces"), on="faces"))
        found = job.launch(total, halo(h), mesh.table("nodes", "faces"), reduce="sum")
        terms = total(np.append(h.fetch(), 0), mesh.connectivity("nodes", "faces"))
        assert float(found) == math.fsum(terms) > 0
    for other in (u, fields[1], second.numbers("faces")):
        with pytest.raises(BadInput, match="not on one mesh"):
            job.launch(total, fields[0], other)


def test_indexing_and_labels(job):
    mesh = job.mesh(CELLS, 4, coords={"nodes": {"lon": LON, "lat": LAT}})
    items = values(mesh, "nodes", 3)
    given = xarray.DataArray(items.T, {"z": [1, 5, 9]}, ("z", "node"), attrs={"units": "K"})
    t = mesh.field("t", given, on="nodes")
    for key in (5, np.s_[::-3, 1], np.s_[..., -1], np.s_[4:4], np.s_[-500::-1]):
        same(t[key], items[key])
    shown = t.to_xarray()
    assert shown.dims == ("node", "z") and shown.units == "K" and shown.lat.units == "degrees_north"
    t.upload(shown[:, ::-1])
    same(t.fetch(), items)
    with pytest.raises(BadInput, match="is not the mesh's"):
        t.upload(shown.sortby("lat"))


def ugrid_variable(library):
    with netCDF4.Dataset("mesh.nc", "w") as file:
        dims = file.createDimension("faces", len(CELLS)), file.createDimension("corners", 4)
        variable = file.createVariable("face_nodes", "i4", dims, fill_value=999999)
        variable.start_index, variable[:] = 1, np.ma.masked_equal(CELLS + 1, 0)
    return library("mesh.nc")["face_nodes"], {}


LAST = np.where(CELLS < 0, CELLS[:, 2:3], CELLS)
FORMS = {
    "xarray": lambda: ugrid_variable(xarray.load_dataset),
    "undecoded": lambda: ugrid_variable(lambda it: xarray.load_dataset(it, decode_cf=False)),
    "netCDF4": lambda: ugrid_variable(netCDF4.Dataset),
    "lists": lambda: ([[it for it in row if it >= 0] for row in CELLS.tolist()], {}),
    "zeros": lambda: ((CELLS + 1).astype(np.uint32), {"start_index": 1}),
    "last again": lambda: (LAST + 1, {"start_index": 1}),
    "first again": lambda: (np.where(CELLS < 0, CELLS[:, :1], CELLS), {}),
    "one more": lambda: (CELLS % (NODES + 1) + 1, {"start_index": 1, "fill_value": NODES + 1}),
}


@pytest.mark.parametrize("form", FORMS)
def test_cells_as_files_hold_them(alone, form):
    cells, options = FORMS[form]()
    assert (alone.mesh(cells, 2, **options).connectivity("faces", "nodes") == CELLS).all()


def test_a_file_keeps_its_own_edges_and_tables(job):
    plain = job.mesh(CELLS, 1, name="plain")
    order = np.random.default_rng(4).permutation(plain.counts["edges"])
    ends = plain.connectivity("edges", "nodes")[order, ::-1]
    mesh = job.mesh(CELLS + 1, 5, start_index=1, edges=ends + 1)
    same(mesh.connectivity("edges", "nodes"), ends)
    same(mesh.connectivity("edges", "faces"), plain.connectivity("edges", "faces")[order])
    sides = np.vstack([mesh.connectivity("faces", "edges"), [-1] * 4])
    table = sides[mesh.connectivity("edges", "faces")].reshape(-1, 8)
    u = mesh.field("u", values(mesh, "edges"), on="edges")
    found = mesh.field("found", on="edges", extra=(8,))
    job.launch(gather, out(found), halo(u), mesh.table("edges", "edges", table + 1))
    same(found.fetch(), np.append(u.fetch(), 0)[table])
    with pytest.raises(BadInput, match="beyond the halo"):
        mesh.table("edges", "edges", table[::-1] + 1)


def test_a_nan_is_reported_only_among_a_parts_own_rows():
    with pytest.raises(stencil.JobFailed) as failure, stencil.Job(reference=True) as job:
        mesh, items = job.mesh(CELLS, 1), np.ones((NODES, 3))
        items[5, 2] = np.nan
        t, sound = mesh.field("t", items, on="nodes"), mesh.field("sound", on="nodes")
        job.launch(lambda t, _: t, t, halo(sound), reduce="sum")
    assert "item 2 of the part's row 5" in str(failure.value)
    assert "`sound`" not in str(failure.value)


def test_a_node_of_no_face_keeps_its_value(alone):
    mesh = alone.mesh(CELLS, 3, coords={"nodes": {"x": np.arange(NODES + 2)}})
    same(mesh.field("t", values(mesh, "nodes"), on="nodes").fetch(), values(mesh, "nodes"))
    assert (mesh.connectivity("nodes", "nodes")[NODES:] == -1).all()


@pytest.mark.parametrize(
    ("cells", "options", "message"),
    [
        (CELLS + 1, {}, "start_index=1"),
        (LAST + 1, {"start_index": 0}, "unused"),
        (CELLS, {"start_index": 1}, "three or more different"),
        (CELLS % (NODES + 1), {}, "Mask any padding"),
        (CELLS % 10**9, {}, "unused"),
        (CELLS % 2**40, {}, "cannot hold"),
        (CELLS + 0.5, {}, "cannot hold"),
        (CELLS.T, {}, "transpose"),
        (CELLS[:, :2], {}, "three or more"),
        (CELLS[0], {}, "rows of integers"),
        ([], {}, "rows of integers"),
        ("mesh.nc", {}, "rows of integers"),
        (np.vstack([CELLS, CELLS]), {}, "faces share the side"),
        (CELLS, {"edges": [[0, 1]]}, "rows"),
        (CELLS, {"parts": 0}, "cannot be split"),
        (CELLS, {"parts": 10**6}, "cannot be split"),
        (CELLS, {"parts": (2, 2)}, "an integer for each"),
        (CELLS, {"halo": -1}, "rings"),
        (CELLS, {"cost": np.full(len(CELLS), np.nan)}, "finite"),
        (CELLS, {"coords": {"lon": LON}}, "by location"),
        (CELLS, {"coords": {"faces": {"lon": LON}}}, "a number for each"),
        (CELLS, {"coords": {"nodes": {"lon": LON[:9]}}}, "has 9 nodes"),
        (CELLS, {"dims": {"cells": "n"}}, "no 'cells'"),
        (CELLS, {"dims": {"faces": "node"}}, "different names"),
    ],
)
def test_a_bad_mesh_is_refused_and_declares_nothing(alone, cells, options, message):
    with pytest.raises(BadInput, match=message):
        alone.mesh(cells, **options)
    assert not alone.partitions and alone.mesh(CELLS, 2).parts == 2


def test_misuse_of_a_mesh_is_refused(alone):
    mesh = alone.mesh(CELLS)
    t = mesh.field("t", on="nodes")
    for call, message in [
        (lambda: alone.mesh(CELLS), "already has a mesh"),
        (lambda: mesh.field("u", LON, on="faces"), "has shape"),
        (lambda: mesh.field("u", on="nodes", dims=("z", "node"), extra=(2,)), "must begin"),
        (lambda: mesh.table("edges", "edges"), "give that table"),
        (lambda: alone.launch(print, write(mesh.numbers("nodes"))), "read-only"),
        (lambda: alone.launch(print, t, stencil.random()), "depend on the parts"),
        (lambda: stencil.noise(t), "field of a grid"),
        (lambda: alone.edit(remove=[0]), "part of a mesh"),
        (lambda: alone.output("out", t, dims=["x"]), "cannot rename"),
    ]:
        with pytest.raises(BadInput, match=message):
            call()


@pytest.mark.parametrize("path", ["t.npy", "t.nc", "t.zarr"])
def test_workers_read_their_own_rows(job, path):
    mesh = job.mesh(
        CELLS, np.arange(len(CELLS)) ** 4 // len(CELLS) ** 3 // 9, dims={"nodes": "nod2"}
    )
    # A part reads more than one span of so many levels.
    items = values(mesh, "nodes", 13_000 if path == "t.npy" else 3).astype(np.float32)
    t = mesh.field("t", on="nodes", extra=items.shape[1:], dtype=np.float32)
    if path == "t.npy":
        np.save(path, [items])
    else:
        dataset = xarray.Dataset({"t": (("time", "nz", "nod2"), [items.T, -items.T])})
        dataset.to_netcdf(path) if path == "t.nc" else dataset.to_zarr(path, consolidated=False)
    t.read(path, at=0)
    same(t.fetch(), items)


@pytest.mark.parametrize("mean", [False, True])
@pytest.mark.parametrize("path", ["out.nc", "out.zarr"])
def test_output_is_ugrid_in_the_users_order(job, path, mean, monkeypatch):
    monkeypatch.setattr(variables, "SHARD_BYTES", 1000)
    mesh = job.mesh(CELLS, 5, coords={"nodes": {"lon": LON, "lat": LAT}})
    fields = [mesh.field(on, values(mesh, on, 3), on=on, dims=(on[:-1], "z")) for on in ON]
    output = job.output(path, *fields, levels=[0, 2], mean=mean)
    if mean:
        output.sample()
    output.write()
    output.flush()
    found = xarray.load_dataset(path, engine="zarr" if path == "out.zarr" else "netcdf4")
    described = found[found.nodes.attrs["mesh"]].attrs
    assert described["cf_role"] == "mesh_topology" and "UGRID-1.0" in found.Conventions
    for on in ON:
        same(found[on].values[0], values(mesh, on, 3)[:, [0, 2]])
        assert found[on].dims[1] == described.get(f"{found[on].location}_dimension", "node")
    same(found[described["node_coordinates"].split()[1]].values, LAT)
    cells, edges = (found[described[f"{it}_node_connectivity"]] for it in ("face", "edge"))
    again = job.mesh(cells, 5, edges=edges, name="again")
    same(again.connectivity("faces", "edges"), mesh.connectivity("faces", "edges"))


def drive(cluster, *words, resume=()):
    where = "--cluster", cluster.folder, "--name", Path.cwd().name
    return start("run", HERE / "mesh_job.py", *where, *resume, "--", *words)


def held(cluster, *words):
    driver = drive(cluster, *words, "hold=25")
    wait_for(lambda: os.path.exists("held") or driver.poll() is not None)
    return driver


def export(cluster, *words):
    """Exports and cancels a running job, and returns the export's iteration."""
    name, driver = Path.cwd().name, held(cluster, 100_000, "even", *words)
    cut = json.loads(cluster.run("export", name, "export", "--json")[0])["iteration"]
    cluster.run("cancel", name)
    driver.communicate()
    return cut


def refusal(cluster, *words):
    errors, name = finish(drive(cluster, *words, resume=RESUME), code=2)[1], Path.cwd().name
    if cluster.job(name)["state"] in ("queued", "running"):
        cluster.run("cancel", name)
    return errors


def check_result(steps):
    with np.load("result.npz") as result:
        for name, expected in zip("ht", in_numpy(steps)[-1], strict=True):
            same(result[name], expected)
        os.remove("result.npz")
        return result["parts"]


def test_a_killed_worker_and_then_a_killed_driver(own_cluster):
    name, driver = Path.cwd().name, held(own_cluster, 100_000, "auto", "declared", "output")
    wait_for(lambda: own_cluster.events(name, "checkpoint_saved"))
    parts = own_cluster.job(name)["partitions"]
    os.kill(own_cluster.pids("worker")[1], signal.SIGKILL)
    wait_for(lambda: own_cluster.events(name, "resumed"))
    # With fewer cores, a new job would get fewer parts.
    os.kill(own_cluster.pids("node")[2], signal.SIGKILL)
    wait_for(lambda: len(own_cluster.job(name)["workers"]) == 3)
    driver.kill()
    driver.communicate()
    steps = own_cluster.job(name)["iteration"] + 40
    finish(drive(own_cluster, steps, "auto", "declared", "output"))
    assert check_result(steps) == parts
    same(xarray.load_dataset("out.nc").t.values, np.array([t for _, t in in_numpy(steps)[::10]]))


@pytest.mark.parametrize("state", ["declared", "undeclared"])
def test_an_export_resumes_on_other_parts(cluster, state):
    cut = export(cluster, state)
    exported = stencil.open_checkpoint("export")
    assert {*exported} == {"h", "t", "flux"}
    same(exported.t.values, in_numpy(cut)[-1][1])
    for parts in (1, "halves", 9):
        finish(drive(cluster, cut + 10, parts, state, resume=RESUME))
        check_result(cut + 10)
    assert "keep the exported order" in refusal(cluster, cut + 10, 2, state, "other")


def test_a_resumed_output_needs_the_same_parts_and_not_only_their_sizes(cluster):
    steps, words = export(cluster, "declared", "output") + 20, ("declared", "output")
    assert "keep the exported tiling" in refusal(cluster, steps, "halves", *words)
    finish(drive(cluster, steps, "even", *words, resume=RESUME))
    same(xarray.load_dataset("out.nc").t.values, np.array([t for _, t in in_numpy(steps)[::10]]))


def test_the_check_finds_a_sum_that_depends_on_the_parts():
    line = "run", "--check", HERE / "mesh_job.py", "--", 3, "auto"
    assert "The retiled run" in run(*line, "declared", "output")[0]
    assert "on other tiles, kernel `scatter`" in run(*line, "scatter", code=1)[0]
