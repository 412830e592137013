"""Workers keep a cache with a whole number that the driver clears through another package.

With `control`, the cache holds only floats. With `named`, the script itself clears it.
"""

import sys

from _kit import is_wrong, main

TOOLS = """
_known, gain = {}, 1.0
def forget(): _known.clear()
def work(x): return _known.setdefault(x, KIND(x * gain))
"""
OCEAN = """
import tools
def retune(gain): tools.gain = gain; tools.forget()
def step(t): return tools.work(t)
"""
SCRIPT = """
import ocean, stencil

def kernel():
    return float(ocean.step(2.0))

with stencil.Job() as job:
    job.graph(2)
    first = float(job.launch(kernel, reduce="min"))
    ocean.retune(2.0)
    CLEAR
    ocean.step(2.0)
    print("ANSWER", first, float(job.launch(kernel, reduce="min")))
"""


def find(case):
    kind = "float" if "control" in sys.argv else "int"
    case.write("site-packages/tools.py", TOOLS.replace("KIND", kind))
    case.write("site-packages/ocean.py", OCEAN)
    clear = "import tools; tools.forget()" if "named" in sys.argv else ""
    script = case.write("model.py", SCRIPT.replace("CLEAR", clear))
    result = case.run(script, env={"PYTHONPATH": str(case.folder / "site-packages")})
    print(result)
    is_broken = is_wrong(result, ["2.0 4.0"])
    return [f"it gave {result.answer}, and plain Python gives 2.0 4.0"] if is_broken else []


main(find)
