"""A rank's shell commands run, and their changes to files are undone as its own are."""

import os
import signal
import subprocess
from pathlib import Path

import pytest
from mpi_lab import build, build_loop, running
from support import children, is_running, run, wait_for

# Run twice, any line of this would fail or change the files.
SCRIPT = """set -e
mkdir -p days/$1/deep
echo $1 >> log
(umask 077; printf 'day %s\\n' $1 | tr a-z A-Z > days/$1/text)
mv days/$1/text days/$1/deep/
ln -s deep/text days/$1/link
chmod 444 days/$1/link
cp -p days/$1/link days/$1/copy
touch days/$1/empty
sed -i "s/^/$1 /" edited
printf "%x" $(($1 % 16)) | dd of=edited bs=1 seek=1 conv=notrunc 2>/dev/null
{ echo $1 > /dev/stdout; } > days/$1/redirected
test $1 = 0 || (cd days; rm -r $(($1 - 1))/deep)
echo late $1 >> background &
"""
RUNS_SCRIPT = """
char line[40];
sprintf(line, "sh script %d", step);
if (me == step % 2 && system(line)) MPI_Abort(MPI_COMM_WORLD, 5)"""


def tree(folder: Path) -> dict[str, tuple]:
    def describe(it):
        contents = os.readlink(it) if it.is_symlink() else it.is_file() and it.read_bytes()
        return it.lstat().st_mode, contents

    paths = [*folder.glob("days/**/*"), *(folder / it for it in ("log", "edited", "background"))]
    return {str(it.relative_to(folder)): describe(it) for it in paths}


def test_files_are_as_a_plain_shell_leaves_them_through_rollbacks_and_a_resume(
    own_cluster, tmp_path
):
    plain = tmp_path / "plain"
    plain.mkdir()
    for folder in tmp_path, plain:
        (folder / "script").write_text(SCRIPT)
        (folder / "edited").write_text("first\n")
    build_loop(tmp_path, each=RUNS_SCRIPT, after='if (!me) printf("%d", step)')
    with running(own_cluster, tmp_path) as job:
        job.roll_back()
        export = job.export()
        job.save()
        job.cancel()
    with running(own_cluster, tmp_path, "--resume-from", export) as job:
        job.roll_back()
        steps = int(job.end())
    for step in range(steps):
        # The pipe stays open until the command in the background has ended.
        subprocess.run(["sh", "script", str(step)], cwd=plain, check=True, capture_output=True)
    assert tree(tmp_path) == tree(plain)


WAITS = """
if (system("echo begun >> log; until test -e go; do sleep 0.05; done; echo ended >> log"))
    exit(5)"""


@pytest.mark.parametrize("victim", ["rank", "shell"])
def test_a_kill_during_a_command_costs_only_a_rollback(own_cluster, tmp_path, victim):
    build_loop(tmp_path, before=WAITS)
    with running(own_cluster, tmp_path, ranks=1) as job:
        wait_for((tmp_path / "log").exists)
        [rank] = job.ranks()
        [shell] = children(rank)
        with job.awaiting("resumed"):
            os.kill(rank if victim == "rank" else shell, signal.SIGKILL)
        wait_for(lambda: not is_running(shell))
        (tmp_path / "go").touch()
        job.end()
    assert job.text("log") == "begun\nended\n"


RUNS_ARGUMENT = """
use mpi
character(200) :: line
call MPI_Init(i)
call get_command_argument(1, line)
call execute_command_line(line, exitstat=i)
print '(i0)', i
call MPI_Finalize(i)
end"""


@pytest.fixture(scope="module")
def model(tmp_path_factory):
    build(folder := tmp_path_factory.mktemp("commands"), RUNS_ARGUMENT, "model.f90")
    return folder / "model"


@pytest.mark.parametrize(
    ("line", "code", "words"),
    [
        ("echo said; exit 3", 0, "said\n3\n"),
        ("timeout 0.1 sleep 1000", 0, "124\n"),
        (
            "touch a && ln a b",
            1,
            'in the command "touch a && ln a b": an MPI rank cannot make a hard link',
        ),
        ("kill -9 $PPID", 128 + signal.SIGKILL, "it sent itself a signal"),
    ],
)
def test_a_command_gives_its_status_or_is_refused_by_name(
    model, where, tmp_path, line, code, words
):
    assert words in "".join(run("mpirun", *where, "-n", 1, model, line, cwd=tmp_path, code=code))
