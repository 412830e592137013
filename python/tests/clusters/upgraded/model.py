"""The jobs in the stored clusters of this folder. Never change it, or the sources beside it."""

import os
import sys
import time

import stencil

language, fate, home, rate = *sys.argv[1:4], float(sys.argv[4])


def step(u):
    u += rate
    return u


def stop(mark):
    """Waits until `make.py` has done what is due here."""
    if not os.path.exists(f"{home}/.stencil-upgraded"):
        job.wait()
        open(path := f"{home}/.stencil-{language}-{fate}-{mark}", "w").close()
        while os.path.exists(path):
            time.sleep(0.05)
        if mark == "unsaved":
            sys.exit(1) if fate == "failed" else os._exit(9)


if language != "py":
    step = stencil.build(f"step.{language}").step
grace = 1 if fate == "suspended" else 3600
with stencil.Job(workers=1, checkpoint_every=3600, driver_grace=grace) as job:
    u = job.grid((2, 4), (1, 2)).field("u")
    outputs = []
    if language == "py":
        u.read(f"{home}/first.npy")
        outputs = [job.output(f"{home}/{fate}-{it}", u, mean=it) for it in (False, True)]
    state = stencil.State(total=0.0)
    for n in job.steps(10, state if fate in ("declared", "exported") else None):
        if n in (3, 7):
            stop("saved" if n == 3 else "unsaved")
        state.total += float(job.launch(step, stencil.write(u), reduce="max"))
        for output in outputs[1:]:
            output.sample()
        for output in outputs * (n % 2):
            output.write(time=n)
    with open(f"{home}/{language}-{fate}.answer", "w") as answer:
        print(state.total, u.fetch().sum(), file=answer)
