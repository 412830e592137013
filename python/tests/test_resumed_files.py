"""A resume finds its files as they were at the export, or is refused."""

from pathlib import Path

import numpy as np
import pytest
from support import Cluster
from test_driver_files import drive  # noqa: F401
from test_repeated_steps import LOOP, STATE, both_loops, both_ways
from test_skipped_effects import Drive

FORCED = """
u = begin()
for step in job.steps(5, {state}):
    job.wait()
    if step == 2:
        die()
    if step == {changed}:
        {change}
    if step >= {read}:
        job.launch(lambda u: u.fill(u[0] + np.loadtxt("rate").sum()), write(u))
print(u.fetch()[0])
"""


@both_ways
def test_an_input_that_tasks_first_read_after_the_export_is_compared(
    drive: Drive,  # noqa: F811
    cluster: Cluster,
    tmp_path: Path,
    how: str,
) -> None:
    script = FORCED.format(state=STATE, read=3, changed=4, change='np.savetxt("rate", [100])')
    (rate := tmp_path / "rate").write_text("1")
    drive(how, script, "die", code=9)
    cluster.run("export", tmp_path.name, tmp_path / "export")
    assert drive(how, script)[0] == "101.0"
    cluster.run("resume", tmp_path / "export")
    assert "rate`, which the exported script" in drive(how, script, code=1 + 2 * (how == "run"))[1]
    for text in "12":
        rate.write_text(text)
        cluster.run("resume", tmp_path / "export")
        assert drive(how, script)[0] == f"10{text}.0"


@both_loops
@pytest.mark.parametrize(("sign", "answer"), [(">", "29.0"), (">>", "32.0")])
def test_an_unobserved_program_may_change_the_exported_version_of_an_input(
    drive: Drive,  # noqa: F811
    cluster: Cluster,
    tmp_path: Path,
    state: str,
    sign: str,
    answer: str,
) -> None:
    script = FORCED.format(state=state, read=0, changed=2, change=f'os.system("echo 9 {sign}rate")')
    (rate := tmp_path / "rate").write_text("1\n")
    drive("python", script, "die", code=9)
    cluster.run("export", tmp_path.name, tmp_path / "export")
    cluster.run("cancel", tmp_path.name)
    cluster.run("resume", tmp_path / "export")
    assert drive("python", script)[0] == answer
    rate.write_text("1\n9\n")
    cluster.run("resume", tmp_path / "export")
    assert "before the export" in drive("python", script, code=1)[1]


def test_a_submitted_resume_keeps_the_large_results_that_its_set_up_clears(
    drive: Drive,  # noqa: F811
    cluster: Cluster,
    tmp_path: Path,
) -> None:
    before = f"os.chdir({str(tmp_path)!r}); os.environ['NAME'] = {tmp_path.name!r}\n"
    before += "shutil.rmtree('out', ignore_errors=True); os.mkdir('out')"
    body = "np.save(f'out/{step}', np.ones(1 << 15))"
    drive("run", LOOP.format(before=before, state=STATE, body=body, answer=""), "die", code=9)
    cluster.run("export", tmp_path.name, tmp_path / "export")
    cluster.run("cancel", tmp_path.name)
    options = "--name", tmp_path.name, "--resume-from", "export", "--wait"
    cluster.run("submit", "model.py", *options, cwd=tmp_path)
    assert sorted(it.stem for it in tmp_path.glob("out/*")) == [*"012345"]


TALLY = """
u = begin()
for step in job.steps(6, stencil.State()):
    job.wait()
    if f"die{step}" in sys.argv:
        os._exit(9)
    if step == 3:
        np.save("sum", np.load("sum.npy") + 1)
    job.launch(lambda u: None, write(u))
print(np.load("sum.npy"))
"""


def test_a_second_export_remembers_what_the_first_job_went_on_to_replace(
    drive: Drive,  # noqa: F811
    cluster: Cluster,
    tmp_path: Path,
) -> None:
    np.save(tmp_path / "sum", 0)
    for exported_at, cancelled_at in ("die1", "die5"), ("die2", "die3"):
        drive("run", TALLY, exported_at, code=9)
        cluster.run("export", tmp_path.name, tmp_path / "export")
        drive("run", TALLY, cancelled_at, code=9)
        cluster.run("cancel", tmp_path.name)
        cluster.run("resume", tmp_path / "export")
    assert "which the exported script had read" in drive("run", TALLY, code=3)[1]
    np.save(tmp_path / "sum", 0)
    assert drive("run", TALLY)[0] == "1"
