"""What a `State` shares with its script comes back shared, or is refused with a remedy."""

import sys
import warnings
from collections.abc import Iterator
from pathlib import Path

import pytest
from state_scripts import Runner
from support import Cluster
from test_f2py import built  # noqa: F401

import stencil
from stencil.state import _Pacer

STOP, STEPS = 6, 8
HEAD = """import array, collections, copy, ctypes, datetime, functools, sqlite3
from functools import partial
import numpy as np, pandas, stencil, xarray
class Slotted:
    __slots__ = ("count",)
    def get(self): return self.count
class Plain: pass
class Scaled(np.ndarray): scale = 1
class Bag(dict):
    def __init__(self): self.__dict__ = self
class Doubling(dict):
    def __setitem__(self, key, it): super().__setitem__(key, 2 * it)
class Blowup(Exception):
    def __init__(self, row, column): super().__init__(row + column)
Scheme = collections.namedtuple("Scheme", "order")
def lock(it):
    it.setflags(write=False)
    return it
"""
MASKED = "np.ma.array(np.ones((2, 2)), mask=np.eye(2), fill_value=1e20)"
LABELLED = """xarray.Dataset(
    {"sst": (("day", "x"), np.ones((2, 2)), {"range": np.zeros(2)})},
    {"depth": 5.0, "lat": ("x", [1.0, 2.0]), "name": ("x", np.array(["1", "2"], object)),
     "noon": ("day", np.array([0, 1], "M8[s]")), "x": ("x", [0, 1], {"range": np.zeros(2)})})"""
WINDS = "{it: np.full(2, len(it)) for it in ['n', 'sw']}"
FRAME = "pandas.DataFrame({'a': [7.0]})"
CLOSED = "(lambda it: lambda: it)(%s)"
# The script's data, what the loop puts in the state, a later write, and what must then be 7.
SHARED = {
    "fill": (MASKED, "state.held + data[1] * step", "data.fill_value = 7", "held.fill_value"),
    "fills": (
        f"dict(a=(it := {MASKED}), b=it * 2, c={MASKED})",
        "state.held + data['b']",
        "data['a'].fill_value = 7",
        "held.fill_value",
    ),
    "mask": (MASKED, "-data", "data[0, 1] = np.ma.masked", "held.count() + 6"),
    "scalar": (LABELLED, "state.held + data.sst[1]", "data.depth.data[...] = 7", "held.depth"),
    "coordinate": (LABELLED, "state.held + data", "data.lat.data[1] = 7", "held.lat[1]"),
    "name": (LABELLED, "data.sst[0, 1:] * 2", "data.name.data[1] = '7'", "held['name'][0]"),
    "part": (LABELLED, "data.sst[0, 1:] * 2", "data.lat.data[1] = 7", "held.lat[0]"),
    "locked": (
        "np.ones((2, 2)); data.setflags(write=False); state.held = data[:1]",
        "state.held",
        "data.setflags(write=True); data[0] = 7",
        "held[0, 0]",
    ),
    "depth": (
        "np.ones((2, 2)); state.held = {0.5: data[0]}",
        "state.held",
        "data[0] = 7",
        "held[0.5][0]",
    ),
    "beside a set": (
        "np.ones((2, 2)); state.seen = {(it,) for it in range(1001)}",
        "[[data[0]]]",
        "data[0] = 7",
        "held[0][0][0]",
    ),
    "library": ("[array.array('d', [1]), 0][0]", "data", "data[0] = 7", "held[0]"),
    "library twins": (
        "dict(a=array.array('d', [1]), b=array.array('d', [1]))",
        "data['b']",
        "data['b'][0] = 7",
        "held[0]",
    ),
    "argument": (CLOSED % "[1] * 23", "partial(max, data())", "data()[0] = 7", "held()"),
    "scheme": (
        "[partial(abs, 6), partial(abs, 7)]",
        "data[1]",
        "pass",
        "held()",
    ),
    "attribute": (
        "xarray.DataArray([1.0], attrs={'levels': [1, 2]})",
        "data.copy(False, [2.0])",
        "data.levels[0] = 7",
        "held.levels[0]",
    ),
    "locked in a closure": (
        CLOSED % "np.ones((2, 2))" + "; data().setflags(write=False)",
        "data()[1]",
        "data().setflags(write=True); data()[1] = 7",
        "held[0]",
    ),
    "locked in a list": (
        f"[it.setflags(write=False) or it for it in {WINDS}.values()]",
        "max(data, key=sum)",
        "max(data, key=sum).setflags(write=True); max(data, key=sum)[0] = 7",
        "held[0]",
    ),
    "locked beside a twin": (
        "[np.ones(2), np.ones(2)]; data[1].setflags(write=False)",
        "data[1]",
        "data[1].setflags(write=True); data[1][0] = 7",
        "held[0]",
    ),
    "missing": ("[np.ma.masked, 7]", "data[0]", "pass", "held is data[0] and data[1]"),
    "equal attributes": (
        f"[xarray.DataArray(it, attrs=dict(levels=[1])) for it in {WINDS}.values()]",
        "max(data, key=sum).copy(False, [2, 2])",
        "max(data, key=sum).levels[0] = 7",
        "held.levels[0]",
    ),
    "item": (f"[*{WINDS}.values()]", "max(data, key=sum)", "max(data, key=sum)[0] = 7", "held[0]"),
    "view": (
        f"[*{WINDS}.values()]",
        "max(data, key=sum)[1:]",
        "max(data, key=sum)[1] = 7",
        "held[0]",
    ),
    "function": ("np.ones((2, 2))\ndef get(): return data", "get()[0]", "get()[0] = 7", "held[0]"),
    "closure": (CLOSED % "np.ones((2, 2))", "data()[0]", "data()[0] = 7", "held[0]"),
    "class": ("type('T', (), {'a': np.ones(2)})", "data.a[1:]", "data.a[1] = 7", "held[0]"),
    "filled cache": (
        "functools.cache(lambda: np.ones(2)); data()",
        "data()[1:]",
        "data()[1] = 7",
        "held[0]",
    ),
    "selection": ("xarray.DataArray(np.ones((2, 2)))", "data[1]", "data[1] = 7", "held[0]"),
    "masked row": (MASKED, "data[0]", "data.data[0, 1] = 7", "held[1]"),
    "masked view": ("np.ones((2, 2))", "np.ma.array(data[0])", "data[0] = 7", "held[0]"),
    "no mask": ("0", "np.ma.ones(2)", "pass", "held.mask is np.ma.nomask and 7"),
    "equal items": ("[np.ones(2), np.ones(2)]", "data[1]", "data[1][0] = 7", "held[0]"),
    "listed dict": ("[{'dt': 1}, {'dt': 1}]", "data[1]", "data[1]['dt'] = 7", "held['dt']"),
    "by date": ("{datetime.date.min: [1]}", "data[min(data)]", "data[min(data)][0] = 7", "held[0]"),
    "slots": (CLOSED % "Slotted()", "{data()}", "data().count = 7", "held.pop().count"),
    "first set": (
        CLOSED % "[Slotted(), Slotted()]" + "; state.held = {*data()}",
        "state.held",
        "data()[0].count = data()[1].count = 7",
        "held.pop().count",
    ),
    "broadcast": (
        "state.table = np.ones((2, 2))",
        "np.broadcast_to(state.table[0], (3, 2))",
        "state.table[0] = 7",
        "held[2, 0]",
    ),
    "own views": (
        "0",
        "(lambda it: [it[1:], it])(np.ones(4))",
        "state.held[1][1] = 7",
        "held[0][0]",
    ),
    "declared column": (
        "0; state.column = np.ones((3, 3))[:, 1]",
        "state.column[1:]",
        "state.column[1] = 7",
        "held[0]",
    ),
    "record": ("np.zeros(2, 'f8,f8')", "data[1]", "data['f1'][1] = 7", "held['f1']"),
    "own record": ("state.rows = np.zeros(2, 'f8,f8')", "data[1]", "data['f1'] = 7", "held['f1']"),
    "named record": ("np.zeros(2, 'O,f8')", "data[1]", "data['f1'][1] = 7", "held['f1']"),
    "converted": ("state.sizes = Doubling()", "data['a'] = 3.5", "pass", "sizes['a']"),
    "record's field": ("np.zeros(2, '2f8,f8')", "data[1]['f0']", "data['f0'][1] = 7", "held[0]"),
    "column": (FRAME, "data['a']", "data.loc[0, 'a'] = 1", "held[0]"),
    "renamed frame": (
        FRAME,
        "data.add_prefix('b')",
        "state.held.iloc[0] = 1",
        "first and data.a[0]",
    ),
    "scope": ("state.model = Plain(); data.dt = 1", "vars(data)", "data.dt = 7", "held['dt']"),
    "new scope": ("0", "(it := Plain()), vars(it)", "state.held[0].dt = 7", "held[1]['dt']"),
    "own scope": ("0", "Bag()", "state.held.dt = 7", "held['dt']"),
    "bit generator": (
        "state.rng = np.random.default_rng(1)",
        "np.random.Generator(data.bit_generator)",
        "pass",
        "held.random() != data.random() and 7",
    ),
    "factory": (
        "state.ids = collections.defaultdict(iter(range(4, 9)).__next__)",
        "data[step]",
        "pass",
        "ids['new']",
    ),
    "array's attribute": (
        "0",
        "np.ones(2).view(Scaled); state.held.scale = 7",
        "pass",
        "held.scale",
    ),
    "exception": ("0", "Blowup(3, 4)", "pass", "held.args[0]"),
    "equal tuples": ("Scheme(1), Scheme(1)", "data[1]", "pass", "held is data[1] and 7"),
    "text": ("'spin up'", "[data, data]", "pass", "held[1] is data and 7"),
    "nan": ("0", "np.nan", "pass", "held in [np.nan] and 7"),
    "method": ("Slotted().get", "data", "pass", "held is data and 7"),
    "base of a declared view": (
        "np.ones(4); state.half = data[::2]",
        "data",
        "data[1] = 7",
        "held is data and data[1]",
    ),
    "cursor": (
        "sqlite3.connect(':memory:').cursor()",
        "data.execute('SELECT 7').fetchall()",
        "pass",
        "held[0][0]",
    ),
}
# What cannot be tied, in the same form.
PATHLESS = {
    "cache": ("functools.cache(lambda: np.ones((2, 2)))", "data()[0]", "data()[0] = 7", "held[0]"),
    "set": ("{Slotted()}", "[1, *data]", "[*data][0].count = 7", "held[0]"),
    "scratch": ("stencil.scratch(np.ones((2, 2)))", "data[0]", "data[0] = 7", "held[0]"),
    "buffer": ("bytearray(np.ones(2))", "np.frombuffer(data)", "data[7] = 0", "held[0]"),
    "subclass": ("np.ones(2)", "data.view(np.recarray)", "data[0] = 7", "held[0]"),
}
# In these, an edit or chance replaces (1, 2) with (2, 1).
EDITED = {
    "view": ("np.full((3, 3), (1, 2)[0])", "data[0]", "data[0] += 7", "held[0]"),
    "items": ("[np.full(3, it) for it in (1, 2)]", "data[0]", "data[1][0] = 7", "held[0]"),
    "locked": ("[lock(np.full(3, it)) for it in (1, 2)]", "data[0]", "pass", "held[0]"),
    "callable": ("[partial(abs, it) for it in (1, 2)]", "data[0]", "pass", "held()"),
    "library": ("array.array('d', (1, 2))", "data", "data[0] = 7", "held[0]"),
    "attribute": (
        "[xarray.DataArray([it], attrs={'at': [1]}) for it in (1, 2)]",
        "data[0].copy(False, [2])",
        "data[1].at[0] = 7",
        "held.at[0]",
    ),
    "numbered": (
        "{name: [(1, 2).index(int(name))] for name in '12'}",
        "data['1']",
        "data['2'][0] = 7",
        "held[0]",
    ),
}
REORDERED = {
    "rows": (
        "np.zeros((2, 3)), (1, 2)",
        "data[0][data[1].index(1)]",
        "data[0][data[1].index(2)] = 7",
        "held[0]",
    ),
    "labelled rows": (
        "xarray.DataArray(np.zeros((2, 3)), {'name': [*(1, 2)]}, ('name', 'x'))",
        "data.sel(name=1)",
        "data.loc[2] = 7",
        "held[0]",
    ),
    "declared list": (
        "{8 * it for it in (1, 2)}; state.sums = [[0], [0]]",
        "0; state.sums[[*data].index(8)][0] += 1",
        "pass",
        "sums[[*data].index(8)][0]",
    ),
    "list that the loop makes": (
        "{8 * it for it in (1, 2)}",
        "state.held or [0, 0]; state.held[[*data].index(8)] += 1",
        "pass",
        "held[[*data].index(8)]",
    ),
    "its other names": (
        "0; state.sums = [[0], [0]]; heat, salt = (state.sums[it - 1] for it in (1, 2))",
        "salt[0]; heat[0] += 1",
        "state.held = heat[0]",
        "held",
    ),
    "names of the set-up": (
        "[[1], [1]]; names = [*map(str, (1, 2))]; heat, salt = map(names.index, '12')",
        "data[heat]",
        "data[salt][0] = 7",
        "held[0]",
    ),
    "shifting name": (
        "{'1': np.ones(3), '2': np.ones(3)}; first = data[str((1, 2)[0])]",
        "data['1'][1:]",
        "data['2'][1] = 7 + len(first)",
        "held[0]",
    ),
    "made on demand": (
        "functools.cache(lambda name: np.ones(3)); first = data((1, 2)[0])",
        "data(1)[1:]",
        "data(2)[1] = 7 + len(first)",
        "held[0]",
    ),
}


@pytest.fixture
def runner(cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[Runner]:
    """Every step has a restart point, and it is an error if one is withheld."""
    monkeypatch.setattr(_Pacer, "is_due", lambda *_: True)
    with warnings.catch_warnings(action="error", category=UserWarning):
        yield (runner := Runner(cluster, tmp_path))
    runner.cancel()


def script(data: str, held: str, write: str, answer: str) -> str:
    """Its answer also tells which driver ran the first step."""
    return f"""{HEAD}
state = State(held=0, first=None)
data = {data}
for step in job.steps(steps, state):
    state.first = state.first or steps
    if step < 3:
        state.held = {held}
    if step == {STEPS - 1}:
        {write}
answer = steps == {STEPS} and float(state.{answer}), state.first
"""


@pytest.mark.parametrize("form", SHARED)
def test_steps_are_skipped_and_what_is_shared_stays_so(runner: Runner, form: str) -> None:
    runner.drive(text := script(*SHARED[form]), STOP, stops=True)
    assert runner.drive(text, STEPS) == (7, STOP)


@pytest.mark.parametrize("form", PATHLESS)
def test_what_had_no_path_must_be_copied(runner: Runner, form: str) -> None:
    data, held, *rest = PATHLESS[form]
    with pytest.raises(stencil.Refused, match=r"copy\.deepcopy"):
        runner.drive(script(data, held, *rest).replace("=None", "=-1"), STEPS)
    runner.drive(text := script(data, f"copy.deepcopy({held})", *rest), STOP, stops=True)
    assert runner.drive(text, STEPS) == (1, -1)


@pytest.mark.parametrize("remedy", ["undone", "declared"])
@pytest.mark.parametrize("form", EDITED)
def test_an_edit_of_what_is_shared_is_refused(runner: Runner, form: str, remedy: str) -> None:
    runner.drive(text := script(*EDITED[form]), STOP, stops=True)
    edited = text.replace("(1, 2)", "(2, 1)")
    with pytest.raises(stencil.Refused, match="Make it as it was, or add it to the"):
        runner.drive(edited, STEPS)
    if remedy == "declared":
        text = edited.replace("for step", "state.data = data\nfor step")
    assert runner.drive(text, STEPS) == (runner.plain(text, STEPS)[0], STOP)


@pytest.mark.parametrize("form", REORDERED)
def test_so_is_another_order(runner: Runner, form: str) -> None:
    runner.drive(text := script(*REORDERED[form]), STOP, stops=True)
    with pytest.raises(stencil.Refused, match="order"):
        runner.drive(text.replace("(1, 2)", "(2, 1)"), STEPS)
    assert runner.drive(text, STEPS) == (runner.plain(text, STEPS)[0], STOP)


def test_an_edit_may_add_and_drop_names_for_what_is_shared(runner: Runner) -> None:
    text = script("old = np.ones((2, 2))", "data[0]", "old[0] = 7", "held[0]")
    runner.drive(text, STOP, stops=True)
    assert runner.drive(text.replace("old", "new"), STEPS) == (7, STOP)


def test_a_constant_may_be_renamed_or_edited(runner: Runner) -> None:
    text = script(
        "Scheme(7), Scheme(1)", "[*data]", "pass", "held[0] is data[0] and state.held[1][0]"
    )
    runner.drive(text, STOP, stops=True)
    assert runner.drive(text.replace("data", "new").replace("(1)", "(2)"), STEPS) == (1, STOP)


def test_equal_members_of_a_set_are_not_exchanged(runner: Runner) -> None:
    data = "Slotted(), Slotted(); state.held, state.one = {*data}, data[0]"
    text = script(data, "state.held", "assert data", "first and len(state.held)")
    runner.drive(text, STOP, stops=True)
    with pytest.raises(stencil.Refused, match=r"`data\[0\]` was `state.one`"):
        runner.drive(text.replace("data[0]", "data[1]"), STEPS)
    assert runner.drive(text, STEPS) == (2, STOP)


def test_but_no_name_for_what_was_saved_as_a_copy(runner: Runner) -> None:
    text = script("0; state.sums = {'heat': [4]}", "0; state.sums['heat'][0] += 1", "%s", "held")
    runner.drive(text % "pass", STOP, stops=True)
    named = text.replace("for step", "heat = state.sums['heat']\nfor step")
    with pytest.raises(stencil.Refused, match="Reach it through the state"):
        runner.drive(named % "state.held = heat[0]", STEPS)
    assert runner.drive(text % "state.held = state.sums['heat'][0]", STEPS) == (7, STOP)


def test_nor_may_it_part_a_name_from_the_state(runner: Runner) -> None:
    text = script("[4]; state.sums = [data]", "0; data[0] += 1", "state.held = data[0]", "held")
    runner.drive(text, STOP, stops=True)
    with pytest.raises(stencil.Refused, match="Put it in the state again"):
        runner.drive(text.replace("[data]", "[data.copy()]"), STEPS)
    assert runner.drive(text, STEPS) == (7, STOP)


@pytest.fixture
def installed(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[None]:
    (tmp_path / "site-packages").mkdir()
    source = "_clock = 4\ndef tick():\n global _clock; _clock += 1\nclass Registry: held = [1]\n"
    (tmp_path / "site-packages/keeper.py").write_text(source)
    monkeypatch.syspath_prepend(tmp_path / "site-packages")
    yield
    sys.modules.pop("keeper", None)


KEEPER = "0; import sys; sys.modules.pop('keeper', None); import keeper"
UNSEEN = {
    "class of a package": (
        KEEPER,
        "keeper.Registry.held",
        "keeper.Registry.held[0] = 7",
        "held[0]",
    ),
    "from the start": (
        KEEPER + "; state.held = {0.5: keeper.Registry.held}",
        "state.held",
        "keeper.Registry.held[0] = 7",
        "held[0.5][0]",
    ),
    "given to a package": (
        KEEPER,
        "keeper.Registry.held = np.ones(2)",
        "keeper.Registry.held[0] = 7",
        "held[0]",
    ),
    "counter of a package": (KEEPER, "keeper.tick()", "state.held = keeper._clock", "held"),
    "compiled code": (
        "ctypes.py_object(np.ones(2))",
        "data.value[1:]",
        "data.value[1] = 7",
        "held[0]",
    ),
    "database": (
        "sqlite3.connect(':memory:').execute('CREATE TABLE t (x)')",
        "0; data.execute('INSERT INTO t VALUES (1)')",
        "state.held = data.execute('SELECT 4 + sum(x) FROM t').fetchall()",
        "held[0][0]",
    ),
}


@pytest.mark.parametrize("form", UNSEEN)
def test_no_steps_are_skipped_that_others_have_a_part_in(
    runner: Runner, installed: None, form: str
) -> None:
    with pytest.warns(UserWarning, match="must repeat these steps"):
        runner.drive(text := script(*UNSEEN[form]), STOP, stops=True)
        assert runner.drive(text, STEPS) == (7, STEPS)


def test_nor_those_that_change_a_fortran_module(
    runner: Runner, request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.syspath_prepend(request.getfixturevalue("built"))
    data = "0; from compiled import physics; physics.rate = 4"
    text = script(data, "0; physics.rate += 1", "state.held = float(physics.rate)", "held")
    runner.kill(text, STOP)
    runner.kill(f"{text}assert answer == (7, steps)", STEPS)


@pytest.mark.parametrize(
    "make",
    [
        "np.full(3, 7.0)",
        "np.full((3, 30_000), 7.0)[1]",
        "np.full(400_000, 7.0)[:150_000]",
        "row()",
        "[7.0, {'a': [np.ones(2)]}]",
        "np.ma.array([7.0, 1.0], mask=[0, 1])",
        "xarray.DataArray([7.0], {'x': [1]}, 'x', attrs={'a': [1]})",
        "pandas.Series([7.0]) + 0",
    ],
)
def test_kernels_and_temporaries_may_hold_a_part_of_the_state(runner: Runner, make: str) -> None:
    kernel = """job._fields['u']
def close_over(table):
    def fill(u): u[...] = float(state.held[0]) + table[0, 0]
    return lambda: table[1], fill
row, fill = close_over(lock(np.arange(700.0).reshape(100, 7).copy()))"""
    held = f"new = {make}; both = [new]\n    job.launch(fill, stencil.write(data))"
    runner.drive(text := script(kernel, held, "pass", "first and data.fetch()[0]"), STOP, True)
    assert runner.drive(text, STEPS) == (7, STOP)
