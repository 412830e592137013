"""One machine of two gives other bits than the driver's, and stays in the job.

It has an older processor, on which NumPy's `max` takes the other of 0.0 and -0.0.
With --control, the machines are alike.
"""

import sys

from _kit import NoCase, is_wrong, main
from numpy._core._multiarray_umath import __cpu_dispatch__

SCRIPT = """
import hashlib, sys
import numpy as np
import stencil

def zeros(u):
    signed = np.where(u * 777777 % 2 < 1, 0.0, -0.0)
    u[:] = [signed[at : at + 1 + at % 99].max() for at in range(len(u))]

with stencil.Job() as job:
    u = job.grid((1 << 16,), tiles=(4,)).field("u", np.linspace(0, 9, 1 << 16))
    job.launch(globals()[sys.argv[1]], stencil.write(u))
    print("ANSWER", hashlib.sha256(u.fetch().tobytes()).hexdigest()[:8])
"""


def find(case):
    kernels, env = ["zeros"], {"NPY_DISABLE_CPU_FEATURES": " ".join(__cpu_dispatch__)}
    case.up("--controllers", "1", "--machines", "1")
    if case.stencil("up", "--machines", "2", env={} if "--control" in sys.argv else env).code != 0:
        raise NoCase("the second machine did not start")
    script, found = case.write("model.py", SCRIPT), []
    for kernel in kernels:
        wanted, result = case.plain(script, kernel), case.run(script, "--", kernel)
        if is_wrong(result, wanted):
            found.append(f"`{kernel}` gave {result.answer}, and plain Python gives {wanted}")
    return found


main(find)
