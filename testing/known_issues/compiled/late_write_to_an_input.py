"""A C kernel writes to a field that it was given to read, but only in a later step. With --control it does so in the first."""

import sys

import _kit as kit

KERNEL = """
#include "stencil.h"
int look(stencil_task *task) {
  stencil_array u = stencil_read(task, 0, STENCIL_F64, 1);
  if (task->iteration == stencil_integer(task, 1)) STENCIL_AT1(double, u, 0) += 1;
  return STENCIL_OK;
}
"""
SCRIPT = """
import sys, stencil
kernels = stencil.build("look.c")
with stencil.Job() as job:
    u = job.grid((64,), (8,)).field("u")
    for step in job.steps(50):
        job.launch(kernels.look, u, int(sys.argv[1]))
    print(u.fetch().sum())
"""

with kit.folder():
    kit.write("look.c", KERNEL)
    kit.write("model.py", SCRIPT)
    step = 0 if "--control" in sys.argv else 37
    got = kit.stencil("run", "model.py", "--machines", 1, "--cores", 1, "--", step)
    if got.returncode != 0 and "which is read-only" not in got.stderr:
        kit.cannot(got.stderr)
kit.verdict((got.returncode == 0) * [f"the write went unnoticed, and the field's sum is {kit.last(got)}"], "the job was refused")
