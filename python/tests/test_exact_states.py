"""What pickle would change in a `State` comes back as it was, or is refused with a remedy."""

import pytest
from state_scripts import Runner
from test_sharing import STEPS, STOP, runner, script  # noqa: F401

import stencil

NODES = """class Node:
    number = 0
    def __hash__(self): return self.number
    def __eq__(self, other): return self.number == other.number
def linked(kind):
    nodes = Node(), Node()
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
        for kind in ("set", "dict.fromkeys", "collections.Counter")
    },
    "declared key": (
        "state.node = Node()",
        "0; data.number = 5; state.held = {(data, 1): 7}",
        "pass",
        "held.get((data, 1), 0)",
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


def test_a_frozen_set_that_cannot_be_hashed_again_is_an_error(runner: Runner) -> None:  # noqa: F811
    text = NODES + script("0", "linked(frozenset)", "pass", "held in state.held.near")
    runner.drive(text, STOP, stops=True)
    with pytest.raises(stencil.BadInput, match="with a set in its place"):
        runner.drive(text, STEPS)
