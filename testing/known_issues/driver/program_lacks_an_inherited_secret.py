"""A kernel's program picks, by no whole name, a token that only the driver inherited."""

from _scripts import loop
from kit import main, up, write

FORCE = """
def force(u):
    u += len(os.popen("printenv | grep ^HASH_ | cut -d= -f2").read())
"""


def case():
    script = write("model.py", loop(FORCE, None, "job.launch(force, write(u))"))
    cluster = up("--controllers", 1)
    wanted = cluster.run("run", script, env={"HASH_SALT": "5f3a" * 8}).checked()
    found = cluster.run("run", script, env={"HASH_KEY": "5f3a" * 8})
    if found.code == 0 and found.answer != wanted.answer:
        return f"it gave {found.answer}, and plain Python gives {wanted.answer}"


main(case)
