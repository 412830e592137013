"""Plain JAX's 32-bit copy of an array outlives a change, and workers get the new items."""

import _kit as kit

MODEL = """
import stencil, jax, numpy as np
table = np.ones(3)
first = jax.jit(lambda x: (x.sum() * table).sum())
second = jax.jit(lambda x: (x * table).max())
largest = jax.jit(lambda x: x.max())
first(np.ones(2))
table[1] = 5
kernel = lambda: float(%s)
with stencil.Job(reference=True) as job:
    job.graph(1)
    print(float(job.launch(kernel, reduce="max")) == kernel())
"""

kit.need("jax")
found = []
with kit.folder():
    for call in "first(np.ones(1))", "second(1.0)", "largest(table)":
        kit.write("model.py", MODEL % call)
        if kit.last(kit.python("model.py")) == "False":
            found.append(f"`{call}` gave another answer than plain Python's")
kit.verdict(found, "each was refused or right")
