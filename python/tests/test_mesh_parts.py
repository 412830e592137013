"""A kernel that depends on a mesh's automatic parts is refused, or has one answer everywhere."""

from pathlib import Path
from typing import Any

import numpy as np
import pytest
from support import Cluster

import stencil
from stencil import halo, write

CELLS = [[n, n + 1, n + 2] for n in range(998)]
WITHOUT_HALO = """#include "stencil.h"
int look(stencil_task *task) {
  stencil_array out = stencil_write(task, 0, STENCIL_F64, 1);
  stencil_array t = stencil_read(task, 1, STENCIL_F64, 1);
  stencil_array near = stencil_read(task, 2, STENCIL_I32, 2);
  for (int row = 0; row < out.shape[0]; row++)
    for (int k = 0; k < near.shape[1]; k++)
      if (STENCIL_AT2(int, near, row, k) >= 0)
        STENCIL_AT1(double, out, row) += STENCIL_AT1(double, t, STENCIL_AT2(int, near, row, k));
  return STENCIL_OK;
}"""


def centre(t: np.ndarray) -> None:
    t -= t.mean()


def test_a_part_s_mean_is_refused(venue: dict[str, Any]) -> None:
    refusal = pytest.raises(stencil.JobFailed, match=r"`centre`.*must work on any part")
    with refusal, stencil.Job(**venue) as job:
        t = job.mesh(CELLS, parts="auto").field("t", np.arange(1000.0), on="nodes")
        job.launch(centre, write(t))


def test_but_not_on_fixed_parts(job: stencil.Job) -> None:
    t = job.mesh(CELLS, parts=1).field("t", np.arange(1000.0), on="nodes")
    job.launch(centre, write(t))
    assert t.fetch().max() == 499.5


def test_neighbours_need_a_halo(venue: dict[str, Any], tmp_path: Path) -> None:
    (tmp_path / "k.c").write_text(WITHOUT_HALO)
    look = stencil.build(tmp_path / "k.c").look
    refusal = pytest.raises(stencil.JobFailed, match=r"iteration 1.*must work on any part")
    with refusal, stencil.Job(**venue) as job:
        mesh = job.mesh(CELLS, parts="auto", halo=1)
        out, t = mesh.field("out", on="nodes"), mesh.field("t", 1.0, on="nodes")
        near = mesh.table("nodes", "nodes")
        for step in job.steps(2):
            job.launch(look, write(out), t if step else halo(t), near)


def sweep(t: np.ndarray) -> None:
    t[:] = t.cumsum()


def test_any_other_kernel_gives_the_reference_s_bits(cluster: Cluster) -> None:
    def swept(**options: Any) -> list[float]:
        with stencil.Job(**options) as job:
            t = job.mesh(CELLS).field("t", 1.0, on="nodes")
            job.launch(sweep, write(t))
            return t.fetch().tolist()

    expected = swept(reference=True)
    for workers in 1, 3:
        assert swept(cluster=cluster.folder, workers=workers) == expected
