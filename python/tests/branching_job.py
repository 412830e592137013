"""A model with `while`, `if`, `else`, `break` and nested loops, on the workers and in plain NumPy.

It takes a folder and a number of steps, and crawls while `.stencil-slow` exists in that folder.
"""

import hashlib
import math
import sys
import time
from pathlib import Path

import numpy as np

import stencil
from stencil import halo, out, write

START = np.random.default_rng(7).random((12, 10))


def stir(u, step, slow):
    if slow.exists():
        time.sleep(0.2)
    u += np.minimum(u * (1 + step % 5), 3) % 1


def relax(u):
    new = (u[:-2, 1:-1] + u[2:, 1:-1] + u[1:-1, :-2] + u[1:-1, 2:] + u[1:-1, 1:-1]) / 5.5
    change = abs(new - u[1:-1, 1:-1])
    u[1:-1, 1:-1] = new
    return change


def slope(target, u):
    target += u[2:, 1:-1] - u[:-2, 1:-1]


def blend(u, other, weight):
    u += weight * other


def digest(u, kept, numbers):
    return hashlib.sha256(np.concatenate([u.ravel(), kept.ravel(), numbers])).hexdigest()


def in_numpy(steps):
    """The digest, and how often each way was taken."""

    def padded(u):
        return np.pad(u, 1, "wrap")

    u, kept, dt, seen, ways = START.copy(), np.zeros_like(START), 0.25, [], [0] * 4
    for step in range(steps):
        stir(u, step, Path("/no such file"))
        tolerance, change, changes = 0.4, math.inf, []
        while not tolerance < 0.05:
            is_cold = False
            while not change < tolerance:
                change = relax(both := padded(u)).max()
                u = both[1:-1, 1:-1]
                changes.append(change)
                if is_cold := u.max() < 0.45:
                    break
            ways[int(is_cold)] += 1
            if is_cold:
                break
            tolerance /= 2
        if is_short := len(changes) < 9:
            kept, work = np.zeros_like(u), np.zeros_like(u)
            slope(kept, padded(u))
            slope(work, padded(kept))
            blend(u, work, dt)
            dt = max(dt / 2, 0.01)
        else:
            dt = min(dt * 1.5, 0.5)
        ways[2 + is_short] += 1
        slope(u, padded(kept))
        seen += changes if step % 7 == 0 else []
    return digest(u, kept, [dt, *seen]), ways


def on_workers(job, steps, folder):
    grid, slow = job.grid(START.shape, (3, 2), periodic=True), folder / ".stencil-slow"
    u, kept, work = grid.field("u", START), grid.field("kept"), grid.field("work", scratch=True)
    state = stencil.State(dt=job.variable(0.25), histories=[])
    for step in job.steps(steps, state):
        while slow.exists() and step > job.committed + 5:
            time.sleep(0.01)
        job.launch(lambda u, step: stir(u, step, slow), write(u), step)
        tolerance, change, rounds = job.variable(0.4), job.variable(math.inf), job.variable(0)
        with job.repeat(5) as outer:
            outer.break_if(tolerance < 0.05)
            with job.repeat(40) as inner:
                inner.break_if(change < tolerance)
                change.set(job.launch(relax, write(halo(u)), reduce="max"))
                changes = inner.record(change)
                rounds += 1
                with job.when(u.max() < 0.45):
                    outer.break_if(True)
            tolerance /= 2
        with job.when(rounds < 9) as short:
            # In other steps `kept` survives, so no checkpoint may leave it out.
            job.launch(slope, out(kept), halo(u))
            job.launch(slope, out(work), halo(kept))
            job.launch(blend, write(u), work, state.dt)
            state.dt.set(np.maximum(state.dt / 2, 0.01))
        with short.otherwise():
            state.dt.set(np.minimum(state.dt * 1.5, 0.5))
        job.launch(slope, write(u), halo(kept))
        if step % 7 == 0:
            state.histories.append(changes)
    seen = [change for history in state.histories for change in history.fetch()]
    return digest(u.fetch(), kept.fetch(), [float(state.dt), *seen])


if __name__ == "__main__":
    with stencil.Job(checkpoint_every=0.3) as job:
        print(on_workers(job, int(sys.argv[2]), Path(sys.argv[1])))
