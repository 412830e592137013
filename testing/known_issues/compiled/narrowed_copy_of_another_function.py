"""JAX's 32-bit copy of an array outlives a change, also for a function that it has not traced."""

import _kit as kit

MODEL = """
import stencil, jax, numpy as np
table = np.ones(3)
first = jax.jit(lambda x: (x * table).sum())
second = jax.jit(lambda x: (x * table).max())
first(1.0)
table[1] = 5
kernel = lambda: float(second(1.0))
with stencil.Job(reference=True) as job:
    job.graph(1)
    print(float(job.launch(kernel, reduce="max")) == kernel())
"""

kit.need("jax")
with kit.folder():
    kit.write("model.py", MODEL)
    differs = kit.last(kit.python("model.py")) == "False"
kit.verdict(["another answer than plain Python's"] if differs else [], "it was refused or right")
