"""A script that uses Numba soundly fails. The option is `warm-up`.

It changes a global after a call with other types than the kernel's, for which Numba compiles
afresh.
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
