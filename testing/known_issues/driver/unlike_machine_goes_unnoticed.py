"""One machine of two gives other bits than the driver's, and stays in the job.

With `nan` it has an older processor, which the kernel's names do not show to matter, and with
`complex` another `hypot`. With `extra` it has an optional package that the driver's machine lacks,
and with `lacking` it lacks one that is imported by a computed name. With `ctypes` it has another
release of a library whose name the kernel reads from a file, and with `wrapped` of a program that
another one starts. With `system` its older processor changes what `awk` gives. With `edited` the
machines are alike, but a package's plain source is edited during the job. With --control, the
machines are alike and nothing is edited.
"""

import os
import sys

from _kit import NoCase, is_wrong, main
from numpy._core._multiarray_umath import __cpu_dispatch__

SCRIPT = """
import ctypes, hashlib, os, subprocess, sys
import numpy as np
import stencil
import lab_model

GAP = np.nan
np.save("phase.npy", [0.3 + 0.7j])
PHASE = os.path.abspath("phase.npy")

def loaded_number(u):
    u[:] = [abs(x + phase) for phase in np.load(PHASE).tolist() for x in u.tolist()]

def own_library(u):
    library = ctypes.CDLL(open("../choice").read())
    library.apply(ctypes.c_void_p(u.ctypes.data), ctypes.c_long(len(u)))

def wrapped(u):
    u *= float(subprocess.check_output(["sh", "../wrapper"]))

def system(u):
    words, lines = ["awk", "-f", "../formula"], os.linesep.join(map(str, u))
    u[:] = [*map(float, subprocess.check_output(words, input=lines.encode()).split())]

def two_nans(u):
    z = np.where(u * 977 % 1 > 0.5, GAP, -GAP)
    u[:] = z + z[::-1].copy()

def extra(u):
    u *= lab_model.tried("lab_extra")

def lacking(u):
    u *= lab_model.tried("lab_lacking")

def edited(u):
    u *= lab_model.tried("lab_edited")

with stencil.Job() as job:
    u = job.grid((1 << 16,), tiles=(4,)).field("u", np.linspace(0, 9, 1 << 16))
    if sys.argv[1] == "edited":
        open(source := "../src/lab_edited.py", "w").write("GRAVITY = 9.81")
        lab_model.tried("lab_edited")
        job.launch(lambda u: u.fill(lab_model.tried("lab_absent")), stencil.write(u))
        job.wait()
        if not os.environ.get("CONTROL"):
            open(source, "w").write("GRAVITY = 10")
    job.launch(globals()[sys.argv[1]], stencil.write(u))
    print("ANSWER", hashlib.sha256(u.fetch().tobytes()).hexdigest()[:8])
"""
MODEL = """
def tried(name):
    try:
        return __import__(name).GRAVITY
    except ImportError:
        return 9.8
"""
HYPOT = """
#include <math.h>
double hypot(double x, double y) { return sqrt(x * x + y * y); }
"""
LIBRARY = """
void apply(double *x, long n) { for (long i = 0; i < n; i++) x[i] *= GRAVITY; }
"""
KERNELS = {
    "complex": ["loaded_number"],
    "ctypes": ["own_library"],
    "wrapped": ["wrapped"],
    "system": ["system"],
    "nan": ["two_nans"],
    "extra": ["extra"],
    "lacking": ["lacking"],
    "edited": ["edited"],
}


def install(case, release, gravity):
    folder = f"../{release}/site-packages"
    case.write(f"{folder}/lab_{'lacking' if release == '2.0' else 'extra'}.py", "GRAVITY = 9.81")
    case.write(f"{folder}/lab_model.py", MODEL)
    case.write("../src/lab_edited.py", "")
    case.write("../choice", "libown.so")
    case.write("../formula", '{ printf "%.17g ", exp(sin($1)) }')
    case.write("../wrapper", "solver")
    (case.folder / case.write(f"{folder}/solver", f"#!/bin/sh\necho {gravity}")).chmod(0o755)
    source = case.write("own.c", LIBRARY.replace("GRAVITY", str(gravity)))
    if case.command("cc", "-shared", "-fPIC", source, "-o", f"{folder}/libown.so").code != 0:
        raise NoCase("the library could not be compiled")
    path = f"{(case.folder / folder).resolve()}:{case.root}/src"
    return {"PYTHONPATH": path, "LD_LIBRARY_PATH": path, "PATH": f"{path}:{os.environ['PATH']}"}


def find(case):
    case.env |= install(case, "2.0", 9.81)
    other = {
        "NPY_DISABLE_CPU_FEATURES": " ".join(__cpu_dispatch__),
        "GLIBC_TUNABLES": "glibc.cpu.hwcaps=-AVX2,-FMA",
    }
    if sys.argv[1] == "complex":
        case.command("cc", "-shared", "-fPIC", case.write("h.c", HYPOT), "-o", "h.so", "-lm")
        other = {"LD_PRELOAD": str(case.folder / "h.so")}
    if is_release := sys.argv[1] not in ("complex", "nan", "system"):
        other = {} if sys.argv[1] == "edited" else install(case, "1.0", 10)
    case.env["CONTROL"] = "1" if "--control" in sys.argv else ""
    case.up("--controllers", "1", "--machines", "1")
    if case.stencil("up", "--machines", "2", env={} if "--control" in sys.argv else other).code:
        raise NoCase("the second machine did not start")
    script, found = case.write("model.py", SCRIPT), []
    for kernel in KERNELS[sys.argv[1]]:
        wanted, result = case.plain(script, kernel), case.run(script, "--", kernel)
        if not is_release and case.plain(script, kernel, env=other) == wanted:
            raise NoCase("no unlike processor can be imitated here")
        if is_wrong(result, wanted):
            found.append(f"`{kernel}` gave {result.answer}, and plain Python gives {wanted}")
    return found


main(find)
