"""Stencil runs only on the interpreters that are tested."""

import re
import subprocess
import sys

from support import HERE


def is_accepted(disguise: str) -> bool:
    line = [sys.executable, "-c", f"import sys; {disguise}; import stencil"]
    done = subprocess.run(line, capture_output=True, text=True)
    assert done.returncode == 0 or "use CPython 3.11 to 3.14" in done.stderr, done.stderr
    return done.returncode == 0


def test_the_accepted_versions_are_those_that_the_makefile_tests() -> None:
    makefile = (HERE.parents[1] / "Makefile").read_text()
    (tested,) = re.findall(r"^PYTHONS := (.*)", makefile, re.M)
    accepted = [it for it in range(10, 17) if is_accepted(f"sys.version_info = 3, {it}, 0")]
    assert [f"3.{it}" for it in accepted] == tested.split()


def test_other_builds_are_refused() -> None:
    assert not is_accepted("sys.abiflags = 't'")
    assert not is_accepted("sys.implementation.name = 'pypy'")
