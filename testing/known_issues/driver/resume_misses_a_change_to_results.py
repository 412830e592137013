"""A job is exported and resumed, and gives another answer than an unbroken run.

Give `listing` for a driver that counts its tasks' files, `kernel` for a set-up launch that begins
their log anew, `script` for a script that does so, or `plain` for that under plain `python`.
With --control the job is not interrupted.
"""

import sys

from kit import CONTROL, Process, main, need, up, write

MODEL = """
import os, sys
import stencil
from stencil.state import _Pacer
_Pacer.is_due = lambda *_: True

def note(name, mode, text):
    with open(name, mode) as file:
        file.write(str(text))

os.makedirs("out", exist_ok=True)
if {"plain", "script"} & {*sys.argv}:
    note("log", "w", "")
with stencil.Job("sea") as job:
    u, state = job.grid((2,), (1,)).field("u"), stencil.State(counts="")
    if "kernel" in sys.argv:
        job.launch(lambda: note("log", "w", ""))
    for step in job.steps(5, state):
        job.wait()
        if f"die{step}" in sys.argv:
            os._exit(9)
        state.counts += str(len(os.listdir("out"))) if "listing" in sys.argv else ""
        job.launch(lambda n: note("log", "a", n) or note(f"out/{n}", "w", n), step)
    job.wait()
print("ANSWER", state.counts or "".join(sorted({*open("log").read()})))
"""


def case() -> str | None:
    cluster, way = up("--controllers", 1), sys.argv[1]
    line = "run", write("model.py", MODEL), "--name", "sea", "--", way
    if not CONTROL:
        need(cluster.run(*line, "die2").code == 9, "the first driver did not die")
        cluster.run("export", "sea", "export").checked()
        if way == "listing":
            need(cluster.run(*line, "die3").code == 9, "the second driver did not die")
        cluster.run("cancel", "sea").checked()
        cluster.run("resume", "export").checked()
    is_plain = way == "plain"
    found = Process(sys.executable, "model.py", way).finish() if is_plain else cluster.run(*line)
    if found.code == 0 and found.answer != ["01234"]:
        return f"it gave {found.answer}, and an unbroken run gives 01234"
    return None


main(case)
