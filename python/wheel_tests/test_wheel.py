"""The wheel in dist, installed where there is no Rust. `make test-wheel` runs this."""

import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[2]

CPP_KERNEL = """
#include <string>
#include "stencil.h"
extern "C" int refuse(stencil_task *task) {
  std::string why(40, 'x');  // Its destructor makes the frame need unwinding.
  stencil_fail(task, why.c_str());
  return STENCIL_OK;
}
"""
CPP_DRIVER = """
import stencil
with stencil.Job() as job:
    job.launch(stencil.build("refuse.cpp").refuse, job.grid((4, 4), (1, 1)).field("u"))
"""


@pytest.fixture(scope="module")
def wheel():
    (wheel,) = (ROOT / "dist").glob("*.whl")
    return wheel


@pytest.fixture(scope="module")
def programs(wheel, tmp_path_factory):
    """The programs of a new environment that has only the wheel, and what that asks for."""
    folder = tmp_path_factory.mktemp("environment")
    subprocess.run([sys.executable, "-m", "venv", folder], check=True)
    install = [folder / "bin/pip", "install", "-q", "--only-binary=:all:", wheel]
    subprocess.run(install, check=True)
    return folder / "bin"


def shell(line, folder, path, code=0):
    variables = {"PATH": path, "HOME": str(folder)}
    done = subprocess.run(
        ["/bin/sh", "-c", line], cwd=folder, env=variables, capture_output=True, text=True
    )
    assert done.returncode == code, done.stderr
    return done


def test_it_is_tagged_as_portable(wheel):
    """Maturin refuses to give this tag to a module that needs a newer system."""
    assert re.search(r"-cp311-abi3-manylinux_2_28_\w+\.whl$", wheel.name)


def test_the_readme_runs_with_no_other_program_on_the_path(programs, tmp_path):
    section = (ROOT / "README.md").read_text().partition("## Write a model")[2]
    script, commands = (
        re.search(rf"```{it}\n(.*?)```", section, re.S)[1] for it in ("python", "sh")
    )
    (tmp_path / "plate.py").write_text(script)
    assert not shutil.which("cargo", path=programs) and not shutil.which("cc", path=programs)
    try:
        printed = shell(f"set -e\n{commands}", tmp_path, str(programs)).stdout
    finally:
        shell("stencil down --cluster lab || true", tmp_path, str(programs))
    answers = re.findall("^step .*", printed, re.M)
    assert len(answers) == 3 and len(set(answers)) == 1, printed


def test_it_has_the_headers_and_can_unwind_through_cpp(programs, tmp_path):
    (tmp_path / "refuse.cpp").write_text(CPP_KERNEL)
    (tmp_path / "driver.py").write_text(CPP_DRIVER)
    path = f"{programs}:{Path(shutil.which('g++')).parent}"
    for where in "--reference", "--machines 1 --cores 1":
        assert "x" * 40 in shell(f"stencil run driver.py {where}", tmp_path, path, code=1).stderr


def test_it_builds_and_runs_mpi_programs(programs, tmp_path):
    (tmp_path / "size.f90").write_text(
        "use mpi_f08\ncall MPI_Init()\ncall MPI_Comm_size(MPI_COMM_WORLD, n)\n"
        "print *, n\ncall MPI_Finalize()\nend\n"
    )
    path, launch = f"{programs}:/usr/bin:/bin", "stencil mpirun --reference -n 4 ./a.out"
    in_fortran = shell(f"stencil mpif90 size.f90 && {launch}", tmp_path, path)
    assert in_fortran.stdout.split() == ["4"] * 4
    in_c = shell(
        f"stencil mpicc '{ROOT}/python/tests/mpi_rules.c' && {launch} posted", tmp_path, path
    )
    assert in_c.stdout.split() == ["1", "2", "3"]
