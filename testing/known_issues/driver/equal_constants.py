"""`is` sees a package's own string or number where the driver has an equal one."""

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


def find(case):
    case.write("site-packages/ocean.py", OCEAN)
    script, env = case.write("model.py", SCRIPT), {"PYTHONPATH": str(case.folder / "site-packages")}
    got, wanted = case.command(STENCIL, "run", script, "--reference", env=env).answer[0].split()
    return [] if got == wanted else [f"the kernel gave {got}, and plain Python gives {wanted}"]


main(find)
