"""A kernel captures the path of a submitted script's folder, and the script's machine stops."""

import signal
from pathlib import Path

from kit import CONTROL, main, need, send, until, up, write

MODEL = f"""
import os, sys, time, types, stencil
from pathlib import Path

settings = types.SimpleNamespace(rate=1.0, plots={'"plots"' if CONTROL else "os.getcwd()"})

def step(u):
    u += settings.rate

with stencil.Job() as job:
    u = job.grid((4,), (1,)).field("u")
    job.launch(step, stencil.write(u))
    job.wait()
    if not Path(sys.argv[1]).exists():
        Path(sys.argv[1]).write_text(str(os.getppid()))
        time.sleep(600)
    print("ANSWER", u.fetch()[0])
"""


def case() -> str | None:
    cluster, mark = up("--controllers", 1, machines=4), Path("node").absolute()
    follower = cluster.start("submit", write("model.py", MODEL), "--wait", "--", mark)
    node = int(need(until(lambda: mark.exists() and mark.read_text(), 120), "it did not start"))
    send([node], signal.SIGSTOP)
    found = follower.finish()
    send([node], signal.SIGCONT)
    return f"the job failed: {found.errors}" if found.code else None


main(case)
