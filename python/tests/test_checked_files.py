"""`stencil run --check` changes none of the user's files, however the script reaches them."""

import tempfile
from pathlib import Path

import pytest
from support import run

SCRIPT = """
import os, shutil, sys
from pathlib import Path
import stencil

out, number = Path(sys.argv[1]), sys.argv[2]

def step(u):
    (out / "task").write_text(number)
    u += float((out / "input").read_text())

shutil.rmtree(out / "old", ignore_errors=True)
(out / "old").mkdir()
(out / "old" / number).touch()
(out / "input").write_text(number)
with stencil.Job() as job:
    u = job.grid((4,), (1,)).field("u")
    job.launch(step, stencil.write(u))
    job.output(out / "u.zarr", u, overwrite=True).write()
    job.output(out / f"{number}.zarr", u).write()
    assert u.fetch()[0] == float(number)
os.system(f"echo {number} >>{out}/log; touch {out}/{number}")
"""


@pytest.mark.parametrize("way", ["link", "../results", "absolute"])
def test_real_results_stay_as_they_are(tmp_path: Path, way: str) -> None:
    def contents() -> dict[Path, bytes | bool]:
        return {it: it.is_file() and it.read_bytes() for it in results.rglob("*")}

    (results := tmp_path / "results").mkdir()
    (work := tmp_path / "work").mkdir()
    (work / "link").symlink_to(results)
    (work / "model.py").write_text(SCRIPT)
    run("run", "model.py", "--reference", "--", results, 1, cwd=work)
    before = contents()
    run("run", "model.py", "--check", "--", results if way == "absolute" else way, 2, cwd=work)
    assert contents() == before


RESHUFFLE = """
import glob, os, shutil, subprocess, sys
from pathlib import Path
import stencil

out = Path(sys.argv[1])
os.link(out / "kept/file", out / "kept/twin")
(out / "kept/twin").write_text("new")
(out / "draft").write_text("new")
os.replace(out / "answer", out / "answer.bak")
os.replace(out / "draft", out / "answer")
line = "mkdir new && rm latest && ln -s new latest && touch new/file && cat latest/file"
subprocess.run(line + " && chmod 700 kept", shell=True, check=True, cwd=out)
os.rename(out / "new", out / "done")
os.rename(out / "old", out / "older")
assert (out / "older/deep/file").read_text() == "real"
shutil.rmtree(out / "gone")
with stencil.Job() as job:
    job.launch(lambda u: None, stencil.write(u := job.grid((4,), (2,)).field("u")))
    job.output(out / "u.zarr", u).write()
    job.output(out / "kept/new/u.zarr", u).write()
(out / "kept/new/notes").touch()
assert glob.glob(f"{out}/*.zarr/zarr.json") == [f"{out}/u.zarr/zarr.json"]
kinds = {it.name: it.is_dir(follow_symlinks=False) for it in os.scandir(out)}
assert sorted(it for it in kinds if kinds[it]) == ["done", "kept", "older", "u.zarr"]
assert sorted(it for it in kinds if not kinds[it]) == ["answer", "answer.bak", "latest"]
assert [(out / it).read_text() for it in ("answer", "answer.bak")] == ["new", "real"]
"""


@pytest.mark.parametrize("disk", [None, "/dev/shm"])
def test_links_and_folders_are_copied_too(tmp_path: Path, disk: str | None) -> None:
    def contents() -> dict[Path, tuple[int, bytes | bool]]:
        found = results.rglob("*")
        return {it: (it.lstat().st_mode, it.is_file() and it.read_bytes()) for it in found}

    with tempfile.TemporaryDirectory(dir=disk) as name:
        results = Path(name)
        for file in "answer", "old/deep/file", "gone/deep/file", "kept/file":
            (results / file).parent.mkdir(parents=True, exist_ok=True)
            (results / file).write_text("real")
        (results / "latest").symlink_to("old")
        (tmp_path / "model.py").write_text(RESHUFFLE)
        before = contents()
        run("run", "model.py", "--check", "--", results, cwd=tmp_path)
        assert contents() == before
