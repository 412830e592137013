"""Arrays as arguments of launches, and reductions to vectors, against NumPy on whole arrays."""

import math
import textwrap

import numpy as np
import pytest
from support import run

import stencil
from stencil import Bins, Vector, write

SHAPE, LEVELS, BANDS = (24, 30), 4, 7


def world():
    """Terms of very different sizes, whose sum depends on its order unless it is exact."""
    rng = np.random.default_rng(0)
    whole = rng.normal(size=(*SHAPE, LEVELS)) * 10.0 ** rng.integers(-12, 12, (*SHAPE, LEVELS))
    sea = rng.random(SHAPE) > 0.3
    sea[:12, :10] = False
    # The last band is empty, and land has no band.
    band = np.where(sea, rng.integers(0, BANDS - 1, SHAPE), -5).astype(np.int32)
    return whole, sea, band


def by_band(u, band, weights):
    return (weights * u, np.arange(len(weights))), (weights * u, band[..., None]), (1, band)


@pytest.mark.parametrize("tiles", [(2, 3), "auto"])
@pytest.mark.parametrize("language", ["python", "c", "f"])
def test_exact_sums_by_level_and_by_band(job, library, language, tiles):
    whole, sea, band = world()
    grid, weights = job.grid(SHAPE, tiles, mask=sea), np.array([0.1, 3, 7e5, -2])
    kernel = by_band if language == "python" else getattr(library, f"{language}_by_band")
    arguments = grid.field("u", whole), grid.field("band", band), weights
    reduce = Bins(LEVELS), Bins(BANDS), Bins(BANDS)
    levels, bands, cells = job.launch(kernel, *arguments, reduce=reduce)
    terms = weights * whole
    assert levels.fetch().tolist() == [math.fsum(terms[sea, k]) for k in range(LEVELS)]
    assert bands.fetch().tolist() == [math.fsum(terms[band == b].flat) for b in range(BANDS)]
    np.testing.assert_array_equal(cells, np.bincount(band[sea], minlength=BANDS), strict=True)


def test_extremes_masked_terms_and_a_plain_reduction_beside_them(job):
    def kernel(u, band):
        return (np.ma.masked_less(u, 0), band), u, (u, band)

    whole, sea, band = world()
    grid, top = job.grid(SHAPE, (3, 2), mask=sea), whole[..., 0]
    fields = grid.field("u", top), grid.field("band", band)
    reduce = Bins(BANDS, "min"), "max", Bins(BANDS, "max")
    least, peak, peaks = job.launch(kernel, *fields, reduce=reduce)
    in_bands = [top[band == each] for each in range(BANDS)]
    assert least.fetch().tolist() == [u[u >= 0].min(initial=np.inf) for u in in_bands]
    assert peaks.fetch().tolist() == [u.max(initial=-np.inf) for u in in_bands]
    assert float(peak) == top[sea].max()


@pytest.mark.parametrize(
    "array",
    [
        np.array([[0.1, -0.0, np.inf], [np.nan, 5e-324, 1]]).T,
        np.array([0.1, 3e38], np.float32),
        np.array([-(2**63), 2**63 - 1]),
        np.array([2**64 - 1], np.uint64),
        np.array([-7, 7], np.int32),
        np.array([1.5, 2.5], ">f8"),
        np.array([True, False]),
        np.array(2.5),
        np.zeros((0, 3)),
    ],
    ids=repr,
)
def test_an_array_arrives_as_it_was(job, array):
    native = array.astype(array.dtype.name)
    expected = native.dtype, native.shape, native.tobytes()

    def is_intact(given):
        return (given.dtype, given.shape, given.tobytes()) == expected and not given.flags.writeable

    job.graph(2)
    assert job.launch(is_intact, array, reduce="min")


def test_an_array_is_read_at_the_launch_however_often_it_changes(job):
    def add(u, row):
        u += row

    u, row = job.grid((4,), (2,)).field("u", extra=(3,)), np.zeros(3)
    expected = np.zeros((4, 3))
    for step in job.steps(40):
        # It changes more often than the client takes arrays for constant, and then comes back.
        row[step % 3] = step % 30
        job.launch(add, write(u), row)
        expected += row
    np.testing.assert_array_equal(u.fetch(), expected)


def test_vectors_go_from_launch_to_launch_and_round_to_round(job, capfd):
    def squares(u):
        return u * u, np.arange(LEVELS)

    def scale(u, factors):
        u *= factors

    def factors(sums):
        return np.minimum(1.5, 1 / np.sqrt(sums / weights + first))

    whole, weights = np.random.default_rng(1).random((*SHAPE, LEVELS)), np.arange(1.0, LEVELS + 1)
    u, first = job.grid(SHAPE, "auto").field("u", whole), job.variable(0.25)
    for _ in job.steps(20):
        rounds, totals = job.variable(0), Vector(job.variable(0.0) for _ in range(LEVELS))
        with job.repeat() as loop:
            sums = job.launch(squares, u, reduce=Bins(LEVELS))
            job.launch(scale, write(u), factors(sums))
            for total, each in zip(totals, first * sums, strict=True):
                total += each
            rounds += 1
            loop.until(rounds == 2)
    first, history = 0.25, []
    for _ in range(40):
        history.append(np.array([math.fsum((whole[..., k] ** 2).flat) for k in range(LEVELS)]))
        whole *= factors(history[-1])
    np.testing.assert_array_equal(u.fetch(), whole)
    np.testing.assert_array_equal(totals[1:], (first * history[-2] + first * history[-1])[1:])
    assert np.sum(totals) == totals.fetch().sum()
    assert "wait" not in capfd.readouterr().err


def test_a_set_up_call_takes_arrays(job, tmp_path):
    (tmp_path / "levels.f90").write_text("""module levels
  use stencil
  real(c_double), allocatable :: dz(:)
contains
  integer(c_int) function set_levels(task) bind(C)
    type(stencil_task) :: task
    real(c_double), pointer :: given(:)
    call stencil_read(task, 1, given)
    allocate (dz, source=given * stencil_real(task, 2))
    set_levels = STENCIL_OK
  end function
  integer(c_int) function fill(task) bind(C)
    type(stencil_task) :: task
    real(c_double), pointer :: u(:)
    call stencil_write(task, 1, u)
    u = dz(2) + size(dz)
    fill = STENCIL_OK
  end function
end module""")
    library, u = stencil.build(tmp_path / "levels.f90"), job.grid((60,), "auto").field("u")
    job.launch(library.set_levels, np.array([1.0, 20, 300]), 2)
    job.launch(library.fill, write(u))
    assert set(u.fetch()) == {43}


def test_mistakes_in_the_driver(job):
    def in_place():
        vector = Vector([1.0])
        vector += 1

    job.graph(1)
    mistakes = {
        "up to 10,000 items": lambda: job.launch(print, np.ones(10_001)),
        "cannot hold complex128": lambda: job.launch(print, np.ones(3, complex)),
        "masked items": lambda: job.launch(print, np.ma.masked_less([0, 1], 1)),
        "from 1 to 10,000 bins": lambda: Bins(0),
        "not 'mean'": lambda: job.launch(print, reduce=Bins(2, "mean")),
        "in place": in_place,
    }
    for phrase, mistake in mistakes.items():
        with pytest.raises(stencil.BadInput, match=phrase):
            mistake()


@pytest.mark.parametrize(
    ("result", "phrase"),
    [((1.0, 3), "bin 3, but has 3"), ((1.0, -1), "bin -1"), (1.0, "a pair"), ((1, 0.5), "a pair")],
)
def test_mistakes_in_a_kernel(venue, result, phrase):
    with pytest.raises(stencil.JobFailed, match=phrase), stencil.Job(**venue) as job:
        job.graph(1)
        job.launch(lambda: result, reduce=Bins(3))


def test_mistakes_in_a_native_kernel(venue, library):
    with pytest.raises(stencil.JobFailed, match="bin 4, but has 3"), stencil.Job(**venue) as job:
        grid = job.grid(SHAPE, (1, 1))
        fields = grid.field("u", extra=(4,)), grid.field("band", dtype=np.int32)
        job.launch(library.f_by_band, *fields, np.ones(4), reduce=(Bins(3),) * 3)
    with pytest.raises(stencil.JobFailed, match="gave no bin"), stencil.Job(**venue) as job:
        u = job.grid((4,), (1,)).field("u", dtype=np.int64)
        job.launch(library.c_add_integers, u, 1, reduce=(Bins(2), "sum"))


def test_a_vector_in_the_state_passes_the_check(tmp_path):
    """The check also retiles the job, and restarts its driver from the saved state."""
    (tmp_path / "model.py").write_text(
        textwrap.dedent("""
        import numpy as np, stencil

        def relax(u, target, dz):
            u += 0.1 * (target - u) / dz
            return u * dz, np.arange(3)

        with stencil.Job() as job:
            u = job.grid((12, 12), "auto", mask=np.tri(12)).field("u", np.ones((12, 12, 3)))
            state, dz = stencil.State(target=stencil.Vector([1, 2, 3])), np.array([1.0, 2, 4])
            for step in job.steps(12, state):
                sums = job.launch(relax, stencil.write(u), state.target, dz, reduce=stencil.Bins(3))
                state.target = sums / 100
            print(state.target)
        """)
    )
    printed, errors = run("run", tmp_path / "model.py", "--check")
    assert "restart" in printed and not errors, printed
