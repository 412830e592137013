"""A kernel's program picks, by no whole name, a token that only the driver inherited."""

from _kit import NoCase, loop, main

FORCE = """
def force(u):
    u += len(os.popen("printenv | grep ^HASH_ | cut -d= -f2").read())
"""


def find(case):
    script = case.write("model.py", loop(FORCE, None, "job.launch(force, write(u))"))
    case.up("--controllers", "1")
    wanted, found = (case.run(script, env={it: "5f3a" * 8}) for it in ("HASH_SALT", "HASH_KEY"))
    if wanted.code != 0:
        raise NoCase(f"the control failed: {wanted}")
    is_wrong = found.code == 0 and found.answer != wanted.answer
    return [f"it gave {found.answer}, and plain Python gives {wanted.answer}"] if is_wrong else []


main(find)
