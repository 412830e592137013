"""The scripts of trials.py: python trial.py count RATE STEPS [OUTPUT], python trial.py tally
FOLDER STEPS, or python trial.py KERNEL STOP_FILE [STEPS]"""

import functools
import os
import sys
import time

import numpy as np
import stencil
from stencil import write


def add(x, amount):
    x += amount


def gamble(x):
    """This breaks the contract, so a replay differs."""
    amount = np.full(x.shape, time.time_ns() // 1000 % 1009)
    x += amount
    return amount


def draw(x, rng):
    amount = rng.integers(0, 1009, x.shape)
    x += amount
    return amount


def crash(x):
    os._exit(7)


def count(job, x, rate, steps, path=None):
    output = path and job.output(path, x)
    for n in job.steps(int(steps), stencil.State()):
        job.launch(add, write(x), int(rate) * (n + 1))
        if output and n % 4 == 3:
            output.write(time=n)
        time.sleep(0.04)
    print("result", *np.unique(x.fetch()))


def carry(task, x, step, folder):
    with open(f"{folder}/tally-{task.partition}-{step}") as file:
        x[...] = total = int(file.read()) + 1
    with open(f"{folder}/tally-{task.partition}-{step + 1}", "w") as file:
        file.write(str(total))


def tally(job, x, folder, steps):
    for step in job.steps(int(steps), stencil.State()):
        job.launch(functools.partial(carry, folder=folder), stencil.TASK, write(x), step)
        time.sleep(0.04)
    print("result", *np.unique(x.fetch()))


def add_up(job, x, kernel, stop, steps=10**6):
    told, more = 0, [stencil.random(1)] * (kernel is draw)
    for _ in job.steps(int(steps)):
        if os.path.exists(stop):
            break
        told += int(job.launch(kernel, write(x), *more, reduce="sum"))
        time.sleep(0.04)
    print("result", int(x.fetch().sum()) - told)


if __name__ == "__main__":
    with stencil.Job(workers=1, checkpoint_every=3) as job:
        print("opened", flush=True)
        field = job.grid((8, 8), (2, 2), dims=("lat", "lon")).field("x", dtype=np.int64)
        if sys.argv[1] == "count":
            count(job, field, *sys.argv[2:])
        elif sys.argv[1] == "tally":
            tally(job, field, *sys.argv[2:])
        else:
            add_up(
                job,
                field,
                {"gamble": gamble, "draw": draw, "crash": crash}[sys.argv[1]],
                *sys.argv[2:],
            )
