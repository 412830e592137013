"""Generated graphs of objects reach kernels as plain Python has them, or are refused with a remedy.

A graph lies in the script or in an installed package. The script changes it through random aliases
between launches, which it does not wait for. `GENERATED_FIRST` and `GENERATED_COUNT` give seeds.
"""

import json
import os
import random
import textwrap

import pytest
from object_graphs import PRELUDE, Graph
from support import run

FIRST = int(os.environ.get("GENERATED_FIRST", 0))
SEEDS = range(FIRST, FIRST + int(os.environ.get("GENERATED_COUNT", 40)))
BATCHES = [SEEDS[at : at + 40] for at in range(0, len(SEEDS), 40)]

FRAME = """
import contextlib, json, stencil

job = None

@contextlib.contextmanager
def case(seed):
    "Cases share a job, and so its hosts, until one fails that."
    global job, pairs
    if job is None:
        job = stencil.Job(reference=True)
        job.graph(1)
    pairs = []
    try:
        yield
        outcome = "right" if all(float(got) == wanted for got, wanted in pairs) else "wrong"
    except stencil.Error as error:
        outcome = str(error)
        with contextlib.suppress(stencil.Error), job:
            raise
        job = None
    print(json.dumps([seed, outcome]))

def compare(kernel):
    pairs.append((job.launch(kernel, reduce="max"), kernel()))
"""


def write_case(seed, in_package, with_remedy):
    """The text of its package, and that of its part of the script."""
    graph, chance = Graph(seed, own_pickling=True), random.Random(seed)
    owner, held = f"ocean{seed}." * in_package, f"held{seed}"
    lines = [f"{held} = [{graph.alias(owner)}]"]
    for _ in range(4):
        lines += [graph.change(owner) for _ in range(chance.randint(0, 3))]
        lines += [f"{held}.append({graph.alias(owner)})"] * (chance.random() < 0.3)
        lines.append("compare(kernel)")
    if with_remedy:
        # Each process then makes the changes itself, to a graph of its own.
        changes = [it for it in lines if not it.startswith((held, "compare"))]
        body = [f"    {it}" for it in (f"{owner}build()", *changes)]
        lines = ["def configure():", *body, "job.setup(configure)"]
        lines += [f"{held} = [{graph.alias(owner)}]", "compare(kernel)"]
    kernel = f"kernel = lambda: {graph.reading(owner, held, is_exact=not in_package)}"
    head = f"import ocean{seed}\n" if in_package else graph.source
    script = f"{head}{kernel}\nwith case({seed}):\n" + "".join(f"    {it}\n" for it in lines)
    building = f"global {', '.join(graph.roots)}\n{graph.source}"
    return f"{PRELUDE}\ndef build():\n{textwrap.indent(building, '    ')}build()\n", script


def outcomes(folder, seeds, in_package, with_remedy=False):
    (installed := folder / "site-packages").mkdir(exist_ok=True)
    script = PRELUDE + FRAME
    for seed in seeds:
        package, part = write_case(seed, in_package, with_remedy)
        (installed / f"ocean{seed}.py").write_text(package)
        script += part
    (folder / "model.py").write_text(script)
    variables = os.environ | {"PYTHONPATH": f"{installed}:{os.environ.get('PYTHONPATH', folder)}"}
    printed, _ = run("run", folder / "model.py", "--reference", env=variables)
    return dict(map(json.loads, printed.splitlines()))


@pytest.mark.parametrize("seeds", BATCHES, ids=str)
def test_a_graph_of_the_scripts_own_is_copied_exactly(tmp_path, seeds):
    assert outcomes(tmp_path, seeds, in_package=False) == dict.fromkeys(seeds, "right")


@pytest.mark.parametrize("seeds", BATCHES, ids=str)
def test_one_in_a_package_is_right_or_refused_with_a_remedy(tmp_path, seeds, record_property):
    found = outcomes(tmp_path, seeds, in_package=True)
    refused = [seed for seed, outcome in found.items() if "job.setup" in outcome]
    record_property("refused", len(refused))
    found |= outcomes(tmp_path, refused, in_package=True, with_remedy=True) if refused else {}
    assert found == dict.fromkeys(seeds, "right")
