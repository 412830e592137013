"""Makes the stored cluster of a release. Run it with that release's Python and its commit."""

import json
import os
import shutil
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

HERE = Path(__file__).absolute().parent
# The log holds full paths, so the test unpacks it in the same place.
HOME = Path(f"/tmp/stencil-upgrade-{sys.argv[1]}")
VARIABLES = {"PATH": "/usr/bin:/bin", "STENCIL_COMPARE_MACHINES": "0", "STENCIL_CLUSTER": "lab"}
FATES = "exported", "suspended", "failed", "declared", "running", "submitted"
# Those releases keep the checkpoints of only two failed jobs.
JOBS = [(it, fate) for fate in FATES for it in ("py", "c", "f90") if (it, fate) != ("c", "failed")]


def start(*words: object) -> subprocess.Popen[bytes]:
    line = [sys.executable, "-m", "stencil", *map(str, words)]
    return subprocess.Popen(line, cwd=HOME, env=VARIABLES, stdout=subprocess.PIPE)


def run(*words: object) -> bytes:
    said = (process := start(*words)).communicate()[0]
    assert not process.returncode
    return said


def wait_for(condition: Callable[[], bool]) -> None:
    while not condition():
        time.sleep(0.05)


def make_job(language: str, fate: str) -> None:
    def has_met_its_fate() -> bool:
        jobs = json.loads(run("status", "--json"))["jobs"]
        return any((it["name"], it["state"]) == (name, fate) for it in jobs)

    name = f"{language}-{fate}"
    verb = ["submit", "--file", "step.c", "--file", "step.f90"] if fate == "submitted" else ["run"]
    driver = start(*verb, "model.py", "--name", name, "--", language, fate, HOME, 1)
    saved, unsaved = (HOME / f".stencil-{name}-{it}" for it in ("saved", "unsaved"))
    wait_for(saved.exists)
    run("export", name, HOME / (name if fate == "exported" else "unused"))
    saved.unlink()
    wait_for(unsaved.exists)
    if fate != "submitted":
        unsaved.unlink()
    driver.communicate()
    if fate == "exported":
        run("cancel", name)
    elif fate in ("suspended", "failed"):
        wait_for(has_met_its_fate)


shutil.copytree(HERE, HOME, ignore=shutil.ignore_patterns("*.xz", "make.py"))
os.chdir(HOME)
subprocess.run([sys.executable, "-c", "import numpy; numpy.save('first', numpy.ones((2, 4)))"])
run("up", "--machines", 3, "--workers", 3, "--cores", 1, "--controllers", 1)
try:
    for job in JOBS:
        make_job(*job)
finally:
    run("down")
left_out = "unused", "logs", "*.log", "*.out", "drivers", "./.stencil*", "./model.py", "./step.*"
excluded = [f"--exclude={it}" for it in left_out]
subprocess.run(["tar", "cJf", HERE / f"{sys.argv[1]}.tar.xz", *excluded, "."], check=True)
