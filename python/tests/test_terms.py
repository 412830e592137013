"""On any tiles, a reduction gives NumPy's answer or is refused. Labelled terms are never refused.

The fields have as many levels as some of these tiles have rows, columns or cells.
"""

import ctypes
import re
import sys
import threading
from contextlib import suppress

import numpy as np
import pytest

import stencil
from stencil import TASK, Bins, subtotal, terms

RANDOM = np.random.default_rng(0)
SEA = RANDOM.random((16, 16)) < 0.7
OPEN = np.ones_like(SEA)
TILINGS = [(2, 2), (4, 4), "auto"]
LEVELS, BINS = 8, 16
DZ = np.arange(1, LEVELS + 1)
FIELDS = {
    "h": (("y", "x"), (), (16, 16)),
    "t": (("z", "y", "x"), (), (LEVELS, 16, 16)),
    "last": (("y", "x", "z"), (), (16, 16, LEVELS)),
    "tracers": (("n", "z", "y", "x"), (), (2, LEVELS, 16, 16)),
    "u": (("z", "y", "x"), "x", (LEVELS, 16, 17)),
    "v": (("z", "y", "x"), "y", (LEVELS, 17, 16)),
}
DATA = {name: RANDOM.integers(1, BINS, shape) for name, (*_, shape) in FIELDS.items()}
REMEDY = r"stencil\.terms|stencil_grid_axes"


def at_sea(array, axes, sea):
    """The items of a global array that count. A face is land only if both its cells are."""
    array = np.moveaxis(array, axes, (-2, -1))
    for axis in (0, 1):
        if array.shape[axis - 2] > sea.shape[axis]:
            wide = np.pad(sea, [(int(axis == each),) * 2 for each in (0, 1)], "edge")
            sea = np.delete(wide, 0, axis) | np.delete(wide, -1, axis)
    return array[..., sea]


def reduced(kernel, names, tiles, sea, reduce="sum", data=DATA):
    with stencil.Job(reference=True) as job:
        grid = job.grid(sea.shape, tiles, mask=sea, ghosts=True, dims=("y", "x"))
        arguments = [
            grid.field(it, data[it], dims=FIELDS[it][0], staggered=FIELDS[it][1])
            if it in FIELDS
            else TASK
            for it in names.split()
        ]
        total = job.launch(kernel, *arguments, reduce=reduce)
        return total.fetch().tolist() if isinstance(reduce, Bins) else float(total)


def check_right_or_refused(wanted, *how):
    try:
        got = reduced(*how)
    except stencil.JobFailed as refusal:
        assert re.search(REMEDY, str(refusal))
    else:
        assert got == wanted


BY_CELL = {
    "a level of faces": ("u", lambda u: u[0], (0, 1)),
    "a transport": ("u", lambda u: (DZ[:, None, None] * u).sum(axis=0), (0, 1)),
    "faces beside cells": ("t v", lambda t, v: v[-1], (0, 1)),
    "corners": ("u v", lambda u, v: np.ones((v.shape[1], u.shape[2]), int), (0, 1)),
    "faces with levels last": ("u", lambda u: np.moveaxis(u, 0, -1), (0, 1)),
    "one tracer": ("tracers", lambda tracers: tracers[0], (1, 2)),
    "a volume": ("h", lambda h: DZ[:, None, None] * h, (-2, -1)),
    "a volume with levels last": ("h", lambda h: h[..., None] * DZ, (0, 1)),
    "a volume with levels between": ("h", lambda h: h[:, None] * DZ[:, None], (0, 2)),
}


@pytest.mark.parametrize("case", BY_CELL)
def test_terms_in_shapes_that_no_field_has(case):
    names, kernel, axes = BY_CELL[case]
    for how in [((2, 2), SEA), ((3, 5), OPEN), ("auto", SEA)]:
        wanted = at_sea(kernel(*map(DATA.get, names.split())), axes, how[1]).sum()
        assert reduced(lambda *it: terms(kernel(*it), axes), names, *how) == wanted
        check_right_or_refused(wanted, kernel, names, *how)
        check_right_or_refused(wanted, lambda _, *it: kernel(*it), f"task {names}", *how)


def histogram(task, h):
    return np.bincount(h[task.sea], minlength=BINS), np.arange(BINS)


SUBTOTALS = {
    "by row and level": ("t", lambda task, t: (t * task.sea).sum(axis=2)),
    "by column and level": ("last", lambda task, t: (t * task.sea[..., None]).sum(axis=0)),
    "levels at sea": ("t", lambda task, t: t[:, task.sea]),
    "some levels at sea": ("t", lambda task, t: t[:2, task.sea].ravel()),
}


@pytest.mark.parametrize("case", SUBTOTALS)
def test_subtotals_in_the_shape_of_a_tile(case):
    name, kernel = SUBTOTALS[case]
    count = np.indices(SEA.shape).sum(axis=0)
    for tiles, sea in [((2, 2), count % 8 == 0), ((4, 4), count % 2 == 0), ("auto", SEA)]:
        wanted = kernel(stencil.Task(0, 0, [], sea), DATA[name]).sum()
        assert reduced(lambda *it: subtotal(kernel(*it)), f"task {name}", tiles, sea) == wanted
        check_right_or_refused(wanted, kernel, f"task {name}", tiles, sea)


def test_a_histogram_with_as_many_bins_as_a_tile_has_cells():
    def labelled(task, h):
        counts, bins = histogram(task, h)
        return subtotal(counts), bins

    wanted = np.bincount(DATA["h"][SEA], minlength=BINS).tolist()
    with pytest.raises(stencil.JobFailed, match=r"more than one meaning.*stencil\.subtotal"):
        reduced(histogram, "task h", (4, 4), SEA, Bins(BINS))
    assert reduced(labelled, "task h", (4, 4), SEA, Bins(BINS)) == wanted


def test_a_histogram_is_not_refused_for_the_size_of_a_part(job):
    sea, classes = RANDOM.random((2, 40, 60)) < 0.7
    h = job.grid(sea.shape, "auto", mask=sea).field("h", classes * 1)
    rows, columns = (span.stop - span.start for span in h.index(0))
    # The strip along a tile's edge is cut at this odd index.
    for count in {(cells // 3 | 1) - 1 for cells in (rows, columns)}:
        counts = job.launch(
            lambda task, h, n: (np.bincount(h[task.sea], minlength=n), np.arange(n)),
            *(TASK, h, count),
            reduce=Bins(count),
        )
        assert counts.fetch().tolist() == np.bincount(classes[sea], minlength=count).tolist()


def test_transposed_terms():
    wanted = DATA["t"][:, SEA].sum()
    for tiles in [(2, 2), (3, 5)]:
        assert reduced(lambda t: terms(t.T, (1, 0)), "t", tiles, SEA) == wanted
    check_right_or_refused(wanted, lambda _, t: t.T, "task t", (1, 4), SEA)


def test_a_trial_whose_small_parts_are_ambiguous_still_finds_a_breach():
    def kernel(task, h):
        return h * h.size + task.sea

    with pytest.raises(stencil.JobFailed, match="another value when done in parts"):
        reduced(lambda task, h, _: kernel(task, h), "task h tracers", "auto", SEA)


UNLABELLED = {
    "a field": ("t", lambda t: t, (1, 2)),
    "a level": ("t", lambda t: t[0], (0, 1)),
    "a column's sum": ("last", lambda t: t.sum(axis=-1), (0, 1)),
    "some levels": ("tracers", lambda t: t[1:] * t[:-1], (2, 3)),
    "interfaces": ("last", lambda t: np.pad(t, [(0, 0), (0, 0), (0, 1)], "edge"), (0, 1)),
    "one level of faces": ("u", lambda u: u[:1], (1, 2)),
    "a new last axis": ("h", lambda h: h[..., None] * DZ[:3], (0, 1)),
}


@pytest.mark.parametrize("case", UNLABELLED)
def test_the_usual_shapes_need_no_label(case):
    name, kernel, axes = UNLABELLED[case]
    wanted = at_sea(kernel(DATA[name]), axes, SEA).sum()
    for tiles in TILINGS:
        assert reduced(lambda _, it: kernel(it), f"task {name}", tiles, SEA) == wanted


def test_terms_whose_meanings_agree_need_no_label():
    dry = {"h": DATA["h"] * SEA}
    for tiles in [(2, 2), "auto"]:
        assert reduced(lambda u: u[0], "u", tiles, OPEN, "min") == DATA["u"][0].min()
        masked = reduced(lambda task, t: t[0, :3] * task.sea, "task tracers", tiles, SEA)
        assert masked == DATA["tracers"][0, :3][:, SEA].sum()
        volume = reduced(lambda h: h[..., None] * DZ, "h", tiles, SEA, data=dry)
        assert volume == dry["h"].sum() * DZ.sum()


@pytest.mark.parametrize(
    ("kernel", "names", "sea", "complaint"),
    [
        (lambda t: terms(t[:3], (0, 1)), "t", SEA, "on the axes that it named"),
        (lambda h: terms(h, (0, 0)), "h", SEA, "each of the grid's axes"),
        (lambda h: terms(h, (1, 2)), "h", SEA, "do not have the axes"),
        (lambda h: terms(np.pad(h, (0, 1)), (0, 1)), "h", OPEN, "staggered like them"),
        (lambda h: subtotal(h), "h", SEA, "includes land"),
    ],
)
def test_a_label_that_cannot_be_right_is_refused(kernel, names, sea, complaint):
    with pytest.raises(stencil.JobFailed, match=complaint):
        reduced(kernel, names, (2, 2), sea)


C = """
#include <stencil.h>
static int by_level(stencil_task *task, int is_labelled) {
  stencil_array u = stencil_read(task, 0, STENCIL_I64, 3);
  int64_t level[17 * 17], axes[] = {u.shape[1], u.shape[2]};
  for (int64_t k = 0; k < u.shape[0]; k++) {
    for (int64_t j = 0; j < axes[0]; j++)
      for (int64_t i = 0; i < axes[1]; i++)
        level[j * axes[1] + i] = STENCIL_AT3(int64_t, u, k, j, i);
    if (is_labelled) stencil_shape_terms(task, axes, 2), stencil_grid_axes(task, (int[]){0, 1}, 2);
    stencil_contribute_i64(task, 0, level, axes[0] * axes[1]);
  }
  return STENCIL_OK;
}
static int histogram(stencil_task *task, int is_labelled) {
  stencil_array h = stencil_read(task, 0, STENCIL_I64, 2);
  int64_t counts[16] = {0};
  int bins[16];
  for (int bin = 0; bin < 16; bin++) bins[bin] = bin;
  for (int64_t j = 0; j < h.shape[0]; j++)
    for (int64_t i = 0; i < h.shape[1]; i++)
      counts[STENCIL_AT2(int64_t, h, j, i)] += STENCIL_AT2(int64_t, h, j, i) > 0;
  if (is_labelled) stencil_subtotal(task);
  stencil_contribute_binned_i64(task, 0, counts, 16, bins, 16);
  return STENCIL_OK;
}
int c_levels(stencil_task *task) { return by_level(task, 0); }
int c_levels_labelled(stencil_task *task) { return by_level(task, 1); }
int c_histogram(stencil_task *task) { return histogram(task, 0); }
int c_histogram_labelled(stencil_task *task) { return histogram(task, 1); }
"""
FORTRAN = """
integer(c_int) function f_levels{suffix}(task) bind(C)
  use stencil
  type(stencil_task) :: task
  integer(c_int64_t), pointer :: u(:, :, :)
  integer :: k
  call stencil_read(task, 1, u)
  do k = 1, size(u, 3) - 2
    if ({label}) call stencil_grid_axes(task, [1, 2])
    call stencil_contribute(task, 1, u(:, :, k))
  end do
  if ({label}) call stencil_grid_axes(task, [1, 2])
  call stencil_contribute(task, 1, u(:, :, k:))
  f_levels{suffix} = STENCIL_OK
end function

integer(c_int) function f_histogram{suffix}(task) bind(C)
  use stencil
  type(stencil_task) :: task
  integer(c_int64_t), pointer :: h(:, :)
  integer :: n
  call stencil_read(task, 1, h)
  if ({label}) call stencil_subtotal(task)
  call stencil_contribute(task, 1, [(count(h == n .and. h > 0, kind=c_int64_t), n = 0, 15)], &
                          bin=[(n, n = 1, 16)])
  f_histogram{suffix} = STENCIL_OK
end function
"""


@pytest.fixture(scope="module")
def kernels(tmp_path_factory):
    c, fortran = (tmp_path_factory.mktemp("terms") / name for name in ("c.c", "f.f90"))
    c.write_text(C)
    both = (("", ".false."), ("_labelled", ".true."))
    fortran.write_text("".join(FORTRAN.format(suffix=it, label=label) for it, label in both))
    return stencil.build(c, fortran)


@pytest.mark.parametrize("language", "cf")
@pytest.mark.parametrize("tiles", TILINGS, ids=str)
def test_native_terms_by_level_and_histograms(kernels, language, tiles):
    counts = np.bincount(DATA["h"][SEA], minlength=BINS).tolist()
    cases = [("histogram", counts, "h", tiles, SEA, Bins(BINS), {"h": DATA["h"] * SEA})]
    for sea in (SEA, OPEN):
        cases += [("levels", at_sea(DATA[it], (1, 2), sea).sum(), it, tiles, sea) for it in "tuv"]
    for name, wanted, *how in cases:
        assert reduced(getattr(kernels, f"{language}_{name}_labelled"), *how) == wanted
        if how[0] == "t":
            assert reduced(getattr(kernels, f"{language}_{name}"), *how) == wanted
        else:
            check_right_or_refused(wanted, getattr(kernels, f"{language}_{name}"), *how)


def test_labels_and_refusals_reach_the_workers(cluster):
    with (
        pytest.raises(stencil.JobFailed, match=REMEDY),
        stencil.Job(cluster=cluster.folder) as job,
    ):
        grid = job.grid((16, 16), (2, 4), dims=("y", "x"))
        u = grid.field("u", DATA["u"], dims=("z", "y", "x"), staggered="x")
        by_level = job.launch(
            lambda u: (stencil.terms(u, (1, 2)), np.arange(LEVELS)[:, None, None]),
            u,
            reduce=Bins(LEVELS),
        ).fetch()
        float(job.launch(lambda u: u[0], u, reduce="sum"))
    np.testing.assert_array_equal(by_level, DATA["u"].sum(axis=(1, 2)))


@pytest.mark.parametrize(
    ("kernel", "names", "wanted"),
    [
        (lambda h: (2 * h).T, "h", 2 * DATA["h"][SEA].sum()),
        (lambda h, task: (h * task.sea).T, "h TASK", DATA["h"][SEA].sum()),
        (lambda t: np.moveaxis(t, 0, -1), "t", DATA["t"][:, SEA].sum()),
        (lambda t: t.T * DZ, "t", (DATA["t"][:, SEA].T * DZ).sum()),
        (lambda u, v: u.swapaxes(1, 2), "u v", at_sea(DATA["u"], (1, 2), SEA).sum()),
        (lambda h: (2 * h).T.copy(), "h", 2 * DATA["h"][SEA].sum()),
        (lambda h: (h * np.ones((8, 8))).T, "h", DATA["h"][SEA].sum()),
        # These are only laid out in another order.
        (lambda h: h.ravel("F").reshape(h.shape[::-1], order="F"), "h", DATA["h"][SEA].sum()),
        (lambda h: h.T.copy().T, "h", DATA["h"][SEA].sum()),
        (lambda h: np.asfortranarray(h), "h", DATA["h"][SEA].sum()),
        (lambda h: h[:, np.arange(h.shape[1])], "h", DATA["h"][SEA].sum()),
        (lambda last: last[..., np.arange(LEVELS)], "last", DATA["last"][SEA].sum()),
    ],
)
def test_axes_that_were_moved_on_a_square_tile_are_followed(kernel, names, wanted):
    assert reduced(kernel, names, (2, 2), SEA) == wanted


def is_a_true_tile(h):
    return any(np.array_equal(h, DATA["h"][j : j + 8, i : i + 8]) for j in (0, 8) for i in (0, 8))


def waits_on_other_tiles(h):
    if not is_a_true_tile(h):
        threading.Event().wait()
    return np.asfortranarray(h)


def spins_on_other_tiles(h):
    while not is_a_true_tile(h):
        pass
    return np.asfortranarray(h)


@pytest.mark.parametrize(
    "kernel",
    [
        lambda h: np.asfortranarray(h * np.ones((8, 8))),
        lambda h: np.asfortranarray(h * len(np.fromfile(sys.executable, np.uint8, 1))),
        lambda h: np.linalg.solve(np.eye(8), h.T).T,
        waits_on_other_tiles,
        spins_on_other_tiles,
    ],
)
def test_terms_in_fortrans_order_count_as_usual_if_the_kernel_cannot_be_tried(kernel):
    assert reduced(kernel, "h", (2, 2), SEA) == DATA["h"][SEA].sum()


def test_one_kernels_moved_axes_say_nothing_of_its_other_calls(job):
    def either(values, moves):
        return values.T if moves else np.asfortranarray(values)

    grid = job.grid(SEA.shape, (2, 2), mask=SEA, dims=("y", "x"))
    for name, moves in (("t", 1), ("t", 0), ("last", 0)):
        field = grid.field(f"{name}{moves}", DATA[name], dims=FIELDS[name][0])
        wanted = DATA[name][(..., SEA) if name == "t" else SEA].sum()
        assert float(job.launch(either, field, moves, reduce="sum")) == wanted


def test_nor_does_a_call_whose_flag_left_them_in_place(job):
    def either(h, moves):
        return h.T.copy() if moves else h.copy()

    h = job.grid(SEA.shape, (2, 2), mask=SEA).field("h", DATA["h"])
    for moves in False, True, False, np.True_:
        assert float(job.launch(either, h, moves, reduce="sum")) == DATA["h"][SEA].sum()


def test_a_new_flag_does_not_forget_that_a_number_has_moved_them():
    def either(h, flag, moves):
        return h.T.copy() if moves else h.copy()

    # Each process has its own memory of that, and here one runs all the tasks.
    with stencil.Job(reference=True) as job:
        h = job.grid(SEA.shape, (2, 2), mask=SEA).field("h", DATA["h"])
        for flag, moves in (True, 1), (False, 0), (False, 1):
            assert float(job.launch(either, h, flag, moves, reduce="sum")) == DATA["h"][SEA].sum()


def test_a_kernel_may_move_its_axes_in_some_steps_or_tiles():
    def by_step(task, h):
        return h.copy() if task.iteration % 2 else h.T.copy()

    def by_tile(task, h):
        return h.copy() if task.partition % 2 else h.T.copy()

    # A process sees this only if its first call is one that moves them.
    with stencil.Job(reference=True) as job:
        h = job.grid(SEA.shape, (2, 2), mask=SEA).field("h", DATA["h"])
        for _ in job.steps(3):
            for kernel in by_step, by_tile:
                assert float(job.launch(kernel, TASK, h, reduce="sum")) == DATA["h"][SEA].sum()


def test_the_trial_of_moved_axes_cannot_act_through_compiled_code(job, tmp_path):
    def marks(h):
        ctypes.CDLL(None).mkdir(bytes(tmp_path / str(is_a_true_tile(h))), 0o700)
        return h.T

    h = job.grid(SEA.shape, (2, 2), mask=SEA).field("h", DATA["h"])
    assert float(job.launch(marks, h, reduce="sum")) == DATA["h"][SEA].sum()
    assert (tmp_path / "True").exists() and not (tmp_path / "False").exists()


def test_the_trial_of_moved_axes_leaves_no_trace(job, tmp_path):
    log = tmp_path / "log"

    def logs(h):
        h += 1
        with suppress(OSError), open(log, "a") as file:
            file.write(".")
        return np.asfortranarray(h)

    def counts(h):
        h += 1
        return h.T, (h.T, np.zeros(h.T.shape, int))

    h = job.grid(SEA.shape, (2, 2), mask=SEA).field("h", DATA["h"])
    assert float(job.launch(logs, stencil.write(h), reduce="sum")) == (DATA["h"] + 1)[SEA].sum()
    total, binned = job.launch(counts, stencil.write(h), reduce=("sum", Bins(1)))
    assert float(total) == binned.fetch()[0] == float(h.sum()) == (DATA["h"] + 2)[SEA].sum()
    assert log.read_text() == "...."


@pytest.mark.parametrize("options", [{}, {"star": True}, {"halo": 0}])
@pytest.mark.parametrize("periodic", [False, True])
def test_a_face_beside_a_removed_tile_counts_once(job, periodic, options):
    grid = job.grid((6, 7), (3, 3), periodic=periodic, **options)
    fields = [grid.field(str(it), 1.0, staggered=it, extra=(2,)) for it in (0, 1, (0, 1))]
    for tile in (4, 8, 3, 2, 7, 0):
        job.edit(remove=[tile])
        for field in fields:
            held = field.fetch(land=0)
            for axis in np.flatnonzero(np.array(field.shape[:2]) > grid.shape) if periodic else ():
                held = np.moveaxis(held, axis, 0)
                held = np.moveaxis(np.r_[[np.maximum(held[0], held[-1])], held[1:-1]], 0, axis)
            assert float(field.sum()) == held.sum(), (tile, field.name)
