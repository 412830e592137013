"""A job writes records of 8 MiB, timed against plain, synced writes, each at its best."""

from kit import main, up, write

MODEL = """
import os, time, numpy as np, stencil

def timed(action):
    began = time.monotonic()
    action()
    return time.monotonic() - began

def plain():
    with open("plain.npy", "wb") as file:
        np.save(file, data)
        os.fsync(file.fileno())

def record():
    output.write(time=float(step))
    output.flush()

data, costs = np.random.default_rng(0).random((1024, 1024)), []
with stencil.Job() as job:
    output = job.output("run.nc", job.grid(data.shape, (2, 2)).field("u", data))
    for step in job.steps(8):
        costs.append((timed(record), timed(plain)))
print("ANSWER", min(it[0] for it in costs) / min(it[1] for it in costs))
"""


def case() -> str | None:
    ratio = float(up("--controllers", 1).run("run", write("model.py", MODEL)).checked().answer[0])
    return f"a record took {ratio:.1f} times as long" if ratio > 1.5 else None


main(case)
