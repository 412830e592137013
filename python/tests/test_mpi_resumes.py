"""A resume of an MPI job gives the right files, or is refused before it has changed anything."""

import os
import shutil
import signal
import subprocess

import pytest
from mpi_lab import build_loop, running
from support import PATIENCE_S, wait_for

HEADER_BYTES = 2_500_000
BEFORE = f"""
FILE *history = me ? 0 : fopen("history", "w"), *forcing = me ? fopen("forcing", "r") : 0;
if (history) fprintf(history, "%{HEADER_BYTES}s", "");
int table = open("table", O_RDONLY);
if (me) mmap(0, 1, PROT_READ, MAP_PRIVATE, table, 0);
close(table)"""
EACH = r"""
char name[30];
sprintf(name, "restart.%d", step);
if (history) fprintf(history, "%d\n", step), fflush(history);
if (history && step % 20 == 0) fclose(fopen(name, "w"))"""


@pytest.fixture
def job(own_cluster, tmp_path):
    for name in "forcing", "table":
        (tmp_path / name).write_text("1")
    build_loop(tmp_path, before=BEFORE, each=EACH)
    with running(own_cluster, tmp_path) as job:
        yield job


def outputs(job):
    found = [*job.folder.glob("history"), *job.folder.glob("restart.*")]
    return {it.name: hash(it.read_bytes()) for it in found}


def resume(job, export, code=0):
    words = "--name", "resumed", "--resume-from", export, "-n", 2, "./model"
    return job.cluster.run("mpirun", *words, cwd=job.folder, code=code)[1]


def assert_is_refused(job, export, words):
    before = outputs(job)
    (job.folder / "end").touch()
    assert words in resume(job, export, code=1)
    assert outputs(job) == before


def assert_is_whole(job):
    steps = job.text("history").split()
    assert steps and steps == [str(it) for it in range(len(steps))]


@pytest.mark.parametrize("ending", ["end", "cancel"])
def test_a_history_that_was_written_over_is_refused_until_it_is_put_back(job, ending):
    export, history = job.export(), job.folder / "history"
    job.save()
    getattr(job, ending)()
    shutil.copy2(history, job.folder / "archive")
    with open(history, "r+") as file:
        file.seek(HEADER_BYTES // 2)
        file.write("other")
    assert_is_refused(job, export, "/history` has changed")
    history.unlink()
    assert_is_refused(job, export, "/history` is missing")
    shutil.copy2(job.folder / "archive", history)
    resume(job, export)
    assert_is_whole(job)


def test_a_resume_does_not_discard_another_runs_file(job):
    export, history = job.export(), job.folder / "history"
    job.save()
    job.end()
    history.unlink()
    history.write_text("another run's")
    assert_is_refused(job, export, "Move those files away")
    history.rename(job.folder / "aside")
    resume(job, export)
    assert_is_whole(job)


def test_a_changed_program_or_input_is_refused_before_anything_is_undone(job):
    early, late = job.export("early"), job.export("late")
    job.end()
    for name in "model", "table", "forcing":
        original = (job.folder / name).read_bytes()
        (job.folder / name).rename(job.folder / "aside")
        (job.folder / name).write_bytes(original + b"more")
        (job.folder / name).chmod(0o755)
        assert_is_refused(job, early, f"/{name}` ")
        (job.folder / "aside").replace(job.folder / name)
    resume(job, late)
    assert_is_whole(job)


def test_a_job_can_be_retried_after_a_refused_resume(job):
    export = job.export()
    os.kill(wait_for(job.ranks)[0], signal.SIGBUS)
    assert job.driver.wait(PATIENCE_S) == 128 + signal.SIGBUS
    wait_for(lambda: not job.ranks())
    (job.folder / "restart.0").rename(job.folder / "aside")
    (job.folder / "restart.0").write_text("another run's")
    assert_is_refused(job, export, "/restart.0` has changed")
    (job.folder / "aside").rename(job.folder / "restart.0")
    (job.folder / "end").unlink()
    job.cluster.run("retry", "job")
    with running(job.cluster, job.folder) as retried:
        retried.save()
        retried.save()
        retried.end()
    assert_is_whole(job)


MAPS_WHAT_IT_REWRITES = """
static void *table;
char name[30];
if (table) munmap(table, 4);
MPI_Barrier(MPI_COMM_WORLD);
/* These files are put back before the table, which takes a while. */
for (int i = 0; i <= 60 && !me; i++) {
    sprintf(name, "station.%d", i);
    int file = i ? open(name, O_WRONLY | O_APPEND | O_CREAT, 0644) : creat("table", 0644);
    write(file, &step, 4), close(file);
}
MPI_Barrier(MPI_COMM_WORLD);
int file = open("table", O_RDONLY);
table = mmap(0, 4, PROT_READ, MAP_PRIVATE, file, 0), close(file);
for (int i = 0; i < 50; i++) MPI_Barrier(MPI_COMM_WORLD)"""


def test_ranks_are_restored_only_once_their_mapped_files_are_back(own_cluster, tmp_path):
    build_loop(tmp_path, each=MAPS_WHAT_IT_REWRITES)
    with running(own_cluster, tmp_path) as job:
        export = job.export()
        station = tmp_path / "station.1"
        size = station.stat().st_size
        wait_for(lambda: station.stat().st_size > size + 8)
        job.end()
    resume(job, export)
    assert not [it for it in own_cluster.events("resumed", "resumed") if "left out" in it["reason"]]


APPENDS = {
    "before": 'FILE *log = fopen("history", "a")',
    "each": 'if (!me) fprintf(log, "%d ", step), fflush(log)',
}
RARELY = "--checkpoint-every", 10000, "--work-lost-max", "none"


def advance(job):
    now = wait_for(lambda: job.figure("iteration"))
    wait_for(lambda: job.figure("iteration") > now + 1)


def test_a_cluster_that_is_put_back_from_a_copy_rolls_the_files_back(own_cluster, tmp_path):
    build_loop(tmp_path, **APPENDS)
    for is_copied in False, True:
        with running(own_cluster, tmp_path, saving=RARELY) as job:
            advance(job)
        own_cluster.run("down")
        if is_copied:
            shutil.rmtree(own_cluster.folder)
            (tmp_path / "copy").rename(own_cluster.folder)
        else:
            subprocess.run(["cp", "-a", own_cluster.folder, tmp_path / "copy"], check=True)
        own_cluster.run("up")
    with running(own_cluster, tmp_path, saving=RARELY) as job:
        advance(job)
        job.end()
    assert_is_whole(job)


def test_an_export_that_no_driver_saw_outlasts_a_retry(own_cluster, tmp_path):
    stops = '; if (!access("stop", F_OK)) mkdir("stopped", 0777), pause()'
    build_loop(tmp_path, **APPENDS | {"each": APPENDS["each"] + stops})
    with running(own_cluster, tmp_path, saving=RARELY) as job:
        advance(job)
        own_cluster.run("export", "job", tmp_path / "export")
        (tmp_path / "stop").touch()
        wait_for((tmp_path / "stopped").exists)
    (tmp_path / "stop").unlink()
    os.kill(job.ranks()[0], signal.SIGBUS)
    wait_for(lambda: own_cluster.job("job")["state"] == "failed")
    own_cluster.run("retry", "job")
    with running(own_cluster, tmp_path, saving=RARELY) as job:
        advance(job)
        job.end()
    resume(job, tmp_path / "export")
    assert_is_whole(job)


def test_an_export_just_before_a_failure_outlasts_the_retry(own_cluster, tmp_path):
    build_loop(tmp_path, **APPENDS)
    with running(own_cluster, tmp_path, saving=RARELY) as job:
        advance(job)
        own_cluster.run("export", "job", tmp_path / "export")
        os.kill(job.ranks()[0], signal.SIGBUS)
        assert job.driver.wait(PATIENCE_S) == 128 + signal.SIGBUS
    own_cluster.run("retry", "job")
    with running(own_cluster, tmp_path, saving=RARELY) as job:
        advance(job)
        job.end()
    resume(job, tmp_path / "export")
    assert_is_whole(job)
