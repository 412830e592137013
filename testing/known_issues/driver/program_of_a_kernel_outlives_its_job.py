"""A Python kernel starts a program in the background, which goes on after the job has ended."""

import os
import signal
import time
from pathlib import Path

from _kit import main

SCRIPT = """
import subprocess
import stencil

def solve(u):
    subprocess.Popen("echo $$ >starting; mv starting started; exec sleep 300", shell=True)

with stencil.Job() as job:
    job.launch(solve, stencil.write(job.grid((4,), tiles=(1,)).field("u")))
"""


def is_running(pid):
    try:
        return Path(f"/proc/{pid}/cmdline").read_bytes().startswith(b"sleep")
    except OSError:
        return False


def find(case):
    case.up("--controllers", "1", "--machines", "1")
    driver, mark = (
        case.begin(case.write("model.py", SCRIPT), "--name", "sea"),
        case.folder / "started",
    )
    case.finish(driver)
    case.until(mark.exists, "the program had started")
    pid = int(mark.read_text())
    case.until(lambda: is_running(pid), "the program ran")
    deadline = time.monotonic() + 20
    while is_running(pid):
        if time.monotonic() > deadline:
            os.kill(pid, signal.SIGKILL)
            return ["the program still ran 20 s after its job had ended"]
        time.sleep(0.1)
    return []


main(find)
