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


@pytest.mark.parametrize("hash_seed", ["0", "77"])
def test_keys_that_are_objects_are_paired_by_value_in_any_order(tmp_path, hash_seed):
    variables = {"PYTHONPATH": Laboratory(tmp_path, ocean=UNITS).path, "STENCIL_REFERENCE": "1"}
    variables = os.environ | variables | {"PYTHONHASHSEED": hash_seed}
    compare = "compare(lambda: ocean.total())"
    (tmp_path / "model.py").write_text(script(compare, "ocean.define('c', 5)", compare))
    subprocess.run([sys.executable, "model.py"], cwd=tmp_path, env=variables, check=True)
