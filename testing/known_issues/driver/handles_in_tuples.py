"""Workers get the driver's handles if a package's cache, which can be cleared, has them in tuples.

A process's id stands for a handle. With `control`, the driver does not use the package.
"""

import sys

from _kit import is_wrong, main

TOOLS = """
import os
_open = {}
def forget(): _open.clear()
def is_mine(): return _open.setdefault("forcing", (os.getpid(), "r"))[0] == os.getpid()
"""
OCEAN = """
import tools
def reset(): tools.forget()
def step(t): return t * tools.is_mine()
"""
SCRIPT = """
import ocean, stencil
ocean.reset()
USE
with stencil.Job() as job:
    job.graph(2)
    print("ANSWER", float(job.launch(lambda: ocean.step(2.0), reduce="min")))
"""


def find(case):
    case.write("site-packages/tools.py", TOOLS)
    case.write("site-packages/ocean.py", OCEAN)
    text = SCRIPT.replace("USE", "" if "control" in sys.argv else "ocean.step(1.0)")
    path = {"PYTHONPATH": str(case.folder / "site-packages")}
    result = case.run(case.write("model.py", text), env=path)
    print(result)
    return [f"a kernel used the driver's handle: {result}"] if is_wrong(result, ["2.0"]) else []


main(find)
