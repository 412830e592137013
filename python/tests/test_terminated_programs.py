"""A node starts with SIGTERM ignored, as under Slurm. Its programs ignore only Slurm's own."""

import os
import signal
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import pytest
from support import Cluster, finish, run, start, wait_for

STOPS = """
import os, subprocess, sys, stencil

RESTORES = "import signal as s; s.signal(15, s.signal(15, print)); print(flush=True); input()"

def stop(command, **options):
    program = subprocess.Popen(command, 0, stdin=subprocess.PIPE, stdout=subprocess.PIPE, **options)
    program.stdout.read(1)
    program.terminate()
    program.communicate()
    return program.returncode

def stop_a_fork():
    reading, writing = os.pipe()
    if not (child := os.fork()):
        os.close(writing), os.read(reading, 1), os._exit(0)
    os.kill(child, 15), os.close(writing), os.close(reading)
    return os.waitpid(child, 0)[1]

def codes(u):
    u[:] = (
        stop(["sh", "-c", "echo; exec cat"]),
        stop(["/bin/sh", "-c", "echo; read x"], env={}, close_fds=False),
        stop(["sh", "-c", "trap 'exit 7' TERM; echo; read x"]),
        stop(["sh", "-c", "trap '' TERM; exec sh -c 'echo; cat'"]),
        stop([sys.executable, "-c", RESTORES]),
        os.system("kill $$"),
        stop_a_fork(),
    )

with stencil.Job() as job:
    u = job.grid((7,), (1,)).field("u")
    job.launch(codes, stencil.write(u))
    print(*u.fetch().astype(int))
"""
WAITS = """
import subprocess, stencil
SCRIPT = "echo $$ >.stencil-pid; until [ -e .stencil-sent ]; do sleep 0.1; done; exit 5"
with stencil.Job() as job:
    job.graph(1)
    print(int(job.launch(lambda: subprocess.call(["sh", "-c", SCRIPT]), reduce="sum")))
"""
SLOW_STARTER = r"""
#include <unistd.h>
static void wait_for_input(void) { char it; write(1, "\n", 1), read(0, &it, 1); }
__attribute__((used, section(".preinit_array"))) static void (*first)(void) = wait_for_input;
int main(void) {}
"""
"""It waits before any library's constructor has run."""
STOPS_EARLY = """
import os, subprocess, sys, stencil

def code(command, send, number):
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    program = subprocess.Popen(command, 0, start_new_session=True, **pipes)
    program.stdout.read(1)
    getattr(os, send)(program.pid, number)
    program.communicate()
    return -program.returncode

with stencil.Job() as job:
    job.graph(1)
    for way in ("./slow", "kill", 15), ("./slow", "kill", 9), ("./script", "killpg", 15):
        print(int(job.launch(lambda: code(*way), reduce="sum")))
"""


@pytest.fixture(scope="module")
def deaf(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    """Its only node is a child of this process, which so stands for Slurm."""
    with Cluster(tmp_path_factory.mktemp("deaf"), machines=1, cores=1) as cluster:
        line = (
            "sh",
            "-c",
            "trap '' TERM; exec \"$@\"",
            "sh",
            sys.executable,
            "-m",
            "stencil",
            "node",
        )
        folders = f"--cluster={cluster.folder}", f"--data={cluster.folder}/deaf"
        with subprocess.Popen([*line, *folders, "--cores=1", "--quiet"]) as node:
            try:
                wait_for(lambda: len(cluster.pids("worker")) == 2)
                cluster.run("drain", "m0")
                yield cluster
            finally:
                node.kill()


def test_a_task_stops_its_programs(deaf: Cluster, tmp_path: Path) -> None:
    (script := tmp_path / "stops.py").write_text(STOPS)
    wanted = run("run", script, "--reference")[0]
    assert deaf.run("run", script)[0] == wanted == "-15 -15 7 0 -15 15 15\n"


def prepare_slow_starter(folder: Path, *options: str) -> None:
    line = ["cc", *options, "-xc", "-", "-oslow"]
    subprocess.run(line, input=SLOW_STARTER, text=True, cwd=folder, check=True)
    (folder / "script").write_text("#! ./slow word\n")
    (folder / "script").chmod(0o755)
    (folder / "stops.py").write_text(STOPS_EARLY)


def test_one_that_is_stopped_as_it_starts_is_not_taken_for_static(
    deaf: Cluster, tmp_path: Path
) -> None:
    prepare_slow_starter(tmp_path)
    wanted = run("run", "stops.py", "--reference", cwd=tmp_path)[0]
    assert deaf.run("run", "stops.py", cwd=tmp_path)[0] == wanted == "15\n9\n15\n"


@pytest.mark.parametrize("program", ["slow", "script"])
def test_a_static_one_is_refused_although_it_is_stopped(tmp_path: Path, program: str) -> None:
    prepare_slow_starter(tmp_path, "-static")
    (tmp_path / "stops.py").write_text(STOPS_EARLY.replace("./slow", f"./{program}"))
    errors = run("run", "stops.py", "--reference", cwd=tmp_path, code=1)[1]
    assert f"it starts `./{program}`, which does not report" in errors


def test_the_notice_of_a_preemption_does_not(deaf: Cluster, tmp_path: Path) -> None:
    (tmp_path / "waits.py").write_text(WAITS)
    (pid := tmp_path / ".stencil-pid").touch()
    driver = start("run", "waits.py", "--cluster", deaf.folder, cwd=tmp_path)
    os.kill(int(wait_for(pid.read_text)), signal.SIGTERM)
    (tmp_path / ".stencil-sent").touch()
    assert finish(driver)[0] == "5\n"


DOOMED_STARTER = r"""
#include <signal.h>
#include <unistd.h>
static void allow(void) { sigsetmask(0); }
__attribute__((used, section(".preinit_array"))) static void (*first)(void) = allow;
int main(int count, char **words) {
  char it;
  sigsetmask(~0), write(1, "\n", 1), read(0, &it, 1);
  return execv(words[0], words);
}
"""
"""It starts another with a signal pending, which ends that one before any constructor has run."""


def test_one_that_a_signalled_program_starts_is_not_taken_for_static(tmp_path: Path) -> None:
    line = ["cc", "-w", "-xc", "-", "-odoomed"]
    subprocess.run(line, input=DOOMED_STARTER, text=True, cwd=tmp_path, check=True)
    prepare_slow_starter(tmp_path)
    (tmp_path / "stops.py").write_text(STOPS_EARLY.replace("./slow", "./doomed"))
    assert run("run", "stops.py", "--reference", cwd=tmp_path)[0] == "15\n9\n15\n"
