"""All that a kernel prints reaches the user."""

import re
from pathlib import Path

import pytest
from support import run

SCRIPT = """
import stencil

with stencil.Job() as job:
    job.grid((1,), (1,)).field("u")
    job.launch(lambda: print({!r} * 5000))
"""


@pytest.mark.parametrize("letter", ["#", "€"])
def test_a_long_line_is_wrapped(tmp_path: Path, where: list[str], letter: str) -> None:
    (tmp_path / "driver.py").write_text(SCRIPT.format(letter))
    printed = "".join(run("run", tmp_path / "driver.py", *where))
    pieces = re.findall(r"partition 0, iteration 0\] (.*)", printed)
    assert "".join(pieces) == letter * 5000
