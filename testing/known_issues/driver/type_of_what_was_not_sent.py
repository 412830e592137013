"""In a kernel, `type` does not give the class of a package's list that could not be sent.

With `attribute`, neither does `isinstance` for an attribute that only a library reads.
With `control`, the list is sent.
"""

import sys

from _kit import STENCIL, main

OCEAN = """
logs = None
def ask(model): return type(logs) is list
"""
SCRIPT = """
import threading, ocean, stencil

class Model: pass
model = Model()
model.logs = ocean.logs = [ITEM]
kernel = lambda: ocean.ask(model)NAMED

with stencil.Job() as job:
    job.graph(1)
    print("ANSWER", float(job.launch(kernel, reduce="max")), float(kernel()))
"""


def find(case):
    other = "def ask(model): return isinstance(model.logs, list)"
    case.write("site-packages/ocean.py", other if "attribute" in sys.argv else OCEAN)
    item, named = ("1", " * len(model.logs)") if "control" in sys.argv else ("threading.Lock()", "")
    text = SCRIPT.replace("ITEM", item).replace("NAMED", named)
    path = {"PYTHONPATH": str(case.folder / "site-packages")}
    line = STENCIL, "run", case.write("model.py", text), "--reference"
    got, wanted = case.command(*line, env=path).answer[0].split()
    return [] if got == wanted else [f"the kernel gave {got}, and plain Python gives {wanted}"]


main(find)
