"""In one step, a C kernel writes to its input through a pointer that an earlier task kept.

With --control it does not write.
"""

from _compare import silently_wrong
from kit import CONTROL, main, write

SOURCE = """
#include "stencil.h"
static double *kept;
int step(stencil_task *task) {
  kept = stencil_write(task, 0, STENCIL_F64, 2).data;
  *kept += 1;
  return STENCIL_OK;
}
int look(stencil_task *task) {
  stencil_read(task, 0, STENCIL_F64, 2);
  if (kept && task->iteration == STEP) *kept += 1000;
  return STENCIL_OK;
}
""".replace("STEP", "-1" if CONTROL else "40")
MODEL = """
import stencil

kernels = stencil.build("kernels.c")
with stencil.Job(workers=1, balance=False, checkpoint_every=3600) as job:
    u = job.grid((2, 4), tiles=(1, 1)).field("u")
    for _ in job.steps(50):
        job.launch(kernels.step, stencil.write(u))
        job.launch(kernels.look, u)
    print("ANSWER", u.fetch()[0, 0])
"""


def case() -> str | None:
    write("kernels.c", SOURCE)
    if silently_wrong(MODEL, 50.0):
        return "a kernel changed its input, and the job did not fail"
    return None


main(case)
