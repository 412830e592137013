"""A driver dies in a step that has captured over 224 MiB. The export is resumed with another parameter."""

from _kit import NoCase, main

SCRIPT = """
import functools, os, signal
import numpy as np
import stencil

def force(wind, u, rate):
    u += rate * wind[-1]

with stencil.Job() as job:
    u = job.grid((8, 8), tiles=(2, 2)).field("u")
    for day in job.steps(1, stencil.State()):
        for hour in range(6):
            wind = np.arange(40 << 17) + hour / 1024  # 40 MiB.
            job.launch(functools.partial(force, wind), stencil.write(u), %s)
        if os.path.exists("crash"):
            os.remove("crash")
            job._native.wait_for_issued()
            os.kill(os.getpid(), signal.SIGKILL)
    print("ANSWER", u.fetch().mean())
"""


def find(case):
    case.up("--controllers", "1")
    case.write("crash", "")
    if (result := case.run(case.write("sea.py", SCRIPT % 1.0), "--name", "sea")).code != -9:
        raise NoCase(f"the driver was not killed: {result}")
    if (result := case.stencil("export", "sea", export := case.root / "export")).code != 0:
        raise NoCase(f"no export: {result}")
    case.stencil("cancel", "sea")
    result = case.run(case.write("sea.py", SCRIPT % 2.0), "--name", "other", "--resume-from", export)
    if result.code != 0 and "in iteration 0" not in result.err:
        raise NoCase(f"it failed otherwise: {result}")
    return [] if result.code == 0 else [f"the resume was refused: {result}"]


main(find)
