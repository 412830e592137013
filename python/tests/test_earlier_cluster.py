"""A cluster's folder that commit 2c8e4fa wrote comes up with its jobs, which go on from exports.

It has a snapshot with later entries, and keys that were made for this test alone.
"""

import json
import re
import shutil
from collections.abc import Iterator
from pathlib import Path

import pytest
from stored_clusters import unpacked
from support import HERE, Cluster, run

OCEAN = "ocean --grid 3x2 --steps 1500 --task-us 2000 --kernel wait --state-mib 0.001 --read --json"


@pytest.fixture(autouse=True)
def stored(tmp_path: Path) -> Iterator[Path]:
    with unpacked("2c8e4fa", tmp_path):
        yield tmp_path


def test_its_jobs_go_on_from_exports_of_their_checkpoints(tmp_path: Path) -> None:
    shutil.copy(HERE / "clusters/model.py", tmp_path)
    with Cluster(tmp_path / "lab", machines=3, cores=1) as cluster:
        jobs = {name: cluster.job(name) for name in ("plain", "declared", "ocean")}
        assert [it["checkpoint"] for it in jobs.values()] == [300, 300, 172]
        for name in jobs:
            cluster.run("export", name, tmp_path / name)
        expected = run("run", "model.py", "--reference", "--", "plain", 400, cwd=tmp_path)[0]
        for name in ("plain", "declared"):
            words = "model.py", "--name", name, "--resume-from", name, "--", name, 400
            assert cluster.run("run", *words, cwd=tmp_path)[0] == expected
        resumed = "--name", "ocean", "--resume-from", tmp_path / "ocean"
        venues = ["--reference"], [*resumed, "--cluster", cluster.folder]
        reference, continued = (json.loads(run("bench", *OCEAN.split(), *it)[0]) for it in venues)
        assert continued["digest"] == reference["digest"]


def test_a_newer_format_is_refused_by_its_number_and_left_alone(tmp_path: Path) -> None:
    marker = tmp_path / "lab/c0/log/format"
    marker.write_text(re.sub(r"format \d+", "format 99", marker.read_text()))

    def contents() -> dict[Path, bytes | bool]:
        return {it: it.is_file() and it.read_bytes() for it in tmp_path.rglob("*")}

    before = contents()
    errors = run("up", "--cluster", tmp_path / "lab", code=2)[1]
    known = re.search(r"\(format (\d+),", run("--version")[0])
    assert known and f"has format 99, and this program reads formats 1 to {known[1]}" in errors
    assert contents() == before
