"""Blocks that reach many objects are compared as strictly as others, and more cheaply."""

import functools
import itertools
import os
import random
import re
import struct
from types import SimpleNamespace

import numpy as np
import pytest

import stencil
from stencil._capture.descriptions import describe
from stencil._capture.table import Table
from stencil._lints.tables import Tables

FIRST = int(os.environ.get("GENERATED_FIRST", "0"))
COUNT = int(os.environ.get("GENERATED_COUNT", "10"))


class Part:
    def __init__(self):
        self.size, self.items, self.slotted = 1.0, [np.float64(1), {"a": (1, [])}], Slotted()


class Other(Part):
    pass


class Slotted:
    __slots__ = ("held",)


CHANGES = [
    lambda a, b: None,
    lambda a, b: setattr(a, "size", -a.size),
    lambda a, b: setattr(a, "items", b.items),
    lambda a, b: setattr(a, "items", [*a.items]),
    lambda a, b: setattr(a, "items", Part().items),
    lambda a, b: setattr(a, "__class__", Other),
    lambda a, b: setattr(a, "__dict__", vars(b)),
    lambda a, b: setattr(a, "extra", vars(b)),
    lambda a, b: setattr(a.slotted, "held", b.size),
    lambda a, b: a.items.append(3),
    lambda a, b: a.items.__setitem__(0, np.zeros(2)),
    lambda a, b: a.items.__setitem__(0, a.items[0] + 1),
    lambda a, b: a.items[1]["a"][1].append(b.size),
]


@pytest.mark.parametrize("seed", range(FIRST, FIRST + COUNT))
def test_an_updated_table_equals_a_new_one(seed):
    chance, tables = random.Random(seed), Tables()
    roots = {"parts": [Part() for _ in range(25)], "array": np.zeros(2)}
    made = []
    for _ in range(40):
        chance.choice(CHANGES)(*chance.sample(roots["parts"][:5], 2))
        roots["array"] += 1
        made.append((tables.make({**roots}, describe), Table(roots)))
    for got, wanted in made:
        assert (got.rows, got.numbers) == (wanted.rows, wanted.numbers)


def test_only_what_has_changed_is_described_again():
    tables, parts, seen = Tables(), [SimpleNamespace(size=1) for _ in range(2000)], []
    tables.make({"parts": parts, "step": 0}, describe)
    parts[7].size = 2
    tables.make({"parts": parts, "step": 1}, lambda it: seen.append(it) or describe(it))
    assert seen == [parts[7]]


def test_a_late_change_among_many_objects_is_refused(job):
    parts, total = [Part() for _ in range(100)], job.variable(0.0)

    def block(size):
        with job.repeat(4) as loop:
            total.set(total + parts[7].size)
            parts[7].size = size
            loop.until(total > 2)

    block(1.0)
    block(1.0)
    assert float(total) == 4
    with pytest.raises(stencil.BadInput, match=r"parts\[7\]\.size"):
        block(2.0)


def test_a_branch_may_not_fill_a_cache_since_a_later_read_shows_whether_it_ran(job):
    class Model:
        size = 1.0
        area = functools.cached_property(lambda self: self.size**2)

    total = job.variable(0.0)

    def area_after_branch(model):
        with job.when(total > 0):
            total.set(total + model.area)
        model.size = 3.0
        return model.area

    with pytest.raises(stencil.BadInput, match="fill a cache before the block"):
        area_after_branch(Model())
    filled = Model()
    assert filled.area == area_after_branch(filled) == 1


@pytest.mark.parametrize(
    "make",
    [
        lambda it: it.flat,
        np.ndenumerate,
        memoryview,
        lambda it: struct.iter_unpack("d", it),
        itertools.cycle,
    ],
)
def test_a_loop_may_not_advance_a_compiled_iterator(make):
    items = iter(make(np.arange(9.0)))
    with pytest.raises(stencil.BadInput, match="`items"), stencil.Job(reference=True) as job:
        total = job.variable(0.0)
        for loop in job.repeat(9):
            total += float(np.ravel(np.array(next(items), object))[-1])
            loop.until(total >= 0)


@pytest.mark.parametrize("form", ["with", "for", "when"])
@pytest.mark.parametrize(
    "make",
    [
        lambda: re.finditer("a", "a" * 9),
        lambda: (it.start() for it in re.finditer("a", "a" * 9)),
        lambda: np.nditer(np.zeros(9)),
        lambda: itertools.product([1] * 9),
    ],
)
def test_nor_reach_one_whose_position_is_hidden(make, form):
    def total_of(take):
        with stencil.Job(reference=True) as job:
            total = job.variable(0)
            if form == "for":
                for loop in job.repeat(9):
                    total += take() is not None
                    loop.until(total >= 1)
            else:
                with job.when(total == 0) if form == "when" else job.repeat(9) as block:
                    total += take() is not None
                    if form == "with":
                        block.until(total >= 1)
            return int(total)

    items = make()
    with pytest.raises(stencil.BadInput, match=r"items`, an iterator.*before the block"):
        total_of(lambda: next(items))
    first = repr(next(items))
    assert total_of(lambda: first) == 1


SHARED_STATE = {
    "random": [random.random, random.gauss],
    "np.random": [np.random.rand, np.random.randn],
    "os.environ": [lambda: os.environ.update(TALLY=os.environ["TALLY"] + "|")],
}


@pytest.mark.parametrize("name", SHARED_STATE)
def test_a_block_that_changes_shared_state_is_refused_after_one_that_did_not(
    name: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Normal deviates are made in pairs, so every second draw changes only the spare one."""
    monkeypatch.setenv("TALLY", "")
    with stencil.Job(reference=True) as job:
        for change in SHARED_STATE[name] * 2:
            with job.repeat(1) as loop:
                loop.break_if(True)
            with pytest.raises(stencil.BadInput, match=f"`{name}`"), job.repeat(1) as loop:
                change()
                loop.break_if(True)
