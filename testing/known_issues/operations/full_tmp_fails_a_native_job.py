"""One node of three has a full disk under TMPDIR. A Fortran kernel logs to a disk that has room.

With --control neither disk is full.
"""

import itertools
from contextlib import suppress

from kit import CONTROL, main, mount_small_disk, need, until, write
from lab import Lab

SOURCE = """
module m
  use stencil
  real(8) :: rate = 1
contains
  integer(c_int) function add(task) bind(C)
    type(stencil_task) :: task
    real(8), pointer :: u(:)
    call stencil_write(task, 1, u)
    u = u + rate
    open(11, file="model.log", position="append", action="write")
    write(11, *) task%iteration
    close(11)
    add = STENCIL_OK
  end function
end module
"""
MODEL = """
import stencil

kernels = stencil.build("kernels.f90")
with stencil.Job(workers=3, balance=False) as job:
    u = job.grid((3,), (3,)).field("u")
    for _ in job.steps(100):
        job.launch(kernels.add, stencil.write(u))
    u.fetch()
"""


def case() -> str | None:
    lab = Lab(nodes=2).up()
    mount_small_disk(small := lab.data_of("tmp"), "4M,nr_inodes=64")
    lab.boot("m2", env={"TMPDIR": str(small)})
    need(until(lambda: len(lab.pids("worker")) == 3, 90), "m2 did not join")
    if not CONTROL:
        with suppress(OSError):
            for number in itertools.count():
                (small / f"filler-{number}").touch()
    write("kernels.f90", SOURCE)
    found = lab.run("run", write("model.py", MODEL))
    return f"the job failed: {found.errors}" if found.code else None


main(case)
