"""A sound library's set-up is skipped or refused.

Options: `skipped`, for a launch with numbers alone that writes a file in each partition; `draws`, for
one that only advances the generator; `folder`, for a first launch whose folder is then renamed.
"""

import os
import sys
from pathlib import Path

from kit import main, up, write

import stencil

SOURCE = """
module m
  use stencil
  real(8), allocatable :: table(:)
  real(8) :: rate
contains
  subroutine stencil_init() bind(C)
    integer :: seed(64) = 7
    {}
  end subroutine
  integer(c_int) function setup(task) bind(C)
    type(stencil_task) :: task
    real(8) :: drawn
    {}
    setup = STENCIL_OK
  end function
  integer(c_int) function add(task) bind(C)
    type(stencil_task) :: task
    real(8), pointer :: u(:)
    call stencil_write(task, 1, u)
    u = u + rate
    add = STENCIL_OK
  end function
end module
"""
CODE = {
    "skipped": (
        "allocate(table(9))",
        'open(11, file="tile" // achar(48 + task%partition)); write(11, *) 1; close(11)',
    ),
    "draws": (
        "call random_seed(put=seed)",
        "call random_number(drawn); if (stencil_integer(task, 1) == 2) rate = drawn",
    ),
    "folder": ('open(10, file="rate", action="read"); read(10, *) rate; close(10)', ""),
}


def case() -> str | None:
    how, home = sys.argv[1], Path.cwd()
    up("--controllers", 1, machines=1, cores=1)
    kernels = stencil.build(write("kernels.f90", SOURCE.format(*CODE[how])))
    os.mkdir("first")
    os.chdir("first")
    write("rate", "1\n")
    try:
        with stencil.Job() as job:
            u = job.grid((4,), (4,)).field("u")
            for call in 1, 2:
                job.launch(kernels.setup, call)
            job.wait()
            if how == "folder":
                (home / "first").rename(home / "second")
            job.launch(kernels.add, stencil.write(u))
    except stencil.JobFailed as error:
        return f"the job was refused: {error}"
    count = len([*Path().glob("tile*")])
    return f"{count} of 4 partitions wrote" if how == "skipped" and count < 4 else None


main(case)
