"""The loop puts one of two equal arrays in its State, or a view of it, and a rerun takes the other.

Their order in a list differs between the two drivers, as it may if it comes from a set.
"""

from _kit import loop, main, run_again

BEFORE = """
with open(__file__ + ".runs", "a") as runs:
    runs.write(".")
    names = ["heat", "salt"][:: %s]
tables = [np.zeros((2, 4)) for _ in names]
"""
BODY = """
if not step:
    state.row = tables[names.index("salt")]%s
if step == 65:
    tables[names.index("heat")][:] += 1
job.launch(add, write(u), state.row.sum())
"""
BY_TURNS = "(-1) ** runs.tell()"
FORMS = {"control": ("1", "[0]"), "view": (BY_TURNS, "[0]"), "whole": (BY_TURNS, "")}
SCRIPTS = {name: loop(BEFORE % it[0], "row=None", BODY % it[1]) for name, it in FORMS.items()}


def find(case):
    case.up("--controllers", "1")
    return run_again(case, SCRIPTS)


main(find)
