"""How much of a core's time goes outside a native kernel: to scheduling, private copies and audits.

The kernel times itself, so the ratio does not depend on how fast a shared host happens to be.
Run it with each release's Python in turn. It prints a line of JSON for each case.
"""

import json
import os
import tempfile
from pathlib import Path

import stencil
from stencil import write

SOURCE = """#include <stdio.h>
#include <time.h>
#include "stencil.h"
static double work[ITEMS], began, inside;
static long tasks;
static double now(void) {
  struct timespec t;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &t);
  return t.tv_sec * 1e6 + t.tv_nsec * 1e-3;
}
int step(stencil_task *task) {
  double *u = stencil_write(task, 0, STENCIL_F64, 1).data, start = now();
  if (tasks++ == 0) began = start;
  for (int round = 0; round < ROUNDS; round++) {
    for (long i = 0; i < ITEMS; i++) work[i] = u[i] + 1;
    __asm__ volatile("" ::: "memory");
    for (long i = 0; i < ITEMS; i++) u[i] = work[i];
  }
  inside += now() - start;
  if (tasks == TASKS) {
    FILE *report = fopen(REPORT, "w");
    fprintf(report, "%f %f", inside / tasks, (now() - began) / inside);
    fclose(report);
  }
  return STENCIL_OK;
}
"""
# Linking the Fortran run-time library makes each audit reload that too.
FORTRAN = "subroutine speak()\nprint *, 1\nend subroutine\n"
TILES = 16
# The items in a tile, the rounds in a task, and the steps.
CASES = {"in cache": (4096, 200, 2000), "memory-bound": (1 << 20, 1, 400)}

os.environ["STENCIL_SHAPE"] = "1,1,1,1"
for case, (items, rounds, steps) in CASES.items():
    with tempfile.TemporaryDirectory() as name, stencil.Job() as job:
        sources = [Path(name, "k.c"), Path(name, "speak.f90")]
        sizes = {"ITEMS": items, "ROUNDS": rounds, "TASKS": steps * TILES, "REPORT": f'"{name}/r"'}
        sources[0].write_text("".join(f"#define {k} {v}\n" for k, v in sizes.items()) + SOURCE)
        sources[1].write_text(FORTRAN)
        kernel, u = stencil.build(*sources).step, job.grid((items * TILES,), (TILES,)).field("u")
        for _ in job.steps(steps):
            job.launch(kernel, write(u))
        assert float(u.min()) == float(u.max()) == steps * rounds
        task_us, ratio = map(float, Path(name, "r").read_text().split())
    print(json.dumps({"case": case, "task_us": round(task_us), "core_over_kernel": ratio}))
