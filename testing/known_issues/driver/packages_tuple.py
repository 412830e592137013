"""A package's tuple that holds lists loses its identity if only a helper compares it with `is`.

With `dict`, `object`, `array`, `large` or `locked`, it holds one of those in their place.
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
ITEMS = {
    "strings": "'up wind', ' '.join(['up', 'wind'])",
    "dict": "1.5, {'depth': 2.0}",
    "object": "1.5, types.SimpleNamespace(depth=2.0)",
    "array": "1.5, np.ones(2)",
    "large": "1.5, np.ones(200_000)",
    "locked": "1.5, (it := np.ones(2)), it.setflags(write=False)",
}


def find(case):
    script = case.write("model.py", ALIKE if "alike" in sys.argv else SCRIPT)
    items = next((ITEMS[it] for it in sys.argv if it in ITEMS), "[1.0], [2.0]")
    case.write("site-packages/ocean.py", f"import types, numpy as np\nLAYERS = ({items})")
    path = {"PYTHONPATH": str(case.folder / "site-packages")}
    got, wanted = case.command(STENCIL, "run", script, "--reference", env=path).answer[0].split()
    return [] if got == wanted else [f"the kernel gave {got}, and plain Python gives {wanted}"]


main(find)
