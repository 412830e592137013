"""Generated graphs of objects reach kernels as plain Python has them, or are refused with a remedy.

A graph lies in the script or in an installed package. The script changes it through random aliases
between launches, which it does not wait for. `GENERATED_FIRST` and `GENERATED_COUNT` give seeds.
"""

import json
import os
import random
import signal
import textwrap

import pytest
from object_graphs import PRELUDE, Graph
from support import Cluster, run

FIRST = int(os.environ.get("GENERATED_FIRST", 0))
SEEDS = range(FIRST, FIRST + int(os.environ.get("GENERATED_COUNT", 40)))
BATCHES = [SEEDS[at : at + 40] for at in range(0, len(SEEDS), 40)]

FRAME = """
import contextlib, json, os, signal, sys, stencil

job, option = None, sys.argv[1]

@contextlib.contextmanager
def case(seed):
    "Cases share a job, and so its hosts, until one fails that."
    global job, pairs
    if job is None:
        job = stencil.Job()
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
    print(json.dumps([seed, outcome]), flush=True)
    if option == f"alter {seed}":
        os.kill(os.getpid(), signal.SIGKILL)

def compare(kernel):
    pairs.append((job.launch(kernel, reduce="max"), kernel()))
"""
HALF_WAY = """
if option == "die":
    os.kill(os.getpid(), signal.SIGKILL)
"""


def write_case(seed, in_package, with_remedy):
    """The text of its package, and its part of each half of the script."""
    graph, chance = Graph(seed, own_pickling=True), random.Random(seed)
    owner, held, compare = f"ocean{seed}." * in_package, f"held{seed}", f"compare(kernel{seed})"
    holding, stages = f"{held} = [{graph.alias(owner)}]", []
    for _ in range(4):
        stages.append([graph.change(owner) for _ in range(chance.randint(0, 3))])
        stages[-1] += [f"{held}.append({graph.alias(owner)})"] * (chance.random() < 0.3)
    # An altered driver makes some changes one launch earlier than the job's record has them.
    early = f"if option == 'alter {seed}': {'; '.join(stages[2]) or 'pass'}"
    first = [holding, *stages[0], compare, *stages[1], early, compare]
    second = [*stages[2], compare, *stages[3], compare]
    if with_remedy:
        # Each process then makes the changes itself, to a graph of its own.
        changes = [it for stage in stages for it in stage if not it.startswith(held)]
        body = [f"    {it}" for it in (f"{owner}build()", *changes)]
        first = ["def configure():", *body, "job.setup(configure)"]
        first += [f"{held} = [{graph.alias(owner)}]", compare]
        second = [compare]
    head = f"import ocean{seed}\n" if in_package else graph.source
    head += f"kernel{seed} = lambda: {graph.reading(owner, held, is_exact=not in_package)}\n"
    halves = ["\n    ".join([f"with case({seed}):", *it]) + "\n" for it in (first, second)]
    building = textwrap.indent(f"global {', '.join(graph.roots)}\n{graph.source}", "    ")
    return f"{PRELUDE}\ndef build():\n{building}build()\n", head + halves[0], halves[1]


def write_script(folder, seeds, in_package, remedied=()):
    (installed := folder / "site-packages").mkdir(exist_ok=True)
    cases = [write_case(seed, in_package, seed in remedied) for seed in seeds]
    packages, first, second = zip(*cases, strict=True)
    for seed, package in zip(seeds, packages, strict=True):
        (installed / f"ocean{seed}.py").write_text(package)
    (folder / "model.py").write_text("".join([FRAME, PRELUDE, *first, HALF_WAY, *second]))


def outcomes(folder, where, option):
    """A seed and an outcome for each half of a case that a driver gets through."""
    code = 0 if option == "finish" else -signal.SIGKILL
    printed, _ = run("run", folder / "model.py", *where, "--", option, code=code)
    return [tuple(json.loads(line)) for line in printed.splitlines()]


@pytest.fixture(params=["script", "package"])
def in_package(request, tmp_path, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "site-packages"), prepend=os.pathsep)
    # The first driver then compiles the package, and the others find its bytecode.
    monkeypatch.delenv("PYTHONDONTWRITEBYTECODE", raising=False)
    return request.param == "package"


def refused_among(folder, seeds, in_package):
    """The seeds whose cases are told to use `job.setup`. All the others must be right."""
    write_script(folder, seeds, in_package)
    found = outcomes(folder, ["--reference"], "finish")
    refused = [it for it in found if in_package and "job.setup" in it[1]]
    assert [seed for seed, _ in found] == 2 * [*seeds]
    assert [it for it in found if it[1] != "right"] == refused
    return sorted(dict(refused))


@pytest.mark.parametrize("seeds", BATCHES, ids=str)
def test_a_graph_of_the_scripts_own_is_copied_exactly(tmp_path, seeds):
    assert refused_among(tmp_path, seeds, in_package=False) == []


@pytest.mark.parametrize("seeds", [it[::5] for it in BATCHES], ids=str)
def test_a_graph_is_right_across_a_killed_driver(tmp_path, record_property, seeds, in_package):
    record_property("refused", refused := refused_among(tmp_path, seeds, in_package))
    # Refusals are rare, so the last case in a package takes the remedy in any event.
    write_script(tmp_path, seeds, in_package, refused + [seeds[-1]] * in_package)
    right = [(seed, "right") for seed in seeds]
    with Cluster(tmp_path / "cluster", machines=1, cores=1) as cluster:
        where = ["--cluster", cluster.folder, "--name", "graphs"]
        assert outcomes(tmp_path, where, "die") == right
        for at, seed in enumerate(seeds[:2]):
            *before, (_, outcome) = outcomes(tmp_path, where, f"alter {seed}")
            assert before == right[:at]
            assert outcome == "right" or "Give it the earlier" in outcome, (seed, outcome)
            record_property("altered", outcome)
        assert outcomes(tmp_path, where, "finish") == 2 * right
