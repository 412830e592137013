"""A State holds a list of arrays that go with a set of names. The next driver has another order."""

from _kit import loop, main, run_again

BEFORE = """
with open(__file__ + ".runs", "a") as runs:
    runs.write(".")
    names = ["heat", "salt"][:: %s]
# These two have one slot, so the set keeps the order in which they come.
names = {{"heat": 0, "salt": 8}[name] for name in names}
"""
BODY = """
state.budgets[list(names).index(0)] += 1
job.launch(add, write(u), 1.0)
"""
STATE = "budgets=[np.zeros(2) for name in names]"
ANSWER = "state.budgets[list(names).index(0)].sum()"
FORMS = {"control": "1", "by_turns": "(-1) ** runs.tell()"}
SCRIPTS = {name: loop(BEFORE % it, STATE, BODY, ANSWER) for name, it in FORMS.items()}


def find(case):
    case.up("--controllers", "1")
    return run_again(case, SCRIPTS)


main(find)
