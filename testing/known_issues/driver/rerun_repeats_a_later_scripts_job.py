"""A submitted command runs two scripts, whose tasks count in files, and is killed after both."""

import sys
from pathlib import Path

from kit import CONTROL, main, up, write

MODEL = """
import sys, numpy as np, stencil

def count(u, path=sys.argv[1]):
    np.save(path, np.load(path) + 1)

with stencil.Job() as job:
    job.launch(count, stencil.write(job.grid((4,), (1,)).field("u")))
"""


def case() -> str | None:
    import numpy as np

    here, script = Path.cwd(), write("model.py", MODEL)
    for name in "ab":
        np.save(f"{name}.npy", 0)
    runs = [f"{sys.executable} {script} {here}/{name}.npy" for name in "ab"]
    ending = "true" if CONTROL else "if mkdir killed; then kill -9 $$; fi"
    command = "; ".join([f"cd {here}", *runs, ending])
    up("--controllers", 1).run(
        "submit", "--name", "sea", "--wait", "--", "sh", "-c", command
    ).checked()
    counts = [int(np.load(f"{name}.npy")) for name in "ab"]
    return None if counts == [1, 1] else f"the tasks counted {counts}, and not once each"


main(case)
