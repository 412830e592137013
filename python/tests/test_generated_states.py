"""Generated graphs in and around a `State`, across a driver that is killed and run again.

Each must give the answer of plain Python, or be refused with a remedy that then gives it.
`GENERATED_FIRST` and `GENERATED_COUNT` choose the seeds.
"""

import os
import random
import re
import warnings
from collections import Counter
from pathlib import Path

import pytest
from object_graphs import PRELUDE, Graph
from state_scripts import Runner
from support import Cluster

import stencil
from stencil.state import _Pacer

FIRST, COUNT = int(os.getenv("GENERATED_FIRST", "0")), int(os.getenv("GENERATED_COUNT", "50"))
BATCH, STOP, STEPS = 50, 6, 10
KEEPERS = """
import copy, pickle
from contextlib import suppress

def as_it_is(thing):
    return thing

def if_plain(thing):
    try:
        pickle.dumps(thing)
    except Exception:
        return None
    return thing

def copied(thing):
    return copy.deepcopy(if_plain(thing))
"""
LINK = re.compile(r"(.*(?:\.link|\['link'\]|\[2\])) = (.*)")
REMEDIES = {"keep plain data": "if_plain", "`copy.deepcopy`": "copied"}


def script(seed: int, mended: dict[int, str]) -> str:
    """All that a step stores passes through the function that `mended` has for it.

    Step -1 declares the state.
    """
    graph, chance = Graph(seed), random.Random(-seed)
    first = "as_it_is" if chance.random() < 0.1 else "if_plain"
    keep, early = mended.get(-1, first), chance.choice([0, 0.3, 0.8])
    before = [graph.change() for _ in range(chance.randint(0, 2))]
    declared = [it for it in graph.roots if chance.random() < early]
    declared += [graph.alias() for _ in range(chance.randint(0, 1))]
    forms = "{}", "[{}]", "Box(0, {})", "{{0.5: {}}}"
    values = [chance.choice(forms).format(f"{keep}({it})") for it in declared]
    lines = [PRELUDE, KEEPERS, graph.source, *before]
    lines += [
        f"state = State(held=[], ran=[], {', '.join(f'v{n}={it}' for n, it in enumerate(values))})",
        "for step in job.steps(steps, state):",
        "    state.ran.append(steps)",
    ]
    guard = ""
    for step in range(STEPS):
        keep, head = mended.get(step, first), f"    if step == {step}:{guard}"
        if chance.random() < 0.5:
            lines.append(f"{head} state.held.append({keep}({graph.alias()}))")
        if step >= STOP or chance.random() < early:
            change = graph.change()
            if step in mended and (link := LINK.fullmatch(change)):
                change = f"{link[1]} = {keep}({link[2]})"
                # Later statements may look for something that the copy lacks.
                guard = "\n        with suppress(AttributeError, LookupError, TypeError):"
            lines.append(f"{head} {change}")
    reading = graph.reading("", "state.held", *(f"state.v{n}" for n in range(len(values))))
    return "\n".join([*lines, f"answer = {reading}, state.ran[0]\n"])


def outcome(runner: Runner, seed: int) -> str:
    """After each refusal, the same job goes on with the remedy in the last step that lacks it."""
    mended, has_died = dict[int, str](), False
    while True:
        text = script(seed, mended)
        try:
            if not has_died:
                runner.kill(text, STOP)
            has_died = True
            answer, first_driver = runner.drive(text, STEPS)
            break
        except (stencil.Refused, stencil.BadInput) as error:
            remedy = next((it for words, it in REMEDIES.items() if words in str(error)), None)
            begun = range(-1, vars(error)["step"] + 1)
            steps = [it for it in begun if mended.get(it) not in (remedy, "copied")]
            assert remedy and steps, f"no remedy works for seed {seed}"
            mended[steps[-1]] = remedy
    if answer != runner.plain(text, STEPS)[0]:
        return f"seed {seed} is wrong"
    return "mended" if mended else "skipped" if first_driver == STOP else "repeated"


@pytest.mark.parametrize("first", range(FIRST, FIRST + COUNT, BATCH))
def test_a_generated_state_is_right_or_refused(
    cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, first: int
) -> None:
    monkeypatch.setattr(_Pacer, "is_due", lambda *_: True)
    seeds, runner = range(first, min(first + BATCH, FIRST + COUNT)), Runner(cluster, tmp_path)
    try:
        with warnings.catch_warnings(action="ignore"):
            outcomes = Counter(outcome(runner, seed) for seed in seeds)
    finally:
        runner.cancel()
    print(dict(outcomes))
    assert outcomes.keys() <= {"skipped", "repeated", "mended"}
    assert outcomes["skipped"] >= len(seeds) // 3
