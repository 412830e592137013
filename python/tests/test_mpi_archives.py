"""An MPI export outlasts the archiving of outputs, unless the ranks come to one of those again."""

from collections.abc import Iterator
from pathlib import Path

import pytest
from mpi_lab import Running, build_loop, running
from support import Cluster

BEFORE = """
if (!me) mkdir("year1", 0777), fclose(fopen("year1/mean", "w")), fclose(fopen("restart", "w"));
FILE *log = me ? 0 : fopen("log", "w")"""
#: Only a resumed job finds the file `use`, which says what it does as it ends.
AFTER = """
FILE *use = fopen("use", "r");
struct stat status;
switch (use && !me ? getc(use) : 0) {
case 'r': fopen("restart", "r"); break;
case 'a': fopen("restart", "a"); break;
case 's': stat("restart", &status); break;
case 'e': access("restart", F_OK); break;
case 'm': rename("log", "restart"); break;
case 'k': symlink("restart", "link"), fopen("link", "r"); break;
case 'l': open(".", O_DIRECTORY); break;
case 'n': fopen("year1/new", "w"); break;
}
if (!me) fputs("whole", log), fclose(log)"""
USES = dict.fromkeys("rasemk", "restart") | {"l": "restart", "n": "year1"}


@pytest.fixture
def job(own_cluster: Cluster, tmp_path: Path) -> Iterator[Running]:
    build_loop(tmp_path, before=BEFORE, after=AFTER)
    (tmp_path / "tape").mkdir()
    with running(own_cluster, tmp_path) as job:
        job.export()
        job.cancel()
    for name in "year1", "restart":
        (tmp_path / name).rename(tmp_path / "tape" / name)
    yield job


def resume(job: Running, export: str = "export", code: int = 0) -> str:
    (job.folder / "end").touch()
    words = "--name", "resumed", "--resume-from", export, "-n", 2, "./model"
    return job.cluster.run("mpirun", *words, cwd=job.folder, code=code)[1]


def test_a_resume_goes_on_without_them_through_a_rollback_and_another_export(job: Running) -> None:
    with running(job.cluster, job.folder, "--resume-from", "export") as resumed:
        resumed.roll_back()
        resumed.export("second")
        resumed.cancel()
    (job.folder / "use").write_text("s")
    assert "/restart` is missing" in resume(job, "second", code=1)
    (job.folder / "use").unlink()
    resume(job, "second")
    assert job.text("log") == "whole"


def test_no_rank_takes_one_for_a_file_that_never_was(job: Running) -> None:
    for use, name in USES.items():
        (job.folder / "use").write_text(use)
        assert f"/{name}` is missing" in resume(job, code=1), use
        assert not (job.folder / name).exists()
    for name in "year1", "restart":
        (job.folder / "tape" / name).rename(job.folder / name)
    resume(job)
    assert job.text("log") == "whole" and (job.folder / "year1/new").exists()


def test_one_that_was_open_is_needed(job: Running) -> None:
    (job.folder / "log").unlink()
    errors = resume(job, code=1)
    assert "/log` is missing" in errors and "restart" not in errors
