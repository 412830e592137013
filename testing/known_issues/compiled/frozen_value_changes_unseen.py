"""A change to what Numba or JAX has frozen must be refused, or give plain Python's answer."""

import _kit as kit

LAUNCH = """
import stencil
with stencil.Job(reference=True) as job:
    job.graph(1)
    print(float(job.launch(kernel, reduce="max")) == kernel())
"""
CASES = {
    "a change before Stencil is imported": """
import numba, numpy as np
table = np.ones(3)
kernel = numba.njit(lambda: table[1])
kernel()
table[1] = 5
""",
    "a static argument that only a helper reads": """
import jax, stencil
class Options: rate = 1.0
def rate_of(it): return it.rate
options, traced = Options(), jax.jit(lambda it: rate_of(it), static_argnums=0)
kernel = lambda: float(traced(options))
kernel()
options.rate = 5.0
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
