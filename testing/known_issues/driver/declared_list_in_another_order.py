"""A State holds a list of arrays that have other names too. The next driver has another order."""

from _kit import loop, main, run_again

BEFORE = """
with open(__file__ + ".runs", "a") as runs:
    runs.write(".")
    names = ["heat", "salt"][:: %s]
budgets = {name: np.zeros(2) for name in names}
"""
BODY = """
budgets["heat"] += 1
job.launch(add, write(u), 1.0)
"""
STATE, ANSWER = "budgets=list(budgets.values())", "budgets['heat'].sum()"
FORMS = {"control": "1", "by_turns": "(-1) ** runs.tell()"}
SCRIPTS = {name: loop(BEFORE % it, STATE, BODY, ANSWER) for name, it in FORMS.items()}


def find(case):
    case.up("--controllers", "1")
    return run_again(case, SCRIPTS)


main(find)
