"""A step captures over 224 MiB, and some launches write nothing. Its export is resumed unchanged."""

from _kit import NoCase, main

SCRIPT = """
import functools, os, signal
import numpy as np
import stencil

def force(wind, u):
    u += wind[-1]

def look(u):
    assert np.isfinite(u).all()

with stencil.Job() as job:
    u = job.grid((8, 8), tiles=(2, 2)).field("u")
    for day in job.steps(1, stencil.State()):
        for hour in range(6):
            wind = np.arange(40 << 17) + hour / 1024  # 40 MiB.
            job.launch(functools.partial(force, wind), stencil.write(u))
            job.launch(look, u)
    job.wait()
    if os.path.exists("crash"):
        os.remove("crash")
        os.kill(os.getpid(), signal.SIGKILL)
    print("ANSWER", u.fetch().mean())
"""


def find(case):
    case.up("--controllers", "1")
    case.write("crash", "")
    if (result := case.run(script := case.write("sea.py", SCRIPT), "--name", "sea")).code != -9:
        raise NoCase(f"the driver was not killed: {result}")
    if (result := case.stencil("export", "sea", export := case.root / "export")).code != 0:
        raise NoCase(f"no export: {result}")
    case.stencil("cancel", "sea")
    if (result := case.run(script, "--name", "other", "--resume-from", export)).code != 0:
        raise NoCase(f"it failed: {result}")
    return ["its launches were said to differ"] * ("arguments differ" in result.err)


main(find)
