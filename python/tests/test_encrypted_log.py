"""A controller's folder reveals nothing without `cluster.access`, and outlives new access files."""

import json
import os
import shutil
from collections.abc import Iterator
from pathlib import Path

import pytest
from leaks import logged, stored
from stored_clusters import unpacked
from support import Cluster, run

MODEL = """
import os, pathlib, sys, stencil
with stencil.Job(workers=1) as job:
    job.setup(lambda: pathlib.Path("login").read_text() and None)
    u = job.grid((2,), (1,)).field("u")
    for step in job.steps(4, stencil.State()):
        job.launch(lambda u: u.__iadd__(1).sum(), stencil.write(u), reduce="sum")
        job.wait()
        if step == 2 and os.path.exists(".stencil-dies"):
            os._exit(9)
    print(u.fetch()[0])
    if "fails" in sys.argv:
        float(job.launch(lambda: int(os.environ["DBPASS"]), reduce="max"))
"""


@pytest.fixture
def earlier(tmp_path: Path) -> Iterator[Path]:
    with unpacked("2c8e4fa", tmp_path):
        yield tmp_path


def write_model(folder: Path) -> None:
    (folder / "model.py").write_text(MODEL)
    (folder / "login").write_text("dummy-in-a-file")


def test_no_variable_argument_file_or_error_can_be_read_from_it(tmp_path: Path) -> None:
    write_model(tmp_path)
    login = os.environ | {"DBPASS": "dummy-in-a-variable", "WEAK_TOKEN": "1"}
    with Cluster(tmp_path / "lab", machines=1, cores=1) as cluster:
        words = "model.py", "--", "fails", "dummy-in-an-argument"
        assert (
            "dummy-in-a-variable" in cluster.run("run", *words, cwd=tmp_path, env=login, code=1)[1]
        )
    found = b"".join(stored(cluster.folder / f"c{it}") for it in range(3))
    # The name stands for the digest beside it.
    assert (found.count(b"dummy-in"), found.count(b"WEAK_TOKEN")) == (0, 0)
    assert logged(cluster.folder, known=b"WEAK_TOKEN").count(b"dummy-in-a-file")


@pytest.mark.usefixtures("earlier")
def test_the_folder_of_an_earlier_release_is_encrypted_whole(tmp_path: Path) -> None:
    log = tmp_path / "lab/c0/log"
    assert all((log / it).read_bytes().count(b"declared") for it in ("log.redb", "snapshot"))
    # An earlier try was cut short.
    (log / "log.redb.encrypted").write_bytes(b"half")
    plain = (log / "snapshot").read_bytes()
    for _ in range(2):
        with Cluster(tmp_path / "lab", machines=3, cores=1) as cluster:
            assert cluster.job("declared")["checkpoint"] == 300
        assert stored(log).count(b"declared") == stored(log).count(plain[-4096:]) == 0


def test_renewed_files_shut_out_the_old_ones_and_keep_the_jobs(tmp_path: Path) -> None:
    write_model(tmp_path)
    (tmp_path / ".stencil-dies").touch()
    cluster, words = Cluster(tmp_path / "lab", machines=3, cores=1), ("model.py", "--name", "sea")
    with cluster:
        cluster.run("run", *words, cwd=tmp_path, code=9)
        first = cluster.job("sea")["id"]
        assert "stop the cluster first" in cluster.run("init", "--renew", code=2)[1]
    (tmp_path / ".stencil-dies").unlink()
    (old := tmp_path / "old").mkdir(0o700)
    for name in "client.access", "cluster.access", "controllers":
        shutil.copy(cluster.folder / name, old)
    for _ in range(2):
        cluster.run("init", "--renew")
    cluster.run("recover", "--data", cluster.folder / "c0")
    for lost in "c1", "c2":
        shutil.rmtree(cluster.folder / lost)
    with cluster:
        assert "access file" in run("jobs", "--cluster", old, code=2)[1]
        assert "cannot join" in run("node", "--cluster", old, "--data", old / "node", code=2)[1]
        assert cluster.run("run", *words, cwd=tmp_path)[0] == "4.0\n"
        assert cluster.job("sea")["id"] == first
    assert "log_key" not in (cluster.folder / "client.access").read_text()


def test_a_log_under_another_key_is_not_taken_for_a_damaged_one(tmp_path: Path) -> None:
    with Cluster(tmp_path / "lab", machines=1, cores=1) as cluster:
        file = cluster.folder / "cluster.access"
    file.write_text(json.dumps(json.loads(file.read_text()) | {"log_key": [0] * 32}))
    assert "use that cluster's access file" in cluster.run("up", code=2)[1]
    assert not [*cluster.folder.glob("c?/log.damaged-*")]


@pytest.mark.usefixtures("earlier")
def test_a_copy_that_fails_leaves_the_folder_to_the_earlier_release(tmp_path: Path) -> None:
    (tmp_path / "lab/c0/log/log.redb.encrypted").mkdir()
    before = (marker := tmp_path / "lab/c0/log/format").read_text()
    assert "a second copy of the log" in run("up", "--cluster", tmp_path / "lab", code=2)[1]
    assert marker.read_text() == before
