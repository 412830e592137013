"""A frame's statement is found in its true source, and live variables in that statement's tree."""

import ast
import subprocess
import sys

import pytest

from stencil._lints.liveness import Liveness

LIVE = {
    "a = b; c = a": "b",
    "a += 1": "a",
    "del a": "a",
    "a: b\nc = a": "a b",
    "if c: a = 1\nb = a": "a c",
    "if c: a = 1\nelse: a = 2\nb = a": "c",
    "for a in b: c = a": "b",
    "for a in b: pass\nc = a": "a b",
    "while c:\n if d: break\n a = 1\nelse: a = 2\nb = a": "a c d",
    "try: a = b\nexcept E as e: c = a, e": "E a b",
    "try: a = b\nfinally: c = a": "a b",
    "with b as a: c = a": "b",
    "with b: a = 1\nc = a": "a b",
    "c = [a for a in b]; d = a": "a b",
    "c = [a for a in b]": "b",
    "c = b and (a := 1); d = a": "a b",
    "def f(a, b=c):\n d = 1\n return a + d + e\nf()": "c e",
    "import a.b, c as d; e = a, d": "",
    "match b:\n case [a]: c = a\n case _: d = e": "b e",
}
SHOW = """
import sys
from stencil._lints import syntax
def show():
    print(*(type(it).__name__ for it in syntax.statements(sys._getframe(1)) or [None]))
def main():
    for _ in "a":
        show()
BEFORE
main()
"""
EDIT = "open(__file__, 'w').write('pass\\n' * 20)"


@pytest.mark.parametrize("source", LIVE)
def test_live_variables(source):
    body = ast.parse(source).body
    assert sorted(Liveness(body).before[body[0]]) == LIVE[source].split()


@pytest.mark.parametrize(
    ("way", "before", "wanted"),
    [
        ("file", "", "FunctionDef For Expr"),
        ("-c", "", "FunctionDef For Expr"),
        ("-", "", "NoneType"),
        ("file", EDIT, "NoneType"),
        ("file", f"syntax.remember_sources(); {EDIT}", "FunctionDef For Expr"),
    ],
)
def test_only_the_true_source_is_used(way, before, wanted, tmp_path):
    (script := tmp_path / "script.py").write_text(source := SHOW.replace("BEFORE", before))
    words = {"file": [script], "-c": ["-c", source], "-": ["-"]}[way]
    shown = subprocess.check_output([sys.executable, *words], input=source, text=True)
    assert shown.strip() == wanted
