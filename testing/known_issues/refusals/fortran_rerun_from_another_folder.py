"""A Fortran job that could open a file, but never does, is run again from another folder.

With --control it is run again from its own.
"""

import os
from pathlib import Path

from kit import CONTROL, main, need, up, write

SOURCE = """
module m
  use stencil
contains
  integer(c_int) function add(task) bind(C)
    type(stencil_task) :: task
    real(8), pointer :: u(:)
    call stencil_write(task, 1, u)
    u = u + 1
    if (u(1) < 0) open(11, file="trouble.log")
    add = STENCIL_OK
  end function
end module
"""
MODEL = """
import os, sys
import stencil

kernels = stencil.build(os.path.join(os.path.dirname(__file__), "kernels.f90"))
with stencil.Job() as job:
    u = job.grid((4,), (1,)).field("u")
    for step in job.steps(4):
        job.launch(kernels.add, stencil.write(u))
        job.wait()
        if step == 1 and "die" in sys.argv:
            os._exit(9)
"""


def case() -> str | None:
    cluster = up("--controllers", 1)
    write("kernels.f90", SOURCE)
    line = "run", Path(write("model.py", MODEL)).resolve(), "--name", "sea"
    first = cluster.run(*line, "--", "die")
    need(first.code == 9, first)
    if not CONTROL:
        os.mkdir("other")
        os.chdir("other")
    found = cluster.run(*line)
    return f"the rerun was refused: {found.errors}" if found.code else None


main(case)
