"""A worker whose partitions read their neighbours' whole arrays passes its documented memory.

With --control it has the same state, and exchanges nothing.
"""

from kit import CONTROL, main, up
from support import memory_mib

import stencil
from stencil import halo, write

TILES, ITEMS = 4, 1 << 19
ALLOWED = 2.2 * TILES**2 * ITEMS * 8 / 2**20 + 100


def case() -> str | None:
    cluster = up("--controllers", 1, machines=1, cores=2)
    with stencil.Job(workers=1) as job:
        grid = job.grid((TILES, TILES), (TILES, TILES), periodic=True)
        u = job.array("u", (ITEMS,))
        for _ in job.steps(3):
            job.launch(lambda u: u.fill(1), write(u))
            job.launch(lambda _: None, u if CONTROL else halo(u, grid))
        job.wait()
        peak = memory_mib(*cluster.pids("worker"), "VmHWM")
    if peak > ALLOWED:
        return f"the worker peaked at {peak:.0f} MiB; the documents allow {ALLOWED:.0f}"
    return None


main(case)
