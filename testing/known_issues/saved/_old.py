"""Resumes an export that commit c052d20 wrote, in a copy of its folder."""

import os
import shutil
import subprocess
import sys
import tempfile
from contextlib import contextmanager
from pathlib import Path


def stencil(*words):
    line = [sys.executable, "-m", "stencil", *words]
    return subprocess.run(line, capture_output=True, text=True, timeout=240)


@contextmanager
def resumed(name, *arguments):
    with tempfile.TemporaryDirectory() as folder:
        shutil.copytree(Path(__file__).with_name("_written_by_c052d20") / name, f"{folder}/work")
        os.chdir(f"{folder}/work")
        os.environ.update(STENCIL_CONFIG="", STENCIL_CLUSTER=f"{folder}/cluster")
        stencil("up", "--controllers=1", "--machines=3", "--cores=1").check_returncode()
        try:
            yield stencil("run", "model.py", "--resume-from", "exports", "--", *arguments)
        finally:
            stencil("down")
