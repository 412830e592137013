"""A kernel is refused if it and the driver both add locks to a package's list, through a helper.

With `control`, the driver adds none.
"""

import sys

from _kit import STENCIL, main

OCEAN = """
import threading
_all = []
def _register(items, item): items.append(item)
class Timer:
    def __init__(self): self.lock = threading.Lock(); _register(_all, self)
def step(t): Timer(); return 2 * t
"""
SCRIPT = """
import ocean, stencil
USE
with stencil.Job() as job:
    job.graph(2)
    print("ANSWER", float(job.launch(lambda: ocean.step(1.0), reduce="max")))
"""


def find(case):
    case.write("site-packages/ocean.py", OCEAN)
    text = SCRIPT.replace("USE", "" if "control" in sys.argv else "ocean.Timer()")
    line = STENCIL, "run", case.write("model.py", text), "--reference"
    result = case.command(*line, env={"PYTHONPATH": str(case.folder / "site-packages")})
    assert result.answer == ["2.0"] or "`ocean._all`" in result.err, result
    return [f"it was refused: {result}"] if result.code else []


main(find)
