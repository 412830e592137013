"""What the account `nobody` can do to root's clusters. They share a group, as users often do."""

import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import pytest

NOBODY = 65534
STENCIL = [sys.executable, "-m", "stencil"]
ENVIRONMENT = {name: value for name, value in os.environ.items() if not name.startswith("STENCIL_")}
ENVIRONMENT["STENCIL_CONFIG"] = ""


@pytest.fixture
def shared():
    """A folder like /tmp."""
    with tempfile.TemporaryDirectory() as path:
        os.chmod(path, 0o1777)
        yield Path(path)


@pytest.fixture(params=[0o022, 0o002], ids=oct)
def user(request, shared):
    """The options with which the user starts a process."""
    environment = ENVIRONMENT | {"TMPDIR": str(shared), "XDG_CACHE_HOME": str(shared / "cache")}
    return {"umask": request.param, "group": NOBODY, "cwd": shared, "env": environment}


def run(user, *words):
    return subprocess.run(words, **user, capture_output=True, text=True, timeout=120)


def nobody_can(script):
    options = {"user": NOBODY, "group": NOBODY, "extra_groups": [], "capture_output": True}
    return subprocess.run(["/bin/sh", "-c", script], **options, cwd="/").returncode == 0


def node(user, data):
    assert run(user, *STENCIL, "init", "--cluster=lab", "--controllers=127.0.0.1:1").returncode == 0
    return [*STENCIL, "node", "--cluster=lab", "--cores=1", "--quiet", f"--data={data}"]


@pytest.mark.parametrize(
    ("planted", "data"),
    [("mkdir -m 777 it", "it"), ("mkdir it", "it/node"), ("ln -s own it", "it/")],
)
def test_a_data_folder_that_another_account_prepared_is_refused(shared, user, planted, data):
    (shared / "own").mkdir(0o700)
    assert nobody_can(f"cd {shared} && {planted}")
    refused = run(user, *node(user, data))
    assert refused.returncode == 2 and "belongs to another account" in refused.stderr
    assert not os.listdir(shared / "it")


def test_a_folder_beneath_one_that_the_group_can_write_is_refused(shared, user):
    assert run(user, "mkdir", "-m", "775", "project").returncode == 0
    refused = run(user, *STENCIL, "init", "--cluster=project/lab", "--controllers=127.0.0.1:1")
    assert refused.returncode == 2 and f"chmod go-w {shared}/project" in refused.stderr


def test_a_group_with_no_other_member_may_write(shared, user):
    user["group"] = 0
    assert run(user, "mkdir", "-m", "775", "project").returncode == 0
    made = run(user, *STENCIL, "init", "--cluster=project/lab", "--controllers=127.0.0.1:1")
    assert made.returncode == 0, made.stderr


def test_a_data_folder_that_was_made_beforehand_becomes_private(shared, user):
    assert run(user, "mkdir", "data").returncode == 0
    with subprocess.Popen(node(user, "data"), **user) as process:
        while process.poll() is None and not (shared / "data/identity.json").exists():
            time.sleep(0.05)
        assert process.poll() is None
        process.kill()
    assert not nobody_can(f"cd {shared}/data")


def test_a_temporary_cluster_is_private(shared, user):
    script = """if True:
        import glob, os, stencil
        with stencil.Job():
            print([oct(os.stat(it).st_mode) for it in glob.glob("stencil-*")])"""
    assert run(user, sys.executable, "-c", script).stdout == "['0o40700']\n"


@pytest.mark.parametrize("is_planted", [False, True])
def test_no_other_account_can_change_cached_objects(shared, user, is_planted):
    if is_planted:
        assert nobody_can(f"umask 0 && mkdir -p {shared}/cache/stencil/objects")
    (shared / "kernel.c").write_text("int step(void *task) { return 0; }")
    built = run(user, sys.executable, "-c", "import stencil; stencil.build('kernel.c')")
    assert built.returncode == 0, built.stderr
    assert bool(os.listdir(shared / "cache/stencil/objects")) != is_planted
    assert nobody_can(f"cd {shared}/cache/stencil && mv objects mine") == is_planted
