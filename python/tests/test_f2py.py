"""Kernels see the variables of an f2py module as plain Python would."""

import os
import re
import subprocess
import sys

import pytest
from support import run

FORTRAN = """
module physics
  real(8), parameter :: unit = 1
  real(8) :: rate = 1, flux(2, 3) = 0
  real(8), allocatable :: depth(:)
  logical :: ready = .false., doubles = .false.
  real(8), private :: table = 0
  real(8), allocatable, private :: levels(:)
contains
  subroutine stack(x)
    real(8), intent(in) :: x
    if (.not. allocated(levels)) allocate(levels(3))
    levels = x
  end subroutine
  real(8) function top()
    top = levels(3)
  end function
  real(8) function remembered(x)
    real(8), intent(in) :: x
    real(8), save :: last = 1
    if (x > 0) last = x
    remembered = last
  end function
  real(8) function force()
    if (.not. ready) table = 100
    ready = .true.
    force = rate * table
    if (doubles) force = 2 * force
    if (allocated(depth)) force = force + sum(depth)
  end function
  real(8) function plain()
    plain = rate
  end function
  subroutine fill(x)
    real(8), intent(in) :: x
    flux = reshape([1, 2, 3, 4, 5, 6], [2, 3]) * x
    if (allocated(depth)) depth = x
  end subroutine
  subroutine init()
    allocate(depth(2))
    depth = rate
  end subroutine
end module
"""
HELPERS = {
    "options": "def configure(value): physics.rate = value",
    "switches": "def double(): physics.doubles = True",
    "defaults": "physics.rate = 9",
    "loader": "def load(values):\n    for it in values.items(): setattr(physics, *it)",
}
FRAME = """import numpy as np, pytest, stencil
from compiled import physics
job = stencil.Job()
job.graph(3)
pairs = []
def compare(kernel):
    pairs.append((job.launch(kernel, reduce="min"), job.launch(kernel, reduce="max"), kernel()))
{}
assert all(float(low) == float(high) == wanted for low, high, wanted in pairs), pairs
"""


@pytest.fixture(scope="module")
def built(tmp_path_factory):
    folder = tmp_path_factory.mktemp("f2py")
    (folder / "physics.f90").write_text(FORTRAN)
    tools = os.environ | {"PATH": f"{os.path.dirname(sys.executable)}:{os.environ['PATH']}"}
    build = ["-m", "numpy.f2py", "--backend", "meson", "-c", "physics.f90", "-m", "compiled"]
    subprocess.run([sys.executable, *build], cwd=folder, env=tools, check=True)
    for name, text in HELPERS.items():
        (folder / f"{name}.py").write_text(f"from compiled import physics\n{text}\n")
    return folder


@pytest.fixture
def script(built, cluster):
    def run_it(lines, code=0):
        (built / "model.py").write_text(FRAME.format(lines))
        return run("run", built / "model.py", "--cluster", cluster.folder, code=code)[1]

    return run_it


SETTINGS = {
    "imported function": """from options import configure
kernel = lambda: physics.force()
for value in 1, 9, 3, 1:
    configure(value)
    compare(kernel)""",
    "top of a module": """kernel = lambda: physics.force()
compare(kernel)
__import__("defaults")
compare(kernel)""",
    "computed names": """from loader import load
kernel = lambda: physics.plain()
for value in 1, 9, 1:
    load({"RATE".lower(): value})
    compare(kernel)""",
    "computed names and a set-up call": """from loader import load
load({"RATE".lower(): 4})
job.setup(physics.init)
compare(lambda: physics.force())""",
    "an array that a set-up call allocates": """job.setup(physics.init)
compare(lambda: physics.force() + physics.depth[0])
physics.depth[1] = 7
compare(lambda: physics.force() + physics.depth[0])""",
    "what a set-up call has read": """physics.rate = 4
job.setup(physics.init)
physics.rate = 5
compare(lambda: physics.force())""",
    "a flag for private tables": "physics.force()\ncompare(lambda: physics.force())",
    "such a flag and computed names": """from loader import load
from switches import double
load({"RATE".lower(): 4}), double(), physics.force()
compare(lambda: physics.force())""",
    "a timed cell of a notebook": """cell = "physics." + "RATE".lower() + " = 4"
_ih = [f"get_ipython().run_cell_magic('time', '', {cell!r})"]
eval(compile(cell, "cell", "exec"))
compare(lambda: physics.plain())""",
    "a computed switch": """from loader import load
load({"DOUBLES".lower(): True})
compare(lambda: physics.force())""",
    "a computed switch and tables from the driver": """from loader import load
load({"DOUBLES".lower(): True})
physics.force()
compare(lambda: physics.force())""",
    "a saved variable that a routine sets": """for value in 0, 5, 7, 1:
    physics.remembered(value)
    compare(lambda: physics.remembered(0))""",
    "a private array that a set-up call allocates": """job.setup(lambda: physics.stack(4))
compare(lambda: physics.top())""",
    "one that is scratch": """import compiled
stencil.scratch(compiled)
physics.stack(4)
physics.rate = 3
compare(lambda: physics.stack(5) or physics.top() * physics.plain())""",
    "a computed switch and tables from a set-up call": """from loader import load
job.setup(physics.force)
load({"DOUBLES".lower(): True})
compare(lambda: physics.force())""",
}


@pytest.mark.parametrize("case", SETTINGS)
def test_a_variable_travels_wherever_it_was_set(script, case):
    script(SETTINGS[case])


@pytest.mark.parametrize("before", ["", "job.setup(lambda: physics.stack(1)); compare(kernel)"])
def test_a_private_array_that_the_driver_allocates_or_changes_is_refused(script, before):
    lines = f"kernel = lambda: physics.top()\n{before}\nphysics.stack(4)\ncompare(kernel)"
    assert re.search(r"`physics.levels`.*job.setup.*scratch\(compiled\)", script(lines, code=2))


def test_so_is_what_may_be_a_flag_in_a_stripped_module(built, tmp_path):
    (library,) = built.glob("compiled*.so")
    subprocess.run(["strip", library, "-o", tmp_path / library.name], check=True)
    for call, code in ("physics.force()", 2), ("job.setup(physics.force)", 0):
        lines = f"physics.rate = 3\n{call}\ncompare(lambda: physics.force())"
        (tmp_path / "model.py").write_text(FRAME.format(lines))
        errors = run("run", tmp_path / "model.py", "--reference", code=code)[1]
        assert ("`physics.ready`" in errors) == bool(code)


def test_a_name_for_a_fortran_array_is_still_that_array(script):
    script("""import numba
flux, row, rate, unit = physics.flux, physics.flux[1, ::-1], physics.rate, physics.unit
def read():
    physics.fill(2)
    return flux[0, 1] + 100 * row[0] + unit
def write():
    rate[...] = 5
    return physics.plain()
flux[:] = 7
compare(lambda: flux.sum())
frozen = numba.njit("f8()")(lambda: rate[()] + 1)
compare(frozen)
compare(read)
compare(write)
physics.depth = [1, 2]
depth = physics.depth[1:]
compare(lambda: depth[0])""")


def test_one_for_an_allocatable_array_that_changes_is_refused(script):
    lines = """physics.depth = [1, 2]
depth = physics.depth
compare(lambda: physics.fill(5) or depth[0])"""
    assert "write `the_module.depth` in the kernel" in script(lines, code=1)


LOOP = """import compiled
total, rounds = job.variable(0.0), job.variable(0)
with job.repeat(max_rounds=9) as loop:
    {}
    total += job.launch(lambda: physics.plain(), reduce="max")
    {}
    rounds += 1
    loop.until(rounds >= 3)
assert float(total) == 6"""


@pytest.mark.parametrize(
    "lines",
    [
        ("physics.rate += 1", ""),
        ("compiled.physics.flux[0] += 1", ""),
        ("", "physics.rate = 2"),
        ("physics.rate = 2", "with job.when(total > 99): physics.rate = 3"),
    ],
    ids=str,
)
def test_a_block_that_changes_a_variable_is_refused(script, lines):
    assert "` changes inside a " in script(LOOP.format(*lines), code=2)


def test_but_each_round_of_the_for_form_may_begin_by_setting_one(script):
    text = LOOP.format("physics.rate = 2", "physics.rate = 3")
    assert "write `for loop in job.repeat" in script(text, code=2)
    script(re.sub("with (job.repeat.*) as loop", r"for loop in \1", text))
