"""An export holds the files that tasks read and update, however far the job goes on."""

import shutil
from pathlib import Path

import pytest
from support import Cluster, finish, start, wait_for
from test_driver_files import drive  # noqa: F401
from test_skipped_effects import Drive

MODEL = """
import os, sys
from pathlib import Path
import stencil.state

stencil.state._Pacer.is_due = lambda *_: True

def count(u):
    u += (n := int(Path("count").read_text()))
    Path("count").write_text(str(n + 1))

with stencil.Job(workers=1) as job:
    u = job.grid((1,), (1,)).field("u")
    state = stencil.State(done=0)
    for step in job.steps(10**6, state):
        job.launch(count, stencil.write(u))
        job.wait()
        state.done += 1
        if os.path.islink(".stencil-stop"):
            break
    print(u.fetch()[0] == sum(range(state.done)))
"""


@pytest.mark.xfail(strict=True, raises=ValueError, reason="Export without its files")
@pytest.mark.parametrize("mode", [0o644, 0o600])
def test_a_resume_can_be_given_them(cluster: Cluster, tmp_path: Path, mode: int) -> None:
    (tmp_path / "model.py").write_text(MODEL)
    (count := tmp_path / "count").write_text("0")
    count.chmod(mode)

    def wait_for_steps_after(step: int) -> None:
        wait_for(lambda: int(count.read_text() or 0) > step + 3)

    line = "run", "model.py", "--name", tmp_path.name
    driver = start(*line, "--cluster", cluster.folder, cwd=tmp_path)
    try:
        wait_for_steps_after(0)
        cluster.run("export", tmp_path.name, tmp_path / "export")
        [copy] = tmp_path.glob(f"export/*/stencil/files{count}")
        wait_for_steps_after(int(copy.read_text()))
    finally:
        (tmp_path / ".stencil-stop").symlink_to("now")
        finish(driver, 0)
    assert copy.stat().st_mode & 0o777 & ~mode == 0
    assert "`stencil/files`" in cluster.run(*line, "--resume-from=export", cwd=tmp_path, code=1)[1]
    shutil.copyfile(copy, count)
    assert cluster.run(*line, "--resume-from=export", cwd=tmp_path)[0].strip() == "True"


LATE = """
from pathlib import Path

def count():
    tally = Path("tally")
    tally.write_text(str(1 + (tally.exists() and int(tally.read_text()))))

u = begin()
for step in job.steps(6, stencil.State()):
    job.wait()
    if f"die{step}" in sys.argv:
        os._exit(9)
    if step == 0 and "made" in sys.argv:
        job.launch(lambda: Path("tally").write_text("0") and None)
    job.launch(count if step >= 3 else lambda: None)
job.wait()
print(Path("tally").read_text())
"""


@pytest.mark.parametrize("how", ["there", "absent", "made"])
def test_one_that_tasks_first_used_after_the_export_is_not_updated_twice(
    drive: Drive,  # noqa: F811
    cluster: Cluster,
    tmp_path: Path,
    how: str,
) -> None:
    def put_back() -> None:
        tally = tmp_path / "tally"
        tally.write_text("0") if how != "absent" else tally.unlink(missing_ok=True)

    if how == "there":
        put_back()
    drive("run", LATE, how, "die1", code=9)
    cluster.run("export", tmp_path.name, tmp_path / "export")
    assert drive("run", LATE, how)[0] == "3"
    cluster.run("resume", tmp_path / "export")
    assert "went on to change after the export" in drive("run", LATE, how, code=3)[1]
    put_back()
    cluster.run("resume", tmp_path / "export")
    assert drive("run", LATE, how)[0] == "3"


SNAPSHOTS = """
import netCDF4

u = begin()
for step in job.steps(4, stencil.State()):
    job.wait()
    if f"die{step}" in sys.argv:
        os._exit(9)
    job.launch(lambda step: netCDF4.Dataset(f"{step}.nc", "w").close(), step)
"""


def test_one_that_a_library_only_replaces_is_no_update(
    drive: Drive,  # noqa: F811
    cluster: Cluster,
    tmp_path: Path,
) -> None:
    drive("run", SNAPSHOTS, "die1", code=9)
    cluster.run("export", tmp_path.name, tmp_path / "export")
    drive("run", SNAPSHOTS)
    cluster.run("resume", tmp_path / "export")
    drive("run", SNAPSHOTS)
