"""A State views an array. A variable names it, and an equal one in the next driver.

A cache makes that other one on demand.
"""

from _kit import loop, main, run_again

BEFORE = """
import functools
table = functools.cache(lambda name: np.ones((2, 2)))

with open(__file__ + ".runs", "a") as runs:
    runs.write(".")
    # A set may give either first.
    first = table(["heat", "salt"][%s])
"""
BODY = """
if not step:
    state.row = table("heat")[0]
job.launch(add, write(u), float(first.size))
if step == 69:
    table("salt")[0] = 7
"""
FORMS = {"control": "0", "on_demand": "runs.tell() % 2"}
SCRIPTS = {name: loop(BEFORE % it, "row=None", BODY, "state.row[0]") for name, it in FORMS.items()}


def find(case):
    case.up("--controllers", "1")
    return run_again(case, SCRIPTS)


main(find)
