"""After an edit, a State is tied to another of the script's objects, or to none.

In `numbered` and `rows`, the edit stands for a set that has another order in the next driver.
"""

from _kit import NoCase, loop, main

BEFORE = """
import array, functools, xarray
def lock(it):
    it.setflags(write=False)
    return it
data = %s
"""
BODY = """
if not step:
    state.held = %s
if step == 65:
    %s = 7
job.launch(add, write(u), float(state.held%s == 7))
"""
LOCKED = "[lock(np.full(3, it)) for it in %s]"
UNLOCK = "data[{0}].setflags(write=True); data[{0}][0]"
LABELLED = "[xarray.DataArray([it], attrs=dict(at=[1])) for it in %s]"
CALLABLE = "[functools.partial(dict, dt=it) for it in %s]"
# The data, what replaces its (1, 2), what the state holds, what is written, and what is read.
FORMS = {
    "control": (LOCKED, (1, 2), "data[0]", UNLOCK.format(0), "[0]"),
    "locked": (LOCKED, (2, 1), "data[0]", UNLOCK.format(1), "[0]"),
    "callable": (CALLABLE, (2, 1), "data[0]", "data[1].keywords['dt']", "()['dt']"),
    "attribute": (LABELLED, (2, 1), "data[0].copy(False, [2])", "data[1].at[0]", ".at[0]"),
    "writable": ("[np.full(3, it) for it in %s]", (0, 1), "data[0]", "data[1][0]", "[0]"),
    "numbered": (
        "{name: [functools.partial(dict, at=at)] for at, name in enumerate(%s)}",
        (2, 1),
        "data[1][0]",
        "data[2][0].keywords['at']",
        "()['at']",
    ),
    "rows": (
        "lock(np.zeros((2, 3))), %s",
        (2, 1),
        "data[0][data[1].index(1)]",
        "data[0].setflags(write=True); data[0][data[1].index(2)]",
        "[0]",
    ),
    "changed": ("array.array('d', %s)", (1, 3), "data", "data[0]", "[0]"),
    "another_changed": (LOCKED, (1, 3), "data[0]", UNLOCK.format(0), "[0]"),
}


def find(case):
    case.up("--controllers", "1")
    broken = []
    for name, (data, edited, *body) in FORMS.items():
        texts = [loop(BEFORE % data % (it,), "held=0", BODY % (*body,)) for it in ((1, 2), edited)]
        case.killed_at(10, case.write(f"case_{name}.py", texts[0]), name)
        script = case.write(f"case_{name}.py", texts[1])
        result, wanted = case.run(script, "--name", name), case.plain(script)
        case.stencil("cancel", name)
        print(f"{name}: plain Python gives {wanted}; run again, {result}", flush=True)
        if result.code or (name == "control" and result.answer != wanted):
            raise NoCase(f"`{name}` failed: {result}")
        broken += [f"`{name}` gave {result.answer}"] * (result.answer != wanted)
    return broken


main(find)
