"""A rerun is refused, since an installed package's cache reads a file between two launches."""

from _kit import NoCase, loop, main

PACKAGE = """
import numpy as np

_loaded = {}

def load(path):
    if path not in _loaded:
        _loaded[path] = float(np.load(path))
    return _loaded[path]
"""
BEFORE = """
import signal
sys.path.append(os.path.abspath("site-packages"))
import forcing
np.save("wind.npy", 2.0)

def blow(u):
    u += np.load("wind.npy")
"""
BODY = """
job.launch(blow, write(u))
job.launch(add, write(u), forcing.load("wind.npy"))
job.wait()
time.sleep(1.1)
if step == 3 and os.path.exists("crash"):
    os.remove("crash")
    os.kill(os.getpid(), signal.SIGKILL)
"""


def find(case):
    case.up("--controllers", "1")
    case.write("site-packages/forcing.py", PACKAGE)
    script = case.write("model.py", loop(BEFORE, "", BODY, steps=5))
    case.write("crash", "")
    if (first := case.run(script, "--name", "model")).code != -9:
        raise NoCase(f"the driver was not killed: {first}")
    again = case.run(script, "--name", "model")
    print(f"plain Python gives 20.0; run again, {again}")
    return [] if again.answer == ["20.0"] else [f"run again, it ended with {again}"]


main(find)
