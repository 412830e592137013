"""A script that uses Numba soundly fails. The options are `warm-up` and `jitclass`.

It changes a global after a call with other types than the kernel's, for which Numba compiles
afresh. Or a jitclass that a function defines names itself through another compiled function.
"""

import sys

import _kit as kit

LAUNCH = """
with stencil.Job(reference=True) as job:
    job.graph(1)
    print(float(job.launch(kernel, reduce="max")))
"""
CASES = {
    "warm-up": """
import numba
rate = 1.0
scaled = numba.njit(lambda x: rate * x)
scaled(1)
rate = 5.0
kernel = lambda: scaled(1.0)
""",
    "jitclass": """
import numba
def define():
    make = numba.njit(lambda x: Cell(x))
    @numba.experimental.jitclass([("x", numba.float64)])
    class Cell:
        def __init__(self, x): self.x = x
        def next(self): return make(self.x + 1)
    return Cell
Cell = define()
kernel = lambda: Cell(4.0).next().x
""",
}

kit.need("numba")
with kit.folder():
    kit.write("plain.py", CASES[sys.argv[1]] + "print(kernel())")
    kit.write("model.py", "import stencil" + CASES[sys.argv[1]] + LAUNCH)
    if kit.last(plain := kit.python("plain.py")) != "5.0":
        kit.cannot(plain.stderr)
    if (done := kit.python("model.py")).returncode is None:
        kit.cannot("it took too long")
why = done.stderr.strip().rpartition("\n")[2]
kit.verdict([] if kit.last(done) == "5.0" else [f"it ended with {kit.last(done) or why}"], "it gave Python's answer")
