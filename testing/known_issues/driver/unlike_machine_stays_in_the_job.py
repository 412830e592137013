"""One machine of two gives other bits than the driver's, and stays in the job.

The argument says how. With `maths` it has an older processor, which the kernels' names do not show
to matter. With
`preload` it has another maths library in `LD_PRELOAD`. With --control, the machines are alike.
"""

import sys

from _kit import NoCase, is_wrong, main
from numpy._core._multiarray_umath import __cpu_dispatch__

SCRIPT = """
import hashlib, math, sys
import numpy as np
import stencil

def zeros(u):
    signed = np.where(u * 777777 % 2 < 1, 0.0, -0.0)
    u[:] = [signed[at : at + 1 + at % 99].max() for at in range(len(u))]

def preload(u):
    u[:] = [math.exp(x) for x in u]

with stencil.Job() as job:
    u = job.grid((1 << 16,), tiles=(4,)).field("u", np.linspace(0, 9, 1 << 16))
    job.launch(globals()[sys.argv[1]], stencil.write(u))
    print("ANSWER", hashlib.sha256(u.fetch().tobytes()).hexdigest()[:8])
"""

OTHER_MATHS = """
#include <math.h>
double exp(double x) { return expm1(x) + 1; }
"""


def unlike(case):
    """The kernels, and the other machine's environment."""
    if "preload" in sys.argv:
        source = case.write("other.c", OTHER_MATHS)
        if case.command("cc", "-shared", "-fPIC", source, "-o", "other.so", "-lm").code != 0:
            raise NoCase("the library could not be compiled")
        return ["preload"], {"LD_PRELOAD": str(case.folder / "other.so")}
    older = {"NPY_DISABLE_CPU_FEATURES": " ".join(__cpu_dispatch__)}
    return ["zeros"], older


def find(case):
    kernels, env = unlike(case)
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
