"""A build's time does not grow with the square of a string's length."""

from pathlib import Path

from support import run

SOURCE = """
subroutine say() bind(C)
  print '(a)', repeat("x", 99999)
end subroutine
"""


def test_a_long_string_does_not_hang_the_build(tmp_path: Path) -> None:
    (tmp_path / "long.f90").write_text(SOURCE)
    (tmp_path / "model.py").write_text("import stencil; stencil.build('long.f90'); print('built')")
    assert run("run", "model.py", "--reference", cwd=tmp_path)[0] == "built\n"
