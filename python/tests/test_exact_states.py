"""What pickle would change in a `State` comes back as it was, or is refused with a remedy."""

import os
import subprocess
import sys
from pathlib import Path

import pytest
from state_scripts import Runner
from support import Cluster
from test_sharing import STEPS, STOP, runner, script  # noqa: F401

import stencil

NODES = """class Node:
    number = 0
    def __hash__(self): return self.number
    def __eq__(self, other): return self.number == other.number
class Bare:
    __hash__, __eq__ = Node.__hash__, Node.__eq__
class Listed:
    def __init__(self): self.numbers = [1]
    def __hash__(self): return self.numbers[0]
class By:
    def __init__(self, data): self.data = data
    def __hash__(self): return int(np.sum(self.data))
class Near(set): pass
class Sized:
    def __new__(cls, size): return super().__new__(cls)
def linked(kind, node=Node):
    nodes = node(), node()
    nodes[0].number, nodes[1].number = 1, 2
    for node in nodes:
        node.near = kind(nodes)
    return nodes[0]
"""
# The script's data, what the loop puts in the state, a later write, and what must then be 7.
FORMS = {
    "nan": ("0", "[float('nan')] * 2", "pass", "held[0] in state.held[1:] and 7"),
    "nan as a key": (
        "state.by = {}",
        "float('nan'); data[state.held] = 7",
        "pass",
        "by.get(state.held, 0)",
    ),
    "float": ("0", "[step / 3] * 2", "pass", "held[0] is state.held[1] and 7"),
    "integer": ("0", "[step + 999] * 2", "pass", "held[0] is state.held[1] and 7"),
    "two nans": ("0", "[float('nan'), float('nan')] * 7", "pass", "held.count(state.held[0])"),
    "declared array": (
        "state.table = np.ones(2)",
        "data.setflags(write=False)",
        "pass",
        "table.flags.writeable or 7",
    ),
    "open view of a locked array": (
        "state.table = np.ones(2)",
        "state.held if step else data[1:]; lock(data)",
        "state.held[0] = 7",
        "table.flags.writeable or data[1]",
    ),
    "unlocked array": (
        "0; state.table = lock(np.ones(2))",
        "state.table.setflags(write=True)",
        "state.table[0] = 7",
        "table[0]",
    ),
    **{
        array: ("0", f"lock({array})", "pass", "held.flags.writeable or 7")
        for array in (
            *("np.ones(2)", "np.ones(0)", "np.ones(2, object)", "np.ones(2, 'O,f')"),
            *("np.ones(2).view(Scaled)", "np.ma.ones(2)"),
        )
    },
    **{
        f"growing {kind}": (
            f"state.items = {kind}()",
            "state.held or iter(data); data.extend([step, step + 6]); next(state.held)",
            "pass",
            "held.__next__()",
        )
        for kind in ("list", "bytearray")
    },
    "reversed": (
        "state.items = [0]",
        "data.append(step + 5) or reversed(data)",
        "pass",
        "held.__next__()",
    ),
    "list with its iterator": (
        "0",
        "[0, 7]; state.held += [it := iter(state.held)]; next(it)",
        "pass",
        "held[2].__next__()",
    ),
    "deque": (
        "0",
        "[collections.deque([1])]; state.held += [iter(state.held[0])]",
        "state.held[0][0] = 7",
        "held[1].__next__()",
    ),
    "dictionary of its own": ("0", "iter({'a': 7}.values())", "pass", "held.__next__()"),
    **{
        f"cycle through {kind}": ("0", f"linked({kind})", "pass", "held in state.held.near and 7")
        for kind in ("set", "dict.fromkeys", "collections.Counter", "Near")
    },
    "declared key": (
        "state.node = Node()",
        "0; data.number = 5; state.held = {(data, 1): 7}",
        "pass",
        "held.get((data, 1), 0)",
    ),
    "key in its old slot": (
        "state.node = Node()",
        "0; data.number = 8; state.held = {data: 7}; state.equal = copy.copy(data)",
        "pass",
        "held.get(state.equal, 0)",
    ),
    "declared member": (
        "state.seen = set(); state.node = Node()",
        "0; state.node.number = 5; data.add(state.node)",
        "pass",
        "node in data and 7",
    ),
}
# The script's data, and an iterator that could not follow a change to that.
DETACHED = {
    "declared": ("state.rates = {'a': 7}", "iter(data.values())"),
    "the script's": ("{7: 0}", "map(abs, reversed(data))"),
    "made in the loop": ("0; state.all = []", "state.all.append({7: 0}) or iter(state.all[0])"),
    "attributes": ("state.model = Plain(); data.dt = 7", "iter(vars(data).values())"),
    "set": ("state.seen = {7}", "iter(data)"),
    "ordered": ("state.rates = collections.OrderedDict(a=7)", "iter(data.values())"),
    "deque": ("state.queue = collections.deque([7])", "iter(data)"),
}
FROZEN = "frozenset([By(data)])"
# The script's data, what pickle would save but not load, and its remedy.
UNLOADABLE = {
    **{
        f"cycle through {kind}": (
            "0",
            f"linked({kind}, Bare)",
            f"linked(lambda nodes: {kind}(it.number for it in nodes), Bare)",
        )
        for kind in ("set", "dict.fromkeys", "frozenset", "Near")
    },
    "frozen cycle": ("0", "linked(frozenset)", "linked(set)"),
    **{
        name: (data, f"0; {change}; state.held = {held}", f"0; {change}; state.held = {mended}")
        for name, data, change, held, mended in [
            ("frozen", "state.it = Node()", "data.number = 5", "frozenset([data])", "{data}"),
            ("late attribute", "state.it = Bare()", "data.number = 5", "{data}", "{data.number}"),
            (
                "frozen by a list",
                "state.it = Listed(); state.numbers = data.numbers",
                "data.numbers[0] = 5",
                "frozenset([data])",
                "{data}",
            ),
            *(
                (f"frozen by {name}", f"state.it = {it}", f"data{at} = 5", FROZEN, "{By(data)}")
                for name, it, at in [
                    ("an array", "np.ones(2)", "[0]"),
                    ("a list of lists", "[[1]]", "[0][0]"),
                    ("a list of arrays", "[np.ones(2)]", "[0][0]"),
                ]
            ),
        ]
    },
    "constructor": ("0", "Sized(3)", "3"),
}


@pytest.mark.parametrize("form", FORMS)
def test_a_rerun_skips_steps_and_has_the_same_state(runner: Runner, form: str) -> None:  # noqa: F811
    runner.drive(text := NODES + script(*FORMS[form]), STOP, stops=True)
    assert runner.plain(text, STEPS)[0] == 7
    assert runner.drive(text, STEPS) == (7, STOP)


@pytest.mark.parametrize("form", DETACHED)
def test_an_iterator_that_would_be_detached_must_be_copied(runner: Runner, form: str) -> None:  # noqa: F811
    (data, held), rest = DETACHED[form], ("repr(data)", "held.__next__()")
    with pytest.raises(stencil.Refused, match=r"an iterator over it.*copy\.deepcopy"):
        runner.drive(script(data, held, *rest).replace("=None", "=-1"), STEPS)
    runner.drive(text := script(data, f"copy.deepcopy({held})", *rest), STOP, stops=True)
    assert runner.drive(text, STEPS) == (7, -1)


@pytest.mark.parametrize("form", UNLOADABLE)
def test_a_point_that_could_not_be_loaded_is_refused_as_it_is_saved(
    runner: Runner,  # noqa: F811
    form: str,
) -> None:
    data, held, mended = UNLOADABLE[form]
    rest = "pass", "held.__sizeof__() and 7"
    with pytest.raises(stencil.BadInput, match="could be saved, but not loaded"):
        runner.drive(NODES + script(data, held, *rest).replace("=None", "=-1"), STEPS)
    runner.drive(text := NODES + script(data, mended, *rest), STOP, stops=True)
    assert runner.drive(text, STEPS) == (7, -1)


def test_trying_a_point_leaves_no_trace(runner: Runner, tmp_path: Path) -> None:  # noqa: F811
    noisy = f"""class Noisy:
    loads = 0
    def __getstate__(self): return 1
    def __setstate__(self, _):
        Noisy.loads += 1
        open({str(tmp_path / "loaded")!r}, "w")
"""
    text = noisy + script("0", "Noisy()", "pass", "held.loads + 7")
    assert runner.drive(text, STEPS) == (7, STEPS)
    assert not (tmp_path / "loaded").exists()


def test_nor_does_it_change_an_array_in_shared_memory(runner: Runner) -> None:  # noqa: F811
    # Were the trial to write there, the array would be left with its first contents.
    fails = """import mmap, os
class Quits:
    def __getstate__(self): return 1
    def __setstate__(self, _): os._exit(0)
"""
    data = "state.it = np.frombuffer(mmap.mmap(-1, 16))"
    text = fails + script(data, "Quits(); data[0] += 1", "pass", "it[0] + 4")
    assert runner.drive(text, STEPS) == (7, STEPS)


KEPT_HASH = """import os, sys, stencil
class Unit:
    def __init__(self, name): self.name, self._hash = name, hash(name)
    def __eq__(self, other): return self.name == other.name
    def __hash__(self): return self._hash
with stencil.Job("kept hash", cluster=sys.argv[1], workers=1) as job:
    job.graph(1)
    state = stencil.State(by={})
    for step in job.steps(4, state):
        state.by[Unit("metre")] = state.by.get(Unit("metre"), 0) + 1
        job.wait()
        if str(step) == sys.argv[2]:
            os._exit(9)
    print(*state.by.values())
"""


def test_a_state_that_keeps_a_hash_needs_one_hash_key(cluster: Cluster, tmp_path: Path) -> None:
    def drive(seed: int, last: int = -1) -> str:
        words = sys.executable, script, cluster.folder, str(last)
        variables = os.environ | {"PYTHONHASHSEED": str(seed)}
        done = subprocess.run(words, env=variables, capture_output=True, text=True)
        return done.stderr if done.returncode == 1 else done.stdout

    always = "import stencil.state\nstencil.state._Pacer.is_due = lambda *_: True\nwith "
    (script := tmp_path / "model.py").write_text(KEPT_HASH.replace("with ", always))
    assert "PYTHONHASHSEED=0" in drive(77)
    assert drive(0, last=2) == ""
    assert "PYTHONHASHSEED=0" in drive(78)
    assert drive(0) == "4\n"
