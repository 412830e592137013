"""A submitted script that moves between machines finds its folder as its loop had left it."""

import os
import signal
from pathlib import Path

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
        if step in (3, 6) and not Path(sys.argv[1], f".stencil-{step}").exists():
            Path(sys.argv[1], f".stencil-{step}").symlink_to(f"{os.getpid()} {os.getcwd()}")
            time.sleep(600)
        Path(f"snap{step}").touch()
        Path(f"snap{step - 1}").unlink(missing_ok=True)
        Path("todo").write_text(Path("todo").read_text()[:-1])
        job.launch(lambda u: None, stencil.write(u))
    Path(sys.argv[1], "answer").write_text(f"{glob.glob('snap*')} {Path('todo').read_text()}")
"""


def test_what_the_loop_removed_or_shortened_stays_so(own_cluster: Cluster, tmp_path: Path) -> None:
    (tmp_path / "model.py").write_text(MODEL)
    (tmp_path / "todo").write_text("0123456789")
    words = "model.py", "--file", "todo", "--name", "job", "--", tmp_path
    own_cluster.run("submit", *words, cwd=tmp_path)

    def held_at(step: int) -> tuple[int, str]:
        wait_for((note := tmp_path / f".stencil-{step}").is_symlink)
        pid, folder = os.readlink(note).split(" ", 1)
        return int(pid), Path(folder).parents[2].name

    pid, first = held_at(3)
    own_cluster.run("drain", first)
    os.kill(pid, signal.SIGKILL)
    pid, second = held_at(6)
    assert second != first
    own_cluster.run("undrain", first)
    own_cluster.run("drain", second)
    os.kill(pid, signal.SIGKILL)
    own_cluster.run("wait", "job")
    assert len([*own_cluster.folder.glob("m*/drivers/*/work")]) == 2, "it has not come back"
    assert (tmp_path / "answer").read_text() == "['snap7'] 01"
