"""The tests' Python job: a solver loop on the workers, whose kernels check their inputs' version.

Run as `solver.py NAME SEED WORKERS CHECKPOINT_EVERY_S [CLUSTER]`. Without a cluster it is the
reference run. It prints what it is told, as `committed N`, `rounds N` and `data LABEL DIGEST`.
"""

import hashlib
import os
import sys
import time

import numpy as np

import stencil
from stencil import TASK, halo, write

NAME, SEED, WORKERS, EVERY_S = sys.argv[1], int(sys.argv[2]), int(sys.argv[3]), float(sys.argv[4])
CLUSTER = sys.argv[5] if len(sys.argv) > 5 else None
STEPS = 40 if SEED % 2 else 240
# Some have a cap so short that faults hold them back.
SAVING = {"work_lost_max": 1} if SEED % 4 == 2 else {"checkpoint_every": EVERY_S}
# Uneven, which gives the balancer work.
SLEEP_S = 0.001 if CLUSTER else 0


def force(u, source, task):
    u += source * (1 + task.iteration % 3)


def relax(u, version, expected, task):
    if (version != expected).any():
        print(f"WRONG INPUT in {NAME}: versions {np.unique(version)}, not {expected}")
        raise ValueError("WRONG INPUT")
    time.sleep(SLEEP_S * (3 if task.partition < 4 else 1))
    new = (u[:-2, 1:-1] + u[2:, 1:-1] + u[1:-1, :-2] + u[1:-1, 2:] + u[1:-1, 1:-1]) / 6
    change = abs(new - u[1:-1, 1:-1])
    u[1:-1, 1:-1] = new
    version[1:-1, 1:-1] += 1
    return change, new


def say(line):
    """In one write, so that a driver that is killed leaves no half of it."""
    os.write(1, f"{line}\n".encode())


def tell(label, numbers):
    digest = hashlib.sha256(np.asarray(numbers).tobytes()).digest()[:8]
    say(f"data {label} {int.from_bytes(digest)}")


def open_job():
    """A job may be refused while no controller leads. Any other error ends the driver."""
    options = {"cluster": CLUSTER, "reference": not CLUSTER, "workers": WORKERS, **SAVING}
    while True:
        try:
            return stencil.Job(NAME, **options)
        except (stencil.Refused, stencil.OutcomeUnknown) as error:
            if isinstance(error, stencil.Refused) and not str(error).startswith("no controller"):
                raise
            print(f"{NAME} is opened again, since {error}", file=sys.stderr)


with open_job() as job:
    say(f"committed {job.committed}")
    grid = job.grid((16 * WORKERS + 1, 33), (WORKERS, 4), periodic=True, corners=True)
    u, version, rounds = grid.field("u", 0.0), grid.field("version", 0.0), job.variable(0)
    # Never written again, so its packs must last as long as the job.
    source = grid.field("source", np.random.default_rng(SEED).random(grid.shape))
    for step in job.steps(STEPS):
        job.launch(force, write(u), source, TASK)
        with job.repeat() as loop:
            arguments = write(halo(u)), write(halo(version)), rounds, TASK
            change, total = job.launch(relax, *arguments, reduce=("max", "sum"))
            rounds.set(rounds + 1)
            loop.until(change < 0.3)
        if step % 4 == 0:
            tell(f"values-{step}", [float(change), float(total), float(rounds)])
            say(f"committed {job.committed}")
        if step % 20 == 19:
            tell(f"u-{step}", u.fetch())
    tell("version", version.fetch())
    say(f"rounds {int(rounds)}")
