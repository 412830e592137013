"""Audits leak what `stencil_init` allocated, twice for each kernel, if the library links to an installed one.

A Fortran library has 15 kernels and a table of 40 MiB. Two cores and one copy for audits need 120 MiB
of tables. This allows 800 MiB in all. With `--alone`, the control, it links to nothing.
"""

import sys

from kit import main, up, write
from support import memory_mib

import stencil

MODULE = """
module physics
  use stencil
  implicit none
  real(c_double), allocatable :: table(:)
contains
  subroutine stencil_init() bind(C)
    allocate(table({items}))
    table = 1
  end subroutine
{kernels}
end module
"""
KERNEL = """
  integer(c_int) function stage{number}(task) bind(C)
    type(stencil_task) :: task
    real(c_double), pointer :: u(:, :)
    call stencil_write(task, 1, u)
    u = u + table({number} + 1)
    stage{number} = STENCIL_OK
  end function
"""
KERNELS, ITEMS, STEPS = 15, 5 << 20, 10


def case():
    # Any installed library will do, and this one comes with the C library.
    flags = [] if "--alone" in sys.argv else ["-Wl,--no-as-needed", "-l:libresolv.so.2"]
    source = MODULE.format(
        items=ITEMS,
        kernels="".join(KERNEL.format(number=number) for number in range(KERNELS)),
    )
    (worker,) = up("--controllers", 1, "--workers", 1, machines=1, cores=2).pids("worker")
    library = stencil.build(write("physics.f90", source), flags=flags)
    with stencil.Job("tables") as job:
        u = job.grid((64, 64), (4, 4)).field("u")
        for _ in job.steps(STEPS):
            for number in range(KERNELS):
                job.launch(getattr(library, f"stage{number}"), stencil.write(u))
        assert (u.fetch() == KERNELS * STEPS).all()
        size = round(memory_mib(worker))
    if size > 800:
        return f"with a table of 40 MiB and two cores, the worker held {size} MiB"


main(case)
