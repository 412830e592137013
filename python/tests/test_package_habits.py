"""Habits of real packages, in miniature: kernels that use them give plain Python's answers."""

import os
import subprocess
import sys

import pytest
from laboratory import Laboratory

SCRIPT = """
import ocean, stencil
def compare(kernel):
    got, wanted = float(job.launch(kernel, reduce="max")), kernel()
    assert got == wanted, (got, wanted)
with stencil.Job() as job:
    job.graph(2)
"""


def script(*lines):
    return SCRIPT + "".join(f"    {it}\n" for it in lines)


COMPILED = """
import ctypes, functools
library, loads, names, current = ctypes.CDLL(None), 0, [], None

@functools.cache
def load(name):
    global loads
    loads += 1
    names.append(name)
    return {"depths": [1.0, 2.0]}

table = functools.cache(list)
"""
CACHED_CALLS = {
    "alias": ("held = ocean.load('a')", "held is ocean.load('a')"),
    "alias of a part": ("held = ocean.load('a')['depths']", "held is ocean.load('a')['depths']"),
    "alias in the package": ("ocean.current = ocean.load('a')", "ocean.current is ocean.load('a')"),
    "side effects": ("ocean.load('a')", "10 * ocean.loads + len(ocean.names)"),
}


@pytest.mark.parametrize(("call", "reading"), CACHED_CALLS.values(), ids=CACHED_CALLS)
def test_a_cached_call_that_hosts_repeat_leaves_what_the_driver_has(tmp_path, call, reading):
    compare = f"compare(lambda: float({reading}))"
    Laboratory(tmp_path, ocean=COMPILED).run(script(call, compare, "ocean.load('b')", compare))


def test_an_alias_that_a_cache_cannot_take_is_refused_until_the_kernel_makes_the_call(tmp_path):
    laboratory, call = Laboratory(tmp_path, ocean=COMPILED), "held = ocean.table('ab')"
    _, errors = laboratory.run(script(call, "compare(lambda: held is ocean.table('ab'))"), code=2)
    assert "call the cached function in the kernel" in errors
    laboratory.run(script(call, "compare(lambda: len(ocean.table('ab')))"))


COMPILED_ON_FIRST_USE = """
def lazy(factor):
    def stub(x, *, factor=factor, itself=None):
        itself.__code__ = (lambda x, *, factor, itself: factor * x).__code__
        return itself(x)
    stub.__kwdefaults__["itself"] = stub
    stub.waiting = (it for it in ())
    return stub
double, triple = lazy(2), lazy(3)
"""


def test_a_function_may_replace_its_own_code_in_the_driver_or_in_a_task(tmp_path):
    lines = "ocean.double(1)", "compare(lambda: ocean.double(1) + ocean.triple(10))"
    Laboratory(tmp_path, ocean=COMPILED_ON_FIRST_USE).run(script(*lines, lines[1]))


COUNTS_THREADS = """
import ctypes, os
library = ctypes.CDLL(None)
threads = _threads = int(os.environ["OMP_NUM_THREADS"])
"""


def test_an_import_may_read_the_number_of_threads(tmp_path, monkeypatch):
    monkeypatch.setenv("OMP_NUM_THREADS", "3")
    Laboratory(tmp_path, ocean=COUNTS_THREADS).run(script("compare(lambda: ocean.threads)"))


UNITS = """
import dataclasses
@dataclasses.dataclass(frozen=True)
class Unit:
    name: str
_factors = {Unit(name): ord(name) for name in set("abcdefghijkl")}
def define(name, factor): _factors[Unit(name)] = factor
def total(): return sum(ord(name) * _factors[Unit(name)] for name in "abcdefghijkl")
"""


def run_plainly(folder, package, text, hash_seed):
    """Runs a script without `stencil run`, and returns 0, or the errors of a failure."""
    variables = {"PYTHONPATH": Laboratory(folder, ocean=package).path, "STENCIL_REFERENCE": "1"}
    variables = os.environ | variables | {"PYTHONHASHSEED": str(hash_seed)}
    (folder / "model.py").write_text(text)
    done = subprocess.run(
        [sys.executable, "model.py"], cwd=folder, env=variables, capture_output=True, text=True
    )
    return done.returncode and done.stderr


@pytest.mark.parametrize("hash_seed", [0, 77])
def test_keys_that_are_objects_are_paired_by_value_in_any_order(tmp_path, hash_seed):
    compare = "compare(lambda: ocean.total())"
    text = script(compare, "ocean.define('c', 5)", compare)
    assert run_plainly(tmp_path, UNITS, text, hash_seed) == 0


KEPT_HASHES = """
class Lazy:
    def __init__(self, name): self._powers, self._hash = {name: 1}, None
    def __eq__(self, other): return self._powers == other._powers
    def __hash__(self):
        self._hash = self._hash or hash(tuple(self._powers))
        return self._hash
class Eager(Lazy):
    def __init__(self, name): self._powers, self._hash = {name: 1}, hash(name)
    def __hash__(self): return self._hash
hash(unit := Lazy("metre"))
"""


def test_an_object_that_keeps_its_hash_is_found_under_an_equal_key(tmp_path):
    compare = "compare(lambda: ocean.unit in {ocean.Lazy('mile')})"
    lines = "ocean.unit = ocean.Lazy('mile')", compare, compare, "known = {ocean.Lazy('knot')}"
    text = script(*lines, "compare(lambda: ocean.Lazy('knot') in known)")
    assert run_plainly(tmp_path, KEPT_HASHES, text, 77) == 0


def test_but_one_that_cannot_compute_it_again_needs_the_hash_key_of_hosts(tmp_path):
    text = script("known = {ocean.Eager('knot')}", "compare(lambda: ocean.Eager('knot') in known)")
    assert "PYTHONHASHSEED=0" in run_plainly(tmp_path, KEPT_HASHES, text, 77)
    assert run_plainly(tmp_path, KEPT_HASHES, text, 0) == 0


REGISTRIES = """
def in_default(value): return Default(value)
def registry(base, lasting=None):
    class Quantity:
        factor, held = base, lasting
        def __init__(self, value): self.value = value
        def __reduce__(self): return in_default, (self.value,)
        def in_base(self): return self.value * self.factor
    return Quantity
Default = registry(1)
"""


def test_an_object_keeps_a_class_that_its_own_pickling_would_exchange(tmp_path):
    laboratory, compare = Laboratory(tmp_path, ocean=REGISTRIES), "compare(lambda: it.in_base())"
    laboratory.run(script("it = ocean.registry(100)(2)", compare, "it = ocean.Default(3)", compare))
    made = "ocean.registry(100, (at for at in ()))(2)"
    assert "it captures `it`" in laboratory.run(script(f"it = {made}", compare), code=2)[1]
    remedy = f"import functools; make = functools.cache(lambda: {made})"
    laboratory.run(script(remedy, "compare(lambda: make().in_base())"))


def test_an_array_that_was_sent_before_a_set_up_call_can_change_in_it_and_after_it(tmp_path):
    compare, double = "compare(lambda: ocean.table.sum())", "def double(): ocean.table *= 2"
    lines = "import numpy", "ocean.table = numpy.ones(3)", double, "job.setup(double)", compare
    Laboratory(tmp_path, ocean="table = None").run(script(*lines, "ocean.table += 1", compare))


KEY = """
class Part:
    def __init__(self, it): self.it = it
class Key:
    def __init__(self, name): self.name, self.kept = name, {kept}
    def __eq__(self, other): return self.name == other.name
    def __hash__(self): return {read}
"""
KEEPING = {
    "whole": ("hash(name)", "self.kept"),
    "cut short": ("hash(name) % 100_003", "self.kept"),
    "a part": ("hash(name)", "hash((self.kept, 2))"),
    "nested": ("[hash((name, 2))]", "self.kept[0]"),
    "nested and cut short": ("{'of': (2, [hash(name) % 100_003])}", "self.kept['of'][1][0]"),
    "a fraction in an object": ("Part(hash(name) / 2**63)", "hash(self.kept.it)"),
}
PICKLING = {
    "plain": "",
    "state": "    def __getstate__(self): return self.name, self.kept\n"
    "    def __setstate__(self, state): self.name, self.kept = state\n",
    "reduce": "    def __reduce__(self): return Key, ('',), vars(self)\n",
}
LOOKS_UP = "table = {Key('metre'): 7}", "compare(lambda: table.get(Key('metre'), 0))"


@pytest.mark.parametrize("pickling", PICKLING)
@pytest.mark.parametrize("keeping", KEEPING)
def test_so_does_one_that_pickles_its_hash_in_any_way(tmp_path, keeping, pickling):
    kept, read = KEEPING[keeping]
    text = KEY.format(kept=kept, read=read) + PICKLING[pickling] + script(*LOOKS_UP)
    assert "PYTHONHASHSEED=0" in run_plainly(tmp_path, "", text, 77)
    assert run_plainly(tmp_path, "", text, 0) == 0


def test_a_key_that_repeats_what_is_compared_is_no_kept_hash(tmp_path):
    text = KEY.format(kept="(name, 2); self.power = 2", read="hash(self.kept)")
    text = text.replace("other.name", "other.name and self.power == other.power")
    assert run_plainly(tmp_path, "", text + script(*LOOKS_UP), 77) == 0


@pytest.mark.parametrize(
    "key",
    [
        KEY.format(kept="123_456", read="hash(self.name)"),
        KEY.format(kept="hash(name)", read="self.kept")
        + "    def __reduce__(self): return Key, (self.name,)\n",
    ],
    ids=["computed", "computed on loading"],
)
def test_but_not_one_that_leaves_its_hash_behind(tmp_path, key):
    assert run_plainly(tmp_path, "", key + script(*LOOKS_UP), 77) == 0
