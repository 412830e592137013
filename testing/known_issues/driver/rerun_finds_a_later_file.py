"""A rerun finds what its earlier run did to a file that no task writes. The argument says how.

- `guard`: it makes a file only if that is missing, as for a cache, and also prints whether it was.
- `compiled`: under plain `python`, compiled code asks whether a file exists, and then makes it.
"""

import sys

from kit import Process, main, need, up, write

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


def case():
    script = write("model.py", SCRIPT % USES[sys.argv[1]])
    up("--controllers", 1)
    died = Process(sys.executable, script, "die").finish()
    need(died.code == 9, died)
    found = Process(sys.executable, script).finish()
    if found.code == 0 and found.answer != ["0"]:
        return f"it finds {found.answer}, and plain Python gives 0"


main(case)
