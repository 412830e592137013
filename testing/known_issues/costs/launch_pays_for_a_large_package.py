"""A kernel uses one function of an installed package, which has 2 or 2,000 modules.

The first launch is timed in the driver's CPU time.
"""

import sys
from pathlib import Path

from kit import Process, main, write

MODEL = """
import time, stencil, ocean

def step(u):
    u += ocean.rate()

with stencil.Job(reference=True) as job:
    u = job.grid((4,), (1,)).field("u")
    began = time.thread_time()
    job.launch(step, stencil.write(u))
    print("ANSWER", time.thread_time() - began)
"""


def cost(modules: int) -> float:
    package = Path(f"{modules}/site-packages/ocean")
    package.mkdir(parents=True)
    for number in range(modules):
        (package / f"m{number}.py").write_text("TABLE = {it: [it] for it in range(50)}\n")
    imports = "".join(f"from . import m{it}\n" for it in range(modules))
    (package / "__init__.py").write_text(imports + "def rate(): return 1.0\n")
    path = {"PYTHONPATH": str(package.parent.absolute())}
    driver = Process(sys.executable, write("model.py", MODEL), env=path)
    return float(driver.finish().checked().answer[0])


def case() -> str | None:
    ratio = cost(2000) / cost(2)
    return f"the launch took {ratio:.0f} times as long" if ratio > 1.5 else None


main(case)
