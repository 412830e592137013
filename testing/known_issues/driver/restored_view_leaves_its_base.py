"""The loop puts a view in its State, and a write after a rerun misses the view or its array."""

from _kit import loop, main, run_again

BEFORE = """
table = np.ones((100, 4))
def first_row():
    return table[0]
"""
BODY = """
if not step:
    state.row = %s
if step == 65:
    %s += 1
job.launch(add, write(u), %s)
"""
FORMS = {
    "control": ("row=None", "table[0]", "state.row", "table[0, 1]"),
    "function": ("row=None", "first_row()", "state.row", "first_row()[1]"),
    "locked": ("row=None, table=table", "np.broadcast_to(table[0], 4)", "table", "state.row[1]"),
}
SCRIPTS = {name: loop(BEFORE, it[0], BODY % it[1:]) for name, it in FORMS.items()}


def find(case):
    case.up("--controllers", "1")
    return run_again(case, SCRIPTS)


main(find)
