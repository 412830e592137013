"""The tests' large Python job: automatic tiles of several MiB, dead fields, and declared state.

It is run as `solver.py` is, and prints the same lines. Every other job has a kernel that swells
once, and is killed for it.
"""

import contextlib
import hashlib
import os
import subprocess
import sys

import numpy as np

import stencil
from stencil import TASK, halo, out, write

NAME, SEED, WORKERS, EVERY_S = sys.argv[1], int(sys.argv[2]), int(sys.argv[3]), float(sys.argv[4])
CLUSTER = sys.argv[5] if len(sys.argv) > 5 else None
STEPS, SIDE = 120, 1536
# Whoever makes this folder is the one to swell. That takes a file system shared with the driver.
MARKER = f"{CLUSTER}/{NAME}.swelled" if CLUSTER and SEED % 2 else ""


def swell_once():
    """It is killed from outside while it grows, as by a daemon that watches memory."""
    with contextlib.suppress(OSError):
        os.mkdir(MARKER)
        hoard = [np.ones(1 << 22) for _ in range(8)]
        subprocess.run(["sh", "-c", f"sleep 1; kill -KILL {os.getpid()}"], check=False)
        hoard.clear()


def find_flux(flux, u, task):
    if MARKER and task.iteration == 70:
        swell_once()
    flux[...] = u[:-2, 1:-1] + u[2:, 1:-1] + u[1:-1, :-2] + u[1:-1, 2:] - 4 * u[1:-1, 1:-1]


def advance(new, old, flux, rate):
    new += old + rate * (flux[2:, 1:-1] + flux[1:-1, :-2])
    return new


def say(line):
    os.write(1, f"{line}\n".encode())


def tell(label, numbers):
    digest = hashlib.sha256(np.asarray(numbers).tobytes()).digest()[:8]
    say(f"data {label} {int.from_bytes(digest)}")


def tell_dead_fields():
    """Says which fields a checkpoint may leave out in each iteration, going by the loop."""
    flux, a, b = range(3)
    for step in range(STEPS):
        old, new = (b, a) if step % 2 else (a, b)
        # A checkpoint may fall where the driver waits. By then `old` is no longer needed.
        for field in [flux, new, old] if step % 10 == 0 else [flux, new]:
            say(f"dead {step} {field}")
    say(f"dead {STEPS} {flux}")


def open_job():
    options = {"cluster": CLUSTER, "reference": not CLUSTER, "workers": WORKERS}
    while True:
        try:
            return stencil.Job(NAME, checkpoint_every=EVERY_S, **options)
        except (stencil.Refused, stencil.OutcomeUnknown) as error:
            if isinstance(error, stencil.Refused) and not str(error).startswith("no controller"):
                raise


if not CLUSTER:
    tell_dead_fields()
with open_job() as job:
    say(f"committed {job.committed}")
    grid = job.grid((SIDE, SIDE), "auto", periodic=True)
    flux = grid.field("flux", scratch=True)
    state = stencil.State(
        old=grid.field("a", np.random.default_rng(SEED).random(grid.shape)),
        new=grid.field("b", 0.0),
        rng=np.random.default_rng(SEED),
        peaks=[],
    )
    for step in job.steps(STEPS, state):
        job.launch(find_flux, write(flux), halo(state.old), TASK)
        rate = 0.05 * state.rng.random()
        peak = job.launch(advance, out(state.new), state.old, halo(flux), rate, reduce="max")
        state.old, state.new = state.new, state.old
        if step % 10 == 0:
            state.peaks.append(float(peak))
            tell(f"peaks-{step}", state.peaks)
            say(f"committed {job.committed}")
    tell("u", state.old.fetch())
