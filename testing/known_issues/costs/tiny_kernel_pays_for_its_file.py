"""Tiny tasks each read a small file. They are timed against tasks that open none, at their best."""

from kit import main, up, write

MODEL = """
import time, stencil

def plain(u):
    u += 1

def reading(u):
    with open("rate", "rb") as file:
        u += file.read(1)[0]

def cost(kernel):
    began = time.monotonic()
    for _ in job.steps(200):
        job.launch(kernel, stencil.write(u))
    job.wait()
    return time.monotonic() - began

with stencil.Job(workers=1) as job:
    u = job.grid((8,), (8,)).field("u")
    costs = [(cost(reading), cost(plain)) for _ in range(6)]
    print("ANSWER", min(it[0] for it in costs) / min(it[1] for it in costs))
"""


def case() -> str | None:
    write("rate", "1")
    ratio = float(up("--controllers", 1).run("run", write("model.py", MODEL)).checked().answer[0])
    return f"they took {ratio:.1f} times as long" if ratio > 1.5 else None


main(case)
