"""Kernels miss a change to a package's private settings that the driver makes through another.

A helper of that package changes them. With `direct` there is no helper, and the change is made
within an entry. With `named`, the script itself calls the package.
"""

import sys

from _kit import is_wrong, main

TOOLS = """
_options = {"solver": {"order": 2, "gain": 1.0}}
def _put(options, gain): options["solver"]["gain"] = gain
def configure(gain): _put(_options, gain)
def work(x): return x * _options["solver"]["gain"]
"""
OCEAN = """
import tools
def retune(gain): tools.configure(gain)
def step(t): return tools.work(t)
"""
SCRIPT = """
import ocean, stencil
CHANGE
with stencil.Job() as job:
    job.graph(2)
    print("ANSWER", float(job.launch(lambda: ocean.step(2.0), reduce="min")))
"""


def find(case):
    direct = TOOLS.replace("_put(_options, gain)", '_options["solver"]["gain"] = gain')
    case.write("site-packages/tools.py", direct if "direct" in sys.argv else TOOLS)
    case.write("site-packages/ocean.py", OCEAN)
    change = "import tools; tools.configure(3.0)" if "named" in sys.argv else "ocean.retune(3.0)"
    script = case.write("model.py", SCRIPT.replace("CHANGE", change))
    result = case.run(script, env={"PYTHONPATH": str(case.folder / "site-packages")})
    print(result)
    is_broken = is_wrong(result, ["6.0"])
    return [f"it gave {result.answer}, and plain Python gives 6.0"] if is_broken else []


main(find)
