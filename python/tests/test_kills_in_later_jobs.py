"""A submitted script outlives any number of kills, while its later jobs get further."""

from pathlib import Path

import pytest
from support import Cluster

SCRIPT = """
import os, sys, stencil

here, how = sys.argv[1:]
for steps in 1, 6:
    with stencil.Job(workers=1) as job:
        u = job.grid((4,), (1,)).field("u")
        for step in range(steps):
            u.map_overlap(lambda u: u[1:-1] + 1)
            job.wait()
            mark = f"{here}/.stencil-killed{step}"
            if step and (how == "always" or not os.path.exists(mark)):
                os.makedirs(mark, exist_ok=True)
                os.kill(os.getpid(), 9)
        print("the answer is", u.fetch()[0])
"""


def submit(cluster: Cluster, folder: Path, how: str) -> str:
    (script := folder / "model.py").write_text(SCRIPT)
    cluster.run("submit", script, "--name", folder.name, "--workers", 1, "--", folder, how)
    return folder.name


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Submitted script with several jobs")
def test_five_kills_do_not_fail_it(own_cluster: Cluster, tmp_path: Path) -> None:
    name = submit(own_cluster, tmp_path, "once")
    own_cluster.run("wait", name)
    assert "the answer is 6.0" in own_cluster.run("logs", name)[0]
    assert len([*tmp_path.glob(".stencil-killed*")]) == 5


def test_one_that_gets_no_further_is_given_up(
    cluster: Cluster, tmp_path: Path, request: pytest.FixtureRequest
) -> None:
    name = submit(cluster, tmp_path, "always")
    request.addfinalizer(lambda: cluster.run("cancel", f"{name}-2"))
    assert "keeps being killed" in "".join(cluster.run("wait", name, code=1))
