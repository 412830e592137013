"""A C kernel calls `read` on its input, ignores the result, and then meets another error.

With --control it meets no other error.
"""

from kit import CONTROL, main, need, up, write

SOURCE = """
#include <unistd.h>
#include "stencil.h"
int look(stencil_task *task) {
  int ends[2];
  if (pipe(ends) || write(ends[1], "12345678", 8) != 8) return 1;
  (void)!read(ends[0], (void *)stencil_read(task, 0, STENCIL_F64, 2).data, 8);
  close(ends[0]), close(ends[1]);
  LATER;
  return STENCIL_OK;
}
""".replace("LATER", "" if CONTROL else "close(-1)")
MODEL = """
import stencil

kernels = stencil.build("kernels.c")
with stencil.Job() as job:
    u = job.grid((2, 4), tiles=(1, 1)).field("u", 1.0)
    job.launch(kernels.look, u)
    u.fetch()
"""


def case() -> str | None:
    write("kernels.c", SOURCE)
    cluster = up("--controllers", 1)
    need(cluster.run("run", write("model.py", MODEL), "--reference").code, "the reference passed")
    if cluster.run("run", "model.py").code == 0:
        return "the reference run refuses the kernel, and the job did not fail"
    return None


main(case)
