"""Makes a release's stored cluster, export and outputs. Give that release's Python its commit."""

import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

HERE = Path(__file__).absolute().parent
VARIABLES = {"PATH": "/usr/bin:/bin", "STENCIL_COMPARE_MACHINES": "0", "STENCIL_CLUSTER": "lab"}
COMMAND = sys.executable, "-m", "stencil"


def run(*words: object) -> None:
    subprocess.run([*COMMAND, *map(str, words)], env=VARIABLES, check=True)


def await_stop(day: int) -> Path:
    while not (mark := Path(f".stencil-{day}")).exists():
        time.sleep(0.05)
    return mark


with tempfile.TemporaryDirectory(dir="/tmp") as home:
    os.chdir(home)
    shutil.copy(HERE / "model.py", home)
    run("up", "--machines", 4, "--workers", 4, "--cores", 1, "--controllers", 3)
    line = *COMMAND, "run", "model.py", "--name", "sea", "--", "first"
    driver = subprocess.Popen(line, env=VARIABLES)
    try:
        # The second checkpoint shares the packs of `depth` with the first.
        for day, folder in (15, "exports"), (35, "unused"):
            mark = await_stop(day)
            run("export", "sea", folder)
            mark.unlink()
        await_stop(45)
    finally:
        driver.kill()
        run("down")
    left_out = "unused", "logs", "*.log", "*.out", "drivers", "./.stencil*", "./model.py"
    excluded = [f"--exclude={it}" for it in left_out]
    subprocess.run(["tar", "cJf", HERE / f"{sys.argv[1]}.tar.xz", *excluded, "."], check=True)
