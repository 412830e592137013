"""A kernel's program reads a variable that looks like a secret, and that only the driver inherited."""

from _kit import NoCase, loop, main

FORCE = """
def force(u):
    u += float(os.popen("printenv SORT_KEY || printenv SORT_BY || echo 1").read())
"""


def find(case):
    script = case.write("model.py", loop(FORCE, None, "job.launch(force, write(u))"))
    case.up("--controllers", "1")
    wanted, found = (case.run(script, env={it: "3"}) for it in ("SORT_BY", "SORT_KEY"))
    if wanted.code != 0:
        raise NoCase(f"the control failed: {wanted}")
    is_wrong = found.code == 0 and found.answer != wanted.answer
    return [f"it gave {found.answer}, and plain Python gives {wanted.answer}"] if is_wrong else []


main(find)
