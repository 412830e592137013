"""An input of 300 MiB is edited, and keeps its size and time. A lost worker then causes a replay.

With --control it has 1 MiB.
"""

import os
from pathlib import Path

from kit import CONTROL, main, need, send, until, up, write

MODEL = """
import os, time, stencil

def force(u):
    with open("rate", "rb") as file:
        u += file.read(1)[0]

with stencil.Job(checkpoint_every=3600) as job:
    grid = job.grid((1,), (1,))
    u, other = grid.field("u"), grid.field("other")
    for _ in job.steps(2):
        job.launch(force, stencil.write(u))
    float(other.sum())
    os.mkdir(".stencil-waiting")
    while not os.path.exists(".stencil-go"):
        time.sleep(0.1)
    print("ANSWER", u.fetch()[0])
"""


def put(rate: int) -> None:
    with open("rate", "r+b") as file:
        file.write(bytes([rate]))
        file.truncate((1 if CONTROL else 300) << 20)
    os.utime("rate", (1e9, 1e9))


def case() -> str | None:
    write("rate", "")
    put(1)
    cluster = up("--controllers", 1)
    driver = cluster.start("run", write("model.py", MODEL))
    need(until(Path(".stencil-waiting").exists, 120), "the job did not start")
    put(10)
    send(cluster.pids("worker"))
    Path(".stencil-go").touch()
    found = driver.finish()
    if found.code == 0 and found.answer != ["2.0"]:
        return f"the replay read the other version, and the field was {found.answer}"
    return None


main(case)
