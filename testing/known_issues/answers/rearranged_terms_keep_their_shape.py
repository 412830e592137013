"""Beside land, a kernel transposes its terms and gives them the tile's shape again.

With --control it leaves them in their cells.
"""

from _compare import silently_wrong
from kit import CONTROL, main

MODEL = f"""
import numpy as np
import stencil

def terms(h):
    return {"h" if CONTROL else "h.T.reshape(h.shape)"}

depth = np.array([[1.0, 0, 2], [4, 8, 16]])
with stencil.Job() as job:
    h = job.grid(depth.shape, (1, 1), mask=depth > 0).field("h", depth)
    print("ANSWER", float(job.launch(terms, h, reduce="sum")))
"""

main(lambda: silently_wrong(MODEL, 31.0))
