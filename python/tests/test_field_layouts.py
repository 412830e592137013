"""Named axes in any order, padded views, ghost cells, staggered fields, and halos by field."""

import os
import signal

import numpy as np
import pytest
import xarray
from layout_model import PYTHON, STATE, Model, Whole, continent
from support import HERE, finish, run, start, wait_for

import stencil
from stencil import TASK, BadInput, halo, out, padded, write

SCRIPT = HERE / "layout_model.py"
RANDOM = np.random.default_rng(0)
YX = {"dims": ("y", "x")}


@pytest.fixture(scope="module", params=["py", "f90", "c"])
def kernels(request):
    language = request.param
    return PYTHON if language == "py" else stencil.build(HERE / f"layout_kernels.{language}")


@pytest.mark.parametrize("tiles", [(1, 1), (4, 5), (12, 7), "auto"], ids=str)
@pytest.mark.parametrize("wraps", [False, True], ids=["closed", "periodic"])
@pytest.mark.parametrize("sea", [None, continent()], ids=["open", "land"])
def test_a_model_with_every_layout_matches_numpy(job, kernels, tiles, wraps, sea):
    model, whole = Model(job, tiles, wraps, sea, kernels), Whole(wraps, sea)
    sums = [model.step() for _ in job.steps(6)]
    assert [[float(total) for total in each] for each in sums] == [whole.step() for _ in sums]
    np.testing.assert_equal(model.fetch(), whole.fetch())
    keys = {"t": np.s_[1, ::-1, 3:20:4], "u": np.s_[..., 6::6], "v": np.s_[12, 1:], "h": np.s_[5]}
    for name, key in keys.items():
        np.testing.assert_equal(model.fields[name][key], whole.at_sea(name)[key])
    if sea is not None and tiles in ((4, 5), (12, 7)):
        assert len(job.partitions) < np.prod(tiles)


@pytest.mark.parametrize(("tiles", "language"), [("auto", "f90"), ("4x5", "py")])
def test_it_survives_moves_a_killed_worker_and_an_export_to_other_tiles(
    own_cluster, tmp_path, tiles, language
):
    def after(kind, action):
        seen = len(own_cluster.events("layouts", kind))
        action()
        wait_for(
            lambda: driver.poll() is not None or len(own_cluster.events("layouts", kind)) > seen
        )

    def kill_a_worker():
        for pid in own_cluster.pids("worker")[:2]:
            os.kill(pid, signal.SIGKILL)

    line = ["run", SCRIPT, "--cluster", own_cluster.folder]
    driver = start(*line, "--name", "layouts", "--", tmp_path, tiles, language)
    try:
        wait_for(lambda: own_cluster.job("layouts").get("iteration", 0) > 3)
        after("patched", lambda: own_cluster.run("move", "layouts", "--count", 3))
        after("checkpoint_saved", lambda: None)
        after("resumed", kill_a_worker)
        own_cluster.run("export", "layouts", tmp_path / "export")
    finally:
        (tmp_path / "enough").touch()
    assert "matched" in finish(driver)[0]
    resume = ["--resume-from", tmp_path / "export", "--", tmp_path, "5x3", language]
    assert "matched" in run(*line, "--name", "resumed", *resume)[0]

    # Other programs see the ghost cells too, on the axis that has walls.
    (folder,) = (tmp_path / "export").iterdir()
    exported, whole = xarray.open_zarr(folder), Whole(True, continent())
    for _ in range(exported.attrs["iteration"]):
        whole.step()
    assert exported["u"].dims == ("z", "y", "x_face")
    for name, wanted in (("u", whole.interior("u")), ("t", whole.arrays["t"][..., 2:-2])):
        is_sea = ~np.isnan(whole.at_sea("u")) if name == "u" else ~whole.land("t")[..., 2:-2]
        np.testing.assert_array_equal(exported[name].values[is_sea], wanted[is_sea])


@pytest.mark.parametrize("tiles", [(4, 5), "auto"], ids=str)
def test_output_has_every_layout_without_its_ghost_cells(job, tmp_path, tiles):
    model, whole = Model(job, tiles, False, continent()), Whole(False, continent())
    output, wanted = job.output(tmp_path / "out.zarr", *map(model.fields.get, STATE)), []
    for _ in job.steps(3):
        model.step(), whole.step()
        output.write()
        wanted.append(whole.fetch())
    output.flush()
    written = xarray.open_zarr(tmp_path / "out.zarr")
    assert written["v"].dims == ("time", "y_face", "z", "x")
    for name in STATE:
        np.testing.assert_array_equal(written[name], [record[name] for record in wanted])


def test_the_check_finds_no_breach_in_it(tmp_path):
    (tmp_path / "enough").touch()
    run("run", SCRIPT, "--check", "--", tmp_path, "4x5", "py")


def test_columns_stay_whole_on_automatic_tiles(job):
    def integrate(t, depth):
        t[...] = np.cumsum(t, axis=0) * depth

    grid, values = job.grid((18, 24), "auto", **YX), RANDOM.random((31, 18, 24))
    t, depth = grid.field("t", values, dims=("z", "y", "x")), grid.field("depth", values[0])
    job.launch(integrate, write(t), depth)
    t.map_overlap(lambda t: t[:, :-2, 1:-1])
    wanted = np.pad(np.cumsum(values, axis=0) * values[0], ((0, 0), (1, 0), (0, 0)))[:, :-1]
    np.testing.assert_array_equal(t.fetch(), wanted)


def test_a_padded_view_never_shows_what_was_there_before(job):
    def count(a):
        return np.isnan(a).sum(), (a == 0).sum()

    def scribble(a):
        found = count(a)
        a[...] = 7
        return found

    a = job.grid((4, 6), (2, 2), periodic=True, **YX).field(
        "a", 1.0, dims=("z", "y", "x"), extra=[3]
    )
    margins = 4 * 3 * (4 * 5 - 2 * 3)
    blank, filled, zero = [margins, 0], [0, 0], [0, 4 * 3 * 4 * 5]
    uses = [
        (count, padded(a), blank),
        (count, halo(a), filled),
        (count, padded(a), blank),
        (count, halo(a), filled),
        (scribble, write(padded(a)), blank),
        (scribble, padded(write(a)), blank),
        (count, padded(a), blank),
        (scribble, out(padded(a)), zero),
        (count, padded(a), blank),
    ]
    for kernel, use, wanted in uses:
        assert [int(n) for n in job.launch(kernel, use, reduce=("sum", "sum"))] == wanted


@pytest.mark.parametrize("declared", [{"staggered": "x"}, {"ghosts": True}], ids=str)
def test_a_kernel_that_ignores_faces_or_walls_is_refused_on_automatic_tiles(venue, declared):
    def count_from_the_corner(a):
        a[:, :2] = 1

    def set_every_margin_as_if_it_were_a_wall(a):
        a[0] = a.shape[1]

    kernel = (
        count_from_the_corner if "staggered" in declared else set_every_margin_as_if_it_were_a_wall
    )
    with pytest.raises(stencil.JobFailed, match="any rectangle"), stencil.Job(**venue) as job:
        a = job.grid((40, 40), "auto", **YX).field("a", **declared)
        job.launch(kernel, write(padded(a)))


def test_swapping_fields_swaps_their_ghost_cells(job):
    def fill(a, value):
        a[...] = value

    grid = job.grid((6, 6), (2, 2), ghosts=True)
    a, b = grid.field("a"), grid.field("b")
    job.launch(fill, write(padded(a)), 3)
    job.swap(a, b)
    corners = [job.launch(lambda a: a[0, 0], halo(it), reduce="sum") for it in (a, b)]
    assert [float(total) for total in corners] == [0, 4 * 3]
    with pytest.raises(BadInput, match="differ in their ghost cells"):
        job.swap(a, grid.field("c", ghosts=False))


def test_the_tile_that_exports_the_last_face_of_a_ghost_cell_is_kept():
    """Cells 0 to 2 are sea, and 3 and 4 are ghost cells. The face after that goes with cell 5."""
    with stencil.Job(reference=True) as job:
        assert job.grid([15], [3], mask=np.arange(15) < 3, ghosts=True).partitions == [0, 1]


def test_tiles_that_disagree_on_a_shared_face_cannot_be_fetched(job):
    def forget_the_last_face(u):
        u[:, :-1] = 1

    u = job.grid((4, 6), (2, 2)).field("u", staggered=1)
    job.launch(forget_the_last_face, write(u))
    with pytest.raises(BadInput, match="must compute all of its tile's faces"):
        u.fetch()


@pytest.mark.parametrize("tiles", [(1, 1), (2, 5)], ids=str)
def test_noise_is_one_global_array_in_any_layout(job, tiles):
    def assign(a, draws):
        a[...] = draws

    grid = job.grid((6, 10), tiles, **YX)
    a = grid.field("a", dims=("n", "y", "z", "x", "m"), extra=(2, 3, 2), staggered=("y", "x"))
    job.launch(assign, out(a), stencil.noise(a, seed=5))
    with stencil.Job(reference=True) as other:
        flat = other.grid([np.prod(a.shape)], [1]).field("flat")
        other.launch(assign, out(flat), stencil.noise(flat, seed=5))
        np.testing.assert_array_equal(a.fetch().ravel(), flat.fetch())


def test_files_and_labelled_arrays_are_put_in_the_fields_order(job, tmp_path):
    values = RANDOM.random((2, 7, 3, 6))
    labelled = xarray.DataArray(values, dims=("time", "x_u", "z", "y"), name="u")
    labelled.to_dataset().to_zarr(tmp_path / "in.zarr", consolidated=False)
    grid, how = job.grid((6, 6), (2, 3), **YX), {"dims": ("z", "y", "x"), "staggered": "x"}
    given, read = grid.field("given", labelled[0], **how), grid.field("u", extra=(3,), **how)
    read.read(tmp_path / "in.zarr", at=1)
    np.testing.assert_array_equal([given.fetch(), read.fetch()], values.transpose(0, 2, 3, 1))


def test_a_subtotal_of_the_levels_at_sea_counts_as_it_is(job):
    sea, values = RANDOM.random((8, 12)) < 0.7, RANDOM.integers(0, 9, (5, 8, 12))
    t = job.grid(sea.shape, (2, 2), mask=sea, **YX).field("t", values, dims=("z", "y", "x"))
    assert int(t.sum()) == values[:, sea].sum()
    assert (
        int(job.launch(lambda t: t[1:] * t[:-1], t, reduce="sum"))
        == (values[1:] * values[:-1])[:, sea].sum()
    )
    assert int(job.launch(lambda task, t: t[:, task.sea].sum(), TASK, t, reduce="sum")) == int(
        t.sum()
    )


def test_terms_that_could_be_laid_out_in_two_ways_are_refused(venue):
    with (
        pytest.raises(stencil.JobFailed, match="either of two fields"),
        stencil.Job(**venue) as job,
    ):
        grid = job.grid((8, 8), (2, 2))
        u, v = grid.field("u", staggered=1), grid.field("v", staggered=0)
        float(job.launch(lambda u, v: u.ravel(), u, v, reduce="sum"))


@pytest.mark.parametrize(
    ("grid", "field", "advice"),
    [
        ({"halo": (2, 2)}, {}, "declare one grid of only the axes to split"),
        ({}, {"dims": ("z", "y", "x"), "extra": (3,)}, r"its grid must: job.grid\(..., dims"),
        (YX, {"dims": ("x", "y", "z"), "extra": (3,)}, "in that order. Fortran sees them reversed"),
        (YX, {"dims": ("z", "x"), "extra": (3,)}, "include the grid's"),
        (YX, {"dims": ("z", "z", "y", "x"), "extra": (3, 3)}, "different names"),
        (YX, {"dims": ("z", "y", "x")}, r"a length for each of \['z'\]"),
        (YX, {"dims": ("y", "x"), "extra": (3,)}, "a length for each of"),
        (YX, {"dims": ("z", "y", "x"), "initial": np.ones((6, 6, 3))}, "was given shape"),
        (YX, {"staggered": "z"}, "can be staggered on the axes"),
        (YX, {"staggered": True}, "can be staggered on the axes"),
        (YX, {"staggered": "x", "initial": np.ones((6, 6))}, r"has shape \(6, 7\)"),
        ({}, {"extra": 3}, "`extra` lists lengths"),
        ({}, {"extra": {"z": 3}}, "`extra` lists lengths"),
        ({}, {"halo": 2}, "give job.grid the deepest"),
        ({}, {"halo": (0, 1)}, "must be one depth"),
        ({"mask": np.eye(6)}, {"ghosts": True}, r"declare job.grid\(..., ghosts=True\)"),
        ({"mask": np.eye(2)}, {"staggered": 0}, r"declare job.grid\(..., ghosts=True\)"),
        ({"mask": np.eye(2), "ghosts": True}, {}, "the mask needs an item for each"),
    ],
)
def test_a_bad_layout_is_refused_where_it_is_declared(grid, field, advice):
    with stencil.Job(reference=True) as job, pytest.raises(BadInput, match=advice):
        job.grid((6, 6), (2, 2), **grid).field("a", **field)


def test_bad_uses_are_refused_with_the_fix():
    with stencil.Job(reference=True) as job:
        a = job.grid((31, 18, 24), "auto").field("a", scratch=True)
        with pytest.raises(BadInput, match="declare one grid of only the axes to split"):
            job.grid((18, 24), "auto")
        with pytest.raises(BadInput, match=r"out\(padded\(field\)\)"):
            out(halo(a))
        with pytest.raises(BadInput, match=r"out\(padded\(field\)\)"):
            job.launch(lambda a: None, write(halo(a)))
        with pytest.raises(BadInput, match="has no margins"):
            padded(job.array("b", (3,)))


@pytest.mark.parametrize("tiles", [(1, 1), (2, 3), "auto"], ids=str)
def test_noise_gives_a_periodic_face_one_value(job, tiles):
    def assign(a, draws):
        a[...] = draws

    grid = job.grid((6, 9), tiles, periodic=True, **YX)
    a = grid.field("a", dims=("y", "z", "x"), extra=(2,), staggered=("y", "x"))
    job.launch(assign, out(a), stencil.noise(a, seed=5))
    draws = a.fetch()[:-1, :, :-1]
    assert np.unique(draws).size == draws.size
    np.testing.assert_array_equal(a.fetch(), np.pad(draws, ((0, 1), (0, 0), (0, 1)), "wrap"))


def test_a_tile_that_would_stay_land_cannot_be_added():
    with stencil.Job(reference=True) as job:
        job.grid([32], [4], mask=np.arange(32) < 16, ghosts=True)
        with pytest.raises(BadInput, match="cannot be flooded"):
            job.edit(add=[3])
        assert job.partitions == [0, 1, 2]


def test_any_slice_is_fetched_from_the_tiles_that_hold_it(job):
    sea = np.ones((11, 14), bool)
    sea[:3, :4] = False
    grid = job.grid(sea.shape, (4, 3), mask=sea)
    field = grid.field("u", np.arange(154.0).reshape(sea.shape))
    whole = field.fetch()
    cells = [np.s_[row, column] for row in range(11) for column in (0, 3, 4, 8, 9, 13)]
    for key in [*cells, np.s_[5:2], np.s_[:0, 3], np.s_[11:], np.s_[::-5, 1::12], np.s_[2:6, 3:10]]:
        np.testing.assert_equal(field[key], whole[key])
