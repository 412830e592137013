"""The loop puts a view of an undeclared array in its State, and writes through it after a rerun."""

from _kit import loop, main, run_again

BODY = """
if not step:
    state.row = %s
if step == 65:
    state.row += 1
job.launch(add, write(u), table[0, 1])
"""
SCRIPTS = {
    name: loop("table = np.ones((100, 4))", "row=None", BODY % row)
    for name, row in (("control", "table[0].copy()"), ("view", "table[0]"))
}


def find(case):
    case.up("--controllers", "1")
    return run_again(case, SCRIPTS)


main(find)
