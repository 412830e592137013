"""Native launches that workers fuse band by band give NumPy's answers, or are refused."""

import re

import numpy as np
import pytest

import stencil
from stencil import halo, padded, write

SOURCE = r"""
#include <math.h>
#include <stdio.h>
#include <stencil.h>
#define AT(a, i, j) STENCIL_AT3(double, a, i, j, k)
#define EACH(a)                               \
  for (int64_t i = 0; i < a.shape[0]; i++)    \
    for (int64_t j = 0; j < a.shape[1]; j++)  \
      for (int64_t k = 0; k < a.shape[2]; k++)

int gather(stencil_task *t) {
  stencil_array sum = stencil_write(t, 0, STENCIL_F64, 3), u = stencil_read(t, 1, STENCIL_F64, 3);
  EACH(sum) AT(sum, i, j) += AT(u, i - 2, j + 1) + AT(u, i + 2, j - 2) + 1;
  return STENCIL_OK;
}

int relax(stencil_task *t) {
  stencil_array u = stencil_write(t, 0, STENCIL_F64, 3), to = stencil_read(t, 1, STENCIL_F64, 3);
  EACH(u) AT(u, i, j) = 0.5 * AT(u, i, j) + 0.25 * AT(to, i, j);
  if (t->iteration == 3) printf("relaxed %d rows\n", (int)u.shape[0]), fflush(stdout);
  return STENCIL_OK;
}

int spoil(stencil_task *t) {
  stencil_array u = stencil_write(t, 0, STENCIL_F64, 3);
  EACH(u) if (t->iteration == 3 && u.origin[0] + i == 55 && u.origin[1] + j == 17 && k == 5) {
    char why[40];
    AT(u, i, j) = __builtin_nan("");
    snprintf(why, sizeof why, "it had %d rows", (int)u.shape[0]);
    stencil_fail(t, why);
  }
  return STENCIL_OK;
}

int drift(stencil_task *t) {
  stencil_array v = stencil_write(t, 0, STENCIL_F64, 2), u = stencil_read(t, 1, STENCIL_F64, 2);
  int reach = stencil_integer(t, 2);
  for (int64_t i = 0; i < v.shape[0]; i++)
    for (int64_t k = 0; k < v.shape[1]; k++)
      STENCIL_AT2(double, v, i, k) = STENCIL_AT2(double, u, i - reach, k) + 1;
  return STENCIL_OK;
}

int add_blanks(stencil_task *t) {
  stencil_array sum = stencil_write(t, 0, STENCIL_F64, 3), u = stencil_read(t, 1, STENCIL_F64, 3);
  EACH(sum) AT(sum, i, j) += isnan(AT(u, -1, j)) && isnan(AT(u, i, -2));
  return STENCIL_OK;
}

int spill(stencil_task *t) {
  stencil_array u = stencil_write(t, 0, STENCIL_F64, 3);
  EACH(u) AT(u, i - 1, j) = AT(u, i, j) = 1;
  return STENCIL_OK;
}

int peek(stencil_task *t) {
  stencil_array u = stencil_write(t, 0, STENCIL_F64, 3), v = stencil_read(t, 1, STENCIL_F64, 3);
  EACH(u) AT(u, i, j) = AT(v, i + 1, j);
  return STENCIL_OK;
}
"""
SHAPE, LEVELS = (120, 90), 100
RANDOM = np.random.default_rng(0)
COAST = np.add.outer(np.arange(SHAPE[0]), np.arange(SHAPE[1])) % 37 > 5


@pytest.fixture(scope="module")
def kernels(tmp_path_factory):
    path = tmp_path_factory.mktemp("fusion") / "fused.c"
    path.write_text(SOURCE)
    return stencil.build(path)


@pytest.mark.parametrize("sea", [np.ones(SHAPE, bool), COAST], ids=["open", "land"])
def test_launches_that_overwrite_what_earlier_ones_read_match_numpy(own_cluster, kernels, sea):
    """Each `relax` overwrites a field whose halos were just read, and leaves it nonzero on land."""

    def gather(u):
        hidden = u * sea[..., None]
        return np.roll(hidden, (2, -1), (0, 1)) + np.roll(hidden, (-2, 2), (0, 1)) + 1

    a, b = RANDOM.random((2, *SHAPE, LEVELS)) * sea[..., None]
    with stencil.Job(cluster=own_cluster.folder, workers=2, checkpoint_every=0.1) as job:
        grid = job.grid(SHAPE, "auto", halo=2, periodic=True, mask=sea)
        u, v = grid.field("u", a), grid.field("v", b)
        total = grid.field("total", extra=(LEVELS,))
        for _ in job.steps(20):
            job.launch(kernels.gather, stencil.out(total), halo(u))
            job.launch(kernels.relax, write(u), total)
            job.launch(kernels.gather, write(total), halo(v))
            job.launch(kernels.relax, write(v), total)
            job.launch(kernels.relax, write(u), v)
            gathered = gather(a)
            a = 0.5 * a + 0.25 * gathered
            b = 0.5 * b + 0.25 * (gathered + gather(b))
            a = 0.5 * a + 0.25 * b
        np.testing.assert_array_equal(u.fetch()[sea], a[sea])
        np.testing.assert_array_equal(v.fetch()[sea], b[sea])
        rows = u.grid.index(0)[0].stop
    # Iteration 3 has no trial, and is the first in which workers try fusing.
    logs = "".join(log.read_text() for log in own_cluster.folder.rglob("worker-*.out"))
    heights = [int(line.split()[-2]) for line in logs.splitlines() if "relaxed" in line]
    assert min(heights) < rows // 2


def test_land_that_spans_several_bands_of_one_axis_is_hidden(cluster, kernels):
    sea, wanted = np.arange(12_000) % 500 >= 400, np.zeros(12_000)
    with stencil.Job(cluster=cluster.folder, workers=1) as job:
        grid = job.grid(sea.shape, "auto", periodic=True, mask=sea)
        u, v = (grid.field(name, extra=(200,)) for name in "uv")
        for _ in job.steps(8):
            job.launch(kernels.drift, write(v), halo(u), 1)
            job.launch(kernels.drift, write(u), v, 0)
            wanted = np.roll(wanted * sea, 1) + 2
        np.testing.assert_array_equal(u[:, 0][sea], wanted[sea])


def test_padded_margins_are_blank_after_a_launch_that_filled_them(cluster, kernels):
    with stencil.Job(cluster=cluster.folder, workers=1) as job:
        grid = job.grid(SHAPE, "auto", halo=2)
        u, v, blanks = (grid.field(name, extra=(LEVELS,)) for name in ("u", "v", "blanks"))
        for _ in job.steps(8):
            job.launch(kernels.gather, write(v), halo(u))
            job.launch(kernels.add_blanks, write(blanks), padded(u))
        assert float(blanks.min()) == 8


def test_a_band_that_fails_names_the_cell_of_its_nan(own_cluster, kernels):
    where = r"it had \d+ rows\n`u` is NaN at \[55, 17, 5\]$"
    with (
        pytest.raises(stencil.JobFailed, match=where) as failure,
        stencil.Job(cluster=own_cluster.folder, workers=2) as job,
    ):
        grid = job.grid(SHAPE, "auto", halo=2, mask=COAST)
        u, v = (grid.field(name, 1.0, extra=(2 * LEVELS,)) for name in "uv")
        for _ in job.steps(5):
            job.launch(kernels.relax, write(u), v)
            job.launch(kernels.spoil, write(u))
    rows = int(re.search(r"(\d+) rows", str(failure.value))[1])
    assert rows < grid.index(0)[0].stop // 2, "iteration 3 is the first in which workers try fusing"


@pytest.mark.parametrize(
    ("name", "evidence"), [("spill", "wrote outside its cells"), ("peek", "wrote other values")]
)
def test_a_kernel_that_uses_rows_beyond_its_own_is_refused(kernels, venue, name, evidence):
    with pytest.raises(stencil.JobFailed, match=evidence), stencil.Job(**venue) as job:
        grid = job.grid(SHAPE, "auto")
        u, v = grid.field("u", extra=(2,)), grid.field("v", extra=(2,))
        job.launch(getattr(kernels, name), write(u), v)
