"""A node starts with SIGTERM ignored, as under the Slurm script. A task cannot stop its program.

With --control the node starts as usual.
"""

import signal

from kit import CONTROL, main, write
from lab import Lab

MODEL = """
import subprocess
import stencil

def stop():
    program = subprocess.Popen(["cat"], 0, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    program.stdin.write(b"x")
    program.stdout.read(1)
    program.terminate()
    program.communicate()
    return program.returncode

with stencil.Job() as job:
    job.graph(1)
    print("ANSWER", int(job.launch(stop, reduce="sum")))
"""


def case() -> str | None:
    lab = Lab(nodes=1)
    wanted = lab.run("run", write("model.py", MODEL), "--reference").checked()
    usual = signal.signal(signal.SIGTERM, signal.SIG_DFL if CONTROL else signal.SIG_IGN)
    lab.up()
    signal.signal(signal.SIGTERM, usual)
    found = lab.run("run", "model.py").checked()
    if found.answer != wanted.answer:
        return f"it gave {found.answer}, and the reference gives {wanted.answer}"
    return None


main(case)
