"""Sound uses of packages are neither refused nor made to wait for needless fresh imports."""

import pytest
from laboratory import Laboratory
from test_package_habits import script

SYMBOLS = """
class Symbol:
    def __init__(self, name): self.name, self.{0} = name, None
    def __hash__(self):
        self.{0} = hash(self.name)
        return self.{0}
    def __reduce__(self): return interned, (self.name,)
def interned(name): return {{Symbol(name)}}.pop()
"""


@pytest.mark.parametrize(("attribute", "code"), [("_mhash", 0), ("serial", 1)])
def test_only_a_kept_hash_may_change_in_an_objects_own_pickling(tmp_path, attribute, code):
    text = script("depth = ocean.Symbol('depth')", "compare(lambda: len(depth.name))")
    _, errors = Laboratory(tmp_path, ocean=SYMBOLS.format(attribute)).run(text, code)
    assert (f"changes its attribute `{attribute}`" in errors) == bool(code)


def test_a_package_may_be_given_both_standard_streams(tmp_path):
    text = script(
        "import sys",
        "ocean.streams = [sys.stdout, sys.stderr]",
        "compare(lambda: ocean.streams[0] is sys.stdout and ocean.streams[1] is sys.stderr)",
    )
    Laboratory(tmp_path, ocean="streams = None").run(text)


@pytest.mark.parametrize("at_import", ["", "colorama.init()", "out, err = sys.stdout, sys.stderr"])
@pytest.mark.parametrize("in_script", ["pass", "ocean.colorama.init(autoreset=True)"])
def test_a_package_may_keep_or_wrap_the_standard_streams(tmp_path, at_import, in_script):
    pytest.importorskip("colorama")
    text = script(in_script, "compare(lambda: print('sounding') or ocean.depth)")
    Laboratory(tmp_path, ocean=f"import colorama, sys\ndepth = 5\n{at_import}").run(text)


FORMULAS = """
import sys
def evaluate(formula): return 3 * sys._getframe(1).f_globals[formula.partition("*")[0]]
"""


def test_a_global_that_only_a_formula_names_is_given_a_remedy(tmp_path):
    laboratory = Laboratory(tmp_path, ocean=FORMULAS)
    text = script(
        "depth = 2", "def kernel(): {}return ocean.evaluate('depth*3')", "compare(kernel)"
    )
    assert "add the line `_ = depth`" in laboratory.run(text.format(""), 1)[1]
    laboratory.run(text.format("_ = depth; "))


@pytest.mark.parametrize(
    ("source", "change", "imports"),
    [
        ("rate = 1", "pass", 1),
        ("import random\nrate, draw = 1, random.Random().random", "pass", 2),
        ("rate, other, last = 1, 2, 2", "ocean.last = 1", 2),
        ("rate, order = 1, ['u', 'v']", "ocean.order.reverse()", 6),
        ("rate, order = 1, ('u', 'v')", "ocean.order = ocean.order[::-1]", 6),
    ],
)
def test_more_hash_seeds_are_tried_only_for_another_order(tmp_path, source, change, imports):
    text = script(
        change,
        "compare(lambda: ocean.rate)",
        "import gc, stencil._capture.packages.fresh as fresh",
        "print(sum(not is_listed for _, is_listed, _ in fresh._answers), gc.isenabled())",
    )
    assert Laboratory(tmp_path, ocean=source).run(text)[0].split() == [str(imports), "True"]
