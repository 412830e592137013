"""A job whose driver carries variables of every kind, and its answer in plain NumPy.

    restartable_job.py FOLDER STEPS [declared] [edited] [tiles=RxC] [hold=STEP]

`declared` puts the variables in a `stencil.State`. `edited` stands for a script that was changed
since its export: it has another kernel, and with declared state another field and reduction.
At step `hold` the driver creates the file `held`, and crawls from then on.
"""

import hashlib
import sys
import time
from pathlib import Path

import numpy as np

import stencil
from stencil import halo, write

SHAPE, FETCH_EVERY = (23, 17), 7


def start():
    return np.random.default_rng(0).random(SHAPE)


def mixed(padded, kick, decay):
    around = padded[:-2, 1:-1] + padded[2:, 1:-1] + padded[1:-1, :-2] + padded[1:-1, 2:]
    return (around + padded[1:-1, 1:-1]) * decay + kick


def mix(new, old, kick):
    new[...] = mixed(old, kick, 0.19)


def edited_mix(new, old, kick):
    new[...] = mixed(old, kick, 0.17)


def summary(u, peak, total, corners, rng):
    parts = (u, np.array([peak, total, rng.random(), *corners]))
    return hashlib.sha256(b"".join(part.tobytes() for part in parts)).hexdigest()


def in_numpy(steps, edited=None):
    u, rng, peak, total, corners = start(), np.random.default_rng(1), 0.0, 0.0, []
    for step in range(steps):
        decay = 0.19 if edited is None or step < edited else 0.17
        u = mixed(np.pad(u, 1, "wrap"), rng.random() + peak / 64, decay)
        peak = u.max()
        total += peak
        if step % FETCH_EVERY == 0:
            corners.append(u[0, 0])
    return summary(u, peak, total, corners, rng)


def main(folder, steps, *words):
    options = dict(word.partition("=")[::2] for word in words)
    tiles = tuple(map(int, options.get("tiles", "3x2").split("x")))
    hold, is_declared = int(options.get("hold", sys.maxsize)), "declared" in options
    kernel = edited_mix if "edited" in options else mix
    with stencil.Job(checkpoint_every=0.3) as job:
        grid = job.grid(SHAPE, tiles, periodic=True)
        extra = grid.field("extra", 2.0) if "edited" in options and is_declared else None
        total, corners, rng = job.variable(0), [], np.random.default_rng(1)
        old, new = grid.field("a", start()), grid.field("b")
        state = stencil.State(old=old, new=new, peak=0.0, total=total, corners=corners, rng=rng)
        declared = state if is_declared else None
        for step in job.steps(int(steps), declared):
            if step == 10:
                print("step 10", file=sys.stderr)
            job.launch(kernel, write(state.new), halo(state.old), rng.random() + state.peak / 64)
            state.old, state.new = state.new, state.old
            state.peak = state.old.max()
            total += state.peak
            if extra is not None:
                assert extra.max() == 2
            if step % FETCH_EVERY == 0:
                corners.append(state.old.fetch()[0, 0])
            if step >= hold:
                Path(folder, "held").touch()
                time.sleep(0.1)
        print(summary(state.old.fetch(), float(state.peak), float(total), corners, rng))


if __name__ == "__main__":
    main(*sys.argv[1:])
