"""After a job has ended, the cluster's folder still holds a dummy password that no kernel read.

Give `variable` for one in the driver's environment, or `file` for one in a file of mode 0600 that
a set-up call reads. With --control the variable has a secret's name, or a kernel reads the file.
"""

import os
import sys

from kit import CONTROL, main, up, write

MODEL = f"""
import pathlib
import stencil

def log_in():
    pathlib.Path("login").read_text()

with stencil.Job() as job:
    u = job.grid((2,), (1,)).field("u")
    job.{"launch" if CONTROL else "setup"}(log_in)
    job.launch(lambda u: u.fill(1), stencil.write(u))
    u.fetch()
"""


def case() -> str | None:
    dummy = "dummy" + os.urandom(12).hex()
    cluster = up("--controllers", 1)
    os.chmod(write("login", dummy if "file" in sys.argv else "none"), 0o600)
    variables = {"API_TOKEN" if CONTROL else "LICENCE": dummy} if "variable" in sys.argv else {}
    cluster.run("run", write("model.py", MODEL), env=variables).checked()
    for log in cluster.folder.rglob("log.redb"):
        if dummy.encode() in log.read_bytes():
            return "the password is in the controllers' log"
    return None


main(case)
