"""Generated keys, kept hashes and compiled iterators give plain Python's answer, or are refused.

`GENERATED_FIRST` and `GENERATED_COUNT` choose the seeds.
"""

import gc
import os
import random
import subprocess
import sys
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

import pytest
from state_scripts import Runner
from support import Cluster

import stencil
from stencil.state import _Pacer

FIRST = int(os.environ.get("GENERATED_FIRST", "0"))
SEEDS = range(FIRST, FIRST + int(os.environ.get("GENERATED_COUNT", "30")))
BATCHES = [SEEDS[at : at + 50] for at in range(0, len(SEEDS), 50)]
each_batch = pytest.mark.parametrize("seeds", BATCHES, ids=str)

KEYS = """import collections
class Bare:
    def __hash__(self): return self.number
    def __eq__(self, other): return self.number == getattr(other, "number", None)
class Defaulted(Bare): number = 0
class Restored(Defaulted):
    def __setstate__(self, state): vars(self).update(state)
class Plain: pass
class Members(set): pass
class Frozen(frozenset): pass
class Table(dict): pass
"""
COLLECTIONS = (
    *("set({})", "frozenset({})", "Members({})", "Frozen({})", "dict.fromkeys({})"),
    *("Table.fromkeys({})", "collections.Counter({})", "collections.OrderedDict.fromkeys({})"),
    "collections.defaultdict(int, dict.fromkeys({}))",
)


@pytest.fixture(autouse=True)
def no_objects_from_other_tests() -> Iterator[None]:
    """Restart points search the collector's objects, and these tests make hundreds of points."""
    gc.freeze()
    yield
    gc.unfreeze()


def keyed_state(seed: int, is_mended: bool) -> str:
    """Nodes that are declared or made in the loop, and are keys of each other's collections."""
    chance = random.Random(seed)
    kinds = chance.choices(["Bare", "Defaulted", "Restored", "Plain"], k=chance.randint(1, 4))
    nodes = [f"state.n{at}" for at in range(len(kinds))]
    before, body, found = ["state = State(first=None)"], [], []
    for at, (node, kind) in enumerate(zip(nodes, kinds, strict=True)):
        made, numbered = f"{node} = {kind}()", f"{node}.number = {at + 1}"
        early = chance.randint(0, 2)
        before += [made, numbered][:early]
        body += [made, numbered][early:]
    for at in range(chance.randint(1, 3)):
        form = chance.choice(["{}", "{}", "({}, 1)"]).format("{}.number" if is_mended else "{}")
        keys = [form.format(it) for it in nodes]
        held = ", ".join(chance.sample(keys, chance.randint(1, len(keys))))
        place = f"{chance.choice(['state', *nodes])}.near{at}"
        body.append(f"{place} = {chance.choice(COLLECTIONS).format(f'[{held}]')}")
        found += [f"len({place})", *(f"{it} in {place}" for it in keys)]
    loop = "for step in job.steps(steps, state):\n state.first = state.first or steps\n"
    loop += f" if step == 0: {'; '.join(body)}\n"
    return KEYS + "\n".join([*before, loop, f"answer = [{', '.join(found)}], state.first\n"])


@each_batch
def test_a_saved_point_loads_with_all_its_keys(
    cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, seeds: range
) -> None:
    monkeypatch.setattr(_Pacer, "is_due", lambda *_: True)
    runner, outcomes = Runner(cluster, tmp_path), Counter[str]()
    try:
        for seed in seeds:
            try:
                runner.drive(text := keyed_state(seed, False), 2, stops=True)
                outcomes["restored"] += 1
            except stencil.BadInput as refusal:
                assert "keep the attribute there" in str(refusal), seed
                runner.drive(text := keyed_state(seed, True), 2, stops=True)
                outcomes["mended"] += 1
            assert runner.drive(text, 4) == (runner.plain(text, 4)[0], 2), seed
    finally:
        runner.cancel()
    print(dict(outcomes))
    assert outcomes["restored"] >= len(seeds) // 4


UNIT = """
class Unit{seed}:
    {slots}
    def __init__(self, name): self.name = name; self.kept = {kept}
    def __eq__(self, other): return self.name == other.name
    def __hash__(self): return {read}
    {pickling}
table{seed} = {holder}
compare({seed}, lambda: Unit{seed}({name}) in table{seed})
"""
COMPARING = """import stencil
job = stencil.Job(reference=True)
job.graph(1)
def compare(seed, kernel):
    try:
        print("right" if bool(job.launch(kernel, reduce="max")) == kernel() else f"wrong:{seed}")
    except stencil.BadInput as refusal:
        print("refused" if "PYTHONHASHSEED=0" in str(refusal) else refusal)
"""
KEPT = [
    ("7", "hash(self.name)"),
    *((it, "self.kept") for it in ("hash(name)", "hash((name, 3))", "hash(name) % 1_000_003")),
    *(("hash(name)", it) for it in ("hash((self.kept, 2))", "self.kept ^ 5")),
    ("[hash(name)]", "self.kept[0]"),
    ("{'hash': hash(name)}", "self.kept['hash'] // 2"),
]
PICKLING = [
    "",
    "def __reduce__(self): return type(self), (self.name,)",
    "def __getstate__(self): return self.name, self.kept\n"
    "    def __setstate__(self, state): self.name, self.kept = state",
    "def __getstate__(self): return [self.name]\n"
    "    def __setstate__(self, state): self.__init__(*state)",
]


def unit(seed: int) -> str:
    chance = random.Random(seed)
    kept, read = chance.choice(KEPT)
    name = chance.choice(["'m{}'", "b'm{}'", "('m', {})", "frozenset(['m{}'])", "{}"]).format(seed)
    holder = chance.choice(COLLECTIONS[:2] + COLLECTIONS[4:5]).format(f"[Unit{seed}({name})]")
    slots = chance.choice(["", "__slots__ = 'name', 'kept'"])
    return UNIT.format(pickling=chance.choice(PICKLING), **locals())


@each_batch
def test_a_captured_key_is_found_under_any_hash_key(tmp_path: Path, seeds: range) -> None:
    def outcomes(hash_seed: int) -> Counter[str]:
        variables = os.environ | {"PYTHONHASHSEED": str(hash_seed)}
        printed = subprocess.check_output([sys.executable, script], env=variables, text=True)
        return Counter(printed.splitlines())

    (script := tmp_path / "model.py").write_text(COMPARING + "".join(map(unit, seeds)))
    print(dict(found := outcomes(77)))
    assert found.keys() == {"right", "refused"}
    assert outcomes(0) == {"right": len(seeds)}


ITERATORS = """import array, collections, csv, io, itertools, re, struct
import numpy as np
"""
SOURCES = (
    *("re.finditer('a', 'a' * 99)", "np.nditer(np.zeros(99))", "np.zeros(99).flat", "range(99)"),
    *("np.ndindex(99)", "np.broadcast(np.zeros(99), 1)", "itertools.product([1] * 99)"),
    *("itertools.permutations([1] * 9)", "itertools.combinations([1] * 99, 1)"),
    *("struct.iter_unpack('b', bytes(99))", "csv.reader(['1'] * 99)", "io.StringIO('\\n' * 99)"),
    *("array.array('b', bytes(99))", "collections.deque([1] * 99)", "itertools.repeat(1, 99)"),
    *("iter(io.BytesIO(b'\\n' * 99).readline, b'')", "memoryview(bytes(99))"),
)
WRAPPERS = (
    *("{}", "(1 for _ in {})", "map(bool, map(type, {}))", "itertools.chain({})", "zip({})"),
    *("itertools.tee({})[0]", "itertools.islice({}, 50)", "itertools.cycle({})"),
    *("iter(iter({}).__next__, None)", "itertools.pairwise({})", "itertools.zip_longest({})"),
)
BLOCKS = (
    "with job.repeat(9) as loop: total += {}; loop.until(total >= 3)",
    "for loop in job.repeat(9): total += {}; loop.until(total >= 3)",
    "with job.when(total > 0): total += {}",
)


@each_batch
def test_no_block_may_advance_an_iterator(tmp_path: Path, seeds: range) -> None:
    with stencil.Job(reference=True) as job:
        for seed in seeds:
            chance = random.Random(seed)
            made = chance.choice(SOURCES)
            for wrapper in chance.choices(WRAPPERS, k=chance.randint(0, 2)):
                made = wrapper.format(made)
            text = f"{ITERATORS}items = iter({made})\ntotal = job.variable(0)\n"
            text += "next(items)\n" * chance.randint(0, 3)
            text += chance.choice(BLOCKS).format("next(items) is not None")
            (path := tmp_path / f"block{seed}.py").write_text(text)
            with pytest.raises(stencil.BadInput, match="`items"):
                exec(compile(text, path, "exec"), {"__name__": path.stem, "job": job})
                pytest.fail(text)
