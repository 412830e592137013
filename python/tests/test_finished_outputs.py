"""A resume leaves the output of a run that has finished as it is, or adds to it."""

import json
from pathlib import Path

import pytest
from support import Cluster
from test_resumed_outputs import BOTH, MONTHLY, Runs

ALL = [*BOTH, MONTHLY]
REFUSAL = "records of a run that has finished"


def titled(title: str, **options: object) -> dict[str, object]:
    dates = {"units": "days since 2000-01-01", "calendar": "360_day"}
    return {"attrs": {"/": {"title": title}, "time": dates}, **options}


def results(folder: Path) -> dict[Path, bytes]:
    """All that readers see, but for the manifests."""
    found = {}
    for path in (it for it in folder.rglob("*") if it.is_file()):
        if not any(it.startswith(".") for it in path.relative_to(folder).parts):
            found[path] = path.read_bytes()
            if path.name == "zarr.json":
                group = json.loads(found[path])
                group.get("attributes", {}).pop("stencil_manifest", None)
                found[path] = json.dumps(group, sort_keys=True).encode()
    return found


@pytest.fixture
def runs(cluster: Cluster, tmp_path: Path) -> Runs:
    """A run of 100 steps that has finished, and its export at step 25."""
    runs = Runs(cluster, tmp_path)
    runs.export(ALL, 25, output=titled("long"))
    runs(ALL, steps=100, output=titled("long"))
    return runs


@pytest.mark.parametrize("trial", [{"steps": 40}, {"steps": 140, "every": 7}], ids=str)
def test_a_trial_is_refused_before_it_changes_anything(runs: Runs, trial: dict[str, int]) -> None:
    before = results(runs.folder)
    for path in ALL:
        assert REFUSAL in runs([path], 2, False, output=titled("trial"), **trial)
        assert results(runs.folder) == before


def test_so_it_is_after_one_that_was_killed(runs: Runs) -> None:
    runs(BOTH, 9, stop=45)
    runs.cluster.run("cancel", "resumed")
    assert REFUSAL in runs(BOTH, 2, steps=40)
    runs.check("a.zarr", range(10, 101, 10))


def test_so_it_is_if_an_earlier_release_wrote_the_output(runs: Runs) -> None:
    group = json.loads((root := runs.folder / "a.zarr/zarr.json").read_text())
    manifest = json.loads(group["attributes"]["stencil_manifest"])
    for author in manifest["jobs"].values():
        author.pop("finished", None)
    group["attributes"]["stencil_manifest"] = json.dumps(manifest)
    root.write_text(json.dumps(group))
    for _ in range(2):
        assert REFUSAL in runs(["a.zarr"], 2, steps=40)


def test_either_remedy_works(runs: Runs) -> None:
    runs(["b.zarr"], steps=40)
    runs.check("b.zarr", range(30, 41, 10))
    runs.check("a.zarr", range(10, 101, 10))
    runs(BOTH, steps=40, output={"overwrite": True})
    for path in BOTH:
        runs.check(path, range(10, 41, 10))


@pytest.mark.parametrize("steps", [100, 130])
def test_the_run_may_be_repeated_or_extended(runs: Runs, steps: int) -> None:
    runs(ALL, steps=steps, output=titled("again"))
    for path in BOTH:
        runs.check(path, range(10, steps + 1, 10))
    assert runs.load("a.zarr").attrs["title"] == "again"


def test_a_run_that_crashed_may_go_on_in_another_way(cluster: Cluster, tmp_path: Path) -> None:
    runs = Runs(cluster, tmp_path)
    runs.export(["a.zarr"], 25)
    runs(["a.zarr"], 9, stop=75, steps=100)
    cluster.run("cancel", "resumed")
    runs(["a.zarr"], steps=45, every=15)
    assert runs.load("a.zarr").time.values.tolist() == [10, 20, 30, 45]
