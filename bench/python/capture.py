"""What a launch costs the driver, by what its kernel captures. Prints one JSON object a case.

Usage: python capture.py CLUSTER [LABEL]. It also runs against releases before snapshots.
"""

import json
import statistics
import sys
import time
import warnings
from dataclasses import dataclass

import numpy as np
import pandas as pd

import stencil

now = 0.0
RATES = {f"level{n}": float(n) for n in range(40)}
TABLE = pd.DataFrame({"rate": np.ones(10), "depth": np.arange(10)})


@dataclass
class Physics:
    rate: float = 0.5
    weights: np.ndarray = None


def holding(size):
    forcing = np.random.default_rng(0).random(size // 8)
    return lambda u: u.fill(forcing[0])


def cases():
    physics = Physics(weights=np.ones(40))
    yield "nothing", lambda u: None
    yield "an object, a dict", lambda u: u.fill(np.sqrt(physics.weights[0]) * RATES["level1"])
    for name, size in (("80 KB", 80_000), ("8 MB", 8_000_000), ("32 MB", 32_000_000)):
        yield f"an array of {name}", holding(size)
    yield "a DataFrame", lambda u: u.fill(len(TABLE))
    yield "a number that changes", lambda u: u.fill(now)


def measure(job, u, kernel, launches):
    """Microseconds of the driver's processor time for a launch, and of wall time for a step."""
    global now
    rounds, steps = [], []
    for _ in range(6):
        spent, started = 0.0, time.perf_counter()
        for _ in job.steps(launches // 10):
            before = time.thread_time()
            for _ in range(10):
                now += 1.0
                job.launch(kernel, u)
            spent += time.thread_time() - before
        job.wait()
        rounds.append(spent / launches * 1e6)
        steps.append((time.perf_counter() - started) / launches * 1e6)
    return [round(statistics.median(each[1:]), 2) for each in (rounds, steps)]


def main():
    warnings.simplefilter("ignore")
    for name, kernel in cases():
        with stencil.Job(cluster=sys.argv[1]) as job:
            u = stencil.write(job.grid((4, 4), tiles=(2, 2)).field("u"))
            driver, whole = measure(job, u, kernel, 200 if "changes" in name else 1000)
        result = {"case": name, "driver_us": driver, "wall_us_per_launch": whole}
        print(json.dumps({"label": " ".join(sys.argv[2:]), **result}), flush=True)


if __name__ == "__main__":
    main()
