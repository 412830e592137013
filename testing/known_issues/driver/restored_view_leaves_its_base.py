"""The loop puts a view in its State. The next driver has other items in that array, and writes to it."""

from _kit import loop, main, run_again

BEFORE = """
with open(__file__ + ".runs", "a") as runs:
    runs.write(".")
    table = np.full((100, 4), %s)
"""
BODY = """
if not step:
    state.row = table[0]
if step == 65:
    table += 1
job.launch(add, write(u), state.row[1] - table[0, 1] if step > 65 else 0.0)
"""
FORMS = {"control": "1.0", "differing": "float(runs.tell())"}
SCRIPTS = {name: loop(BEFORE % it, "row=None", BODY) for name, it in FORMS.items()}


def find(case):
    case.up("--controllers", "1")
    return run_again(case, SCRIPTS)


main(find)
