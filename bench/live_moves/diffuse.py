"""A memory-bound job of 15 partitions of 119 MiB, for `compare.py`. It prints its answer."""

import json
import sys
from pathlib import Path

import numpy as np

import stencil
from stencil import halo, write

TILES, SIDE, LEVELS = 15, 359, 40


def fill(task, u, rate):
    u[...] = np.random.default_rng(task.partition).random(u.shape)
    rate[...] = u / 8


diffuse = stencil.build(Path(__file__).parents[1] / "grain/diffuse.c").diffuse
never = {"checkpoint_every": 1e5, "work_lost_max": 1e5}
with stencil.Job("job", workers=3, spares=1, balance=False, **never) as job:
    grid = job.grid((TILES * SIDE, SIDE), (TILES, 1))
    a, b, rate = (grid.field(name, extra=(LEVELS,)) for name in ("a", "b", "rate"))
    job.launch(fill, stencil.TASK, write(a), write(rate))
    for _ in job.steps(int(sys.argv[1])):
        job.launch(diffuse, write(b), halo(a), rate)
        a, b = b, a
    answer = float(a.sum())
print(json.dumps({"digest": answer.hex()}))
