"""The driver seeds the C library's generator, and a kernel draws from it.

With --control the kernel seeds it.
"""

import ctypes

from _compare import silently_wrong
from kit import CONTROL, main

MODEL = f"""
import ctypes
import stencil

def seed():
    ctypes.CDLL("libc.so.6").srand(7)

def draw(u):
    {"seed()" if CONTROL else ""}
    u += ctypes.CDLL("libc.so.6").rand()

with stencil.Job() as job:
    u = job.grid((1,), (1,)).field("u")
    seed()
    job.launch(draw, stencil.write(u))
    print("ANSWER", int(u.fetch()[0]))
"""


def case() -> str | None:
    library = ctypes.CDLL("libc.so.6")
    library.srand(7)
    return silently_wrong(MODEL, library.rand())


main(case)
