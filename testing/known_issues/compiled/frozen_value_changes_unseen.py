"""A change to what Numba or JAX has frozen must be refused, or give plain Python's answer."""

import _kit as kit

LAUNCH = """
import stencil
with stencil.Job(reference=True) as job:
    job.graph(1)
    print(float(job.launch(kernel, reduce="max")) == kernel())
"""
CASES = {
    "a change for a function that calls itself, before Stencil is imported": """
import numba, numpy as np
table = np.ones(3)
@numba.njit
def count(n): return table[1] if n == 0 else count(n - 1)
kernel = lambda: count(2)
kernel()
table[1] = 5
""",
    "a change for JAX before Stencil is imported": """
import jax
rate = 1.0
traced = jax.jit(lambda: rate)
kernel = lambda: float(traced())
kernel()
rate = 5.0
""",
    "a change to an array that JAX takes whole, before Stencil is imported": """
import jax, numpy as np
table = np.ones(3, np.float32)
traced = jax.jit(lambda x: (x * table).sum())
kernel = lambda: float(traced(1.0))
kernel()
table[1] = 5
""",
}

kit.need("numba")
kit.need("jax")
broken = []
with kit.folder():
    for name, body in CASES.items():
        kit.write("model.py", body + LAUNCH)
        if kit.last(kit.python("model.py")) == "False":
            broken.append(f"another answer after {name}")
kit.verdict(broken, "each was refused or right")
