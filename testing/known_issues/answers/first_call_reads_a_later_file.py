"""A C kernel reads a file on its first call. The file changes, and the worker is lost at once.

With --control the file does not change.
"""

from kit import CONTROL, main, send, up, write

import stencil

SOURCE = """
#include <stdio.h>
#include "stencil.h"
static double rate;
int add(stencil_task *task) {
  if (!rate) {
    FILE *file = fopen("rate.txt", "r");
    if (fscanf(file, "%lf", &rate) != 1 || fclose(file)) return 1;
  }
  *(double *)stencil_write(task, 0, STENCIL_F64, 1).data += rate;
  return STENCIL_OK;
}
"""


def case() -> str | None:
    cluster, add = up("--controllers", 1), stencil.build(write("kernels.c", SOURCE)).add
    write("rate.txt", "1")
    with stencil.Job() as job:
        u = job.grid((1,), tiles=(1,)).field("u")
        job.launch(add, stencil.write(u))
        job.wait()
        write("rate.txt", "1" if CONTROL else "5")
        send(cluster.pids("worker"))
        job.launch(add, stencil.write(u))
        (found,) = u.fetch()
    return None if found == 2 else f"it gave {found}, and a serial program gives 2"


main(case)
