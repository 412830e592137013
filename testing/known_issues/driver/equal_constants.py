"""`is` sees a package's own string or number where the driver has an equal one.

With `scalars`, it takes two equal NumPy scalars for one.
"""

import sys

from _kit import STENCIL, main

OCEAN = """
SCHEMES = ("upwind", "central")
STEP = USUAL_STEP = 0.5
"""
SCRIPT = """
import ocean, stencil

scheme, ocean.STEP = ocean.SCHEMES[0], float("0.5")
kernel = lambda: (scheme is ocean.SCHEMES[0]) + 2 * (ocean.STEP is ocean.USUAL_STEP)

with stencil.Job() as job:
    job.graph(1)
    print("ANSWER", float(job.launch(kernel, reduce="max")), float(kernel()))
"""
SCALARS = """
import numpy as np, stencil

first, second = np.float32(0.5), np.float32(0.5)
kernel = lambda: first is second

with stencil.Job() as job:
    job.graph(1)
    print("ANSWER", float(job.launch(kernel, reduce="max")), float(kernel()))
"""


def find(case):
    case.write("site-packages/ocean.py", OCEAN)
    script = case.write("model.py", SCALARS if "scalars" in sys.argv else SCRIPT)
    env = {"PYTHONPATH": str(case.folder / "site-packages")}
    got, wanted = case.command(STENCIL, "run", script, "--reference", env=env).answer[0].split()
    return [] if got == wanted else [f"the kernel gave {got}, and plain Python gives {wanted}"]


main(find)
