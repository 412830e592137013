"""On any tiles, a reduction gives NumPy's answer or is refused. Labelled terms are never refused.

The fields have as many levels as some of these tiles have rows, columns or cells.
"""

import ctypes
import os
import re
import subprocess

import numpy as np
import pytest
from support import run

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
    sea, classes = RANDOM.random((2, 120, 120)) < 0.7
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
        if (how[0], language) == ("t", "f"):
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


def for_fortran(array):
    return array.T.copy()


@pytest.mark.parametrize(
    ("kernel", "names", "axes"),
    [
        (lambda h: (2 * h).T, "h", (1, 0)),
        (lambda h: for_fortran(2 * h), "h", (1, 0)),
        (lambda t: np.moveaxis(t, 0, -1), "t", (0, 1)),
        (lambda t: t.T * DZ, "t", (1, 0)),
        (lambda u, v: u.swapaxes(1, 2), "u v", (2, 1)),
        (lambda h: h.ravel("F").reshape(h.shape[::-1]), "h", (1, 0)),
        # These are sound, but only on tiles of one shape.
        (lambda h: h.reshape(-1, 64).reshape(h.shape), "h", (0, 1)),
        (lambda h: h @ np.eye(len(h), dtype=int), "h", (0, 1)),
    ],
)
def test_terms_that_do_not_follow_a_square_tile_need_a_label(kernel, names, axes):
    with pytest.raises(stencil.JobFailed, match=r"one row of cells less.*stencil\.terms"):
        reduced(kernel, names, (2, 2), SEA)
    wanted = at_sea(kernel(*map(DATA.get, names.split())), axes, SEA).sum()
    assert reduced(lambda *it: terms(kernel(*it), axes), names, (2, 2), SEA) == wanted


@pytest.mark.parametrize(
    "kernel",
    [lambda h: h.T.copy().T, np.asfortranarray, lambda h: h[:, np.arange(h.shape[1])]],
)
def test_but_not_those_that_are_only_laid_out_in_another_order(kernel):
    assert reduced(kernel, "h", (2, 2), SEA) == DATA["h"][SEA].sum()


def test_every_task_is_tried(venue):
    def late(task, h):
        return for_fortran(h) if (task.iteration, task.partition) == (2, 3) else h.copy()

    refusal = r"partition 3 at iteration 2.*stencil\.terms"
    with pytest.raises(stencil.JobFailed, match=refusal), stencil.Job(**venue) as job:
        h = job.grid(SEA.shape, (2, 2), mask=SEA).field("h", DATA["h"])
        for _ in job.steps(3):
            assert float(job.launch(late, TASK, h, reduce="sum")) == DATA["h"][SEA].sum()


TRIED = """
#include <stdio.h>
#include <stencil.h>
static int contribute(stencil_task *task, int is_transposed, int has_shape, int is_labelled) {
  stencil_array h = stencil_write(task, 0, STENCIL_I64, 2);
  int64_t terms[16 * 16], shape[] = {h.shape[is_transposed], h.shape[!is_transposed]};
  for (int64_t j = 0; j < h.shape[0]; j++)
    for (int64_t i = 0; i < h.shape[1]; i++)
      terms[is_transposed ? i * shape[1] + j : j * shape[1] + i] = ++STENCIL_AT2(int64_t, h, j, i);
  if (has_shape) stencil_shape_terms(task, shape, 2);
  if (is_labelled) stencil_grid_axes(task, (int[]){is_transposed, !is_transposed}, 2);
  stencil_contribute_i64(task, 0, terms, shape[0] * shape[1]);
  return STENCIL_OK;
}
int sound(stencil_task *task) { return puts("ran"), contribute(task, 0, 1, 0); }
int saves(stencil_task *task) {
  stencil_array h = stencil_write(task, 0, STENCIL_I64, 2);
  if (stencil_integer(task, 1) || h.shape[0] != h.shape[1]) {
    FILE *file = fopen("saved", "w");
    fprintf(file, "%d", (int)(h.shape[0] * h.shape[1]));
    fclose(file);
  }
  return contribute(task, 0, 1, stencil_integer(task, 2));
}
int flat(stencil_task *task) { return contribute(task, 1, 0, 0); }
int transposed(stencil_task *task) { return contribute(task, 1, 1, 0); }
int labelled(stencil_task *task) { return contribute(task, 1, 1, 1); }

int coldest(stencil_task *task) {
  stencil_array h = stencil_read(task, 0, STENCIL_I64, 2);
  for (int64_t j = 0; j < h.shape[0]; j++)
    for (int64_t i = 0; i < h.shape[1]; i++) {
      if (stencil_integer(task, 1)) {
        if (!STENCIL_AT2(int64_t, h, j, i)) continue;
        stencil_subtotal(task);
      }
      stencil_contribute(task, 0, STENCIL_AT2(int64_t, h, j, i));
    }
  return STENCIL_OK;
}
"""
LEAVES_NO_TRACE = """
import logging, numpy as np, stencil
sea, work = np.random.default_rng(0).random((16, 16)) < 0.7, stencil.scratch(np.zeros(64))

def sound(h):
    h += 1
    print("ran")
    logging.warning("logged")
    return np.add(h, 0, out=work[: h.size].reshape(h.shape))

with stencil.Job() as job:
    h = job.grid(sea.shape, (2, 2), mask=sea).field("h", dtype=np.int64)
    for count, kernel in enumerate([sound, stencil.build("tried.c").sound], 1):
        assert job.launch(kernel, stencil.write(h), reduce="sum") == h.sum() == count * sea.sum()
"""


def test_a_trial_leaves_no_trace(tmp_path):
    (tmp_path / "tried.c").write_text(TRIED)
    (tmp_path / "model.py").write_text(LEAVES_NO_TRACE)
    shown = "".join(run("run", "model.py", "--reference", cwd=tmp_path))
    assert (shown.count("ran\n"), shown.count("logged")) == (8, 4)


@pytest.fixture(scope="module")
def tried(tmp_path_factory):
    (source := tmp_path_factory.mktemp("tried") / "tried.c").write_text(TRIED)
    return stencil.build(source)


def on_coast(venue, tiles, kernel, use, *numbers, reduce="sum"):
    with stencil.Job(**venue) as job:
        h = job.grid(SEA.shape, tiles, mask=SEA).field("h", DATA["h"] * SEA)
        return float(job.launch(kernel, use(h), *numbers, reduce=reduce))


def test_native_terms_that_are_transposed_or_flat_need_a_label(venue, tried):
    for kernel, tiles, why in (tried.transposed, (2, 2), "row"), (tried.flat, (2, 4), "flattened"):
        with pytest.raises(stencil.JobFailed, match=f"{why}.*stencil_grid_axes"):
            on_coast(venue, tiles, kernel, stencil.write)
        assert on_coast(venue, tiles, tried.labelled, stencil.write) == (DATA["h"] + 1)[SEA].sum()


def saves(h, is_always, is_labelled):
    h += 1
    if is_always or h.shape[0] != h.shape[1]:
        subprocess.run(f"echo {h.size} > saved", shell=True, check=False, capture_output=True)
    return terms(h, (0, 1)) if is_labelled else h.copy()


@pytest.mark.parametrize("is_native", [False, True])
@pytest.mark.parametrize("is_always", [0, 1])
def test_a_trial_writes_no_file(venue, tried, is_native, is_always, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    how = venue, (1, 1), tried.saves if is_native else saves, stencil.write, is_always
    with pytest.raises(stencil.JobFailed, match=f"writes a file.*({REMEDY})"):
        on_coast(*how, 0)
    assert {int(it.read_text()) for it in tmp_path.glob("saved")} <= {SEA.size}
    assert on_coast(*how, 1) == (DATA["h"] + 1)[SEA].sum()
    assert [int(it.read_text()) for it in tmp_path.glob("saved")] == [SEA.size] * is_always


def test_nor_does_it_add_to_an_open_log(tmp_path):
    opened = stencil.scratch([])

    def logs(h):
        opened[:] = opened or [(tmp_path / "log").open("a")]
        print(h.size, file=opened[0])
        return h + 1

    with pytest.raises(stencil.JobFailed, match=r"writes a file.*stencil\.terms"):
        reduced(logs, "h", (1, 1), SEA)
    reduced(lambda h: terms(logs(h), (0, 1)), "h", (1, 1), SEA)
    assert (tmp_path / "log").read_text().split() == [str(SEA.size)] * 2


def test_flattened_terms_must_keep_their_axes_only_on_a_coast():
    with pytest.raises(stencil.JobFailed, match=r"flattened.*Return them with their axes"):
        reduced(lambda h: (h + 1).ravel("F"), "h", (2, 4), SEA)
    assert reduced(lambda h: h + 1, "h", (2, 4), SEA) == (DATA["h"] + 1)[SEA].sum()
    assert reduced(lambda h: (h + 1).ravel("F"), "h", (2, 4), OPEN) == (DATA["h"] + 1).sum()


def test_a_kernel_that_takes_its_own_extreme_must_show_that_it_skips_land(tried):
    def coldest(kernel, *more):
        return on_coast({"reference": True}, (2, 2), kernel, stencil.halo, *more, reduce="min")

    with pytest.raises(stencil.JobFailed, match=r"may include land.*stencil_subtotal"):
        coldest(tried.coldest, 0)
    with pytest.raises(stencil.JobFailed, match=r"may include land.*task\.sea.*stencil\.subtotal"):
        coldest(lambda h, _: h[1:-1, 1:-1].min(), TASK)
    assert coldest(tried.coldest, 1) == 1 == DATA["h"][SEA].min()
    assert coldest(lambda h, task: h[1:-1, 1:-1][task.sea].min(), TASK) == 1
    assert coldest(lambda h, _: subtotal(h[h > 0].min()), TASK) == 1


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


def test_a_trial_mutes_compiled_code(capfd):
    def kernel(h):
        libc = ctypes.CDLL(None)
        libc.printf(b"printed %d rows\n", len(h))
        os.write(2, b"warned %d rows\n" % len(h))
        return 2 * h

    assert reduced(kernel, "h", (2, 2), SEA) == 2 * DATA["h"][SEA].sum()
    lines = re.findall(r"\w+ \d+ rows", "".join(capfd.readouterr()))
    assert sorted(lines) == 4 * ["printed 8 rows"] + 4 * ["warned 8 rows"]
