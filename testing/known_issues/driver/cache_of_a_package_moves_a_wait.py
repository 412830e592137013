"""A driver is refused, since a cache of the standard library reads a file between two launches.

By default the kernel that reads that file writes another. With `export`, the driver also reads the
file itself, and an export lies at that wait. `control` has neither.
"""

import sys

from _kit import NoCase, loop, main

FORM = next(iter(sys.argv[1:]), "writer")
BEFORE = f"""
import linecache, signal
np.savetxt("wind.txt", [2.0])

def blow(u):
    u += np.loadtxt("wind.txt")
    {"np.savetxt('log.txt', u)" * (FORM == "writer")}

def crash(step):
    time.sleep(1.1)
    if step == 3 and os.path.exists("crash"):
        os.remove("crash")
        os.kill(os.getpid(), signal.SIGKILL)
"""
BODY = f"""
job.launch(blow, write(u))
job.launch(add, write(u), float(linecache.getline("wind.txt", 1)))
{"open('wind.txt').close()" if FORM == "export" else "job.wait()"}
crash(step)
job.launch(add, write(u), 1.0)
"""


def find(case):
    case.up("--controllers", "1")
    script, words = case.write("model.py", loop(BEFORE, "", BODY, steps=5)), ["--name", "model"]
    case.write("crash", "")
    if (first := case.run(script, *words)).code != -9:
        raise NoCase(f"the driver was not killed: {first}")
    if FORM == "export":
        if (result := case.stencil("export", "model", export := case.root / "export")).code != 0:
            raise NoCase(f"no export: {result}")
        case.stencil("cancel", "model")
        words += ["--resume-from", export]
    again = case.run(script, *words)
    print(f"plain Python gives 25.0; run again, {again}")
    return [] if again.answer == ["25.0"] else [f"run again, it ended with {again}"]


main(find)
