"""A script that clears old results before it opens its job does not clear them in a rerun."""

import hashlib
import json
import os
import subprocess
import sys
import sysconfig
from pathlib import Path

import pytest
from support import PATIENCE_S, Cluster, wait_for

SCRIPT = """
import os, shutil, sys
import numpy as np
import stencil

def step(u, task):
    np.save(f"out/{task.iteration}", u)

%s
os.makedirs("out", exist_ok=True)
with stencil.Job(os.path.basename(os.getcwd()), workers=1) as job:
    u = job.grid((2,), (1,)).field("u")
    for n in job.steps(4):
        job.launch(step, u, stencil.TASK)
        if n == 2 and not os.path.exists(".stencil-died"):
            job.wait()
            os.mkdir(".stencil-died")
            os._exit(9)
"""
BY_PROGRAM = "os.system('rm -rf out')"


def python(cluster: Cluster, folder: Path, *words: str) -> subprocess.CompletedProcess[str]:
    variables = {"STENCIL_CLUSTER": str(cluster.folder), "XDG_CACHE_HOME": f"{folder}/.stencil"}
    return subprocess.run(
        [sys.executable, *words],
        cwd=folder,
        env=os.environ | variables,
        capture_output=True,
        text=True,
        timeout=PATIENCE_S,
    )


@pytest.mark.parametrize("line", ["model.py", "-m stencil run model.py"])
@pytest.mark.parametrize("clear", [BY_PROGRAM, "shutil.rmtree('out', ignore_errors=True)"])
def test_the_same_command_keeps_them(
    cluster: Cluster, tmp_path: Path, clear: str, line: str
) -> None:
    (tmp_path / "model.py").write_text(SCRIPT % clear)
    for code in 9, 0:
        done = python(cluster, tmp_path, *line.split())
        assert done.returncode == code, done.stderr
    assert sorted(it.stem for it in tmp_path.glob("out/*")) == [*"0123"]


def test_so_does_one_with_other_arguments(cluster: Cluster, tmp_path: Path) -> None:
    (tmp_path / "model.py").write_text(SCRIPT % BY_PROGRAM)
    for word, code in ("first", 9), ("again", 0):
        assert python(cluster, tmp_path, "model.py", word).returncode == code
    assert sorted(it.stem for it in tmp_path.glob("out/*")) == [*"0123"]


@pytest.mark.parametrize("how", ["copied", "moved and edited"])
def test_so_does_one_under_another_name(cluster: Cluster, tmp_path: Path, how: str) -> None:
    (tmp_path / "model.py").write_text(text := SCRIPT % BY_PROGRAM)
    assert python(cluster, tmp_path, "model.py").returncode == 9
    (tmp_path / "src").mkdir()
    (tmp_path / "src/again.py").write_text(text if how == "copied" else f"{text}# Edited.")
    if how != "copied":
        (tmp_path / "model.py").unlink()
    # A kernel's code includes its file's name.
    assert "the same program" in python(cluster, tmp_path, "src/again.py").stderr
    assert sorted(it.stem for it in tmp_path.glob("out/*")) == [*"012"]
    (tmp_path / "model.py").write_text(text)
    assert python(cluster, tmp_path, "model.py").returncode == 0
    assert sorted(it.stem for it in tmp_path.glob("out/*")) == [*"0123"]
    assert len([*tmp_path.glob(".stencil/stencil/unended/*")]) == (how != "copied")


def test_so_does_one_that_an_earlier_release_has_noted(cluster: Cluster, tmp_path: Path) -> None:
    (tmp_path / "model.py").write_text(SCRIPT % BY_PROGRAM)
    assert python(cluster, tmp_path, "model.py").returncode == 9
    (note,) = tmp_path.glob(".stencil/stencil/unended/*")
    note.write_text(json.dumps([str(cluster.folder), tmp_path.name]))
    command = ascii((str(tmp_path), ["model.py"], str(cluster.folder)))
    note.rename(note.with_name(hashlib.sha256(command.encode()).hexdigest()))
    assert python(cluster, tmp_path, "model.py").returncode == 0
    assert sorted(it.stem for it in tmp_path.glob("out/*")) == [*"0123"]


def test_another_command_that_has_cleared_them_is_refused(cluster: Cluster, tmp_path: Path) -> None:
    (tmp_path / "model.py").write_text(SCRIPT % BY_PROGRAM)
    assert python(cluster, tmp_path, "model.py").returncode == 9
    (tmp_path / "again.py").write_text(SCRIPT % BY_PROGRAM + "# Another script.")
    done = python(cluster, tmp_path, "again.py")
    assert done.returncode and "the script has removed" in done.stderr


CLEARER = """
#include <Python.h>
void clear(void) { unlink("out/0.npy"); }
static PyObject *call(PyObject *module, PyObject *none) { clear(); Py_RETURN_NONE; }
static PyMethodDef methods[] = {{"clear", call, METH_NOARGS}, {0}};
static PyModuleDef module = {PyModuleDef_HEAD_INIT, "clearer", NULL, -1, methods};
PyObject *PyInit_clearer(void) { return PyModule_Create(&module); }
"""


@pytest.mark.parametrize(
    "clear",
    [
        "import ctypes; ctypes.CDLL(None).unlink(b'out/0.npy')",
        "import ctypes; ctypes.CDLL('./clearer.so').clear()",
        "import clearer; clearer.clear()",
    ],
)
def test_compiled_code_cannot_clear_them(cluster: Cluster, tmp_path: Path, clear: str) -> None:
    line = "cc", "-shared", "-fPIC", "-I", sysconfig.get_path("include"), "-xc", "-", "-oclearer.so"
    subprocess.run(line, input=CLEARER.encode(), cwd=tmp_path, check=True)
    (tmp_path / "model.py").write_text(SCRIPT % clear)
    assert python(cluster, tmp_path, "model.py").returncode == 9
    assert "Start the script with `stencil run`" in python(cluster, tmp_path, "model.py").stderr
    python(cluster, tmp_path, "-m", "stencil", "run", "model.py").check_returncode()
    assert sorted(it.stem for it in tmp_path.glob("out/*")) == [*"0123"]


def survives_replaced_driver(cluster: Cluster, folder: Path, before: str, after: str) -> bool:
    """Whether a result is there once an old driver has run these lines around its replacement."""
    script = f"""
import ctypes, subprocess, sys, stencil
with stencil.Job("{folder.name}", workers=1):
    if "old" in sys.argv:
        {before}
    open("result", "w").close()
    if "old" in sys.argv:
        sys.stdin.read()
        {after}
"""
    (folder / "model.py").write_text(script)
    line, variables = [sys.executable, "model.py", "old"], {"STENCIL_CLUSTER": str(cluster.folder)}
    with subprocess.Popen(
        line, cwd=folder, env=os.environ | variables, stdin=subprocess.PIPE
    ) as old:
        wait_for((folder / "result").exists)
        python(cluster, folder, "model.py").check_returncode()
        old.communicate(timeout=PATIENCE_S)
    return (folder / "result").exists()


@pytest.mark.parametrize("before", ["pass", "ctypes.CDLL(None).unlink(b'absent')"])
def test_nor_can_the_compiled_code_of_a_replaced_one(
    cluster: Cluster, tmp_path: Path, before: str
) -> None:
    assert survives_replaced_driver(
        cluster, tmp_path, before, "ctypes.CDLL(None).unlink(b'result')"
    )
