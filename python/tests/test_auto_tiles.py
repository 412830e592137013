"""Jobs that leave their tiles to Stencil: NumPy's answers on any tiles, or else a refusal."""

import math
import shutil

import numpy as np
import pytest
import xarray
from support import HERE

import stencil
from stencil import TASK, halo, write

SHAPE = (61, 83)
WHOLE = np.random.default_rng(0).random(SHAPE)
DISTANCE = np.add.outer(np.arange(SHAPE[0]), np.arange(SHAPE[1]))
SEA = DISTANCE > 50


def smooth(padded):
    """A wide stencil with corners."""
    return (padded[:-4, :-4] + padded[4:, 1:-3] + padded[2:-2, 4:] + padded[2:-2, 2:-2]) / 4


def test_a_masked_model_with_input_and_output_matches_numpy(job, tmp_path):
    def step(u, task):
        u[2:-2, 2:-2] = new = smooth(u) + np.arange(SHAPE[1])[task.index[1]]
        return new * new, new

    np.save(tmp_path / "u.npy", WHOLE)
    grid = job.grid(SHAPE, "auto", halo=2, periodic=(False, True), mask=SEA)
    u, expected = grid.field("u"), WHOLE
    u.read(tmp_path / "u.npy")
    output = job.output(tmp_path / "out.zarr", u)
    for _ in job.steps(6):
        energy, top = job.launch(step, write(halo(u)), TASK, reduce=("sum", "max"))
        padded = np.pad(np.pad(expected * SEA, ((0, 0), (2, 2)), "wrap"), ((2, 2), (0, 0)))
        expected = smooth(padded) + np.arange(SHAPE[1])
    output.write()
    output.flush()
    assert len(grid.partitions) > 1 and float(top) == expected[SEA].max()
    assert float(energy) == math.fsum(expected[SEA] ** 2)
    written = xarray.open_zarr(tmp_path / "out.zarr", chunks=None).u[0]
    for result in (u.fetch(), written):
        np.testing.assert_array_equal(result, np.where(SEA, expected, np.nan))


@pytest.mark.parametrize("language", ["c", "f"])
def test_native_kernels_match_numpy(job, library, language):
    grid = job.grid(SHAPE, "auto", periodic=True)
    out, u = grid.field("out"), grid.field("u", WHOLE)
    shift = getattr(library, f"{language}_shift")
    total = job.launch(shift, write(out), halo(u), 0.3, 5, reduce="sum")
    moved = np.roll(WHOLE, 1, axis=0) + 0.3 * np.roll(WHOLE, -1, axis=1)
    np.testing.assert_array_equal(out.fetch(), moved + 5 * np.arange(SHAPE[1]))
    assert float(total) == math.fsum(moved.flat)


def test_noise_and_integer_subtotals_are_the_same_on_any_tiles(cluster):
    def stir(u, draws):
        u += draws
        return np.count_nonzero(u > 0.5)

    def run(tiles, **venue):
        with stencil.Job(**venue) as job:
            u = job.grid(SHAPE, tiles).field("u")
            count = job.launch(stir, write(u), stencil.noise(u, 7), reduce="sum")
            return int(count), u.fetch().tobytes()

    assert run("auto", cluster=cluster.folder) == run((1, 1), reference=True)


def subtracts_the_mean(u, task):
    u -= u.mean()


def sweeps_in_place(u, task):
    for row in range(1, len(u) - 1):
        u[row] = (u[row - 1] + u[row + 1]) / 2


def counts_from_its_corner(u, task):
    u[1:-1:2] = 0


def uses_its_partition(u, task):
    if task.partition == 3:
        u[5, 5] = 1


def needs_three_rows(u, task):
    u[4] = u[4]


@pytest.mark.parametrize(
    "kernel",
    [
        subtracts_the_mean,
        sweeps_in_place,
        counts_from_its_corner,
        uses_its_partition,
        needs_three_rows,
    ],
)
def test_a_kernel_that_depends_on_its_rectangle_fails_the_job(venue, kernel):
    with (
        pytest.raises(stencil.Error, match=f"(?s){kernel.__name__}.*must work on any rectangle"),
        stencil.Job(**venue) as job,
    ):
        job.launch(kernel, write(halo(job.grid(SHAPE, "auto").field("u", WHOLE))), TASK)


@pytest.mark.parametrize(
    ("kernel", "reduce", "phrase"),
    [
        # Even where every subtotal happens to be exact.
        (lambda sea, distance, _: (sea * 0.0).sum(), "sum", "one by one"),
        (
            lambda sea, distance, _: stencil.subtotal(sea[0, 0] * 1.0 + sea.size),
            "max",
            "another value",
        ),
        (lambda sea, distance, _: stencil.subtotal(distance.min()), "min", "land must not count"),
    ],
)
def test_a_reduction_that_depends_on_the_tiles_fails_the_job(venue, kernel, reduce, phrase):
    with pytest.raises(stencil.Error, match=phrase), stencil.Job(**venue) as job:
        grid = job.grid(SHAPE, "auto", mask=SEA)
        fields = grid.field("sea", SEA), grid.field("distance", DISTANCE)
        job.launch(kernel, *fields, TASK, reduce=reduce)


def test_an_ordinary_mistake_is_not_blamed_on_the_tiles(venue):
    with pytest.raises(stencil.Error, match="ZeroDivision") as caught, stencil.Job(**venue) as job:
        job.launch(lambda u: 1 // 0, job.grid(SHAPE, "auto").field("u"))
    assert "rectangle" not in str(caught.value)


def test_whatever_names_partitions_is_refused():
    def nothing(*_):
        pass

    with stencil.Job(reference=True) as job:
        grid = job.grid(SHAPE, "auto")
        u, coarse = grid.field("u"), job.grid((30, 40), "auto").field("coarse")
        for mistake in [
            lambda: job.launch(nothing, u, over=job.subset([0])),
            lambda: job.launch(nothing, u, job.array("own", 3)),
            lambda: job.launch(nothing, u, write(grid.messages("mail"))),
            lambda: job.launch(nothing, u, coarse),
            lambda: job.launch(nothing, TASK),
            lambda: job.launch(nothing, u, stencil.random()),
            lambda: job.edit(remove=[0]),
            lambda: job.graph(),
            lambda: job.grid(SHAPE, (2, 2)),
            lambda: job.grid(SHAPE, "auto", mask=np.ones(grid.tiles)),
        ]:
            with pytest.raises(stencil.BadInput, match="tiles"):
                mistake()


def test_an_export_of_2c8e4fa_with_a_state_keeps_its_tiles(own_cluster, tmp_path):
    folder = shutil.copytree(HERE / "exports/2c8e4fa-tiles", tmp_path / "model")
    out, errors = own_cluster.run("run", "model.py", "--resume-from", "exports", cwd=folder)
    assert out.strip() == "(1, 3) 36900.0" and "Resuming" in errors
