"""A package's object that reads the package's variable as it is unpickled misses the script's value.

With `control`, the script's value is the package's own.
"""

import sys

from _kit import STENCIL, main

OCEAN = """
GRAVITY = 1.0
class Column:
    def __init__(self, depth): self.__setstate__(depth)
    def __getstate__(self): return self.depth
    def __setstate__(self, depth): self.depth, self.pressure = depth, GRAVITY * depth
"""
SCRIPT = """
import ocean, stencil

with stencil.Job() as job:
    job.graph(1)
    ocean.GRAVITY = 2.0
    column = ocean.Column(3.0)
    kernel = lambda: ocean.GRAVITY + column.pressure
    print("ANSWER", float(job.launch(kernel, reduce="max")), float(kernel()))
"""


def find(case):
    case.write("site-packages/ocean.py", OCEAN)
    text = SCRIPT.replace("= 2.0", "= 1.0") if "control" in sys.argv else SCRIPT
    path = {"PYTHONPATH": str(case.folder / "site-packages")}
    line = STENCIL, "run", case.write("model.py", text), "--reference"
    got, wanted = case.command(*line, env=path).answer[0].split()
    return [] if got == wanted else [f"the kernel gave {got}, and plain Python gives {wanted}"]


main(find)
