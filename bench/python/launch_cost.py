"""What a launch costs in loops of common shapes, whose kernels capture nothing or next to it.

Usage: python launch_cost.py CLUSTER [LABEL]. It also runs against releases before snapshots.
"""

import json
import statistics
import sys
import time
from functools import partial

import numpy as np

import stencil


def nothing(u):
    pass


def decay(u):
    np.exp(-u, out=u)


def scale(factor, u):
    u *= factor


def in_turn(job, u):
    job.launch(nothing, u)
    job.launch(decay, u)


STEPS = {
    "one kernel": (1, lambda job, u: job.launch(nothing, u)),
    "two kernels in turn": (2, in_turn),
    "a new lambda at each step": (1, lambda job, u: job.launch(lambda u: None, u)),
    "a new partial at each step": (1, lambda job, u: job.launch(partial(scale, 1.0), u)),
}


def measure(job, step, launches):
    """Microseconds for a launch: of the driver's processor time, and of wall time."""
    u = stencil.write(job.grid((4, 4), tiles=(2, 2)).field("u"))
    driver, whole = [], []
    for _ in range(6):
        spent, started = 0.0, time.perf_counter()
        for _ in job.steps(100):
            before = time.thread_time()
            for _ in range(10):
                step(job, u)
            spent += time.thread_time() - before
        job.wait()
        driver.append(spent / launches * 1e3)
        whole.append((time.perf_counter() - started) / launches * 1e3)
    return [round(statistics.median(each[1:]), 1) for each in (driver, whole)]


def main():
    for name, (launches, step) in STEPS.items():
        with stencil.Job(cluster=sys.argv[1]) as job:
            driver, whole = measure(job, step, launches)
        result = {"case": name, "driver_us": driver, "wall_us_per_launch": whole}
        print(json.dumps({"label": " ".join(sys.argv[2:]), **result}), flush=True)


if __name__ == "__main__":
    main()
