"""An export's `State` makes a folder as it is unpickled. A script that has no such code resumes it.

With --control the state is a plain number.
"""

import shutil
from pathlib import Path

from kit import CONTROL, main, need, up, write

MODEL = """
import os, sys
import stencil
from stencil.state import _Pacer
_Pacer.is_due = lambda *_: True
{before}
with stencil.Job() as job:
    u = job.grid((2,), (1,)).field("u")
    for step in job.steps(4, stencil.State(note={note})):
        job.launch(lambda u: u.fill(1), stencil.write(u))
        job.wait()
        if step == 2 and "die" in sys.argv:
            os._exit(9)
"""
MARKER = """
class Marker:
    def __reduce__(self):
        return os.makedirs, ("marker", 0o700, True)
"""


def case() -> str | None:
    cluster = up("--controllers", 1)
    write("model.py", MODEL.format(before=MARKER, note=1 if CONTROL else "Marker()"))
    first = cluster.run("run", "model.py", "--name", "sea", "--", "die")
    need(first.code == 9, first)
    cluster.run("export", "sea", "export").checked()
    cluster.run("cancel", "sea").checked()
    shutil.rmtree("marker", ignore_errors=True)
    write("model.py", MODEL.format(before="", note=None))
    print(cluster.run("run", "model.py", "--resume-from", "export").errors)
    return "the resume ran code from the export" if Path("marker").exists() else None


main(case)
