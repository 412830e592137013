"""A C kernel counts its calls in a static, and uses the count in one step.

It links to an installed library, and so has no twin. With --control it never uses the count.
"""

from _compare import silently_wrong
from kit import CONTROL, main, write

SOURCE = """
#include "stencil.h"
static long calls;
int step(stencil_task *task) {
  double *u = stencil_write(task, 0, STENCIL_F64, 2).data;
  calls++;
  if (task->iteration == STEP) *u += calls;
  return STENCIL_OK;
}
""".replace("STEP", "-1" if CONTROL else "50")
MODEL = """
import stencil

kernels = stencil.build("kernels.c", flags=["-Wl,--no-as-needed", "-l:libresolv.so.2"])
with stencil.Job(workers=3, balance=False) as job:
    u = job.grid((2, 6), tiles=(1, 3)).field("u")
    for _ in job.steps(60):
        job.launch(kernels.step, stencil.write(u))
    print("ANSWER", u.fetch().sum())
"""


def case() -> str | None:
    write("kernels.c", SOURCE)
    return silently_wrong(MODEL, 0.0 if CONTROL else 151.0 + 152 + 153)


main(case)
