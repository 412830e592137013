"""The job that fault tests harm: nested loops on the workers, and output on uneven tiles.

It crawls while the file `.stencil-slow` exists, so that it outlasts the faults on any machine. It
fails at a given step while `.stencil-broken` exists. Files with such names are no inputs of a job.
"""

import hashlib
import sys
import time
from pathlib import Path

import numpy as np

import stencil
from stencil import TASK, halo, write

FOLDER, STEPS, BREAKS_AT = Path(sys.argv[1]), 400, 350


def force(u, task, strength):
    if (FOLDER / ".stencil-slow").exists():
        time.sleep(0.2)
    if task.iteration == BREAKS_AT and (FOLDER / ".stencil-broken").exists():
        raise OSError("the forcing is missing")
    u += np.sin(strength + task.iteration + task.partition)


def relax(u):
    new = (u[:-2, 1:-1] + u[2:, 1:-1] + u[1:-1, :-2] + u[1:-1, 2:] + u[1:-1, 1:-1]) / 6
    change = abs(new - u[1:-1, 1:-1])
    u[1:-1, 1:-1] = new
    return change


with stencil.Job(checkpoint_every=0.5) as job:
    grid = job.grid((22, 17), (3, 3), periodic=True, mask=np.arange(9).reshape(3, 3) != 4)
    u, rounds = grid.field("u", 1.0), job.variable(0)
    output = job.output(FOLDER / "out.zarr", u)
    for step in job.steps(STEPS):
        job.launch(force, write(u), TASK, rounds)
        tolerance = job.variable(0.4)
        with job.repeat() as outer:
            with job.repeat() as inner:
                change = job.launch(relax, write(halo(u)), reduce="max")
                rounds.set(rounds + 1)
                inner.until(change < tolerance)
            tolerance.set(tolerance / 2)
            outer.until(tolerance < 0.15)
        if step % 4 == 0:
            output.write(rounds)
        if step % 50 == 9:
            print(step, float(change))
    print(int(rounds), hashlib.sha256(u.fetch()).hexdigest())
