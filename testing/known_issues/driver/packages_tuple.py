"""A package's tuple that holds lists loses its identity if only a helper compares it with `is`.

With `strings`, it holds two equal strings that are not one object.
With `alike`, a kernel that compares it misses a change that `repr` does not show.
"""

import sys

from _kit import STENCIL, main

SCRIPT = """
import ocean, stencil

def same(first, second):
    return first is second

given = ocean.LAYERS
kernel = lambda: same(given, ocean.LAYERS)

with stencil.Job() as job:
    job.graph(1)
    print("ANSWER", float(job.launch(kernel, reduce="max")), float(kernel()))
"""
ALIKE = """
import fractions, pandas as pd, stencil

kernel = lambda: fractions.TABLE[0][0] * (given is fractions.TABLE)

with stencil.Job() as job:
    job.graph(1)
    for first in 1.0, 1.0 + 1e-12:
        given = fractions.TABLE = (pd.Series([first]),)
        got = float(job.launch(kernel, reduce="max"))
    print("ANSWER", got, float(kernel()))
"""


def find(case):
    script = case.write("model.py", ALIKE if "alike" in sys.argv else SCRIPT)
    items = "'up wind', ' '.join(['up', 'wind'])" if "strings" in sys.argv else "[1.0], [2.0]"
    case.write("site-packages/ocean.py", f"LAYERS = ({items})")
    path = {"PYTHONPATH": str(case.folder / "site-packages")}
    got, wanted = case.command(STENCIL, "run", script, "--reference", env=path).answer[0].split()
    return [] if got == wanted else [f"the kernel gave {got}, and plain Python gives {wanted}"]


main(find)
