"""A cluster whose machines are not alike gives what plain NumPy gives on the driver's machine."""

import ctypes
import functools
import importlib
import math
import operator
import os
import py_compile
import random
import signal
import subprocess
import sys
from enum import Enum
from pathlib import Path

import numpy as np
import pytest
from numpy._core._multiarray_umath import __cpu_dispatch__
from numpy.linalg import solve
from support import Cluster, wait_for
from test_restart import abandon

import stencil
from stencil import write
from stencil._capture import imports, platform
from stencil._capture.probes import Copy
from stencil._shipping import dependencies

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
def alone(): return 9.81
"""
UNSEEN = """
import importlib
def pick(name): return importlib.import_module(name).gravity()
def source(): return pick("ti" + "des".lower())
def release(): return pick("wa" + "ves".lower())
def loaded(): return pick("con" + "stants".lower())
def alike(): return pick("log" + "uru".lower()) * 0 + 9.81
def undeclared():
    import large
    return large.gravity()
def editable():
    import edited
    return edited.gravity()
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
    for name in "__init__", *range(platform.SOURCE_FILES_MAX):
        (folder / f"site-packages/large/{name}.py").write_text("from tides import gravity")
    (folder / "site-packages/loguru.py").write_text(f"def gravity(): return {gravity}")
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
    assert "m2" in machines or name not in ("real", "sum")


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
        (own := folder / name).mkdir()
        (own / "own.c").write_text(f"double gravity(void) {{ return {gravity}; }}")
        (folder / "far.c").write_text(
            "double gravity(void);\ndouble pull(void) { return gravity(); }"
        )
        (own / "same.c").write_text("double gravity(void) { return 9.81; }")
        moved = f"same.c -g -o libmoved.so -Wl,-rpath,{own}/{'far' * int(gravity)}"
        for command in "own.c -o libown.so", "../far.c -o libfar.so -L. -lown", moved:
            subprocess.run(["cc", "-shared", "-fPIC", *command.split()], cwd=own, check=True)
        (own / "solver").write_text(f"#!/bin/sh\necho {gravity}")
        (own / "solver").chmod(0o755)
        (own / "shell").symlink_to("/bin/sh")
        (own / "moved").write_text(f"#!{own}/shell\necho 9.81")
        (own / "moved").chmod(0o755)

    def variables(name):
        return {
            "PATH": f"{folder / name}:{os.environ['PATH']}",
            "LD_LIBRARY_PATH": f"{folder / name}",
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
    job.launch(lambda u: u.fill(float(gravity())), stencil.write(u))
    print(*set(u.fetch().tolist()))
"""
RELEASES = {
    "library": 'call(ctypes.CDLL("libown.so").gravity)',
    "composed": 'call(ctypes.CDLL(f"lib{stem}.so").gravity)',
    "linked": 'call(ctypes.CDLL("libfar.so").pull)',
    "program": 'subprocess.check_output(["solver"])',
    "command": 'os.popen("cd . && solver --fast").read()',
    "system": 'open(f"{os.getpid()}").read() if not os.system(f"solver > {os.getpid()}") else 0',
    "same_library": 'call(ctypes.CDLL("libmoved.so").gravity)',
    "same_script": 'subprocess.check_output(["moved"])',
    "unused": 'ctypes.CDLL("libown.so") if is_used else subprocess.check_output(["echo", "9.81"])',
}


@pytest.mark.parametrize("name", RELEASES)
def test_a_machine_with_another_release_of_what_a_task_runs_is_left_out(releases, tmp_path, name):
    cluster, variables = releases
    (script := tmp_path / "model.py").write_text(GRAVITY.format(f"lambda: {RELEASES[name]}"))
    command = [sys.executable, script, cluster.folder, name]
    is_alike = name.startswith(("same", "unused"))
    assert subprocess.check_output(command, env=variables, cwd=tmp_path, text=True).split() == [
        "9.81"
    ]
    assert len(cluster.job(f"gravity{name}")["workers"]) == (2 if is_alike else 1)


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


NANS = {
    "named": lambda u: np.where(u * 977 % 1 > 0.5, np.nan, -np.nan),
    "spelled": lambda u: np.where(u * 977 % 1 > 0.5, float("nan"), -float("nan")),
    "made": lambda u: np.where(u * 977 % 1 > 0.5, np.inf - (u + np.inf), -(np.inf - (u + np.inf))),
}


@pytest.mark.parametrize("name", NANS)
def test_a_sum_keeps_the_nan_that_the_drivers_does(mixed, name):
    make, show = NANS[name], np.copysign if name == "made" else np.add

    def kernel(u):
        with np.errstate(invalid="ignore"):
            z = make(u)
            u[:] = show(1, z + z[::-1].copy())

    wanted = START.copy()
    for tile in wanted.reshape(16, -1):
        kernel(tile)
    result, machines = run(mixed, kernel)
    assert result.tobytes() == wanted.tobytes()
    assert machines == {"m0", "m1", "m2"}


@pytest.mark.parametrize(
    "kernel",
    [
        lambda u: np.copyto(u, np.where(u < 1, np.nan, -u)),
        lambda u: np.copyto(u, np.copysign(np.minimum(u, 2), u - 1)),
    ],
    ids=["land", "limiter"],
)
def test_nan_on_land_or_a_copied_sign_runs_everywhere(mixed, monkeypatch, kernel):
    monkeypatch.setattr(platform, "_measure", lambda kind, _: "2" if "major" in kind else (0, ""))
    kernel(wanted := START.copy())
    assert run(mixed, kernel)[0].tobytes() == wanted.tobytes()


def test_only_numpys_choice_of_a_zero_is_compared(mixed, monkeypatch):
    measure = platform._measure

    def pretend(kind, subject):
        return (0, "") if kind == "zeros" else measure(kind, subject)

    monkeypatch.setattr(platform, "_measure", pretend)
    run(mixed, picking_zeros(lambda row: max(np.maximum(row, 0).tolist())))
    run(mixed, picking_zeros(lambda row: np.abs(row - np.sum(row)).max() + np.min(abs(row))))
    with pytest.raises(stencil.JobFailed, match=r"which of 0\.0 and -0\.0"):
        run(mixed, picking_zeros(np.max))


@pytest.mark.parametrize("picks", ["zeros", "nans"])
def test_a_rerun_is_refused_only_if_its_processor_picks_other_zeros(mixed, monkeypatch, picks):
    measure = platform._measure
    sample, dispatch = measure(picks, "numpy")
    kernels = {
        "zeros": lambda u: u.fill(u.max() + 1),
        "nans": lambda u: np.copyto(u, np.where(u < 0, -np.nan, u + 1)),
    }

    def drive(steps, *zeros):
        def pretend(kind, subject):
            return zeros if kind == picks else measure(kind, subject)

        monkeypatch.setattr(platform, "_measure", pretend)
        job = stencil.Job("peak", cluster=mixed.folder)
        u = job.grid((4,), (2,)).field("u")
        try:
            for _ in job.steps(steps):
                job.launch(kernels[picks], write(u))
            return u.fetch().tolist() if steps == 8 else job.wait()
        finally:
            abandon(job)

    drive(5, sample, f"{dispatch} NEWER")
    try:
        with pytest.raises(stencil.Error, match="diverged"):
            drive(6, sample + 1, f"{dispatch} NEWER")
        assert drive(8, sample, dispatch) == [8] * 4
    finally:
        mixed.run("cancel", "peak")


def test_plain_lookups_and_a_tasks_partition_are_exact(mixed, monkeypatch):
    class Model:
        scheme = Enum("Scheme", "UPWIND").UPWIND

        def __init__(self, **rates):
            self.__dict__.update(rates)

        def rate(self, name):
            return getattr(self, name) + getattr(self.scheme, "value", 0)

    def step(u, task):
        u += Model(heat=2).rate("heat") + 0 * abs(task.partition)

    monkeypatch.setattr(platform, "_measure", lambda kind, _: "2" if "major" in kind else "other")
    with stencil.Job(cluster=mixed.folder) as job:
        u = job.grid((4,), (1,)).field("u")
        job.launch(step, write(u), stencil.TASK)
        assert u.fetch().tolist() == [3] * 4


def test_names_and_orders_are_not_taken_for_complex_types(mixed, monkeypatch):
    c8, D = 8.0, 2.0

    def step(u):
        u += (lambda c16: c16)(c16=c8 * D) + u.astype(float, order="F").ravel("F")

    monkeypatch.setattr(platform, "_measure", lambda kind, _: "2" if "major" in kind else "other")
    np.testing.assert_array_equal(run(mixed, step)[0], START + (16 + START))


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


@pytest.mark.parametrize("name", ["plain", "by_default", "late", "far", "by_name", "Body", "alone"])
def test_so_is_one_with_another_package_behind_the_kernels_if_that_is_used(mixed, name):
    gravity = getattr(importlib.import_module("lab"), name)
    gravity = gravity() if name == "Body" else gravity
    result, machines = run(mixed, lambda u: np.copyto(u, u * gravity()))
    np.testing.assert_array_equal(result, START * 9.81)
    assert machines == ({"m0", "m1", "m2"} if name == "alone" else {"m0", "m1"})


@pytest.mark.parametrize("name", ["source", "release", "loaded", "undeclared", "editable", "alike"])
def test_so_is_one_with_another_package_that_no_source_shows_to_be_used(mixed, name):
    gravity = getattr(importlib.import_module("lab.hidden"), name)
    result, machines = run(mixed, lambda u: np.copyto(u, u * gravity()))
    np.testing.assert_array_equal(result, START * 9.81)
    assert machines == ({"m0", "m1", "m2"} if name == "alike" else {"m0", "m1"})


def test_scipy_is_compared_behind_xarray_only_if_that_uses_it(mixed, monkeypatch, tmp_path):
    xr, _ = pytest.importorskip("xarray"), pytest.importorskip("zarr")
    xr.DataArray([2.0], name="gain").to_zarr(store := tmp_path / "in.zarr", consolidated=False)

    def shift(u):
        u[:] = xr.DataArray(u, dims="x").roll(x=1)

    def read(u):
        u *= xr.open_zarr(store, consolidated=False).gain.values

    def interpolate(u):
        u[:] = xr.DataArray(u, dims="x").interpolate_na("x", "cubic", use_coordinate=False)

    version = imports.releases()["scipy"]
    releases = imports.releases() | {"scipy": "0.1", "python_dateutil": "0.1"}
    monkeypatch.setattr(imports, "releases", functools.cache(lambda: releases))
    run(mixed, shift)
    releases, with_scipy = releases | {"scipy": version, "zarr": "0.1"}, releases
    run(mixed, read)
    releases = with_scipy
    with pytest.raises(stencil.JobFailed, match=r"release of scipy.*driver has 0\.1"):
        run(mixed, lambda u: (u.put(9, np.nan), interpolate(u))[1])


@pytest.mark.filterwarnings("ignore:the loop changes")
def test_what_else_is_installed_or_touched_makes_no_kernel_another(
    mixed, monkeypatch, tmp_path, capfd
):
    gravity, releases = importlib.import_module("lab.hidden").alike, imports.releases()
    (solver := tmp_path / "solver").write_text("#!/bin/sh\necho 1")

    def step(u):
        u += gravity() * float(subprocess.check_output([solver]))

    def drive(steps):
        found = releases | {"unrelated": str(steps)}
        monkeypatch.setattr(imports, "releases", functools.cache(lambda: found))
        solver.chmod(0o755)
        job = stencil.Job("touched", cluster=mixed.folder)
        u = job.grid((4,), (2,)).field("u")
        try:
            for _ in job.steps(steps, stencil.State()):
                job.launch(step, write(u))
            return u.fetch().tolist() if steps == 2 else job.wait()
        finally:
            job._launcher.close()
            abandon(job)

    drive(1)
    try:
        assert drive(2) == [9.81 * 2] * 4
    finally:
        mixed.run("cancel", "touched")
    assert "other code" not in capfd.readouterr().err


def test_an_edit_in_a_shared_folder_makes_no_machine_unlike():
    drivers = Copy("one", ("/home/lab", 7), "login", 100)
    assert not drivers._replace(digest="other", machine="", changed=101).is_unlike(drivers)
    assert drivers._replace(digest="other", machine="", changed=99).is_unlike(drivers)
    assert drivers._replace(digest="other", machine="clone", changed=101).is_unlike(drivers)


SAVES = {
    "absent": "try: import tides\nexcept ImportError: tides = None\ndef save(): tides.save()",
    "effects": "try: import tides\nexcept ImportError: tides = None",
    "method": "class A(dict):\n  def save(_): import tides\n  def load(_): raise Exception",
    "needed": "class A(dict):\n  def save(_):\n    try: import tides\n    except Exception: raise",
    "bare": "def pull():\n  try: import tides\n  except: pass",
    "quiet": "def pull():\n  with suppress(ImportError): import tides",
}


@pytest.mark.parametrize("name", SAVES)
def test_a_machine_may_lack_what_a_package_does_not_try_for_the_kernel(tmp_path, monkeypatch, name):
    (folder := tmp_path / "site-packages").mkdir()
    (folder / f"{name}_lab.py").write_text(SAVES[name].replace("tides", f"{name}_tides"))
    (folder / f"{name}_tides").mkdir()
    (folder / f"{name}_tides/__init__.py").write_text("")
    (folder / f"{name}_tides/.#__init__.py").symlink_to("an editor's lock")
    monkeypatch.syspath_prepend(folder)
    found = dependencies.of_kernel({f"{name}_lab"}, {"pull"}, (), False)
    wanted = {"absent": [], "method": ["contents"], "needed": ["contents"]}
    assert [kind for kind, _ in found] == wanted.get(name, ["installation"])
    assert all(platform._measure(*it) for it in found)


def test_a_handlers_exception_is_not_taken_for_unreadable_source(monkeypatch):
    def give_up(*_):
        raise TimeoutError

    monkeypatch.setattr(Path, "read_bytes", lambda _: signal.raise_signal(signal.SIGUSR1))
    before = signal.signal(signal.SIGUSR1, give_up)
    try:
        with pytest.raises(TimeoutError):
            dependencies._parts("lab", Path("slow.py"))
    finally:
        signal.signal(signal.SIGUSR1, before)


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
    platform._measure.cache_clear()
    try:
        result, machines = run(mixed, with_tides)
    finally:
        platform._measure.cache_clear()
    np.testing.assert_array_equal(result, START * 9.81)
    assert machines == {"m0", "m1"}


def test_a_kernel_may_find_its_package_by_itself(mixed, tmp_path, monkeypatch):
    (folder := tmp_path / "site-packages").mkdir()
    (folder / "winds.py").write_text("SPEED = 3")
    monkeypatch.syspath_prepend(path := str(folder))

    def blow(u):
        sys.path.append(path)
        import winds

        u *= winds.SPEED

    np.testing.assert_array_equal(run(mixed, blow)[0], START * 3)


def test_a_job_that_no_machine_suits_is_refused_unless_it_is_exact(mixed, monkeypatch):
    def grow(u):
        u[...] = np.exp(u)

    def shrink(u):
        u[...] = np.sqrt(np.abs(u) + u**2) / 3

    monkeypatch.setattr(np, "__version__", "2.0.0rc0")
    platform._measure.cache_clear()
    try:
        np.testing.assert_array_equal(run(mixed, shrink)[0], np.sqrt(START + START**2) / 3)
        with pytest.raises(stencil.JobFailed, match=r"`grow`.*version of numpy.*2.0.0rc0"):
            run(mixed, grow)
        monkeypatch.setenv("STENCIL_COMPARE_MACHINES", "0")
        np.testing.assert_allclose(run(mixed, grow)[0], np.exp(START))
    finally:
        platform._measure.cache_clear()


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
        for kernel in grow, in_c(tmp_path, "exp"):
            result, machines = run(cluster, kernel)
            assert result.tolist() == [*map(math.exp, START)]
            assert machines == {"m0", "m1"}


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
