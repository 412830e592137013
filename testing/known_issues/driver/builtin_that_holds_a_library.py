"""A set-up function puts a library and a number in one builtin, and the script changes the number.

With `later`, the number has a name of its own, and a second set-up function reads it.
"""

import sys

from _kit import NoCase, main

SCRIPT = """
import builtins, ctypes, stencil
def set_up():
    builtins.MODEL = {"library": HELD, "dt": 1}
with stencil.Job() as job:
    job.graph(2)
    job.setup(set_up)
    MODEL["dt"] = 5
    print("seen", int(job.launch(lambda: MODEL["dt"], reduce="max")))
"""
LATER = """
import builtins, ctypes, stencil
with stencil.Job() as job:
    job.graph(2)
    job.setup(lambda: setattr(builtins, "DT", [1]))
    DT[0] = 5
    job.setup(lambda: setattr(builtins, "MODEL", {"library": HELD, "dt": DT[0]}))
    print("seen", int(job.launch(lambda: MODEL["dt"], reduce="max")))
"""
if sys.argv[1:] == ["later"]:
    SCRIPT = LATER


def find(case):
    control = case.run(case.write("control.py", SCRIPT.replace("HELD", "None")))
    if "seen 5" not in control.out:
        raise NoCase(f"the control failed: {control}")
    result = case.run(case.write("model.py", SCRIPT.replace("HELD", "ctypes.CDLL(None)")))
    return ("seen 1" in result.out) * ["the kernel saw the number that the set-up function gave"]


main(find)
