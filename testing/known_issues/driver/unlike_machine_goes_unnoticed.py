"""One machine of two gives other bits than the driver's, and stays in the job.

With `complex`, `ctypes` or `nan` it has an older processor, which the kernel's names do not show to
matter. With `dependency` it has another release of a package that the kernel's package imports.
With --control, the machines are alike.
"""

import sys

from _kit import NoCase, is_wrong, main
from numpy._core._multiarray_umath import __cpu_dispatch__

SCRIPT = """
import ctypes, hashlib, os, sys
import numpy as np
import stencil
import lab_model

PHASE, LIBRARY = 0.3 + 0.7j, os.path.abspath("own.so")

def captured_number(u):
    u[:] = abs((u + PHASE) * PHASE)

def viewed(u):
    z = u.view("c16")
    z *= z[::-1].copy()

def own_library(u):
    ctypes.CDLL(LIBRARY).apply(ctypes.c_void_p(u.ctypes.data), ctypes.c_long(len(u)))

def two_nans(u):
    z = np.where(u * 977 % 1 > 0.5, np.nan, -np.nan)
    u[:] = z + z[::-1].copy()

def weight(u):
    u[:] = lab_model.weight(u)

with stencil.Job() as job:
    u = job.grid((1 << 16,), tiles=(4,)).field("u", np.linspace(0, 9, 1 << 16))
    job.launch(globals()[sys.argv[1]], stencil.write(u))
    print("ANSWER", hashlib.sha256(u.fetch().tobytes()).hexdigest()[:8])
"""
LIBRARY = """
#include <math.h>
void apply(double *x, long n) { for (long i = 0; i < n; i++) x[i] = exp(sin(x[i])); }
"""
KERNELS = {
    "complex": ["captured_number", "viewed"],
    "ctypes": ["own_library"],
    "nan": ["two_nans"],
    "dependency": ["weight"],
}


def install(case, release, gravity):
    folder = f"../{release}/site-packages"
    constants = f"__version__ = '{release}'\ndef gravity(): return {gravity}"
    model = "import lab_constants\ndef weight(u): return u * lab_constants.gravity()"
    case.write(f"{folder}/lab_constants.py", constants)
    case.write(f"{folder}/lab_model.py", model)
    return {"PYTHONPATH": str((case.folder / folder).resolve())}


def find(case):
    case.env |= install(case, "2.0", 9.81)
    other = {
        "NPY_DISABLE_CPU_FEATURES": " ".join(__cpu_dispatch__),
        "GLIBC_TUNABLES": "glibc.cpu.hwcaps=-AVX2,-FMA",
    }
    if sys.argv[1] == "dependency":
        other = install(case, "1.0", 10)
    source = case.write("own.c", LIBRARY)
    if case.command("cc", "-shared", "-fPIC", source, "-o", "own.so", "-lm").code != 0:
        raise NoCase("the library could not be compiled")
    case.up("--controllers", "1", "--machines", "1")
    if case.stencil("up", "--machines", "2", env={} if "--control" in sys.argv else other).code:
        raise NoCase("the second machine did not start")
    script, found = case.write("model.py", SCRIPT), []
    for kernel in KERNELS[sys.argv[1]]:
        wanted, result = case.plain(script, kernel), case.run(script, "--", kernel)
        if sys.argv[1] != "dependency" and case.plain(script, kernel, env=other) == wanted:
            raise NoCase("no unlike processor can be imitated here")
        if is_wrong(result, wanted):
            found.append(f"`{kernel}` gave {result.answer}, and plain Python gives {wanted}")
    return found


main(find)
