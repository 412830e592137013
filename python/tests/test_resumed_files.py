"""A resume finds its files as they were at the export, or is refused."""

from pathlib import Path

from support import Cluster
from test_driver_files import drive  # noqa: F401
from test_repeated_steps import LOOP, STATE
from test_skipped_effects import Drive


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
