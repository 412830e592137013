"""A cluster whose machines are not alike gives what plain NumPy gives on the driver's machine."""

import ctypes
import importlib
import math
import operator
import os
import py_compile
import random
import signal
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import pytest
from numpy._core._multiarray_umath import __cpu_dispatch__
from numpy.linalg import solve
from support import Cluster, wait_for

import stencil
from stencil import write
from stencil._capture import platform, software

START = np.linspace(0, 9, 1 << 16)
SOURCE = """#include <math.h>
#include "stencil.h"
int apply(stencil_task *task) {
  stencil_array u = stencil_write(task, 0, STENCIL_F64, 1);
  for (double *x = u.data; x < (double *)u.data + u.shape[0]; x++) *x = FUNCTION(*x);
  return STENCIL_OK;
}
"""
FORCES = """
import importlib, constants as c
def plain(): return c.gravity()
def by_default(g=c.gravity()): return g
def late():
    import tides
    return tides.gravity()
def far():
    from middle import pull
    return pull()
def by_name(): return importlib.import_module("tides").gravity()
class Body:
    def __call__(self): return plain()
"""
UNSEEN = """
import importlib
def pick(name): return importlib.import_module(name).gravity()
def source(): return pick("ti" + "des".lower())
def release(): return pick("wa" + "ves".lower())
def loaded(): return pick("con" + "stants".lower())
def undeclared():
    import large
    return large.gravity()
def editable():
    import edited
    return edited.gravity()
"""
OPTIONAL = """
def gravity(name):
    try: return __import__(name).GRAVITY
    except ImportError: return 9.8
"""

pytestmark = pytest.mark.skipif(
    " fma " not in Path("/proc/cpuinfo").read_text(), reason="no older processor can be imitated"
)


def install(folder, gravity):
    """A package of the laboratory's own, whose version number says nothing."""
    (folder / "site-packages").mkdir(parents=True)
    (folder / "site-packages/constants.py").write_text(f"def gravity(): return {gravity}")
    (folder / "site-packages/tides.py").write_text(f"def gravity(): return {gravity}")
    # Of this one, only the distribution's version tells, and that has another name.
    (about := folder / f"site-packages/lab_waves-{gravity}.dist-info").mkdir()
    (about / "METADATA").write_text(f"Name: lab-waves\nVersion: {gravity}\n")
    (about / "top_level.txt").write_text("waves\n")
    source = folder / "waves.py"
    source.write_text(f"def gravity(): return {gravity}")
    py_compile.compile(source, folder / "site-packages/waves.pyc")
    # These are alike, but use those that are not.
    (folder / "site-packages/lab").mkdir()
    (folder / "site-packages/lab/__init__.py").write_text("from lab.forces import *")
    (folder / "site-packages/lab/forces.py").write_text(FORCES)
    (folder / "site-packages/middle.py").write_text("from tides import gravity as pull")
    (about := folder / "site-packages/sealed-1.dist-info").mkdir()
    (about / "METADATA").write_text("Name: sealed\nVersion: 1\nRequires-Dist: Lab-Waves>=1\n")
    source.write_text("import waves\ndef gravity(): return waves.gravity()")
    py_compile.compile(source, folder / "site-packages/sealed.pyc")
    # No source tells that these do. `large` has too many files to be read.
    (folder / "site-packages/lab/hidden.py").write_text(UNSEEN)
    (folder / "site-packages/large").mkdir()
    for name in "__init__", *range(software.FILES_MAX):
        (folder / f"site-packages/large/{name}.py").write_text("from tides import gravity")
    (folder / f"site-packages/only_with_{int(gravity)}.py").write_text("GRAVITY = 9.81")
    (folder / "site-packages/optional.py").write_text(OPTIONAL)
    (folder / "src").mkdir()
    (folder / "src/edited.py").write_text(f"def gravity(): return {gravity}")
    return f"{folder}/site-packages:{folder}/src"


def imitate_an_older_processor(patch):
    patch.setenv("NPY_DISABLE_CPU_FEATURES", " ".join(__cpu_dispatch__))
    patch.setenv("OPENBLAS_CORETYPE", "Nehalem")
    patch.setenv("GLIBC_TUNABLES", "glibc.cpu.hwcaps=-AVX2,-FMA")


@pytest.fixture(scope="module")
def mixed(tmp_path_factory):
    """Two machines like the driver's, and `m2`, with an older processor and an older package."""
    folder = tmp_path_factory.mktemp("mixed")
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PYTHONPATH", install(folder / "new", 9.81))
        with Cluster(folder / "cluster", machines=2, cores=1) as cluster:
            patch.setenv("PYTHONPATH", install(folder / "old", 10))
            imitate_an_older_processor(patch)
            cluster.run("up", "--machines", 3, "--cores", 1)
            patch.undo()
            patch.syspath_prepend(folder / "new/site-packages")
            patch.syspath_prepend(folder / "new/src")
            yield cluster


def run(cluster, kernel):
    """The result, and the machines that ended the job."""
    with stencil.Job(cluster=cluster.folder) as job:
        u = job.grid(START.shape, (16,)).field("u", START)
        job.launch(kernel, write(u))
        result = u.fetch()
    return result, {each["worker"].partition("/")[0] for each in cluster.job(job.name)["workers"]}


def in_c(folder, function):
    (folder / "k.c").write_text(SOURCE.replace("FUNCTION", function))
    return stencil.build(folder / "k.c").apply


def test_an_exact_native_kernel_runs_everywhere(mixed, tmp_path):
    result, machines = run(mixed, in_c(tmp_path, "sqrt"))
    np.testing.assert_array_equal(result, np.sqrt(START))
    assert machines == {"m0", "m1", "m2"}


def test_a_machine_whose_maths_differs_is_left_out(mixed, tmp_path):
    exp = ctypes.CFUNCTYPE(ctypes.c_double, ctypes.c_double)(("exp", ctypes.CDLL("libm.so.6")))
    result, machines = run(mixed, in_c(tmp_path, "exp"))
    assert result.tolist() == [*map(exp, START)]
    assert machines == {"m0", "m1"}


def test_numpy_is_held_to_the_instructions_of_the_driver(mixed):
    def grow(u):
        square = np.exp(np.sin(u)).reshape(64, 64)
        u[...] = (square @ square).ravel()

    result, machines = run(mixed, grow)
    wanted = START.copy()
    for tile in wanted.reshape(16, -1):
        grow(tile)
    np.testing.assert_array_equal(result, wanted)
    assert machines == {"m0", "m1", "m2"}


NAME, MATRIX = "exp", np.eye(64) + np.arange(4096).reshape(64, 64) % 7 / 9
times, call = MATRIX.dot, operator.methodcaller("dot", MATRIX)
PHASE, SCALAR, PAIR, CLASS = 0.3 + 0.7j, np.complex128(0.3 + 0.7j), np.dtype("c16"), complex
CODE, OPTIONS = "<c16", {"kind": "D"}


def product(z):
    return (z * z[::-1].copy()).view(float)


HIDDEN = {
    "complex number": lambda u: abs((u + PHASE) * PHASE),
    "complex scalar": lambda u: abs((u + SCALAR) * SCALAR),
    "complex in a tuple": lambda u: sum(abs((u + z) * z) for z in (0.3 + 0.7j, 2)),
    "complex dtype": lambda u: product(u.view(PAIR)),
    "complex class": lambda u: product(u.view(CLASS)),
    "complex string": lambda u: product(u.view("c16")),
    "complex variable": lambda u: product(u.view(CODE)),
    "complex option": lambda u: product(u.view(OPTIONS["kind"])),
    "complex letter": lambda u: product(np.float32(u).view("F")).view("f4").astype(float),
    "complex keyword": lambda u: product(np.float32(u).view(dtype="F")).view("f4").astype(float),
    "getattr": lambda u: getattr(np, NAME)(u),
    "vars": lambda u: vars(np)[NAME](u),
    "chosen power": lambda u: u ** (1.37 if len(u) else 2),
    "power by name": lambda u: u.__pow__(1.37),
    "draw": lambda u: [random.Random(x).lognormvariate(0, 1) for x in u.tolist()],
    "partition": lambda u: np.partition(u * 777.7 % 1, 100),
    "sort": lambda u: np.sort(np.where(u * 1000 % 2 < 1, 0.0, -0.0)),
    "imported": lambda u: solve(MATRIX, u.reshape(64, 64)).ravel(),
    "bound": lambda u: times(u.reshape(64, 64)).ravel(),
    "methodcaller": lambda u: call(u.reshape(64, 64)).ravel(),
}


@pytest.mark.parametrize("name", HIDDEN)
def test_maths_that_a_kernel_does_not_plainly_name_is_compared_too(mixed, name):
    function = HIDDEN[name]
    result, machines = run(mixed, lambda u: np.copyto(u, function(u)))
    assert result.tobytes() == np.array([*map(function, START.reshape(16, -1))]).tobytes()
    assert machines == {"m0", "m1", "m2"}


@pytest.mark.parametrize("name", ["file", "computed", "letter", "absolute", "real", "sum"])
def test_so_are_complex_numbers_that_only_a_task_can_see(mixed, tmp_path, name):
    np.save(path := str(tmp_path / "phase.npy"), [0.3 if name == "real" else PHASE])
    bits = 128

    def scale(u):
        return ((u + np.load(path)) * np.load(path)).view(float)[: len(u)]

    function = {
        "computed": lambda u: product(u.view(f"c{bits // 8}")),
        "letter": lambda u: np.square(np.frombuffer(np.float32(u), "F")).view("f4").astype(float),
        "absolute": lambda u: abs(u + np.load(path)),
        "sum": lambda u: (u + np.load(path)).view(float)[: len(u)],
    }.get(name, scale)
    result, machines = run(mixed, lambda u: np.copyto(u, function(u)))
    assert result.tobytes() == np.array([*map(function, START.reshape(16, -1))]).tobytes()
    assert machines == {"m0", "m1", "m2"}


@pytest.mark.parametrize("is_captured", [False, True])
def test_so_is_that_of_a_library_which_a_kernel_loads(mixed, tmp_path, is_captured):
    (source := tmp_path / "own.c").write_text(
        "#include <math.h>\nvoid apply(double *x, int n) { while (n--) x[n] = exp(sin(x[n])); }"
    )
    path, opener = f"{source}.so", ctypes.CDLL
    subprocess.run(["cc", "-shared", "-fPIC", source, "-o", path, "-lm"], check=True)

    def named(u):
        ctypes.CDLL(path).apply(ctypes.c_void_p(u.ctypes.data), len(u))

    def captured(u):
        opener(path).apply(ctypes.c_void_p(u.ctypes.data), len(u))

    named(wanted := START.copy())
    assert run(mixed, captured if is_captured else named)[0].tobytes() == wanted.tobytes()


@pytest.fixture(scope="module")
def releases(tmp_path_factory):
    """Machines with one processor. `m1` finds other releases of libraries and of a program."""
    folder = tmp_path_factory.mktemp("releases")
    for name, gravity in ("new", 9.81), ("old", 10):
        (own := folder / name / "site-packages").mkdir(parents=True)
        (own / "own.c").write_text(f"double gravity(void) {{ return {gravity}; }}")
        (folder / "far.c").write_text(
            "double gravity(void);\ndouble pull(void) { return gravity(); }"
        )
        first, second = ("gravity", "rough") if name == "new" else ("rough", "gravity")
        (own / "swapped.c").write_text(f"double {first} = 9.81, {second} = 10;")
        swapped = "swapped.c -o libswapped.so"
        for command in "own.c -o libown.so", "../../far.c -o libfar.so -L. -lown", swapped:
            subprocess.run(["cc", "-shared", "-fPIC", *command.split()], cwd=own, check=True)
        (own / "solver").write_text(f"#!/bin/sh\necho {gravity}")
        (own / "solver").chmod(0o755)
        (own / "shell").symlink_to("/bin/sh")
        (own / "moved").write_text(f"#!{own}/shell\necho 9.81")
        (own / "moved").chmod(0o755)
        (own / "main.c").write_text(f'#include <stdio.h>\nint main(void) {{ puts("{gravity}"); }}')
        subprocess.run(["cc", "main.c", "-o", "calculator"], cwd=own, check=True)
        (own / "formula").write_text(f"#!{own}/calculator\ngravity")
        (own / "formula").chmod(0o755)

    def variables(name):
        return {
            "PATH": f"{folder / name}/site-packages:{os.environ['PATH']}",
            "LD_LIBRARY_PATH": f"{folder / name}/site-packages",
        }

    with pytest.MonkeyPatch.context() as patch:
        new, old = variables("new"), variables("old")
        [patch.setenv(*it) for it in new.items()]
        with Cluster(folder / "cluster", machines=1, cores=1) as cluster:
            [patch.setenv(*it) for it in old.items()]
            cluster.run("up", "--machines", 2, "--cores", 1)
            patch.undo()
            yield cluster, os.environ | new


GRAVITY = """
import ctypes, os, subprocess, sys
import stencil

def call(function):
    function.restype = ctypes.c_double
    return function()

stem, is_used = "own", False
gravity = {}
with stencil.Job("gravity" + sys.argv[2], cluster=sys.argv[1]) as job:
    u = job.grid((16,), (16,)).field("u")
    if sys.argv[2] != "unknown":
        job.setup(gravity)
    job.launch(lambda u: u.fill(float(gravity())), stencil.write(u))
    print(*set(u.fetch().tolist()))
"""
RELEASES = {
    "library": 'call(ctypes.CDLL("libown.so").gravity)',
    "composed": 'call(ctypes.CDLL(f"lib{stem}.so").gravity)',
    "linked": 'call(ctypes.CDLL("libfar.so").pull)',
    "program": 'subprocess.check_output(["solver"])',
    "command": 'os.popen("cd . && solver --fast").read()',
    "system": 'os.system(f"solver > {(name := os.urandom(8).hex())}") or open(name).read()',
    "swapped": 'ctypes.c_double.in_dll(ctypes.CDLL("libswapped.so"), "gravity").value',
    "interpreted": 'subprocess.check_output(["formula"])',
    "same_script": 'subprocess.check_output(["moved"])',
    "unused": 'ctypes.CDLL("libown.so") if is_used else subprocess.check_output(["echo", "9.81"])',
}


@pytest.mark.parametrize("name", RELEASES)
def test_a_machine_with_another_release_of_what_a_task_runs_is_left_out(releases, tmp_path, name):
    cluster, variables = releases
    (script := tmp_path / "model.py").write_text(GRAVITY.format(f"lambda: {RELEASES[name]}"))
    command = [sys.executable, script, cluster.folder, name]
    # Programs are found on the driver's path, so both machines start the same one.
    is_alike = "ctypes" not in RELEASES[name] or name == "unused"
    assert subprocess.check_output(command, env=variables, cwd=tmp_path, text=True).split() == [
        "9.81"
    ]
    assert len(cluster.job(f"gravity{name}")["workers"]) == (2 if is_alike else 1)


def test_a_library_that_only_a_task_loads_is_refused(releases, tmp_path):
    cluster, variables = releases
    (script := tmp_path / "model.py").write_text(GRAVITY.format(f"lambda: {RELEASES['library']}"))
    errors = cluster.run("run", script, "--", cluster.folder, "unknown", env=variables, code=1)[1]
    assert "libown.so, which the driver has not loaded" in errors
    assert "job.setup" in errors


def test_so_is_one_where_its_program_gets_other_maths(mixed, tmp_path):
    (source := tmp_path / "own.c").write_text(
        "#include <math.h>\n#include <stdio.h>\nint main(void) { double x;\n"
        "while (fread(&x, 8, 1, stdin)) { x = exp(sin(x)); fwrite(&x, 8, 1, stdout); } }"
    )
    subprocess.run(["cc", source, "-o", tmp_path / "own", "-lm"], check=True)

    def grow(u):
        u[:] = np.frombuffer(subprocess.check_output([tmp_path / "own"], input=u.tobytes()))

    grow(wanted := START.copy())
    assert run(mixed, grow)[0].tobytes() == wanted.tobytes()


EXTREMES = {
    "method": lambda row: row.max(),
    "function": lambda row: np.nanmin(row),
    "held": np.min,
    "after abs": lambda row: abs(row).__mul__(row).max(),
    "beside abs": lambda row: np.max(np.abs(row) * row),
    "or abs": lambda row: (row if len(row) else np.abs(row)).max(),
    "reduce": lambda row: np.maximum.reduce(row),
    "literal": lambda row: getattr(row, "max")(),  # noqa: B009
    "of two": lambda row: np.signbit(np.fmax(row, row[::-1].copy())).sum(),
}


def picking_zeros(pick):
    def kernel(u):
        signed = np.where(u * 777777 % 2 < 1, 0.0, -0.0)
        u[:] = [pick(signed[at : at + 1 + at % 99]) for at in range(len(u))]

    return kernel


@pytest.mark.parametrize("name", EXTREMES)
def test_a_maximum_picks_the_zero_that_the_drivers_does(mixed, name):
    kernel, wanted = picking_zeros(EXTREMES[name]), START.copy()
    for tile in wanted.reshape(16, -1):
        kernel(tile)
    result, machines = run(mixed, kernel)
    assert result.tobytes() == wanted.tobytes()
    assert machines == {"m0", "m1", "m2"}


GAP = np.nan
NANS = {
    "named": lambda u: np.where(u * 977 % 1 > 0.5, np.nan, -np.nan),
    "captured": lambda u: np.where(u * 977 % 1 > 0.5, GAP, -GAP),
    "spelled": lambda u: np.where(u * 977 % 1 > 0.5, float("nan"), -float("nan")),
    "made": lambda u: np.where(u * 977 % 1 > 0.5, np.inf - (u + np.inf), -(np.inf - (u + np.inf))),
}


@pytest.mark.parametrize("name", NANS)
def test_a_sum_keeps_the_nan_that_the_drivers_does(mixed, name):
    make = NANS[name]

    def kernel(u):
        with np.errstate(invalid="ignore"):
            z = make(u)
            u[:] = np.copysign(1, z + z[::-1].copy())

    wanted = START.copy()
    for tile in wanted.reshape(16, -1):
        kernel(tile)
    result, machines = run(mixed, kernel)
    assert result.tobytes() == wanted.tobytes()
    assert machines == {"m0", "m1", "m2"}


RERUN = """
import os, sys
import numpy as np, stencil
X = np.linspace(0, 9, 1 << 16)
def rise(u): u += int((np.exp(X).view(np.int64) & 255).sum())
with stencil.Job(workers=1) as job:
    u = job.grid((4,), (2,)).field("u", 1.0)
    kernel = stencil.build("k.c").apply if os.path.exists("k.c") else rise
    for step in job.steps(2, stencil.State()):
        job.launch(kernel, stencil.write(u))
        job.wait()
        if not os.path.exists("export"):
            os._exit(9)
    print(u.fetch()[0])
"""


@pytest.mark.parametrize("language", ["python", "c"])
def test_a_rerun_on_an_unlike_processor_is_refused_but_a_resume_is_not(mixed, tmp_path, language):
    def drive(code):
        return mixed.run("run", "model.py", "--name", language, cwd=tmp_path, code=code)

    (tmp_path / "model.py").write_text(RERUN)
    wanted = 1 + 2 * int((np.exp(START).view(np.int64) & 255).sum())
    if language == "c":
        wanted, _ = math.cos(math.cos(1)), in_c(tmp_path, "cos")
    drive(9)
    mixed.run("export", language, tmp_path / "export")
    with pytest.MonkeyPatch.context() as patch:
        imitate_an_older_processor(patch)
        assert "differs from that of the job's first driver" in drive(3)[1]
        patch.undo()
        assert float(drive(0)[0]) == wanted
        imitate_an_older_processor(patch)
        mixed.run("resume", tmp_path / "export")
        assert float(drive(0)[0]) == pytest.approx(wanted, 1e-3)


BITS = """
import hashlib, math
import numba, numpy as np, stencil
total = numba.njit(fastmath=True)(lambda u: (u * u + u).sum())
def grow(u):
    square = np.exp(np.sin(u)).reshape(64, 64)
    u[...] = (square @ square).ravel() + [*map(math.exp, u)] + total(u)
with stencil.Job() as job:
    u = job.grid((3 << 12,), (3,)).field("u", wanted := np.linspace(0, 9, 3 << 12))
    job.launch(grow, stencil.write(u))
    [*map(grow, wanted.reshape(3, -1))]
    assert u.fetch().tobytes() == wanted.tobytes()
"""


def test_older_machines_are_left_out_unless_the_driver_is_held_to_them(tmp_path, monkeypatch):
    """No host can undo the variables that this cluster's Python is started with."""
    with pytest.MonkeyPatch.context() as patch:
        before = dict(os.environ)
        imitate_an_older_processor(patch)
        older = " ".join(f"{name}='{it}'" for name, it in os.environ.items() - before.items())
    (python := tmp_path / "python").write_text(f'#!/bin/sh\n{older} exec {sys.executable} "$@"')
    python.chmod(0o755)
    (script := tmp_path / "model.py").write_text(BITS)
    monkeypatch.setenv("STENCIL_PYTHON", str(python))
    with Cluster(tmp_path / "cluster", machines=1, cores=1) as cluster:
        monkeypatch.delenv("STENCIL_PYTHON")
        assert "`stencil run --cpu LEVEL`" in cluster.run("run", script, code=1)[1]
        cluster.run("run", script, "--cpu", "x86-64-v2")
        with stencil.Job(cluster=cluster.folder) as job:
            u = job.grid(START.shape, (2,)).field("u", START)
            job.launch(in_c(tmp_path, "sqrt"), write(u))
            job.output(tmp_path / "u.zarr", u).write()
            assert float(u.max()) == 3


@pytest.mark.parametrize("level", ["x86-64-v2", "x86-64-v3"])
def test_newer_machines_are_held_to_the_level_too(mixed, tmp_path, level):
    (script := tmp_path / "model.py").write_text(BITS)
    mixed.run("submit", script, "--name", level, "--cpu", level, "--wait")
    assert len(mixed.job(level)["workers"]) == 3


def test_a_machine_with_another_package_is_left_out(mixed):
    constants = importlib.import_module("constants")

    def fall(u):
        u *= constants.gravity()

    result, machines = run(mixed, fall)
    np.testing.assert_array_equal(result, START * 9.81)
    assert machines == {"m0", "m1"}


def with_tides(u):
    import tides

    u *= tides.gravity()


def with_waves(u):
    import waves

    u *= waves.gravity()


@pytest.mark.parametrize("kernel", [with_tides, with_waves])
def test_so_is_one_with_another_package_that_only_a_kernel_imports(mixed, kernel):
    result, machines = run(mixed, kernel)
    np.testing.assert_array_equal(result, START * 9.81)
    assert machines == {"m0", "m1"}


@pytest.mark.parametrize("name", ["plain", "by_default", "late", "far", "by_name", "Body"])
def test_so_is_one_with_another_package_behind_the_kernels(mixed, name):
    gravity = getattr(importlib.import_module("lab"), name)
    gravity = gravity() if name == "Body" else gravity
    result, machines = run(mixed, lambda u: np.copyto(u, u * gravity()))
    np.testing.assert_array_equal(result, START * 9.81)
    assert machines == {"m0", "m1"}


@pytest.mark.parametrize("name", ["source", "release", "loaded", "undeclared", "editable"])
def test_so_is_one_with_another_package_that_no_source_shows_to_be_used(mixed, monkeypatch, name):
    # Other tests load it, and a task may not import by a computed name what the driver has loaded.
    monkeypatch.delitem(sys.modules, "waves", raising=False)
    gravity = getattr(importlib.import_module("lab.hidden"), name)
    result, machines = run(mixed, lambda u: np.copyto(u, u * gravity()))
    np.testing.assert_array_equal(result, START * 9.81)
    assert machines == {"m0", "m1"}


@pytest.mark.parametrize("name", ["only_with_9", "only_with_10", "nowhere"])
def test_so_is_one_that_alone_has_or_lacks_an_optional_package(mixed, name):
    gravity = importlib.import_module("optional").gravity
    result, machines = run(mixed, lambda u: u.fill(gravity(name)))
    assert {*result.tolist()} == {9.81 if name == "only_with_9" else 9.8}
    assert machines == ({"m0", "m1", "m2"} if name == "nowhere" else {"m0", "m1"})


EDITS = """
from pathlib import Path
import pytest, stencil

def speed(is_needed):
    return __import__("CURRENTS".lower()).SPEED if is_needed else 0

def drive():
    with stencil.Job(reference=True) as job:
        job.graph(1)
        assert float(job.launch(speed, False, reduce="max")) == 0
        Path("site-packages/currents.py").write_text("SPEED = 4")
        return float(job.launch(speed, True, reduce="max"))

with pytest.raises(stencil.JobFailed, match="the package `currents`"):
    drive()
assert drive() == 4
"""


def test_a_package_that_is_edited_during_a_job_is_refused(tmp_path):
    (folder := tmp_path / "site-packages").mkdir()
    (folder / "currents.py").write_text("SPEED = 3")
    (tmp_path / "model.py").write_text(EDITS)
    environment = os.environ | {"PYTHONPATH": str(folder)}
    subprocess.run([sys.executable, "model.py"], cwd=tmp_path, env=environment, check=True)


def test_an_installed_package_is_known_by_its_build_and_by_its_source(tmp_path):
    def described(folder, recorded, source):
        (about := tmp_path / folder / "lab_seas-1.0.dist-info").mkdir(parents=True)
        lines = f"../../bin/seas,sha256={folder},1", f"seas.py,sha256={recorded},1"
        (about / "RECORD").write_text("\n".join(lines))
        (path := tmp_path / folder / "seas.py").write_text(source)
        return [software.describe("seas", [path], reads_source) for reads_source in (False, True)]

    unread, read = described("driver", "a", "DEPTH = 1")
    for *copy, wanted in (
        ("moved", "a", "DEPTH = 1", [True, True]),
        ("edited", "a", "DEPTH = 2", [True, False]),
        ("rebuilt", "b", "DEPTH = 1", [False, False]),
    ):
        assert [*map(described(*copy)[1].is_like, (unread, read))] == wanted


LOADS = """
import ctypes, os
import stencil
with stencil.Job(workers=1) as job:
    u = job.grid((4,), (1,)).field("u")
    for step in job.steps(3, stencil.State()):
        job.launch(lambda u: u.fill(u[0] + ctypes.CDLL(None).abs(-3)), stencil.write(u))
        job.wait()
        if step == 1 and not os.path.exists("export"):
            os._exit(9)
    print(u.fetch()[0])
"""


def test_neither_ctypes_nor_what_else_is_installed_makes_a_kernel_another(cluster, tmp_path):
    (tmp_path / "model.py").write_text(LOADS)
    cluster.run("run", "model.py", "--name", "loads", cwd=tmp_path, code=9)
    cluster.run("export", "loads", tmp_path / "export")
    cluster.run("cancel", "loads")
    options = {"cwd": tmp_path, "env": os.environ | {"PYTHONPATH": install(tmp_path, 1), "A": "1"}}
    out, errors = cluster.run("run", "model.py", "--resume-from", "export", **options)
    assert out == "9.0\n"
    assert "other code" not in errors


def test_a_package_with_no_source_counts_with_what_it_requires(mixed):
    def fall(u):
        import sealed

        u *= sealed.gravity()

    result, machines = run(mixed, fall)
    np.testing.assert_array_equal(result, START * 9.81)
    assert machines == {"m0", "m1"}


def test_the_same_source_need_not_be_installed_in_the_same_way(mixed, tmp_path, monkeypatch):
    (about := tmp_path / "lab_tides-1.0.dist-info").mkdir()
    (about / "METADATA").write_text("Name: lab-tides\nVersion: 1.0\n")
    (about / "top_level.txt").write_text("tides\n")
    monkeypatch.syspath_prepend(tmp_path)
    result, machines = run(mixed, with_tides)
    np.testing.assert_array_equal(result, START * 9.81)
    assert machines == {"m0", "m1"}


def test_a_kernel_may_find_its_package_by_itself(mixed, tmp_path, monkeypatch):
    (folder := tmp_path / "site-packages").mkdir()
    (folder / "winds.py").write_text("SPEED = 3")
    path = str(folder)

    def blow(u):
        sys.path.append(path)
        import winds

        u *= winds.SPEED

    np.testing.assert_array_equal(run(mixed, blow)[0], START * 3)
    # One that the driver has must be compared with the driver's, before any task.
    monkeypatch.syspath_prepend(path)
    with pytest.raises(stencil.JobFailed, match=r"`winds`.*install it on every machine"):
        run(mixed, blow)


def test_a_job_that_no_machine_suits_is_refused_unless_none_is_compared(mixed, monkeypatch):
    def shrink(u):
        u /= 3

    def pretend(name, *others):
        return software.Package("2.0.0rc0") if name == "numpy" else describe(name, *others)

    describe = software.describe
    monkeypatch.setattr(software, "describe", pretend)
    with pytest.raises(stencil.JobFailed, match=r"`shrink`.*package `numpy`.*has 2.0.0rc0"):
        run(mixed, shrink)
    monkeypatch.setenv("STENCIL_COMPARE_MACHINES", "0")
    np.testing.assert_array_equal(run(mixed, shrink)[0], START / 3)


def test_a_machine_that_preloads_other_maths_is_left_out(tmp_path):
    def grow(u):
        u[:] = [*map(math.exp, u)]

    other = tmp_path / "other.c"
    other.write_text("#include <math.h>\ndouble exp(double x) { return expm1(x) + 1; }")
    subprocess.run(["cc", "-shared", "-fPIC", other, "-o", f"{other}.so", "-lm"], check=True)
    with Cluster(tmp_path / "cluster", machines=2, cores=1) as cluster:
        with pytest.MonkeyPatch.context() as patch:
            patch.setenv("LD_PRELOAD", f"{other}.so")
            cluster.run("up", "--machines", 3, "--cores", 1)
        result, machines = run(cluster, lambda u: u.fill(abs(3 + 4j)))
        assert machines == {"m0", "m1"}
        for kernel in grow, in_c(tmp_path, "exp"):
            result, machines = run(cluster, kernel)
            assert result.tolist() == [*map(math.exp, START)]
            assert machines == {"m0", "m1"}


@pytest.mark.parametrize(
    ("function", "factor"),
    [
        ("long double expl(long double x) { return expm1l(x) + 1.0000001L; }", np.longdouble(1)),
        ("double complex cexp(double complex z) { return cexpl(z) * 1.0000001; }", 1j),
    ],
    ids=["long double", "complex"],
)
def test_so_is_one_with_other_maths_for_wider_numbers(tmp_path, function, factor):
    (other := tmp_path / "other.c").write_text(
        f"#include <complex.h>\n#include <math.h>\n{function}"
    )
    subprocess.run(["cc", "-shared", "-fPIC", other, "-o", f"{other}.so", "-lm"], check=True)
    with Cluster(tmp_path / "cluster", machines=1, cores=1) as cluster:
        with pytest.MonkeyPatch.context() as patch:
            patch.setenv("LD_PRELOAD", f"{other}.so")
            cluster.run("up", "--machines", 2, "--cores", 1)
        result, machines = run(cluster, lambda u: u.__setitem__(..., np.exp(u * factor).real))
    np.testing.assert_array_equal(result, np.exp(START * factor).real.astype(float))
    assert machines == {"m0"}


def test_a_kernel_has_the_time_zone_of_the_drivers_machine(mixed, monkeypatch):
    monkeypatch.setattr(platform, "time_zone", lambda: b"SEA-9:17")
    monkeypatch.delenv("TZ", raising=False)
    result, machines = run(mixed, lambda u: u.fill(time.localtime(0).tm_min))
    assert ({*result}, len(machines)) == ({17}, 3)


def minutes_in_c(folder):
    source = SOURCE.replace("FUNCTION(*x)", "localtime(&(time_t){0})->tm_min")
    (folder / "k.c").write_text("#include <time.h>\n" + source)
    return stencil.build(folder / "k.c").apply


@pytest.fixture
def zone():
    with pytest.MonkeyPatch.context() as patch:
        yield lambda name: patch.setenv("TZ", name)
    time.tzset()


def test_a_native_kernel_that_converts_times_needs_the_drivers_zone(tmp_path, zone):
    zone("SEA-9:17")
    with Cluster(tmp_path / "cluster", machines=1, cores=1) as cluster:
        zone("BAY-3:41")
        cluster.run("up", "--machines", 2, "--cores", 1)
        for name, minute, machine in ("SEA-9:17", 17, "m0"), ("BAY-3:41", 41, "m1"):
            zone(name)
            result, machines = run(cluster, kernel := minutes_in_c(tmp_path))
            assert ({*result}, machines) == ({minute}, {machine})
        zone("UTC0")
        with pytest.raises(stencil.BadInput, match="set `TZ` once"):
            run(cluster, kernel)
        with pytest.raises(Exception, match=r"the time zone \(`TZ`\)"):
            run(cluster, minutes_in_c(tmp_path))
        assert run(cluster, in_c(tmp_path, "sqrt"))[1] == {"m0", "m1"}


SUBMITTED = """
import os, sys, time
import numpy as np
import stencil

with stencil.Job(workers=2, spares=2) as job:
    u = job.grid((1 << 16,), (16,)).field("u", np.arange(1 << 16) / 7000)
    kernel = stencil.build(sys.argv[1] + "/k.c").apply
    for step in job.steps(6):
        job.launch(kernel, stencil.write(u))
        while step == 3 and not os.path.exists(sys.argv[1] + "/go"):
            time.sleep(0.05)
    np.save(sys.argv[1] + "/u", u.fetch())
"""


def test_a_driver_and_a_worker_are_not_replaced_by_unlike_ones(tmp_path):
    (tmp_path / "model.py").write_text(SUBMITTED)
    in_c(tmp_path, "cos")
    with Cluster(tmp_path / "cluster", machines=1, cores=1) as cluster:
        with pytest.MonkeyPatch.context() as patch:
            imitate_an_older_processor(patch)
            cluster.run("up", "--machines", 3, "--cores", 1)
        cluster.run("up", "--machines", 6, "--cores", 1)
        cluster.run("submit", tmp_path / "model.py", "--name", "job", "--", tmp_path)
        wait_for(lambda: cluster.job("job")["iteration"] == 3)
        os.kill(*cluster.pids("node", machine="m0"), signal.SIGKILL)
        (tmp_path / "go").touch()
        cluster.run("wait", "job")
        assert "diverged" in "".join(cluster.run("logs", "job"))
    cos = ctypes.CFUNCTYPE(ctypes.c_double, ctypes.c_double)(("cos", ctypes.CDLL("libm.so.6")))
    wanted = np.arange(1 << 16) / 7000
    for _ in range(6):
        wanted = [*map(cos, wanted)]
    assert np.load(tmp_path / "u.npy").tolist() == wanted
