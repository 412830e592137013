"""A resume tells a copy of its job's folder from another experiment's."""

import shutil
from pathlib import Path

import pytest
from support import Cluster

MODEL = """
import os, sys
from pathlib import Path
import stencil.state

stencil.state._Pacer.is_due = lambda *_: True

def kernel(u, step):
    u += int(Path("rate").read_text())
    %s

with stencil.Job(workers=1) as job:
    u = job.grid((1,), (1,)).field("u")
    for step in job.steps(4, stencil.State()):
        job.wait()
        if step == 2 and "die" in sys.argv:
            os._exit(9)
        job.launch(kernel, stencil.write(u), step)
    print(u.fetch()[0])
"""
RUN = "run", "model.py", "--name"


def make(folder: Path, kernel: str, rate: int) -> Path:
    folder.mkdir()
    (folder / "model.py").write_text(MODEL % kernel)
    (folder / "rate").write_text(str(rate))
    return folder


@pytest.mark.parametrize("case", ["twin", "gone"])
def test_another_experiment_keeps_its_inputs(cluster: Cluster, tmp_path: Path, case: str) -> None:
    kernel = "Path(f'out{step}').write_text(str(u[0]))"
    kernel += "; step or Path('grid').write_text('the same')" * (case == "twin")
    first, other = make(tmp_path / "first", kernel, 1), make(tmp_path / "other", kernel, 7)
    cluster.run(*RUN, tmp_path.name, cwd=other)
    cluster.run(*RUN, name := f"{tmp_path.name}-first", "--", "die", cwd=first, code=9)
    cluster.run("export", name, first / "export")
    cluster.run("cancel", name)
    shutil.copytree(first / "export", other / "export")
    if case == "gone":
        first.rename(tmp_path / "archive")
    assert cluster.run(*RUN, name, "--resume-from", "export", cwd=other)[0].strip() == "16.0"


def test_a_copy_that_is_beyond_its_export_gives_the_same(cluster: Cluster, tmp_path: Path) -> None:
    first = make(tmp_path / "first", "Path('latest').write_text(str(step))", 1)
    cluster.run(*RUN, tmp_path.name, "--", "die", cwd=first, code=9)
    cluster.run("export", tmp_path.name, first / "export")
    answer = cluster.run(*RUN, tmp_path.name, cwd=first)[0]
    copy = shutil.copytree(first, tmp_path / "copy")
    assert cluster.run(*RUN, tmp_path.name, "--resume-from", "export", cwd=copy)[0] == answer
