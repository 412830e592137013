"""Two grids have automatic tiles. On 32 cores the coarser is refused for those that Stencil chose.

With --control the cluster has two cores.
"""

from kit import CONTROL, main, up, write

MODEL = """
import stencil

with stencil.Job() as job:
    ocean, air = job.grid((180, 360), "auto"), job.grid((16, 32), "auto", halo=3)
    float(air.field("t", 1.0).sum())
"""


def case() -> str | None:
    cluster = up("--controllers", 1, machines=1, cores=2 if CONTROL else 32)
    cluster.run("run", write("model.py", MODEL), "--reference").checked()
    found = cluster.run("run", "model.py")
    return f"the grid was refused: {found.errors}" if found.code else None


main(case)
