"""One machine of two gives other bits than the driver's, and stays in the job.

The argument says how. With `maths` it has an older processor, which the kernels' names do not show
to matter. With `package` it has another release of a package that only the kernel imports. With
`preload` it has another maths library in `LD_PRELOAD`. With --control, the machines are alike.
"""

import sys

from _kit import NoCase, is_wrong, main
from numpy._core._multiarray_umath import __cpu_dispatch__

SCRIPT = """
import hashlib, math, random, sys
import numpy as np
import stencil

NAME = "exp"

def by_name(u):
    u[:] = getattr(np, NAME)(u)

def chosen_power(u):
    u[:] = u ** (1.37 if len(u) else 2)

def draws(u):
    generator = random.Random(1)
    u[:] = [generator.lognormvariate(0, 1) for _ in u]

def order(u):
    u[:] = np.partition(u * 77.7 % 1, 100)

def zeros(u):
    u[:] = np.sort(np.where(u * 1000 % 2 < 1, 0.0, -0.0))

def package(u):
    import constants
    u += constants.gravity()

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


def install(case, release, gravity):
    """A package whose distribution has another name, as that of `sklearn` or `yaml` has."""
    folder = f"../{release}/site-packages"
    about = f"{folder}/lab_constants-{release}.dist-info"
    case.write(
        f"{folder}/constants.py", f"__version__ = '{release}'\ndef gravity(): return {gravity}"
    )
    case.write(
        f"{about}/METADATA", f"Metadata-Version: 2.1\nName: lab-constants\nVersion: {release}\n"
    )
    case.write(f"{about}/top_level.txt", "constants\n")
    return {"PYTHONPATH": str((case.folder / folder).resolve())}


def unlike(case):
    """The kernels, and the other machine's environment."""
    if "package" in sys.argv:
        case.env |= install(case, "2.0", 9.81)
        return ["package"], install(case, "1.0", 10)
    if "preload" in sys.argv:
        source = case.write("other.c", OTHER_MATHS)
        if case.command("cc", "-shared", "-fPIC", source, "-o", "other.so", "-lm").code != 0:
            raise NoCase("the library could not be compiled")
        return ["preload"], {"LD_PRELOAD": str(case.folder / "other.so")}
    older = {"NPY_DISABLE_CPU_FEATURES": " ".join(__cpu_dispatch__)}
    return ["by_name", "chosen_power", "draws", "order", "zeros"], older | {
        "GLIBC_TUNABLES": "glibc.cpu.hwcaps=-AVX2,-FMA"
    }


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
