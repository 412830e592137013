"""MPI jobs run in a bind mount, and on nodes of another account."""

import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

NOBODY = 65534
STENCIL = [sys.executable, "-m", "stencil"]
SOURCE = r"""
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
int main(int argc, char **argv) {
    MPI_Init(0, 0);
    fprintf(fopen("result", "w"), "%s", getenv("WORD")), puts("written");
    return MPI_Finalize() + argc - 1;
}
"""


@pytest.fixture
def folder(monkeypatch):
    with tempfile.TemporaryDirectory() as path:
        os.chmod(path, 0o1777)
        monkeypatch.chdir(path)
        monkeypatch.setenv("XDG_CACHE_HOME", f"{path}/cache")
        monkeypatch.setenv("STENCIL_CONFIG", "")
        Path("model.c").write_text(SOURCE)
        run(*STENCIL, "mpicc", "model.c", "-o", "model")
        yield Path(path)


def run(*words, code=0):
    done = subprocess.run(words, capture_output=True, text=True, timeout=120, umask=0o022)
    assert done.returncode == code, done.stderr
    return done.stdout


def test_ranks_make_files_in_a_bind_mount(folder):
    if subprocess.run(["unshare", "-m", "true"]).returncode:
        pytest.skip("this machine allows no mounts")
    script = 'mkdir real bound && mount --bind real bound && cd bound && "$@"'
    line = *STENCIL, "mpirun", "-n", "1", "-x", "WORD=yes", "../model"
    run("unshare", "-m", "sh", "-c", script, "sh", *line)
    assert (folder / "real/result").read_text() == "yes"


# The interpreter may lie where only root can read it.
AS_NOBODY = f"""
import os, sys
from stencil.__main__ import main
os.setgroups([]), os.setgid({NOBODY}), os.setuid({NOBODY})
sys.exit(main())
"""


def test_a_job_runs_on_nodes_of_another_account(folder):
    run(*STENCIL, "up", "--cluster=lab", "--machines=1", "--cores=1")
    try:
        os.mkdir("users", 0o700)
        copies = [shutil.copy(f"lab/{it}", "users") for it in ("client.access", "controllers")]
        for path in "users", *copies:
            os.chown(path, NOBODY, NOBODY)
        line = sys.executable, "-c", AS_NOBODY, "mpirun", "--cluster=users", "-n", "1", "-x"
        assert run(*line, "WORD=no", "./model", "fails", code=1) == "written\n"
        assert run(*line, "WORD=yes", "./model") == "written\n"
    finally:
        run(*STENCIL, "down", "--cluster=lab")
    assert (folder / "result").read_text() == "yes"
