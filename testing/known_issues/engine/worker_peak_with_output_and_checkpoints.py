"""A worker that writes output while it saves checkpoints peaks above its documented memory.

That takes a record and a checkpoint at one moment, so it goes on until they have met."""

from kit import main, up
from support import memory_mib

import stencil
from stencil import halo, write

TILES = 8
STATE = 8 * 2048**2 / 2**20
ALLOWED = 2.2 * STATE + 100 + 3 * STATE


def case():
    cluster = up(cores=2)
    with stencil.Job(checkpoint_every=0.5, workers=1) as job:
        u = job.grid((2048, 2048), (TILES, TILES), periodic=True).field("u")
        output = job.output("run.zarr", u)
        for step in job.steps(400):
            job.launch(lambda u: u.__iadd__(1).size and None, write(halo(u)))
            output.write(time=step)
            if step % 40 == 39:
                job.wait()
                peak = max(memory_mib(pid, "VmHWM") for pid in cluster.pids("worker"))
                if peak > ALLOWED:
                    return f"the worker peaked at {peak:.0f} MiB; the documents allow {ALLOWED:.0f}"


main(case)
