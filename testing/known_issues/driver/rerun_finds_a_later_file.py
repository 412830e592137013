"""A rerun finds what its earlier run did to a file that no task writes. The argument says how.

- `look`: it asks whether a file exists, and then makes it.
- `program`: under plain `python`, a program raises a counter.
- `elsewhere`: it raises a counter and dies at once, and the rerun has its own cluster folder.
"""

import shutil
import sys
from pathlib import Path

from _kit import NoCase, is_wrong, main

USES = {
    "look": 'found = int(os.path.exists("done")); open("done", "w").close()',
    "program": 'found = os.popen("cat count; echo 1 >count").readlines()[0].strip()',
    "elsewhere": 'found = Path("count").read_text(); Path("count").write_text("1")',
}
SCRIPT = """
import os, sys, stencil
from pathlib import Path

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
    case.write("count", "0")
    case.up("--controllers", "1")
    folder = case.cluster
    if sys.argv[1] == "elsewhere":
        (folder := case.root / "other").mkdir()
        for file in filter(Path.is_file, Path(case.cluster).iterdir()):
            shutil.copy(file, folder)
    died = case.command(sys.executable, script, "die", env={"STENCIL_CLUSTER": case.cluster})
    if died.code != 9:
        raise NoCase(f"the first run gave {died}")
    found = case.command(sys.executable, script, env={"STENCIL_CLUSTER": str(folder)})
    return [f"it finds {found.answer}, and plain Python gives 0"] if is_wrong(found, ["0"]) else []


main(find)
