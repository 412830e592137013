"""A user with umask 077 submits a script to nodes of another account. All can read its result.

With --control the nodes have the user's account.
"""

import os
import shutil
import sys
from pathlib import Path

from kit import CONTROL, Process, main, up, write

AS_ACCOUNT = Path(__file__).resolve().parents[2] / "as-account.sh"


def case() -> str | None:
    user = 0 if CONTROL else 65534
    os.umask(0o022)
    os.chmod(".", 0o755)
    folder = up("--controllers", 1, machines=1).folder
    Path("client").mkdir()
    for name in "client.access", "controllers":
        os.chown(shutil.copy(folder / name, "client"), user, user)
    result = Path("result").absolute()
    write("model.py", f"import stencil\nwith stencil.Job():\n    open('{result}', 'w').close()\n")
    os.umask(0o077)
    line = "submit", "--wait", "--cluster=client", "model.py"
    Process(AS_ACCOUNT, user, sys.executable, "-m", "stencil", *line).finish().checked()
    return "every account can read the result" if result.stat().st_mode & 0o004 else None


main(case)
