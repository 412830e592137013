"""A submitted job outlives the login from which its cluster was started."""

from pathlib import Path

import pytest
from support import Cluster, wait_for

SCRIPT = """
import os, sys, time
import stencil

with stencil.Job() as job:
    job.launch(lambda u: None, job.grid((2,), (1,)).field("u"))
    job.wait()
    if not os.path.exists(sys.argv[1]):
        os.mkdir(sys.argv[1])
        time.sleep(600)
"""


def test_a_token_that_the_script_does_not_name_may_change(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (tmp_path / "model.py").write_text(SCRIPT)
    cluster, mark = Cluster(tmp_path / "cluster", machines=1, cores=1), tmp_path / ".stencil-begun"
    monkeypatch.setenv("HUB_API_TOKEN", "0123456789abcdef")
    with cluster:
        cluster.run("submit", tmp_path / "model.py", "--name", "sea", "--", mark)
        wait_for(mark.exists)
    monkeypatch.setenv("HUB_API_TOKEN", "fedcba9876543210")
    with cluster:
        cluster.run("wait", "sea")
