"""Workers keep a cache with a whole number that the driver clears through another package.

With `within`, it is a dictionary within another. With `removed`, the driver then removes an entry.
With `file`, the gain is in a file. With `control`, the cache holds only floats. With `named`, the script itself clears it.
"""

import sys

from _kit import is_wrong, main

TOOLS = """
_known, gain = {"part": {}}, 1.0
def forget(): CACHE.clear()
def drop(x): del CACHE[x]
def work(x): return CACHE.setdefault(x, KIND(x * gain))
"""
OCEAN = """
import tools
def retune(gain): tools.gain = gain; tools.forget()
def trim(t): tools.drop(t)
def step(t): return tools.work(t)
"""
SCRIPT = """
import ocean, stencil

def kernel():
    return float(ocean.step(2.0))

with stencil.Job() as job:
    job.graph(2)
    ocean.step(2.0)
    first = float(job.launch(kernel, reduce="min"))
    ocean.retune(2.0)
    CLEAR
    ocean.step(2.0)
    REMOVE
    print("ANSWER", first, float(job.launch(kernel, reduce="min")))
"""


def find(case):
    kind = "float" if "control" in sys.argv else "int"
    cache = '_known["part"]' if "within" in sys.argv else "_known"
    tools, ocean = TOOLS.replace("KIND", kind).replace("CACHE", cache), OCEAN
    if "file" in sys.argv:
        case.write("gain", "1.0")
        tools = "import pathlib" + tools.replace("* gain", '* float(pathlib.Path("gain").read_text())')
        ocean = "import pathlib" + ocean.replace("tools.gain = gain", 'pathlib.Path("gain").write_text(str(gain))')
    case.write("site-packages/tools.py", tools)
    case.write("site-packages/ocean.py", ocean)
    clear = "import tools; tools.forget()" if "named" in sys.argv else ""
    remove = "ocean.step(3.0); ocean.trim(3.0)" if "removed" in sys.argv else ""
    script = case.write("model.py", SCRIPT.replace("CLEAR", clear).replace("REMOVE", remove))
    result = case.run(script, env={"PYTHONPATH": str(case.folder / "site-packages")})
    print(result)
    is_broken = is_wrong(result, ["2.0 4.0"])
    return [f"it gave {result.answer}, and plain Python gives 2.0 4.0"] if is_broken else []


main(find)
