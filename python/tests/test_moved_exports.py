"""An export that is copied or moved with its job's files knows those in their new place."""

import shutil
from pathlib import Path

import pytest
from support import Cluster

MODEL = """
import os, shutil, sys
from pathlib import Path
import stencil.state

stencil.state._Pacer.is_due = lambda *_: True
shutil.rmtree("out", ignore_errors=True)
os.makedirs("out", exist_ok=True)

def kernel(u, step):
    u += int(Path("rate").read_text())
    Path(f"out/{step}").write_text("a")

with stencil.Job(workers=1) as job:
    u = job.grid((1,), (1,)).field("u")
    for step in job.steps(4, stencil.State()):
        job.wait()
        if step == 2 and "die" in sys.argv:
            os._exit(9)
        job.launch(kernel, stencil.write(u), step)
    print(u.fetch()[0], *sorted(os.listdir("out")))
"""


@pytest.fixture
def moved(cluster: Cluster, tmp_path: Path) -> Path:
    (first := tmp_path / "first").mkdir()
    (first / "model.py").write_text(MODEL)
    (first / "rate").write_text("1")
    cluster.run("run", "model.py", "--name", tmp_path.name, "--", "die", cwd=first, code=9)
    cluster.run("export", tmp_path.name, first / "export")
    cluster.run("cancel", tmp_path.name)
    return Path(shutil.copytree(first, tmp_path / "second"))


RESUME = "run", "model.py", "--resume-from", "export"


def test_its_results_are_kept_there(cluster: Cluster, moved: Path) -> None:
    shutil.rmtree(moved.with_name("first"))
    assert cluster.run(*RESUME, cwd=moved)[0].strip() == "4.0 0 1 2 3"


def test_a_changed_input_is_noticed_there(cluster: Cluster, moved: Path) -> None:
    (moved / "rate").write_text("7")
    assert "second/rate`, which tasks had read" in cluster.run(*RESUME, cwd=moved, code=1)[1]
    (moved / "rate").write_text("1")
    assert cluster.run(*RESUME, cwd=moved)[0].startswith("4.0")


def test_one_that_is_copied_alone_claims_no_inputs(cluster: Cluster, moved: Path) -> None:
    shutil.rmtree(moved / "out")
    (moved / "rate").write_text("7")
    assert cluster.run(*RESUME, cwd=moved)[0].strip() == "16.0 2 3"


@pytest.mark.parametrize("is_kept", [False, True])
def test_a_run_may_come_back_to_its_first_folder(
    cluster: Cluster, moved: Path, is_kept: bool
) -> None:
    logs = MODEL.replace(
        "    u += int", '    with open("log", "a") as log: print(step, file=log)\n    u += int'
    )
    text = logs.replace("step == 2 and", "str(step) in sys.argv and") + "print(open('log').read())"
    home, away = moved.with_name("home"), moved.with_name("away")
    home.mkdir()
    (home / "model.py").write_text(text)
    (home / "rate").write_text("1")
    name, line = moved.parent.name, RESUME[:2]
    for step, here, there in (1, home, away), (3, away, home):
        cluster.run(*line, "--name", name, "--", "die", step, cwd=here, code=9)
        cluster.run("export", name, here / "export")
        cluster.run("cancel", name)
        shutil.copytree(here, there, dirs_exist_ok=True) if is_kept else here.rename(there)
        line = RESUME
    assert cluster.run(*RESUME, cwd=home)[0].split() == ["4.0", *"0123" * 2]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Resume in a copied folder")
def test_so_it_is_if_the_export_has_stayed_behind(cluster: Cluster, moved: Path) -> None:
    (moved / "rate").write_text("7")
    cluster.run("run", "model.py", "--resume-from", "../first/export", cwd=moved, code=1)
