"""A native kernel's stray write to an input fails the job, whether that is hashed or sealed.

Each test has its own cluster, since some crash their workers.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import pytest
from support import Cluster

import stencil
from stencil import halo, write

LATE = 37
# A worker of one core never seals a tile of the first size, and seals the second for every read.
HASHED, SEALED = 2048, 1 << 18
REFUSAL = f"`look`.*iteration {LATE}.*read-only"
SOURCE = f"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
#include "stencil.h"
#define NOINLINE __attribute__((noipa))
typedef volatile double *pointer;
DECLARATIONS
int step(stencil_task *task) {{
  pointer u = stencil_write(task, 0, STENCIL_F64, 1).data;
  int64_t *words = stencil_write(task, 1, STENCIL_I64, 1).data;
  u[0] += 1;
  LEAVE;
  return STENCIL_OK;
}}
int idle(stencil_task *task) {{ return STENCIL_OK; }}
int look(stencil_task *task) {{
  pointer u = stencil_read(task, 0, STENCIL_F64, 1).data;
  pointer out = stencil_write(task, 1, STENCIL_F64, 1).data;
  int64_t *words = stencil_read(task, 2, STENCIL_I64, 1).data;
  if (task->iteration == {LATE} && task->partition == LAST) {{ BREACH; }}
  return STENCIL_OK;
}}
"""
KEPT = "static pointer kept, first;"
KEEP = "kept = u; if (task->partition == 0) first = u"
# A library of over 16 MiB has no twin, which would also notice its state.
NO_TWIN = "char ballast[17 << 20];"
POKE = "static void *poke(void *at) { *(pointer)at += 1000; return 0; }"
LOAD = 'static void *load(void *at) { return (void *)read(open("/dev/zero", 0), at, 8); }'
# It leaves a pointer in some memory. Given none, it writes through whichever it finds there.
ON_THE_STACK = """
NOINLINE static void use(pointer given, int depth) {
  pointer volatile slots[depth];
  for (int i = 0; i < 256 && given; i++) slots[i] = given;
  if (!given) *slots[128] += 1000;
}"""


@dataclass
class Worker:
    folder: Path
    items: int


@pytest.fixture(params=[HASHED, SEALED], ids=["hashed", "sealed"])
def worker(tmp_path: Path, request: pytest.FixtureRequest) -> Iterator[Worker]:
    with Cluster(tmp_path / "cluster", machines=1, cores=1) as cluster:
        yield Worker(cluster.folder, request.param)


only_sealed = pytest.mark.parametrize("worker", [SEALED], ids=["sealed"], indirect=True)


def run(
    worker: Worker,
    breach: str,
    declarations: str = "",
    leave: str = "",
    *,
    tiles: int = 1,
    between: int = 0,
    reads: str = "u",
) -> tuple[float, float]:
    """Launches `step` on `u`, and then `look`. So many fields lie `between` `u` and its output."""
    text = SOURCE.replace("DECLARATIONS", declarations).replace("LEAVE", leave)
    source = worker.folder.with_name("k.c")
    source.write_text(text.replace("BREACH", breach).replace("LAST", str(tiles - 1)))
    kernels = stencil.build(source, flags=["-w"])
    with stencil.Job(cluster=worker.folder) as job:
        grid = job.grid((worker.items * tiles,), tiles=(tiles,))
        others = [*map(str, range(between))]
        fields = {name: grid.field(name) for name in ["u", *others, "out", "other"]}
        words = grid.field("words", dtype="int64")
        for _ in job.steps(LATE + 3):
            job.launch(kernels.step, write(fields["u"]), write(words))
            for name in others:
                job.launch(kernels.idle, write(fields[name]))
            job.launch(kernels.look, fields[reads], write(fields["out"]), words)
        return fields["u"].fetch()[0], fields["out"].fetch()[0]


@pytest.mark.parametrize("library", [("", ""), (KEPT + NO_TWIN, KEEP)], ids=["no state", "state"])
def test_a_copy_out_passes(worker: Worker, library: tuple[str, str]) -> None:
    assert run(worker, "*u = *u", *library) == (LATE + 3, 0)


@pytest.mark.parametrize("breach", ["*u += 1000", "out[u - out] += 1000"])
def test_a_library_with_no_state(worker: Worker, breach: str) -> None:
    with pytest.raises(stencil.JobFailed, match=REFUSAL):
        run(worker, breach)


@pytest.mark.parametrize(
    "breach",
    ["mprotect(PAGE, 1, PROT_READ | PROT_WRITE); *u += 1000", "madvise(PAGE, 1, MADV_REMOVE)"],
    ids=["opens", "discards"],
)
def test_a_library_that_manages_pages(worker: Worker, breach: str) -> None:
    with pytest.raises(stencil.JobFailed, match=REFUSAL):
        run(worker, breach, "#define PAGE ((void *)((long)u & -getpagesize()))")


@pytest.mark.parametrize(
    ("breach", "more", "between"),
    [
        ("*u += 1000", "", 0),
        ("*kept += 1000", "", 0),
        ("memset(kept, 1, 4096)", "", 0),
        ('read(open("/dev/zero", O_RDONLY), kept, 8)', "", 0),
        ("pthread_t it; pthread_create(&it, 0, poke, kept); pthread_join(it, 0)", POKE, 0),
        ("*kept += 1000", "", 30),
        ("pthread_t it; pthread_create(&it, 0, load, kept); pthread_join(it, 0)", LOAD, 0),
        ('getcwd((char *)kept, 4096); open("/none", 0)', "", 0),
    ],
    ids=["given", "kept", "memset", "read", "thread", "many fields", "thread reads", "getcwd"],
)
def test_a_library_with_state(worker: Worker, breach: str, more: str, between: int) -> None:
    with pytest.raises(stencil.JobFailed, match=REFUSAL):
        run(worker, breach, KEPT + NO_TWIN + more, KEEP, between=between)


@pytest.mark.parametrize(
    ("breach", "tiles", "reads"),
    [
        ("*kept += 1; *out = *u; *kept -= 1", 1, "u"),
        ("*kept += 1000", 1, "other"),
        ("*first += 1000", 2, "u"),
    ],
    ids=["undone", "another field", "another tile"],
)
def test_a_write_that_no_hash_shows(worker: Worker, breach: str, tiles: int, reads: str) -> None:
    with pytest.raises(stencil.JobFailed, match="`look`"):
        run(worker, breach, KEPT, KEEP, tiles=tiles, reads=reads)


@only_sealed
@pytest.mark.parametrize(
    "breach", ["*kept += 1; *out = *u; *kept -= 1", "kept[-1] = 1"], ids=["undone", "beside it"]
)
def test_a_seal_needs_no_twin(worker: Worker, breach: str) -> None:
    with pytest.raises(stencil.JobFailed, match=REFUSAL):
        run(worker, breach, KEPT + NO_TWIN, KEEP)


def test_a_pointer_that_is_first_kept_late(worker: Worker) -> None:
    with pytest.raises(stencil.JobFailed, match="`look`"):
        run(worker, "if (kept) *kept += 1000", KEPT, f"if (task->iteration == {LATE}) kept = u")


def test_an_index_that_reaches_the_next_block(worker: Worker) -> None:
    """With thirty fields between them, the input and the output lie in one region."""
    breach = (
        f"for (long i = -4 * {worker.items}; i < -64; i++) if (out[i] == {LATE + 1}) out[i] = 0"
    )
    with pytest.raises(stencil.JobFailed, match=REFUSAL):
        run(worker, breach, between=30)


def test_and_one_that_would_if_fields_lay_together(worker: Worker) -> None:
    breach = (
        f"for (long i = -4 * {worker.items}; i < -64; i++) if (out[i] == {LATE + 1}) out[i] = 0"
    )
    assert run(worker, breach) == (LATE + 3, 0)


@pytest.mark.parametrize("depth", [1024, 50_000, 2_000_000])
def test_a_pointer_that_was_left_on_the_stack(worker: Worker, depth: int) -> None:
    leave = f"if (task->iteration == {LATE}) use(u, {depth})"
    with pytest.raises(stencil.JobFailed, match="`look`"):
        run(worker, f"use(0, {depth})", ON_THE_STACK, leave)


@pytest.mark.parametrize(
    "allocate", ["malloc(800)", "realloc(malloc(8), 800)", "aligned_alloc(16, 800)"]
)
def test_a_pointer_that_was_left_on_the_heap(worker: Worker, allocate: str) -> None:
    use = f"""NOINLINE static void use(pointer given) {{
      pointer volatile *slots = {allocate};
      if (given) slots[50] = given; else *slots[50] += 1000;
      free((void *)slots);
    }}"""
    with pytest.raises(stencil.JobFailed, match="`look`"):
        run(worker, "use(0)", use, "use(u)")


def test_a_pointer_that_was_left_in_a_field(worker: Worker) -> None:
    leave = f"if (task->iteration == {LATE}) words[9] = (int64_t)(u + 5)"
    with pytest.raises(stencil.JobFailed, match=REFUSAL):
        run(worker, "*(pointer)words[9] += 1000", leave=leave)


CONSTANT = """
#include "stencil.h"
static volatile double *kept[2];
char ballast[17 << 20];
int fill(stencil_task *task) {
  kept[task->partition] = stencil_write(task, 0, STENCIL_F64, 1).data;
  *kept[task->partition] = stencil_real(task, 1);
  return STENCIL_OK;
}
int add(stencil_task *task) {
  double *total = stencil_write(task, 0, STENCIL_F64, 1).data;
  *total += *(double *)stencil_read(task, 1, STENCIL_F64, 1).data;
  return STENCIL_OK;
}
int copy_out(stencil_task *task) {
  volatile double *mask = stencil_read(task, 1, STENCIL_F64, 1).data;
  *mask = *mask;
  return add(task);
}
int poke(stencil_task *task) {
  if (task->partition == 1) *kept[stencil_integer(task, 2)] += 1000;
  return STENCIL_OK;
}
"""


def constant_kernels(worker: Worker) -> stencil.Library:
    source = worker.folder.with_name("k.c")
    source.write_text(CONSTANT)
    return stencil.build(source, flags=["-w"])


@pytest.mark.parametrize("worker", [5000, SEALED], ids=["small", "large"], indirect=True)
@pytest.mark.parametrize(("tile", "reads"), [(0, "mask"), (1, "other")], ids=["tile", "field"])
def test_a_constant_is_safe_from_tasks_that_lack_it(worker: Worker, tile: int, reads: str) -> None:
    kernels = constant_kernels(worker)
    refusal = pytest.raises(stencil.JobFailed, match=r"`poke`.*not among its outputs")
    with refusal, stencil.Job(cluster=worker.folder) as job:
        grid = job.grid((2 * worker.items,), tiles=(2,))
        fields = {name: grid.field(name) for name in ["mask", "other", "total"]}
        job.launch(kernels.fill, write(fields["mask"]), 1.0)
        for _ in job.steps(LATE):
            job.launch(kernels.add, write(fields["total"]), fields["mask"])
        job.wait()
        job.launch(kernels.poke, write(fields["total"]), fields[reads], tile)


@only_sealed
def test_a_sealed_field_can_be_changed_in_every_proper_way(worker: Worker) -> None:
    kernels = constant_kernels(worker)
    with stencil.Job(cluster=worker.folder) as job:
        grid = job.grid((2 * worker.items,), tiles=(2,))
        mask, total = grid.field("mask"), grid.field("total")
        changes = [
            lambda: job.launch(kernels.fill, write(mask), 1.0),
            lambda: job.launch(lambda it: it.fill(10), write(mask)),
            lambda: job.launch(kernels.add, write(total), halo(mask)),
            lambda: job.launch(kernels.copy_out, write(total), mask),
        ]
        for _ in job.steps(20):
            for change in changes:
                change()
                job.launch(kernels.add, write(total), mask)
        assert total.fetch()[0] == 20 * (1 + 5 * 10)
