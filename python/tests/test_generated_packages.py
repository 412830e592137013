"""Generated graphs in installed packages reach kernels as plain Python has them, or are refused.

The script and its set-up functions change them through random aliases, between launches for which
it does not wait. After a refusal, the remedy must work. The script must also be right if its driver
is killed at a random line, and is run again. `GENERATED_FIRST` and `GENERATED_COUNT` give seeds.
"""

import os
import random
import re
import signal

import pytest
from laboratory import Laboratory
from object_graphs import PRELUDE, Graph
from support import Cluster

FIRST = int(os.environ.get("GENERATED_FIRST", 0))
SEEDS = range(FIRST, FIRST + int(os.environ.get("GENERATED_COUNT", 20)))
BATCHES = [SEEDS[at : at + 4] for at in range(0, len(SEEDS), 4)]

SCRIPT = """
import os, signal, ocean, stencil
from ocean import measure

pairs = []
def compare(kernel): pairs.append((job.launch(kernel, reduce="max"), kernel()))
def die_once():
    if os.path.exists("die"):
        [float(it) for it, _ in pairs[:-1]]
        os.kill(os.getpid(), signal.SIGKILL)

try:
    with stencil.Job() as job:
        job.graph(1)
{}
        assert [float(it) for it, _ in pairs] == [it for _, it in pairs]
except stencil.Error as error:
    assert "job.setup" in str(error), error
    print(error)
"""


def in_setup(*statements):
    return [f"def configure(): {'; '.join(statements)}", "job.setup(configure)"]


def write_case(seed, with_remedy, is_moved):
    """Its part of the package, and its lines of the script. If it `is_moved`, set-up functions put
    in the package what the script would hold itself."""
    graph, chance, owner = Graph(seed, own_pickling=True), random.Random(seed), "ocean.tools."
    held, extra = f"{owner * is_moved}held{seed}", f"{owner}extra{seed}"
    holding = in_setup if is_moved else lambda it: [it]
    lines = holding(f"{held} = [{graph.alias(owner)}]")
    kernels = graph.reading(owner, extra), graph.reading(owner, extra, held)
    for _ in range(4):
        changes = [graph.change(owner) for _ in range(chance.randint(0, 3))]
        if chance.random() < 0.03:
            changes.append(f"{extra}.append([(it for it in ()), {graph.alias(owner)}])")
        if (chance.random() < 0.1 or with_remedy) and changes:
            changes = in_setup(*changes)
        lines += changes + holding(f"{held}.append({graph.alias(owner)})") * (chance.random() < 0.3)
        lines += [f"compare(lambda: {it})" for it in chance.sample(kernels, chance.randint(1, 2))]
    texts = f"{graph.source}extra{seed} = []\n", "".join(f"        {it}\n" for it in lines)
    privacy = chance.choice(["", "_"])
    return [re.sub(rf"\b(?=g{seed}_)", privacy, it) for it in texts]


def remedied(folder, seeds):
    """Gives the remedy to each case that is refused. Returns the laboratory, the lines of the
    script that then runs rightly, and the refused seeds."""
    refused, moved, ocean = set(), set(), "import tools\nfrom tools import measure"
    while True:
        cases = [write_case(seed, seed in refused, seed in moved) for seed in seeds]
        package, lines = map("".join, zip(*cases, strict=True))
        laboratory = Laboratory(folder, tools=PRELUDE + package, ocean=ocean)
        if not (printed := laboratory.run(SCRIPT.format(lines))[0]):
            return laboratory, lines.splitlines(keepends=True), refused
        # A refusal that names a class, and no variable, may be that of any case.
        named = {*map(int, re.findall(r"`tools\._?(?:g|extra)(\d+)", printed)[:1])} or {*seeds}
        if named <= refused and not moved and "move it there" in printed:
            # The package has dropped an object with its own pickling, which the script still holds.
            moved = named
            continue
        assert not named <= refused, f"the remedy was refused too: {printed}"
        refused |= named


@pytest.mark.parametrize("seeds", BATCHES, ids=str)
def test_a_graph_in_a_package_is_right_or_refused_with_a_remedy(
    tmp_path, seeds, monkeypatch, record_property
):
    laboratory, lines, refused = remedied(tmp_path, seeds)
    record_property("refused", len(refused))
    launches = [at for at, line in enumerate(lines) if "compare(" in line]
    lines.insert(random.Random(seeds[0]).choice(launches[1:]) + 1, "        die_once()\n")
    script = SCRIPT.format("".join(lines))
    monkeypatch.setenv("PYTHONPATH", laboratory.path)
    with Cluster(tmp_path / "cluster", machines=1, cores=1) as cluster:
        where = "--cluster", cluster.folder, "--name", "graphs"
        (tmp_path / "die").touch()
        assert laboratory.run(script, -signal.SIGKILL, where)[0] == ""
        (tmp_path / "die").unlink()
        assert laboratory.run(script, 0, where)[0] == ""
        assert [it["name"] for it in cluster.status()["jobs"]] == ["graphs"]
