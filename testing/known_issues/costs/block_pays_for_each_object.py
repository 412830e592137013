"""A block reaches a list that grows. It is timed in CPU time, with 2 and 2,000 items."""

import sys

from kit import Process, main, write

MODEL = """
import time, types, stencil

def add(u, x):
    u += x

def cost(count):
    model = types.SimpleNamespace(x=1.0, history=[types.SimpleNamespace() for _ in range(count)])
    with stencil.Job(reference=True) as job:
        u, times = job.grid((4,), (1,)).field("u"), []
        for _ in range(10):
            model.history.append(types.SimpleNamespace())
            began = time.thread_time()
            with job.repeat(2) as loop:
                job.launch(add, stencil.write(u), model.x)
                loop.until(u.sum() > 0)
            times.append(time.thread_time() - began)
    return min(times)

print("ANSWER", cost(2000) / cost(2))
"""


def case() -> str | None:
    ratio = float(Process(sys.executable, write("model.py", MODEL)).finish().checked().answer[0])
    return f"the block took {ratio:.0f} times as long" if ratio > 2 else None


main(case)
