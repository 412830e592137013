"""Audits leak what `stencil_init` allocated, twice for each kernel, if the library links to an installed one.

A Fortran library has 15 kernels and a table of 40 MiB. Two cores and one copy for audits need 120 MiB
of tables. This allows 800 MiB in all. With `--alone`, the control, it links to nothing.
"""

import sys

import _kit

import stencil
from stencil import write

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
    with _kit.cluster(machines=1, cores=2) as cluster:
        library = stencil.build(cluster.source("physics.f90", source), flags=flags)
        (worker,) = cluster.workers()
        with stencil.Job("tables", cluster=cluster.path) as job:
            u = job.grid((64, 64), (4, 4)).field("u")
            for _ in job.steps(STEPS):
                for number in range(KERNELS):
                    job.launch(getattr(library, f"stage{number}"), write(u))
            assert (u.fetch() == KERNELS * STEPS).all()
            size = round(_kit.memory_mib(worker["pid"]))
    return size > 800, f"with a table of 40 MiB and two cores, the worker held {size} MiB"


_kit.main(case)
