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


def test_the_notice_of_a_preemption_does_not(deaf: Cluster, tmp_path: Path) -> None:
    (tmp_path / "waits.py").write_text(WAITS)
    (pid := tmp_path / ".stencil-pid").touch()
    driver = start("run", "waits.py", "--cluster", deaf.folder, cwd=tmp_path)
    os.kill(int(wait_for(pid.read_text)), signal.SIGTERM)
    (tmp_path / ".stencil-sent").touch()
    assert finish(driver)[0] == "5\n"
