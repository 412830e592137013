"""The driver has a library that can open files, and each of ten launches writes a file.

With --control it has no library.
"""

from kit import CONTROL, Process, main, up, write

MODEL = f"""
import ctypes, numpy as np, stencil

{"" if CONTROL else 'ctypes.CDLL("./libopener.so").opens()'}

def dump(u, step):
    np.save(f"step{{int(step)}}.npy", u)

with stencil.Job(checkpoint_every=3600) as job:
    u = job.grid((4,), (1,)).field("u")
    for step in job.steps(10):
        job.launch(dump, u, step)
        job.wait()
"""
LIBRARY = '#include <stdio.h>\nint opens(void) { return fopen("none", "r") != 0; }\n'


def case() -> str | None:
    Process(
        "cc", "-shared", "-fPIC", write("a.c", LIBRARY), "-o", "libopener.so"
    ).finish().checked()
    cluster = up("--controllers", 1)
    cluster.run("run", write("model.py", MODEL), "--name", "job").checked()
    saves = cluster.run("events", "job", "--json").out.count("checkpoint_saved")
    return f"ten launches cost {saves} checkpoints" if saves > 5 else None


main(case)
