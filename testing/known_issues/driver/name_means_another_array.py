"""A State views an array of a class. A variable names it, and an equal one in the next driver."""

from _kit import loop, main, run_again

BEFORE = """
class Tables:
    heat, salt = np.ones((2, 2)), np.ones((2, 2))

with open(__file__ + ".runs", "a") as runs:
    runs.write(".")
    # A set may give either first.
    first = [Tables.heat, Tables.salt][%s]
"""
BODY = """
if not step:
    state.row = Tables.heat[0]
job.launch(add, write(u), float(first.size))
if step == 69:
    Tables.salt[0] = 7
"""
FORMS = {"control": "0", "by_turns": "runs.tell() % 2"}
SCRIPTS = {name: loop(BEFORE % it, "row=None", BODY, "state.row[0]") for name, it in FORMS.items()}


def find(case):
    case.up("--controllers", "1")
    return run_again(case, SCRIPTS)


main(find)
