"""Two things that are one in the driver arrive as two, if no variable or array stands for it."""

from _kit import against_plain, main

SCRIPT = """
import numpy as np
import stencil
%s

def fill(u):
    %s

with stencil.Job() as job:
    u = job.grid((2, 2), tiles=(1, 1)).field("u")
    job.launch(fill, stencil.write(u))
    print("ANSWER", u.fetch()[0, 0])
"""
TABLES = "known = {'upwind': (1.0, 0.0)}\nchosen = {'heat': known['upwind']}"
BUFFER = "raw = bytearray(8)\na, b = (stencil.scratch(np.frombuffer(raw)) for _ in 'ab')"
CASES = {
    "control": (TABLES, "u[...] = chosen['heat'] == known['upwind']"),
    "items": (TABLES, "u[...] = chosen['heat'] is known['upwind']"),
    "buffer": (BUFFER, "a[0] = 1; u[...] = b[0]"),
}
main(lambda case: against_plain(case, {name: SCRIPT % it for name, it in CASES.items()}))
