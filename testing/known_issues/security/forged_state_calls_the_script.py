"""Another account's export calls a function of the resuming script, with a value of its choice.

With --control the state is a plain number.
"""

from pathlib import Path

from kit import CONTROL, main, need, up, write

MODEL = """
import os, sys
import stencil

def prepare(folder):
    os.makedirs(folder, exist_ok=True)
{forgery}
with stencil.Job() as job:
    u = job.grid((2,), (1,)).field("u")
    for step in job.steps(4, stencil.State(note={note})):
        job.launch(lambda u: u.fill(1), stencil.write(u))
        job.wait()
        if step == 2 and "die" in sys.argv:
            os._exit(9)
"""
FORGERY = """
class Forgery:
    def __reduce__(self):
        return prepare, ("marker",)
"""


def case() -> str | None:
    cluster = up("--controllers", 1)
    write("model.py", MODEL.format(forgery=FORGERY, note=1 if CONTROL else "Forgery()"))
    stranger = {"XDG_STATE_HOME": str(Path("stranger").absolute())}
    first = cluster.run("run", "model.py", "--name", "sea", "--", "die", env=stranger)
    need(first.code == 9, first)
    cluster.run("export", "sea", "export").checked()
    cluster.run("cancel", "sea").checked()
    need(not Path("marker").exists(), "the first run made the marker")
    write("model.py", MODEL.format(forgery="", note=None))
    print(cluster.run("run", "model.py", "--resume-from", "export").errors)
    return "the export called the script's function" if Path("marker").exists() else None


main(case)
