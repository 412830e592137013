"""A rerun is refused, since a cache of the standard library reads a file between two launches."""

from _kit import NoCase, loop, main

BEFORE = """
import linecache, signal
np.savetxt("wind.txt", [2.0])

def blow(u):
    u += np.loadtxt("wind.txt")
"""
BODY = """
job.launch(blow, write(u))
job.launch(add, write(u), float(linecache.getline("wind.txt", 1)))
job.wait()
time.sleep(1.1)
if step == 3 and os.path.exists("crash"):
    os.remove("crash")
    os.kill(os.getpid(), signal.SIGKILL)
"""


def find(case):
    case.up("--controllers", "1")
    script = case.write("model.py", loop(BEFORE, "", BODY, steps=5))
    case.write("crash", "")
    if (first := case.run(script, "--name", "model")).code != -9:
        raise NoCase(f"the driver was not killed: {first}")
    again = case.run(script, "--name", "model")
    print(f"plain Python gives 20.0; run again, {again}")
    return [] if again.answer == ["20.0"] else [f"run again, it ended with {again}"]


main(find)
