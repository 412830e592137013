"""The C library prints for an audited kernel. With --control the kernel prints by itself."""

import sys

from kit import CONTROL, Process, main, need, write

SOURCE = """
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include "stencil.h"
void *table;
void stencil_init(void) { table = malloc(8); }
int speak(stencil_task *task) {
  PRINT;
  return STENCIL_OK;
}
""".replace("PRINT", 'fputs("spoken", stderr)' if CONTROL else 'psignal(SIGINT, "spoken")')
MODEL = """
import stencil

with stencil.Job(reference=True) as job:
    job.launch(stencil.build("kernels.c").speak, job.grid((1,), (1,)).field("u"))
"""


def case() -> str | None:
    write("kernels.c", SOURCE)
    found = Process(sys.executable, write("model.py", MODEL)).finish()
    need(found.code == 0, found.errors)
    count = found.errors.count("spoken")
    return None if count == 1 else f"one task printed {count} times"


main(case)
