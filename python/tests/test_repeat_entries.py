"""A `repeat` block may fill an empty entry with a result, unless it has looked at that first."""

import sys

import pytest

import stencil
from stencil._lints import bytecode, empty_entries, operands

SCRIPT = """
import contextlib, sys, types

def add(u, x):
    u += x

def use(x):
    job.launch(add, stencil.write(u), x)

def top(row):
    return row[0] if row else 1.0

def previous(rows, at=0):
    return top(rows[at])

def keep(rows, at=0):
    rows[at] = (u.max(), "top")

def same(thing):
    return thing

def total(field, known):
    if field.name in known:
        return known[field.name]
    known[field.name] = result = field.sum() * 0.25
    return result

def attempt(field, known):
    try:
        return known["sum"]
    except KeyError:
        known["sum"] = field.sum()
    return known["sum"]

class Model:
    def __init__(self):
        self._rows, self.seen = [None], {}

    @property
    def rows(self):
        return self._rows

u.upload(0.0)
rounds, both = job.variable(0), [None, None]
last, pair, table, n = [None], [None, (2.0, "")], [[None], [(2.0, "")]], 1
seen, run, model, name = {}, {"dt": 2.0, "row": None}, Model(), "top"
for _ in range(3 if is_plain else 1):
    with contextlib.nullcontext() if is_plain else job.repeat(3) as loop:
        BODY
        rounds += 1
        is_plain or loop.until(rounds >= 3)
answer.append(float(u.max()))
"""
CARRIED = [
    "use(seen['top'] if 'top' in seen else 1.0); seen['top'] = u.max()",
    "use(seen[name] if name in seen.keys() else 1.0); seen.update(top=u.max())",
    "use(model.seen[n] if n in model.seen else 1.0); model.seen[n] = u.max()",
    "use(seen['top'] if seen else 1.0); seen['top'] = u.max()",
    "use(1.0 + len(seen)); seen['top'] = u.max()",
    "use(sum(seen.values(), 1.0)); seen['top'] = u.max()",
    "use(1.0)\nfor key in seen: use(seen[key])\nseen['top'] = u.max()",
    "try: use(seen['top'])\nexcept KeyError: use(1.0)\nseen['top'] = u.max()",
    "use(seen['r']['top'] if 'r' in seen else 1.0); seen['r'] = {'top': u.max()}",
    "use(1.0)\nif not seen: seen['top'] = u.max()\nuse(seen['top'])",
    "use(1.0); use(total(u, seen))",
    "use(1.0); use(attempt(u, seen))",
    "if 'n' not in seen: seen['n'] = rounds + 1\nuse(seen['n'])",
    "x = u.max() + 1\nif 'x' not in seen: seen['x'] = x * 2\nuse(seen['x'])",
    "if 'a' not in seen: seen['a'] = area.sum(); use(1.0)",
    "if 'a' in seen: use(seen['a'])\nelse: seen['a'] = area.sum()",
    "use(seen['a'] if 'a' in seen else 1.0); seen['a'] = area.sum()",
    "use(previous(last)); keep(last)",
    "use(previous(rows=last, at=-1)); keep(last)",
    "use(previous(run, 'row')); keep(run, 'row')",
    "for row in last: use(top(row))\nkeep(last)",
    "for at, row in enumerate(last): use(top(row)); keep(last, at)",
    "use(sum([top(row) for row in pair])); keep(pair)",
    "use(sum(map(top, pair))); keep(pair)",
    "(row,) = last; use(top(row)); keep(last)",
    "use(top(*last)); keep(last)",
    "use(top(last[:][0])); keep(last)",
    "use(top(pair[n - 1])); keep(pair)",
    "use(top(pair[int('0')])); keep(pair)",
    "use(top(table[0][0])); keep(table[0])",
    "use(top(table[n - 1][0 if n else 1])); keep(table[0])",
    "use(top(same(last)[0])); keep(last)",
    "use(top(model.rows[0])); keep(model.rows)",
    "use(last[0].top if last[0] else 1.0); last[0] = types.SimpleNamespace(top=u.max())",
    "with job.when(rounds >= 0): use(previous(last))\nkeep(last)",
    "use(seen['top'] if 'top' in seen else 1.0); [it for it in range(10**4)]\n"
    "seen['top'] = u.max()",
]
SOUND = [
    "use(sum([n for n in (2.0, 3.0)])); seen['top'] = u.max()",
    "use(run['dt'] if 'dt' in run else 1.0); run['top'] = u.max()",
    "use(1.0 + ('other' in seen.keys())); seen['top'] = u.max()",
    "use(1.0 + (name in run)); seen[name] = u.max()",
    "use(1.0 + (f'{name}_{n}' in seen)); seen[name] = u.max()",
    "use(1.0); seen['top'] = u.max(); use(seen['top'] if 'top' in seen else 0.0)",
    "use(1.0); seen['top'] = u.max(); use(sum(seen.values()) + len(seen))",
    "seen.clear(); use(1.0 + ('top' in seen) + len(seen)); seen['top'] = u.max()",
    "seen.pop('top', None); use(1.0 + ('top' in seen)); seen['top'] = u.max()",
    "use(1.0 if run else 2.0); run['top'] = u.max()",
    "for key in 'ab': seen[key.upper()] = u.max() + 1; use(seen[key.upper()])",
    "if 'dx' not in seen: seen['dx'] = 0.5\nuse(seen['dx'])",
    "if 'a' not in seen: seen['a'] = 1 / area.sum()\nuse(seen['a'])",
    "use(total(area, seen)); use(total(area, seen))",
    "use(attempt(area, seen))",
    "if not seen: seen.update(a=area.sum(), b=area.max())\nuse(seen['a'] + seen['b'])",
    "for row in pair[1:]: use(top(row))\nkeep(pair)",
    "both[:] = None, None; use(previous(both)); keep(both)",
    "if 'a' not in seen: seen['a'] = area.sum()\n"
    "if 'b' not in seen: seen['b'] = seen['a'] * total(area, run)\nuse(seen['b'])",
    "if same(last)[0] is None: last[0] = (area.sum(), '')\nuse(previous(last))",
    "use(1.0); keep(last); use(previous(last))",
    "use(previous(pair, 1)); keep(pair)",
    "use(same(pair)[-1][0] + same(pair)[len(pair) - 1][0]); keep(pair)",
    "use(previous(table[1])); keep(table[0])",
    "use(same(run)['dt']); keep(run, 'row')",
    "use(float(u.shape[0])); keep(last)",
    "last[0] = None; use(previous(last)); keep(last)",
    "use(1.0); print(last, run, file=__import__('io').StringIO()); keep(last); keep(run, 'row')",
    "for at in range(len(both)): use(1.0); keep(both, at); use(previous(both, at))",
    "for at, unused in enumerate(both): use(1.0); keep(both, at)",
    "for key in run: use(1.0); keep(run, 'row')",
    "for rows in (last, table[0]): use(1.0); keep(rows)",
    "for field, rows in zip((u,), table): use(1.0); keep(rows)",
    "use(1.0); keep(last)\nfor row in last: use(top(row))",
    "use(dict(run, nu=1.0)['dt'] + run.copy()['dt'] + {**run}['dt']); run['top'] = u.max()",
    "use((lambda dt, **rest: dt)(**run)); run['top'] = u.max()",
    "for key in 'ab': use(1.0); seen.setdefault(key, {})['top'] = u.max()",
    "if id(area) not in seen: seen[id(area)] = area.sum()\nuse(seen[id(area)])",
    "for at in '01': use(1.0); keep(both, int(at)); use(previous(both, int(at)))",
    "if 'a' not in seen: seen['a'] = area.sum() + sum(it for it in range(10**4))\nuse(seen['a'])",
]
SKIPPED_STORE = (
    "x = run['dt']\nif not n: run['row'] = (u.max(), '')\n"
    "use(run['row'][0] if run['row'] else x); run['row'] = (u.max(), '')"
)


@pytest.fixture(scope="module")
def answer():
    def run(body, is_plain, in_function):
        source, found = SCRIPT.replace("BODY", body.replace("\n", "\n        ")), []
        if in_function:
            source = "def main():" + source.replace("\n", "\n    ") + "\nmain()"
        exec(source, {"__name__": __name__, "is_plain": is_plain, "answer": found, **given})
        return found

    with stencil.Job(reference=True) as job:
        grid = job.grid((2,), (2,))
        given = {"stencil": stencil, "job": job, "u": grid.field("u"), "area": grid.field("area")}
        given["area"].upload(1.0)
        yield run


@pytest.mark.xfail(sys.version_info[:2] == (3, 12), reason="look that is not traced", strict=False)
@pytest.mark.parametrize("in_function", [False, True])
@pytest.mark.parametrize("body", CARRIED)
def test_a_result_that_the_next_round_would_find_is_refused(answer, body, in_function):
    with pytest.raises(stencil.BadInput, match=r"changes inside a repeat loop.*job\.variable"):
        answer(body, False, in_function)


@pytest.mark.parametrize("in_function", [False, True])
@pytest.mark.parametrize("body", SOUND)
def test_any_other_block_gives_what_a_python_loop_does(answer, body, in_function):
    assert answer(body, False, in_function) == answer(body, True, in_function)


@pytest.mark.parametrize("why", ["error", "newer Python", "long loop", "debugger", "breakpoint"])
def test_a_block_that_is_not_traced_to_its_end_is_judged_by_its_code(answer, monkeypatch, why):
    first = {
        "long loop": "[it for it in range(10**4)]; assert not sys.gettrace()\n",
        "debugger": "assert sys.gettrace().__name__ == '<lambda>'\n",
        "breakpoint": "sys.settrace(lambda *_: None)\n",
    }.get(why, "")
    if why == "error":
        monkeypatch.setattr(operands.Stack, "step", lambda *_: 1 / 0)
    monkeypatch.setattr(operands, "ARE_KNOWN", why != "newer Python")
    outer = sys.gettrace()

    def run(body):
        sys.settrace((lambda *_: None) if why == "debugger" else None)
        try:
            return answer(first + body, False, True)
        finally:
            sys.settrace(outer)

    assert run("use(run['dt']); run['row'] = (u.max(), '')") == [6.0]
    with pytest.raises(stencil.BadInput, match="`run` changes inside a repeat loop"):
        run(SKIPPED_STORE)


def test_the_trace_does_not_undo_what_another_thread_assigns_meanwhile():
    count = 0

    def trace(frame, *_):
        nonlocal count
        bytecode.variable(frame, "count")
        count += 1

    outer = sys.gettrace()
    sys.settrace(trace)
    try:
        (lambda: count)()
    finally:
        sys.settrace(outer)
    assert count == 1


def test_the_trace_does_not_call_a_list_of_the_script():
    class Rows(list):
        def __getitem__(self, at):
            raise AssertionError

    assert empty_entries._Container(Rows([None])).is_none(0)
