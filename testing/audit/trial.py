"""The scripts of trials.py: python trial.py count RATE STEPS [OUTPUT], or python trial.py gamble STOP_FILE"""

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


def count(job, x, rate, steps, path=None):
    output = path and job.output(path, x)
    for n in job.steps(int(steps), stencil.State()):
        job.launch(add, write(x), int(rate) * (n + 1))
        if output and n % 4 == 3:
            output.write(time=n)
        time.sleep(0.04)
    print("result", *np.unique(x.fetch()))


def add_up_gambles(job, x, stop):
    told = 0
    for _ in job.steps(10**6):
        if os.path.exists(stop):
            break
        told += int(job.launch(gamble, write(x), reduce="sum"))
        time.sleep(0.04)
    print("result", int(x.fetch().sum()) - told)


if __name__ == "__main__":
    with stencil.Job(workers=1, checkpoint_every=3) as job:
        print("opened", flush=True)
        field = job.grid((8, 8), (2, 2), dims=("lat", "lon")).field("x", dtype=np.int64)
        {"count": count, "gamble": add_up_gambles}[sys.argv[1]](job, field, *sys.argv[2:])
