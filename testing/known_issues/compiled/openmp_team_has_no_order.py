"""A sum in OpenMP must be that of one thread, also in a library that numbers its threads."""

import _kit as kit

KERNEL = """
#include <omp.h>
#include "stencil.h"
int sum(stencil_task *task) {
  double total = 0, scratch[4] = {0};
  #pragma omp parallel for num_threads(4) reduction(+:total)
  for (int i = 0; i < 64; i++) total += scratch[omp_get_thread_num()] + (i ? 1 : 0x1p53);
  stencil_contribute(task, 0, total - 0x1p53);
  return STENCIL_OK;
}
"""
SCRIPT = """
import stencil
with stencil.Job(reference=True) as job:
    job.graph(1)
    print(float(job.launch(stencil.build("sum.c", flags=["-fopenmp"]).sum, reduce="max")))
"""

with kit.folder():
    kit.write("sum.c", KERNEL)
    kit.write("model.py", SCRIPT)
    if (got := kit.python("model.py")).returncode:
        kit.cannot(got.stderr)
kit.verdict((kit.last(got) != "0.0") * ["several threads shared the sum"], "one thread made it")
