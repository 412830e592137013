"""Two scripts that a named script starts as subprocesses both take its name, and so one job.

Run it with the project's Python. With --control each has a name of its own.
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

MEMBER = """
import sys, time, stencil
from pathlib import Path

def add(u, rate):
    u += rate

with stencil.Job(workers=1) as job:
    Path(sys.argv[1]).touch()
    while not (Path("1").exists() and Path("2").exists()):
        time.sleep(0.1)
    u = job.grid((8,), tiles=(2,)).field("u")
    job.launch(add, stencil.write(u), float(sys.argv[1]))
    print(u.fetch()[0])
"""
STENCIL = [sys.executable, "-m", "stencil"]

with tempfile.TemporaryDirectory() as folder:
    os.chdir(folder)
    os.environ.update(STENCIL_CONFIG="", STENCIL_CLUSTER=f"{folder}/lab")
    Path("member.py").write_text(MEMBER)
    subprocess.run([*STENCIL, "up", "--controllers=1", "--machines=2", "--cores=1"], check=True)
    try:
        members = [
            subprocess.Popen(
                [sys.executable, "member.py", rate],
                env=os.environ | {"STENCIL_JOB": "sea" + (rate if "--control" in sys.argv else "")},
                stdout=subprocess.PIPE,
                stderr=subprocess.PIPE,
                text=True,
            )
            for rate in "12"
        ]
        said = [member.communicate(timeout=120) for member in members]
    finally:
        subprocess.run([*STENCIL, "down"], check=False)
    os.chdir("/")
if [out for out, _ in said] == ["1.0\n", "2.0\n"]:
    print("HELD: each script had a job of its own")
else:
    print("BROKEN:", *(errors.strip().splitlines()[-1] for _, errors in said if errors))
    sys.exit(1)
