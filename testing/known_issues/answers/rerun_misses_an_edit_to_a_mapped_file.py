"""A huge `np.memmap` is edited, and keeps its size and time. A rerun mixes both versions.

With --control the edit changes its time.
"""

import os

import numpy as np
from kit import CONTROL, main, need, up, write

MODEL = """
import os, sys
import numpy as np
import stencil

table = np.memmap("table", float, "r")

def add(u):
    u += table[0]

with stencil.Job(workers=1) as job:
    u = job.grid((1,), (1,)).field("u")
    for step in job.steps(4):
        job.launch(add, stencil.write(u))
        job.wait()
        if step == 1 and "die" in sys.argv:
            os._exit(9)
    print("ANSWER", u.fetch()[0])
"""


def store(number: float, mode: str) -> None:
    np.memmap("table", float, mode, shape=40 << 20)[0] = number
    if not CONTROL:
        os.utime("table", (1e9, 1e9))


def case() -> str | None:
    store(1, "w+")
    cluster = up("--controllers", 1)
    line = "run", write("model.py", MODEL), "--name", "sea"
    first = cluster.run(*line, "--", "die")
    need(first.code == 9, first)
    store(100, "r+")
    found = cluster.run(*line)
    print(found.errors)
    if found.code == 0 and found.answer != ["400.0"]:
        return f"it gave {found.answer}, and a serial program gives 400.0"
    return None


main(case)
