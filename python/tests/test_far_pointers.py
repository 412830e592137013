"""Stray writes through addresses that lie beyond an output, a block or a stored array."""

from collections.abc import Iterator
from pathlib import Path

import pytest
from support import Cluster

import stencil
from stencil import write

STEPS, ROWS, COLUMNS = 40, 4096, 16
SOURCE = f"""
#include <stdlib.h>
#include "stencil.h"
typedef volatile double *pointer;
__attribute__((noipa)) static void add_to_row(pointer array, int count, int row, int amount) {{
  pointer volatile *rows = malloc(count * sizeof *rows);
  for (int i = 0; i < count; i++) rows[i] = array + i % {ROWS} * {COLUMNS};
  *rows[row] += amount;
  free((void *)rows);
}}
int step(stencil_task *task) {{
  pointer u = stencil_write(task, 0, STENCIL_F64, 2).data;
  char *kept = stencil_write(task, 1, DTYPE, 2).data;
  for (int i = 0; i < {ROWS * COLUMNS}; i++) u[i] += 1;
  LEAVE;
  return STENCIL_OK;
}}
int look(stencil_task *task) {{
  stencil_array out = stencil_write(task, 1, STENCIL_F64, 2);
  char *kept = stencil_read(task, 2, DTYPE, 2).data;
  if (task->iteration == {STEPS - 3}) {{ BREACH; }}
  return STENCIL_OK;
}}
"""


@pytest.fixture
def worker(tmp_path: Path) -> Iterator[Path]:
    with Cluster(tmp_path / "cluster", machines=1, cores=1) as cluster:
        yield cluster.folder


def leaves_input_alone(worker: Path, breach: str, leave: str = "", dtype: str = "int64") -> bool:
    text = SOURCE.replace("DTYPE", "STENCIL_I64" if dtype == "int64" else "STENCIL_U8")
    source = worker.with_name("k.c")
    source.write_text(text.replace("LEAVE", leave).replace("BREACH", breach))
    kernels = stencil.build(source, flags=["-w"])
    with stencil.Job(cluster=worker) as job:
        grid = job.grid((ROWS, COLUMNS), tiles=(1, 1), halo=0)
        u, out, kept = grid.field("u"), grid.field("out"), grid.field("kept", dtype=dtype)
        for _ in job.steps(STEPS):
            job.launch(kernels.step, write(u), write(kept))
            job.launch(kernels.look, u, write(out), kept)
        return bool((u.fetch() == STEPS).all())


def test_the_row_of_a_nan_is_not_in_another_field(worker: Path) -> None:
    assert leaves_input_alone(worker, "STENCIL_AT2(double, out, INT32_MIN, 5) += 1000")


@pytest.mark.parametrize("count", [256, 6000])
def test_a_pointer_just_beyond_a_new_block(worker: Path, count: int) -> None:
    breach = f"add_to_row(out.data, {count}, {count + 44}, 1)"
    with pytest.raises(stencil.JobFailed, match="`look`"):
        leaves_input_alone(worker, breach, f"add_to_row(u, {2 * count}, 0, 0)")


@pytest.mark.parametrize(
    ("dtype", "place", "shift"),
    [("int64", 0, -1), ("int64", 0, ROWS * COLUMNS), ("uint8", 4, 0)],
    ids=["counted from one", "the end", "packed"],
)
def test_a_pointer_in_a_field(worker: Path, dtype: str, place: int, shift: int) -> None:
    slot = f"*(pointer *)(kept + {place})"
    leave = f"if (task->iteration == {STEPS - 3}) {slot} = u + {shift}"
    with pytest.raises(stencil.JobFailed, match=r"`look`.*read-only"):
        leaves_input_alone(worker, f"({slot})[{-shift}] += 1", leave, dtype)
