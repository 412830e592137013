"""A switch that is set by a computed name must travel, also after the driver's own trial call."""

import _kit as kit

FORTRAN = """
module physics
  logical :: doubles = .false.
  real(8), private :: table = 0
contains
  real(8) function force()
    if (table == 0) table = 100
    force = merge(2 * table, table, doubles)
  end function
end module
"""
SCRIPT = """
import stencil
from compiled import physics
setattr(physics, "DOUBLES".lower(), True)
print("plain", physics.force())
with stencil.Job(reference=True) as job:
    job.graph(1)
    print(float(job.launch(lambda: physics.force(), reduce="max")))
"""

with kit.folder():
    kit.write("physics.f90", FORTRAN)
    kit.write("model.py", SCRIPT)
    built = kit.python("-m", "numpy.f2py", "--backend", "meson", "-c", "physics.f90", "-m", "compiled")
    if "plain 200.0" not in (got := kit.python("model.py")).stdout:
        kit.cannot(built.stderr + got.stderr)
kit.verdict((kit.last(got) == "100.0") * ["the switch stayed behind"], "it was right, or refused")
