"""A submitted script that moves between machines finds its folder as its loop had left it."""

import os
import shutil
import signal
from pathlib import Path

import pytest
from support import Cluster, wait_for

MODEL = """
import glob, os, sys, time
from pathlib import Path
import stencil.state

stencil.state._Pacer.is_due = lambda *_: True
with stencil.Job(workers=1) as job:
    u = job.grid((2,), (1,)).field("u")
    for step in job.steps(8, stencil.State()):
        job.wait()
        if step in (3, 6) and not Path(sys.argv[1], f".stencil-{step}").is_symlink():
            Path(sys.argv[1], f".stencil-{step}").symlink_to(os.getcwd())
            time.sleep(600)
        Path(f"snap{step}").touch()
        Path(f"snap{step - 1}").unlink(missing_ok=True)
        Path("todo").write_text("0123456789"[: 9 - step])
        job.launch(lambda u: None, stencil.write(u))
    Path(sys.argv[1], "answer").write_text(f"{glob.glob('snap*')} {Path('todo').read_text()}")
"""


@pytest.fixture
def answer(own_cluster: Cluster, tmp_path: Path) -> str:
    (tmp_path / "model.py").write_text(MODEL)
    (tmp_path / "todo").write_text("0123456789")
    words = "model.py", "--file", "todo", "--name", "job", "--", tmp_path
    own_cluster.run("submit", *words, cwd=tmp_path)

    def home_at(step: int) -> Path:
        wait_for((note := tmp_path / f".stencil-{step}").is_symlink)
        return note.readlink().parent

    def lose_machine(home: Path) -> None:
        os.kill(own_cluster.pids("node", machine=home.parents[1].name)[0], signal.SIGKILL)

    lose_machine(first := home_at(3))
    second = home_at(6)
    own_cluster.run("up", *own_cluster.size)
    # Wherever the third driver runs, it finds the folder that the first one has left.
    for machine in {*own_cluster.folder.glob("m*/")} - {first.parents[1], second.parents[1]}:
        shutil.copytree(first / "work", machine / "drivers" / first.name / "work")
    lose_machine(second)
    own_cluster.run("wait", "job")
    return (tmp_path / "answer").read_text()


def test_what_the_loop_shortened_stays_so(answer: str) -> None:
    assert answer.endswith("] 01")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Submitted script's own folder")
def test_what_the_loop_removed_or_shortened_stays_so(answer: str) -> None:
    assert answer == "['snap7'] 01"
