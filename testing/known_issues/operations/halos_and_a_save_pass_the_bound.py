"""A worker whose fields exchange wide halos passes its documented memory while it saves.

With --control it has the same state, writes and saves, and exchanges nothing.
"""

import numpy as np
from kit import CONTROL, main, up
from support import memory_mib

import stencil
from stencil import halo, write

TILES, CELLS, HALO, LEVELS, FIELDS = 8, 24, 3, 75, 10
ALLOWED = 2.2 * TILES**2 * (CELLS + 2 * HALO) ** 2 * LEVELS * FIELDS * 8 / 2**20 + 100


def bump(u: np.ndarray) -> None:
    u[HALO:-HALO, HALO:-HALO] += 1


def case() -> str | None:
    cluster = up("--controllers", 1, cores=2)
    with stencil.Job("sea", workers=1, checkpoint_every=2) as job:
        grid = job.grid((TILES * CELLS,) * 2, (TILES, TILES), halo=HALO, periodic=True, star=True)
        fields = [grid.field(f"f{number}", extra=(LEVELS,)) for number in range(FIELDS)]
        while len(cluster.events("sea", "checkpoint_saved")) < 6:
            for _ in job.steps(5):
                for field in fields:
                    job.launch(bump, write(field if CONTROL else halo(field)))
            job.wait()
            peak = max(memory_mib(pid, "VmHWM") for pid in cluster.pids("worker"))
            if peak > ALLOWED:
                return f"the worker peaked at {peak:.0f} MiB; the documents allow {ALLOWED:.0f}"
    return None


main(case)
