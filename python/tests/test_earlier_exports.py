"""The exports and outputs of earlier commits. Those commits wrote them; never write them again."""

import shutil
from pathlib import Path

import numpy as np
import pytest
import xarray
from support import HERE, Cluster

import stencil

SAME = "--same-script", "--job-number", 1
# These are what the reference run of 2c8e4fa printed.
ANSWERS = {
    "ties": """[7, 7, 7, 7, 7, 7, 7, 7, 7]
{'dt': 7} {'dt': 7} 7 7.0
7.0 1 True
7.0 7.0
465.0 435 435.0 435 deque([28, 29], maxlen=2) 487.6713629723966
2600.0 4.0 3.0 240.0""",
    "first-ties": "7.0 7 7 8.0",
    "plain": "[19.0, 15.0, 37.0, 21.0, 55.0, -9.0, 73.0, -183.0] [-183.0, 73.0, -183.0, 73.0]",
    "inside": "[639.0, 639.0, 639.0, 639.0]",
    "native": "107079.0 [50841.0, 50113.0, 50843.0, 52299.0, 53029.0, 52301.0]",
    "files": "[40.0, 40.0, 40.0, 40.0] run",
}


def resume(
    cluster: Cluster, fixture: str, folder: Path, *words: object, code: int = 0
) -> tuple[str, str]:
    """Resumes a copy of a fixture's export with its own script, and returns what that prints."""
    if not (folder / "exports").exists():
        shutil.copytree(HERE / "exports" / fixture, folder, dirs_exist_ok=True)
    line = "run", "model.py", "--name", fixture, "--resume-from", "exports", *words
    out, errors = cluster.run(*line, cwd=folder, code=code)
    return out.strip(), errors


@pytest.mark.parametrize("kind", ANSWERS)
def test_an_export_of_2c8e4fa_resumes_whole(cluster: Cluster, tmp_path: Path, kind: str) -> None:
    out, errors = resume(cluster, f"2c8e4fa-{kind}", tmp_path)
    assert out == ANSWERS[kind]
    assert "Resuming" in errors and "the state held" not in errors
    assert cluster.events(f"2c8e4fa-{kind}", "committed")[0]["iteration"] >= 4


def test_so_do_its_outputs(cluster: Cluster, tmp_path: Path) -> None:
    resume(cluster, "2c8e4fa-outputs", tmp_path)
    records, means = (xarray.open_zarr(tmp_path / it, chunks=None) for it in ("records", "means"))
    start = np.arange(8.0).reshape(2, 2, 2)
    assert records.time.values.tolist() == [*range(4, 25, 4)]
    np.testing.assert_array_equal(records.u, [start + it for it in range(4, 25, 4)])
    assert means.time.values.tolist() == [2, 24] and means.depth.values.tolist() == [50]
    np.testing.assert_array_equal(means.u, [start[1:] + 1.5, start[1:] + 13.5])


@pytest.mark.parametrize("other", ["more.c", "more.f90"])
def test_a_resume_says_if_the_last_bits_of_fortran_may_differ(
    cluster: Cluster, tmp_path: Path, other: str
) -> None:
    shutil.copytree(HERE / "exports/2c8e4fa-native", tmp_path, dirs_exist_ok=True)
    (tmp_path / other).touch()
    script = tmp_path / "model.py"
    script.write_text(script.read_text().replace('"mix.c"', f'"mix.c", "{other}"'))
    out, errors = resume(cluster, other, tmp_path, *SAME)
    assert out == ANSWERS["native"] and ("other last bits" in errors) == (other == "more.f90")


@pytest.mark.parametrize(
    ("fixture", "number", "answer"),
    [
        ("format-1-sweep", 2, "5\n500"),
        ("c052d20-cache", 1, str([20.0] * 4)),
        ("c052d20-roll", 1, str([0.0, 90.0, 180.0, 270.0])),
    ],
)
def test_an_older_export_waits_to_be_told_what_it_lacks(
    cluster: Cluster, tmp_path: Path, fixture: str, number: int, answer: str
) -> None:
    out, errors = resume(cluster, fixture, tmp_path, code=3)
    assert not out and "--same-script --job-number N" in errors
    assert "--same-script" in resume(cluster, fixture, tmp_path, "--job-number", number, code=3)[1]
    # One of the scripts has rolled the exported longitudes.
    script = tmp_path / "model.py"
    script.write_text(script.read_text().replace("else 180", "else 0"))
    assert resume(cluster, fixture, tmp_path, "--same-script", "--job-number", number)[0] == answer


def test_its_job_may_be_exported_again_within_the_step(cluster: Cluster, tmp_path: Path) -> None:
    shutil.copytree(HERE / "exports/c052d20-cache", tmp_path, dirs_exist_ok=True)
    script, end = tmp_path / "model.py", "        if step == 2 and"
    more = "        if step == 2: job.launch(add, stencil.write(u), 1.0); job.wait()\n"
    text = script.read_text().replace(end, more + end)
    # Only the first resume fills its cache before the loop.
    script.write_text(text.replace("with stencil.Job", "rate()\nwith stencil.Job"))
    resume(cluster, "filled", tmp_path, *SAME, "--", "die", code=9)
    shutil.rmtree(tmp_path / "exports")
    cluster.run("export", "filled", tmp_path / "exports")
    cluster.run("cancel", "filled")
    script.write_text(text)
    assert resume(cluster, "unfilled", tmp_path)[0] == str([21.0] * 4)


def test_a_submitted_script_is_told_too(cluster: Cluster, tmp_path: Path) -> None:
    shutil.copytree(HERE / "exports/c052d20-roll", tmp_path, dirs_exist_ok=True)
    line = "submit", "model.py", "--name", "told", "--resume-from", "exports", "--wait"
    cluster.run(*line, cwd=tmp_path, code=1)
    assert "--same-script" in cluster.run("logs", "told")[0]
    cluster.run(*line, *SAME, cwd=tmp_path)


@pytest.mark.parametrize("fixture", ["c052d20-faces", "format-1-edited"])
def test_one_that_lacks_faces_can_only_be_loaded(
    cluster: Cluster, tmp_path: Path, fixture: str
) -> None:
    errors = resume(cluster, fixture, tmp_path, *SAME, code=2)[1]
    assert "left out the faces of `u`" in errors and "stencil.open_checkpoint" in errors
    if cluster.job(fixture)["state"] != "failed":
        cluster.run("cancel", fixture)
    items = stencil.open_checkpoint(tmp_path / "exports").u.fillna(4.0).values
    with stencil.Job(reference=True) as job:
        axes = range(items.ndim)
        u = job.grid([4 for _ in axes], [2 for _ in axes]).field("u", items, staggered=axes)
        assert (u.fetch() == 4).all()
