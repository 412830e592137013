"""A Numba function that calls itself must keep the defaults of its arguments."""

import _kit as kit

MODEL = """
import stencil, numba
@numba.njit
def count(n, last=1.0): return last if n == 0 else count(n - 1, last)
assert count(2) == 1.0
with stencil.Job(reference=True) as job:
    job.graph(1)
    try:
        print(float(job.launch(lambda: count(2), reduce="max")))
    except stencil.Error as error:
        print("lost" if "not enough arguments" in str(error) else "unused", flush=True)
        import os; os._exit(0)
"""

kit.need("numba")
with kit.folder():
    kit.write("model.py", MODEL)
    said = kit.last(kit.python("model.py"))
kit.verdict([] if said == "1.0" else [f"the default was {said}"], "it ran")
