"""What a step of eight small tasks costs, by what its kernel captures.

Usage: python contract_cost.py CLUSTER [LABEL]. It also runs against releases without a contract.
"""

import json
import statistics
import sys
import tempfile
import time

import numpy as np
import pandas as pd

import stencil

scratch = getattr(stencil, "scratch", lambda thing: thing)
step, history = 0, []


class Model:
    def __init__(self):
        self.time, self.work = 0.0, scratch(np.zeros((4, 8)))

    def advance(self, u):
        u += np.multiply(u, self.time * 1e-9, out=self.work)


def cases(folder):
    """For each, its kernel and what the driver does before a launch."""
    model, items = Model(), {n: float(n) for n in range(100_000)}
    work, frame = scratch(np.zeros((4, 8))), pd.DataFrame({"rate": [1.0, 2.0]})
    np.save(f"{folder}/table.npy", np.arange(4e6))
    table = np.load(f"{folder}/table.npy", mmap_mode="r")
    return {
        "nothing": (lambda u: None, None),
        "a work array": (lambda u: np.copyto(work, u), None),
        "the loop's step": (lambda u: u.fill(step), None),
        "a model with a clock and a work array": (
            model.advance,
            lambda: setattr(model, "time", step + 0.25),
        ),
        "a growing list": (lambda u: u.fill(history[-1]), lambda: history.append(step + 0.5)),
        "a dictionary of 100,000 items": (lambda u: u.fill(items[7]), None),
        "a DataFrame": (lambda u: u.fill(frame["rate"][0]), None),
        "a mapped table of 32 MB": (lambda u: u.fill(table[7]), None),
    }


def measure(job, kernel, prepare):
    """Microseconds of wall time for a step."""
    global step
    u, times = stencil.write(job.grid((16, 16), tiles=(4, 2)).field("u")), []
    for _ in range(4):
        started = time.perf_counter()
        for _ in job.steps(150):
            step += 1
            if prepare:
                prepare()
            job.launch(kernel, u)
        job.wait()
        times.append((time.perf_counter() - started) / 150 * 1e6)
    return round(statistics.median(times[1:]))


def main():
    with tempfile.TemporaryDirectory() as folder:
        for name, case in cases(folder).items():
            with stencil.Job(cluster=sys.argv[1]) as job:
                result = {"case": name, "us_per_step": measure(job, *case)}
            print(json.dumps({"label": " ".join(sys.argv[2:]), **result}), flush=True)


if __name__ == "__main__":
    main()
