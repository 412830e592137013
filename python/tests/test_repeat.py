"""A `repeat` loop gives what a Python loop would, or is refused."""

import itertools
import logging
import subprocess
import sys
from contextlib import ExitStack, contextmanager
from types import SimpleNamespace  # noqa: F401

import numba
import numpy as np
import pandas
import pytest

import stencil
from stencil import write
from stencil._lints import frames

STEPS = 0
CASES = itertools.count()


def advance(new, old):
    new[...] = old + 1


def add(u, amount):
    u += amount


def previous(rows):
    return rows[0][0] if rows[0] else 1.0


def count_step():
    global STEPS
    STEPS += 1


def count_step_beside_a_comprehension():
    global STEPS
    STEPS += len([STEPS for STEPS in range(2)])


class Model:
    def __init__(self, job, old, new):
        self.job, self.old, self.new, self.time, self.previous = job, old, new, 0.0, None
        self.error = self.total = old.sum()

    def flip(self):
        self.old, self.new = self.new, self.old

    def tick(self):
        self.time += 0.5

    def accumulate(self):
        self.total = self.total + self.old.sum()

    def remember(self):
        self.previous = self.old.sum() if self.previous is None else self.previous + 1

    def measure(self):
        self.error = self.old.max()


class Solver:
    def __init__(self):
        self.rho = 0.0

    def shift(self, other):
        other.rho = 1.0
        self.rho = self.rho + other.rho


NEEDS_FOR = object()
BODIES = {
    "a, b = b, a": "job.swap",
    "k += 1": "`k`",
    "peaks = [k.max() for k in pair]; k += 1": "`k`",
    "peaks = {k: first for k, first in enumerate(pair)}; first = not first": "`first`",
    "count_step_beside_a_comprehension()": "`STEPS`",
    "total = total + a.sum()": "job.variable",
    "before, total = total, a.sum(); k = before": "`total`",
    "rounds = rounds + 1": "`rounds`",
    "if first: first = False; job.launch(add, write(a), 1)": "`first`",
    "count_step()": "`STEPS`",
    "model.flip()": "job.swap",
    "model.tick()": "`model.time`",
    "model.accumulate()": "`model.total`",
    "model.remember()": "`model.previous`",
    "setattr(options, 'rate', options.rate / 2)": "`options.rate`",
    "foreign.level += 1": "`foreign`",
    "job.launch(compiled, reduce='sum'); globals()['STEPS'] += 1": "`STEPS`",
    "pair.reverse()": "job.swap",
    "nested['fields'][:] = nested['fields'][::-1]": "job.swap",
    "nested['k'] += 1": "`nested`",
    "nested['new'] = nested.get('new', 0) + 1": "`nested`",
    "history.append(a.sum())": "`history`",
    "weights *= 2": "`weights`",
    "job.launch(add, write(a), chance.random())": "`chance`",
    "job.launch(add, write(a), np.random.random())": "`np.random`",
    "job.launch(add, write(a), next(counter))": "`counter`",
    "job.launch(add, write(a), next(rates))": "`rates`",
    "seen.add(len(seen))": "`seen`",
    "large[5] += 1": "`large`",
    "series[0] += 1": "`series`",
    "job.launch(add, write(a), next(turns))": "`turns`",
    "job.launch(add, write(a), next(mapped))": "`mapped`",
    "nested['time'] = nested.get('time', 0.0) + 0.5": "`nested`",
    "before = rounds; rounds += 1": "rounds.get",
    "options.n = rounds; options.old = options.n; options.n += 1": "options.n.get",
    "options.n = rounds; rounds += 1": NEEDS_FOR,
    "os.environ['ROUNDS'] = os.environ.get('ROUNDS', '') + 'I'": "`os.environ`",
    "new.rho = a.max(); job.launch(add, write(a), old.rho); old.rho = new.rho": ".rho`",
    "ps[0].rho = 1.0; job.launch(add, write(a), ps[1].rho); ps[1].rho = 2.0": ".rho`",
    "old.rho = 1.0; job.launch(add, write(a), sum([p.rho for p in ps])); new.rho = 1.0": ".rho`",
    "job.launch(add, write(a), getattr(old, 'rho')); old.rho = 1.0": ".rho`",
    "old.t = getattr(old, 't', 0.0) + 0.5": ".t`",
    "if hasattr(old, 'r'): job.launch(add, write(a), old.r)\n    old.r = a.max()": ".r`",
    "if not hasattr(old, 'dx'): old.dx = 0.5": NEEDS_FOR,
    "new.rho = 1.0; old.rho += 1": ".rho`",
    "old.shift(new)": ".rho`",
    "if not first: k = 0\n    job.launch(add, write(a), k); k = a.max()": "`k`",
    "for k in (): pass\n    k += 1": "`k`",
    "try: k = nested['none']\n    except KeyError: pass\n    k += 1": "`k`",
    "job.launch(add, write(a), draw())": "`random`|`draw`",
    "job.launch(add, write(a), own_draw())": "`own_draw`",
    "job.launch(add, write(a), normal())": "`normal`",
    "job.launch(add, write(a), next_count())": "`next_count`",
    "job.launch(add, write(a), float(next(rows)[0]))": "`rows`",
    "job.launch(add, write(a), len(next(lines)))": "`lines`",
    "job.launch(add, write(a), nested.get('rho', 0.0)); nested['rho'] = a.max()": "`nested`",
    "model.previous = (a.max(), 1) if model.previous is None else None": "`model.previous`",
    "d = nested; job.launch(add, write(a), d.get('r' + 'o' * n, 0)); d['r'] = a.max()": "`nested`",
    "sums['r'] += a.max()": "`sums`",
    "job.launch(add, write(a), sums.default_factory()); nested['r'] = a.max()": NEEDS_FOR,
    "for it in 'ab': job.launch(add, write(a), sums.get(it, 1)); nested[it] = a.max()": NEEDS_FOR,
    "job.launch(add, write(a), len(os.environ.get('N', ''))); nested['r'] = a.max()": NEEDS_FOR,
    "job.launch(add, write(a), getattr(options, 't', 1.0)); old.t = a.max()": NEEDS_FOR,
    "job.launch(add, write(a), other.previous is None); model.previous = (a.max(), 1)": NEEDS_FOR,
    "lines.seek(0); job.launch(add, write(a), len(lines.read()))": NEEDS_FOR,
    "nested['t'] = nested['t'] if 't' in nested else b.sum()": "`nested`",
    "last[0] = (a.max(), nested.get('r', 1))": NEEDS_FOR,
    "last[0] = (a.max(), 1); job.launch(add, write(a), last[0][0])": NEEDS_FOR,
    "job.launch(add, write(a), last[0][0] if last[0] else 0); last[0] = (a.max(), 1)": "`last`",
    "job.launch(add, write(a), nested['k']); nested['row'] = (a.max(), 1)": NEEDS_FOR,
    "job.launch(add, write(a), nested['row'] is None); nested['row'] = (a.max(), 1)": "`nested`",
    "if first: k = 2\n    if first: k += 1": NEEDS_FOR,
    "for n in range(3):\n        if n == 0: k = 1\n        k *= 2": NEEDS_FOR,
    "for p in ps: p.rho = 1.0\n    for p in ps: p.rho *= 2": NEEDS_FOR,
    "ps[0].rho = 1.0; job.launch(add, write(a), old.rho); (first and old).rho = 3.0": NEEDS_FOR,
    "new.rho = a.max(); job.launch(add, write(a), new.rho + old.rho)": NEEDS_FOR,
    "if first: k = 2\n    for inner in job.repeat():\n        if first: n = k\n"
    "        inner.until(a.max() >= n - 2)\n    k = 5": NEEDS_FOR,
    "before = rounds.get(); rounds += 1": None,
    "d = nested; job.launch(add, write(a), d['t'] if 't' in d else 1); d['t'] = a.max()": "`nested",
    "job.launch(add, write(a), previous(last)); last[0] = (a.max(), 'top')": "`last",
    "n = nested['k']; nested['row'] = (a.max(), 1); total = nested['row'][0]": NEEDS_FOR,
    "job.launch(add, write(a), next(wheel))": "`wheel`",
    "k = n; n = 2": "`n`",
    "job.launch(add, write(a), len(str(folder)))": None,
    "twins.reverse()": "`twins",
    "job.launch(add, write(a), large[5] + series[0] + len(seen))": None,
    "total = a.sum(); job.launch(add, write(a), total)": None,
    "k = 3; k += 1": None,
    "job.launch(add, write(a), k := 3); k += 1": None,
    "first or (k := 3); k += 1": "`k`",
    "for k in range(2): job.launch(add, write(a), k)": None,
    "job.launch(add, write(a), sum([k for k in range(3)]))": None,
    "sizes = [k for k in range(3)]; k = 3; k += 1": None,
    "model.measure(); job.launch(add, write(a), model.error)": NEEDS_FOR,
    "nested['error'] = a.sum(); options.rate = 0.25": NEEDS_FOR,
    "job.launch(add, write(pair[0]), weights[0] * model.time)": None,
}
SETUP = """
import os
grid, case = job.grid((1,), (1,)), next(CASES)
a, b, rounds = grid.field(f"a{case}"), grid.field(f"b{case}"), job.variable(0)
k, first, total, model, options = 0, True, a.sum(), Model(job, a, b), SimpleNamespace(rate=1.0)
pair, history, weights = [a, b], [], np.ones(2)
nested = {"fields": [a, b], "k": 0, "error": a.sum(), "row": None}
foreign, compiled = logging.Logger("of a library"), numba.njit(lambda: STEPS)
chance, counter, rates = np.random.default_rng(0), itertools.count(), iter([1, 2])
seen, large, series = set(), np.zeros(300_000), pandas.Series([0.0])
turns, mapped = itertools.cycle([1, 2]), map(float, [1, 2])
import collections, csv, pathlib, random
folder, twins = pathlib.Path('a', 'b'), [[], []]
sums, other, last = collections.defaultdict(float), Model(job, a, b), [None]
old, new, n, lines = Solver(), Solver(), 0, stack.enter_context(open(os.__file__))
normal = np.random.default_rng(0).normal
ps, rows, _ = [old, new], csv.reader("12"), next(lines)
draw, own_draw, next_count = random.random, random.Random(1).random, itertools.count().__next__
wheel, done = itertools.cycle([1, 1, 2]), job.variable(0)
[*itertools.islice(wheel, 6)]
HEAD
    BODY
    job.launch(add, write(a), 1)
    done += 1
    loop.until(done >= 3)
answers.append((a.fetch().tolist(), b.fetch().tolist(), str(k), str(total), str(model.error)))
"""
WITH, FOR = "with job.repeat(3) as loop:", "for loop in job.repeat(3):"
PLAIN = "for loop in [SimpleNamespace(until=id)] * 3:"


def execute(source, path, in_function=False, **names):
    if in_function:
        source = "def main():" + source.replace("\n", "\n    ") + "\nmain()"
    path.write_text(source)
    # This module's loader is pytest's, and leads to every test's parameters.
    names = {**globals(), "__loader__": None, "__spec__": None, **names}
    exec(compile(source, str(path), "exec"), names)


@pytest.fixture(scope="module")
def shared_job():
    with stencil.Job(reference=True) as job:
        yield job


@pytest.mark.parametrize("in_function", [False, True])
@pytest.mark.parametrize("body", BODIES)
def test_a_body_matches_a_python_loop_or_is_refused(body, in_function, shared_job, tmp_path):
    def answer(head):
        source, answers = SETUP.replace("BODY", body).replace("HEAD", head), []
        names = {each.__name__: each for each in (itertools, logging, numba, pandas)}
        with ExitStack() as stack:
            names |= {"job": shared_job, "stack": stack, "answers": answers}
            execute(source, tmp_path / f"{len(head)}.py", in_function, **names)
        return answers

    if BODIES[body] is None:
        assert answer(WITH) == answer(FOR) == answer(PLAIN)
    elif BODIES[body] is NEEDS_FOR:
        with pytest.raises(stencil.BadInput, match=r"write `for loop in job\.repeat"):
            answer(WITH)
        assert answer(FOR) == answer(PLAIN)
    else:
        with pytest.raises(stencil.BadInput, match=BODIES[body].removesuffix("`")):
            answer(WITH)
        with pytest.raises(stencil.BadInput, match=r"job\.variable|job\.swap|\.get\(\)|recompile"):
            answer(FOR)


AMOUNTS = {
    "step(model)": 3.0,
    "given['dt']": 2.0,
    "sum([it.dt * it.dt for it in (model, model) if it.dt])": 2.0,
    "sum([it.dt + len(sys._getframe().f_locals) * 0 + it.dt for it in (model, model)])": 4.0,
}
KEEPS_LOCALS = """
def step(model, dt=2.0):
    given = locals()
    dt = dt / 2
    if dt:
        model.dt = dt
    return model.dt + given["dt"]

model, dt = SimpleNamespace(dt=0.0), 2.0
given = KEPT
dt = dt / 2
for loop in job.repeat(1):
    if dt:
        model.dt = dt
    job.launch(add, write(u), model.dt * 0 + AMOUNT)
    loop.until(u.max() > 0)
"""


@pytest.mark.parametrize("in_function", [False, True])
@pytest.mark.parametrize("amount", AMOUNTS)
def test_a_block_leaves_variables_and_what_locals_gave_alone(amount, in_function, tmp_path):
    source = KEEPS_LOCALS.replace("AMOUNT", amount)
    source = source.replace("KEPT", "locals()" if in_function else "dict(locals())")
    with stencil.Job(reference=True) as job:
        u = job.grid((1,), (1,)).field("u")
        execute(source, tmp_path / "script.py", in_function, job=job, u=u)
        assert u.fetch().item() == AMOUNTS[amount]


def test_nor_does_it_undo_what_a_finalizer_assigns():
    count, model = 0, Solver()

    class Counted:
        def __del__(self):
            nonlocal count
            count += 1

    def step(model):
        nonlocal count
        count, work = 0, Counted()
        if work:
            model.rho = 1.0
        work = None
        return count * model.rho

    with stencil.Job(reference=True) as job:
        u = job.grid((1,), (1,)).field("u")
        for loop in job.repeat(1):
            job.launch(add, write(u), step(model))
            loop.until(u.max() > 0)
            count = 0
        assert u.fetch().item() == 1


def test_where_frames_are_of_an_unknown_form_a_doubtful_read_is_refused(monkeypatch):
    for offset in ("_DATA", "_MAPPING", "_SLOTS"):
        with monkeypatch.context() as patch:
            patch.setattr(frames, offset, getattr(frames, offset) - 8)
            assert not frames._has_known_layout()
    monkeypatch.setattr(frames, "_READS_MEMORY", False)
    with stencil.Job(reference=True) as job:
        job.graph(1)
        k = 0
        with pytest.raises(stencil.BadInput, match="`k`"), job.repeat(1) as loop:
            if job:
                k = 1
            loop.until(job.variable(k) == 1)


def test_through_a_wrapper_too():
    @contextmanager
    def times(job, count):
        rounds = job.variable(0)
        with job.repeat() as loop:
            yield
            rounds += 1
            loop.until(rounds >= count)

    with stencil.Job(reference=True) as job:
        u, amount = job.grid((2,), (2,)).field("u"), 1
        with times(job, 3):
            job.launch(add, write(u), amount)
        assert u.fetch().tolist() == [3, 3]
        with pytest.raises(stencil.BadInput, match="`amount`"), times(job, 3):
            amount *= 2


def test_swap_is_the_fix_for_double_buffering(job):
    grid = job.grid((4,), (2,))
    old, new, rounds = grid.field("old"), grid.field("new"), job.variable(0)
    with job.repeat() as loop:
        job.launch(advance, write(new), old)
        job.swap(new, old)
        rounds += 1
        loop.until(rounds >= 5)
    assert (old.fetch().tolist(), new.fetch().tolist()) == ([5] * 4, [4] * 4)


def test_break_is_refused_unless_it_ends_a_loop_within_the_block():
    with stencil.Job(reference=True) as job:
        job.graph(1)
        rounds = job.variable(0)
        with job.repeat(5) as loop:
            for _ in range(3):
                rounds += 1
                break
            loop.until(rounds >= 3)
        with pytest.raises(stencil.BadInput, match=r"`break` on line \d+.*until"):
            for step in range(2):
                with job.repeat(5) as loop:
                    rounds += 1
                    loop.until(rounds >= 5)
                    if step == 0:
                        break
        assert int(rounds) == 3


SCRIPT = """
import sys, types, stencil
ps = [types.SimpleNamespace(rho=0.0), types.SimpleNamespace(rho=FIRST)]
def add(u, amount):
    u += amount
with stencil.Job(reference=sys.argv[0] in ("-", "-c")) as job:
    a, rounds = job.grid((2,), (2,)).field("a"), job.variable(0)
    assert float(a.max()) == 0
    HEAD
        ps[0].rho = 1.0; job.launch(add, stencil.write(a), ps[1].rho); ps[1].rho = 2.0
        rounds += 1
        loop.until(rounds >= 3)
        LAST
    print(a.max())
"""


def script(head, first, last="pass"):
    return SCRIPT.replace("HEAD", head).replace("FIRST", first).replace("LAST", last)


@pytest.mark.parametrize(
    ("way", "source", "wanted"),
    [
        ("-c", script(WITH, "0.0"), "`ps[0].rho` changes"),
        ("-c", script(WITH, "2.0", "ps[0].rho = 0.0"), "6.0"),
        ("-", script(WITH, "2.0"), "from a file or a notebook, or write `for loop in"),
        ("-", script(FOR, "2.0"), "6.0"),
        ("-", script(FOR, "0.0"), "the second round of this repeat loop issues other"),
        ("-", script(FOR, "2.0", "break"), "Python's `break`"),
        ("-", script(FOR, "2.0", "before = rounds"), "`rounds.get()`"),
        ("-", script("for loop, _ in zip(job.repeat(), 'aab'):", "2.0"), "another iterator"),
        ("-c", script("for loop, _ in zip(job.repeat(), 'aab'):", "2.0"), "another iterator"),
    ],
    ids=itertools.count(),
)
def test_a_script_with_no_file_is_right_or_has_a_remedy(way, source, wanted):
    line = [sys.executable, way, source]
    done = subprocess.run(line, input=source, capture_output=True, text=True, check=False)
    assert done.stdout.split() == ["6.0"] * (wanted == "6.0")
    assert wanted in done.stdout + done.stderr


def test_the_mended_script_runs_under_the_same_name(cluster, tmp_path):
    for head, code, wanted in (WITH, 2, "write `for loop in"), (FOR, 0, "6.0"):
        (tmp_path / "model.py").write_text(script(head, "2.0"))
        shown = cluster.run("run", tmp_path / "model.py", "--name", "mended-loop", code=code)
        assert wanted in "".join(shown)


def test_a_for_loop_draws_as_a_python_loop_does_and_may_raise(job):
    u, rounds = job.grid((4,), (2,)).field("u"), job.variable(0)
    for loop in job.repeat():
        job.launch(add, write(u), stencil.noise(u, seed=1))
        rounds += 1
        loop.until(rounds >= 3)
    with pytest.raises(KeyError):
        for _ in job.repeat():
            job.launch(add, write(u), 1)
            raise KeyError
    with stencil.Job(reference=True) as plain:
        wanted = plain.grid((4,), (2,)).field("u")
        for _ in range(3):
            plain.launch(add, write(wanted), stencil.noise(wanted, seed=1))
        np.testing.assert_array_equal(u.fetch(), wanted.fetch() + 1)
