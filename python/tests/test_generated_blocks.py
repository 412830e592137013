"""Generated loops and branches give what plain Python gives, or are refused with a remedy.

`GENERATED_FIRST` and `GENERATED_COUNT` choose the seeds.
"""

import os
import random
import re
import textwrap
from collections import Counter

import pytest
from object_graphs import PRELUDE, Graph

import stencil

FIRST = int(os.environ.get("GENERATED_FIRST", "0"))
SEEDS = range(FIRST, FIRST + int(os.environ.get("GENERATED_COUNT", "150")))
BATCH = 50

SETUP = """
import stencil

def mix(u, amount):
    u[...] = (3 * u + amount + 1) % 1000003

def scaled(u):
    mix(u, scale)

def previous(rows):
    return rows[0][0] if rows[0] else 1.0

u = job.grid((1,), (1,)).field(name)
it, x, y, scale, top, rows, found = stencil.write(u), 1, 2, 1, u.max(), [None], {}
total = job.variable(0.0)
"""
TEMPORARIES = (
    "job.launch(mix, it, {reading})",
    "held = {alias}; job.launch(mix, it, measure([held], False))",
    "part = u.max(); total += part",
    "fresh = [{n}]; fresh.append(2); job.launch(mix, it, sum(fresh))",
    "for stage in range({n}): job.launch(mix, it, stage)",
)
"""Statements that no block may be refused for."""
OTHERS = (
    *("x = {n}", "y = x", "x, y = y, x", "x = min(x + 1, 3)", "job.launch(mix, it, x + 5 * y)"),
    *("scale = {n}", "job.launch(scaled, it)", "top = u.max()", "job.launch(mix, it, top)"),
    *("rows[0] = (u.max(), 1)", "job.launch(mix, it, previous(rows))", "rows[0] = None"),
    *("found['top'] = top", "job.launch(mix, it, found['top'] if 'top' in found else 0)"),
    *("found.clear()", "x = top"),
)
AFTERWARDS = ("x", "y", "top", "previous(rows)", "found.get('top', -1)", "rows[0] is None")
REMEDY = r"job\.variable|job\.swap|make a variable before|cannot read a value.*do it afterwards"


class Case:
    """A block, in each of its three spellings."""

    def __init__(self, seed):
        self._random, self._graph = random.Random(seed), Graph(seed, repeats=True)
        self.has_only_temporaries, self._scopes = seed % 5 == 0, 0
        self._kinds = self._random.sample(OTHERS, 4)
        self._lines = self._scope([], 0)
        read = [*self._random.sample(AFTERWARDS, 2), self._graph.reading(), "total", "u.max()"]
        self._end = f"answer.extend([{', '.join(read)}])\n"
        self._is_in_function = self._random.random() < 0.5

    def source(self, form):
        lines = "".join(f"{it[form]}\n" for it in self._lines)
        text = SETUP + self._graph.source + lines + self._end
        return PRELUDE + (
            f"def main():{textwrap.indent(text, ' ')}main()" if self._is_in_function else text
        )

    def _scope(self, loops, depth):
        """Its lines, each by form. `loops` has the numbers of the loops around it."""
        n = self._scopes = self._scopes + 1
        if self._random.random() < 0.3:
            test = self._condition(loops)
            return [line(f"if {test}:", f"with job.when({test}):"), *self._body(loops, depth)]
        rounds = self._random.randint(1, 4)
        head = f"with job.repeat(9) as loop{n}:", f"for loop{n} in job.repeat(9):"
        return [
            line(f"count{n} = 0", f"count{n} = job.variable(0)"),
            line("while True:", *head),
            line(f" count{n} += 1"),
            *self._body([*loops, n], depth),
            line(f" if count{n} >= {rounds}: break", f" loop{n}.until(count{n} >= {rounds})"),
        ]

    def _body(self, loops, depth):
        lines, is_loop = [], loops[-1:] == [self._scopes]
        for _ in range(self._random.randint(1, 4)):
            if (draw := self._random.random()) < 0.15 and depth < 2:
                lines += self._scope(loops, depth + 1)
            elif draw < 0.3 and is_loop:
                test = self._condition(loops)
                lines.append(line(f"if {test}: break", f"loop{loops[-1]}.break_if({test})"))
            else:
                lines.append(line(self._statement()))
        return [{form: f" {text}" for form, text in it.items()} for it in lines]

    def _condition(self, loops):
        counts = [f"count{n} == {self._random.randint(1, 3)}" for n in loops]
        return self._random.choice(counts or ["True", "False"])

    def _statement(self):
        chance, graph = self._random, self._graph
        draw = 0 if self.has_only_temporaries else chance.random()
        if draw > 0.8:
            return graph.change()
        return chance.choice(TEMPORARIES if draw < 0.3 else self._kinds).format(
            n=chance.randint(1, 2),
            reading=graph.reading(),
            alias=graph.alias(),
        )


def line(plain, with_form=None, for_form=None):
    return {"plain": plain, "with": with_form or plain, "for": for_form or with_form or plain}


@pytest.mark.parametrize("first", SEEDS[::BATCH])
def test_a_generated_block_matches_plain_python_or_is_refused(first, tmp_path):
    def run(form):
        (path := tmp_path / f"{form}{seed}.py").write_text(source := case.source(form))
        space = {"__name__": path.stem, "__file__": str(path), "name": path.stem, "answer": []}
        exec(compile(source, str(path), "exec"), space | {"job": job})
        return [*map(float, space["answer"])]

    outcomes = Counter()
    with stencil.Job(reference=True) as job:
        for seed in range(first, min(first + BATCH, SEEDS.stop)):
            case = Case(seed)
            wanted = run("plain")
            for form in ("with", "for"):
                try:
                    assert run(form) == wanted, f"{tmp_path}/{form}{seed}.py is wrong"
                    outcomes[f"{form} right"] += 1
                except stencil.BadInput as refusal:
                    assert not case.has_only_temporaries, f"{tmp_path}/{form}{seed}.py is sound"
                    assert re.search(REMEDY, str(refusal))
                    outcomes[f"{form} refused"] += 1
    print(dict(outcomes))
