"""A driver has only `client.access`, and cannot see the cluster's folder. Its kernel can.

The kernel only says whether `cluster.access` is readable. With --control the driver asks.
"""

import shutil
from pathlib import Path

from kit import CONTROL, STENCIL, Process, main, up, write

MODEL = f"""
import os, sys
import stencil

def can_read(path=sys.argv[1]):
    return float(os.access(path, os.R_OK))

with stencil.Job() as job:
    job.graph(1)
    print("ANSWER", float({"can_read()" if CONTROL else "job.launch(can_read, reduce='max')"}))
"""
HIDING = "unshare", "--mount", "sh", "-c", 'mount -t tmpfs none "$0" && exec "$@"'


def case() -> str | None:
    folder = up("--controllers", 1).folder
    Path("client").mkdir()
    for name in "client.access", "controllers":
        shutil.copy(folder / name, "client")
    line = "run", write("model.py", MODEL), "--cluster", "client", "--", folder / "cluster.access"
    if Process(*HIDING, folder, STENCIL, *line).finish().checked().answer == ["1.0"]:
        return "a client's kernel can read the cluster's key"
    return None


main(case)
