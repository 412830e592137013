"""`stencil run --check` changes none of the user's files, however the script reaches them."""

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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Check beyond its folder")
@pytest.mark.parametrize(
    "line",
    [
        "mkdir -p new && rm latest && ln -s new latest && touch new/file && cat latest/file",
        "chmod 700 old",
    ],
)
def test_links_and_folders_are_copied_too(tmp_path: Path, line: str) -> None:
    (old := tmp_path / "results/old").mkdir(parents=True)
    old.chmod(0o755)
    old.with_name("latest").symlink_to("old")
    (work := tmp_path / "work").mkdir()
    (work / "model.py").write_text(f"""import subprocess, stencil
subprocess.run({line!r}, shell=True, check=True, cwd={str(old.parent)!r})
with stencil.Job() as job:
    job.launch(lambda u: None, stencil.write(job.grid((4,), (2,)).field("u")))
""")
    run("run", "model.py", "--check", cwd=work)
    assert old.stat().st_mode & 0o777 == 0o755
