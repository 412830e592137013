"""A breach of the contract in one late task fails the job: no check of these is a sample."""

from collections.abc import Iterator
from pathlib import Path

import pytest
from support import Cluster

import stencil

LATE = 37
INPUTS = f"""
#include <stdio.h>
#include <sys/random.h>
#include <sys/syscall.h>
#include <unistd.h>
#include "stencil.h"
static double *kept;
int step(stencil_task *task) {{
  kept = stencil_write(task, 0, STENCIL_F64, 1).data;
  *kept += 1;
  return STENCIL_OK;
}}
int look(stencil_task *task) {{
  void *u = stencil_read(task, 0, STENCIL_F64, 1).data;
  if (task->iteration != {LATE}) return STENCIL_OK;
  FILE *zeros = fopen("/dev/zero", "r");
  BREACH;
  fclose(zeros), close(-1);
  return STENCIL_OK;
}}
"""
INSTALLED = ["-Wl,--no-as-needed", "-l:libresolv.so.2"]


@pytest.fixture(scope="module")
def one_core(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    with Cluster(tmp_path_factory.mktemp("one") / "cluster", machines=1, cores=1) as cluster:
        yield cluster.folder


@pytest.mark.parametrize(
    ("breach", "flags"),
    [
        ("*kept += 1000", []),
        ("read(fileno(zeros), u, 8)", []),
        ("read(fileno(zeros), u, 8)", INSTALLED),
        ("fread(u, 8, 2048, zeros)", []),
        ("getrandom(u, 8, 0)", []),
        ("syscall(SYS_read, fileno(zeros), u, 8)", []),
    ],
)
def test_a_change_to_an_input(
    one_core: Path, tmp_path: Path, breach: str, flags: list[str]
) -> None:
    (tmp_path / "k.c").write_text(INPUTS.replace("BREACH", breach))
    kernels = stencil.build(tmp_path / "k.c", flags=["-w", *flags])
    refusal = pytest.raises(stencil.JobFailed, match=f"`look`.*iteration {LATE}.*read-only")
    with refusal, stencil.Job(cluster=one_core) as job:
        u = job.grid((2048,), tiles=(1,)).field("u")
        for _ in job.steps(LATE + 3):
            job.launch(kernels.step, stencil.write(u))
            job.launch(kernels.look, u)
