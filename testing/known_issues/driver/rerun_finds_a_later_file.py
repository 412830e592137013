"""A rerun finds what its earlier run did to a file that no task writes. The argument says how.

- `guard`: it makes a file only if that is missing, as for a cache, and also prints whether it was.
- `compiled`: under plain `python`, compiled code asks whether a file exists, and then makes it.
"""

import sys

from _kit import NoCase, is_wrong, main

USES = {
    "guard": 'found = int(os.path.exists("done")); found or open("done", "w").close()',
    "compiled": 'c = ctypes.CDLL(None); found = c.access(b"done", 0) + 1; c.creat(b"done", 0o600)',
}
SCRIPT = """
import ctypes, os, sys, stencil

with stencil.Job("job") as job:
    job.launch(lambda u: None, job.grid((4,), (1,)).field("u"))
    job.wait()
    %s
    if "die" in sys.argv:
        os._exit(9)
    print("ANSWER", found)
"""


def find(case):
    script = case.write("model.py", SCRIPT % USES[sys.argv[1]])
    case.up("--controllers", "1")
    died = case.command(sys.executable, script, "die", env={"STENCIL_CLUSTER": case.cluster})
    if died.code != 9:
        raise NoCase(f"the first run gave {died}")
    found = case.command(sys.executable, script, env={"STENCIL_CLUSTER": case.cluster})
    return [f"it finds {found.answer}, and plain Python gives 0"] if is_wrong(found, ["0"]) else []


main(find)
