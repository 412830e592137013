"""A Numba function that has a signature, calls itself and reads a global array must run."""

import _kit as kit

MODEL = """
import stencil, numba, numpy as np
table = np.ones(3)
@numba.njit("f8(i8)")
def count(n): return table[1] if n == 0 else count(n - 1)
with stencil.Job(reference=True) as job:
    job.graph(1)
    try:
        print(float(job.launch(lambda: count(2), reduce="max")))
    except stencil.Error as error:
        print("undefined" if "'table' is not defined" in str(error) else "failed", flush=True)
        import os; os._exit(0)
"""

kit.need("numba")
with kit.folder():
    kit.write("model.py", MODEL)
    said = kit.last(kit.python("model.py"))
kit.verdict([] if said == "1.0" else [f"the array was {said}"], "it ran")
