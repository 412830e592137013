"""The north fold of a tripolar grid, against NumPy on whole arrays."""

import itertools

import numpy as np
import pytest

import stencil
from stencil import TASK, halo, out, write

# What the last row and the column of an item add up to with those of its image, less 2 ny and nx.
SUMS = {
    "F": {"T": (-1, -1), "U": (-1, -2), "V": (-2, -1), "F": (-2, -2)},
    "T": {"T": (-2, 0), "U": (-2, -1), "V": (-3, 0), "F": (-3, -1)},
}


def with_margins(whole, sea, depth, sums, sign):
    """An array whose last axes are rows and columns, and all that surrounds it."""
    (rows, columns), (ny, nx) = whole.shape[-2:], sea.shape
    j, i = np.mgrid[-depth : rows + depth, -depth : columns + depth]
    is_beyond = j >= rows
    j, i = np.where(is_beyond, 2 * ny + sums[0] - j, j), np.where(is_beyond, sums[1] - i, i) % nx
    # A face is sea if either of its cells is.
    is_sea = sea | np.roll(sea, 1, axis=1) if columns > nx else sea
    if rows > ny:
        is_sea = np.vstack([is_sea[0], is_sea[1:] | is_sea[:-1], is_sea[-1]])
    return np.where((j >= 0) & is_sea[j, i], np.where(is_beyond, sign, 1) * whole[..., j, i], 0)


def assert_margins(job, field, expected, axes=(-2, -1)):
    """Compares every tile and its margins, bit for bit, with its part of `expected`."""
    depth, faces = field.halo, np.subtract(np.take(field.shape, axes), field.grid.shape)
    expected = expected.astype(field.dtype)

    def differs(tile, task):
        spans = zip(task.index, faces, strict=True)
        part = expected[..., *(slice(it.start, it.stop + 2 * depth + n) for it, n in spans)]
        # A term for each cell would leave out the land, and a subtotal would be refused without it.
        return int(task.sea.any() and np.moveaxis(tile, axes, (-2, -1)).tobytes() != part.tobytes())

    assert int(job.launch(differs, halo(field), TASK, reduce="max")) == 0, field.name


def coast(shape):
    """Scattered land, and a continent that covers whole tiles on one side of the fold."""
    sea = np.random.default_rng(1).random(shape) > 0.2
    sea[shape[0] // 2 :, : shape[1] // 3] = False
    return sea


@pytest.mark.parametrize("fold", ["F", "T"])
@pytest.mark.parametrize(
    ("shape", "tiles", "depth", "has_land"),
    [
        ((4, 4), (1, 1), 1, False),
        ((9, 10), (1, 2), 2, False),
        ((11, 16), (2, 3), 2, True),
        ((13, 38), (3, 9), 1, True),
        ((20, 46), (2, 7), 3, True),
        ((20, 46), "auto", 2, True),
    ],
)
def test_margins_show_the_far_side(job, fold, shape, tiles, depth, has_land):
    sea, rng = coast(shape) | (not has_land), np.random.default_rng(0)
    options = {"halo": depth, "periodic": (False, True), "mask": sea, "dims": ("y", "x")}
    grid = job.grid(shape, tiles, fold=fold, **options)
    layouts = itertools.cycle([("z", "y", "x"), ("y", "x", "z"), ("y", "z", "x")])
    for (point, sums), sign in itertools.product(SUMS[fold].items(), (1, -1)):
        dims, own_depth = next(layouts), depth - (point == "U" and sign > 0)
        whole = rng.integers(-9, 9, (3, *shape)).astype(np.float32 if point == "V" else float)
        axes = dims.index("y"), dims.index("x")
        options = {"dims": dims, "point": point, "vector": sign < 0, "halo": own_depth}
        field = grid.field(f"{point} {sign}", np.moveaxis(whole, (1, 2), axes), **options)
        assert_margins(job, field, with_margins(whole, sea, own_depth, sums, sign), axes)


@pytest.mark.parametrize("fold", ["F", "T"])
@pytest.mark.parametrize("faces", [(0, 1), (1, 0), (1, 1)])
def test_staggered_fields_need_no_point(job, fold, faces):
    sea = coast((10, 26))
    options = {"halo": 2, "periodic": (False, True), "mask": sea, "ghosts": True}
    grid = job.grid(sea.shape, (2, 5), fold=fold, **options)
    whole = np.random.default_rng(0).random(np.add(sea.shape, faces))
    whole[:, -1] = whole[:, 0] if faces[1] else whole[:, -1]
    staggered = np.flatnonzero(faces).tolist()
    field = grid.field("u", whole, staggered=staggered, vector=True, ghosts=False)
    # Face `i` comes before cell `i`, so its image is one further on than the cell's.
    assert_margins(job, field, with_margins(whole, sea, 2, np.add(SUMS[fold]["T"], faces), -1))


@pytest.mark.parametrize("tiles", [(3, 5), "auto"])
@pytest.mark.parametrize("ghosts", [False, True])
def test_a_five_point_stencil_for_many_steps(job, tiles, ghosts):
    def mean(new, u):
        new[...] = (u[:-2, 1:-1] + 2 * u[2:, 1:-1] + u[1:-1, :-2] + u[1:-1, 2:]) / 5

    # With ghost cells, land near the coast keeps its values, so this has none.
    sea = coast((24, 52)) | ghosts
    options = {"periodic": (False, True), "star": True, "mask": sea, "ghosts": ghosts}
    grid = job.grid(sea.shape, tiles, fold="F", **options)
    whole = np.random.default_rng(0).random(sea.shape)
    old, new = (grid.field(name, whole, point="U", vector=True) for name in "ab")
    for _ in job.steps(30):
        job.launch(mean, out(new), halo(old))
        old, new = new, old
        mean(whole, with_margins(whole, sea, 1, SUMS["F"]["U"], -1))
    np.testing.assert_array_equal(old.fetch(land=0), whole * sea)


def test_messages_cross_the_fold(job):
    def send(mail, task):
        for side in mail.readers:
            mail.send(side, [task.partition, *side])

    def receive(got, mail):
        got.items = np.concatenate([mail[side] for side in sorted(mail) if side[0] == 1])

    grid = job.grid((4, 16), (1, 4), periodic=(False, True), fold="F")
    mail, got = grid.messages("mail", np.int64), job.list("got", np.int64)
    job.launch(send, write(mail), TASK)
    job.launch(receive, write(got), halo(mail))
    assert got.fetch()[1].tolist() == [3, 1, -1, 2, 1, 0, 1, 1, 1]


def test_impossible_folds_are_refused_with_the_fix(job):
    def grid(shape=(8, 8), tiles=(1, 1), **options):
        return job.grid(shape, tiles, **{"periodic": (False, True), "fold": "F", **options})

    mistakes = {
        "cannot have 9 columns; use 8 or 10": lambda: grid((8, 9)),
        r"4 cells thick; use at most \(2, 2\) tiles": lambda: grid(tiles=(1, 3)),
        "9 cells thick; use a shallower halo": lambda: grid(halo=6),
        r"give periodic=\(False, True\)": lambda: grid(periodic=True),
        "needs two axes": lambda: grid((8, 8, 8), (1, 1, 1), periodic=(False, True, True)),
        '"F" or "T"': lambda: grid(fold=True),
        "not 'W'": lambda: grid().field("w", point="W"),
        "only floats": lambda: grid().field("n", dtype=np.int32, vector=True),
    }
    for phrase, mistake in mistakes.items():
        with pytest.raises(stencil.BadInput, match=phrase):
            mistake()


def test_a_field_with_no_tracers_has_halos_across_the_fold(job):
    grid = job.grid((8, 8), (2, 2), periodic=(False, True), fold="F")
    tracers = grid.field("tracers", extra=(0,))
    assert int(job.launch(lambda tile: tile.size, halo(tracers), reduce="sum")) == 0
