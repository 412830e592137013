"""A job is exported and resumed, and gives another answer than an unbroken run.

Give `listing`, for a driver that counts its tasks' files.
With --control the job is not interrupted.
"""

import sys

from kit import CONTROL, main, need, up, write

MODEL = """
import os, sys
import stencil
from stencil.state import _Pacer
_Pacer.is_due = lambda *_: True

def note(name, mode, text):
    with open(name, mode) as file:
        file.write(str(text))

os.makedirs("out", exist_ok=True)
with stencil.Job("sea") as job:
    u, state = job.grid((2,), (1,)).field("u"), stencil.State(counts="")
    for step in job.steps(5, state):
        job.wait()
        if f"die{step}" in sys.argv:
            os._exit(9)
        state.counts += str(len(os.listdir("out")))
        job.launch(lambda n: note(f"out/{n}", "w", n), step)
    job.wait()
print("ANSWER", state.counts)
"""


def case() -> str | None:
    cluster, way = up("--controllers", 1), sys.argv[1]
    line = "run", write("model.py", MODEL), "--name", "sea", "--", way
    if not CONTROL:
        need(cluster.run(*line, "die2").code == 9, "the first driver did not die")
        cluster.run("export", "sea", "export").checked()
        need(cluster.run(*line, "die3").code == 9, "the second driver did not die")
        cluster.run("cancel", "sea").checked()
        cluster.run("resume", "export").checked()
    found = cluster.run(*line)
    if found.code == 0 and found.answer != ["01234"]:
        return f"it gave {found.answer}, and an unbroken run gives 01234"
    return None


main(case)
