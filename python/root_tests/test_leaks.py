"""What a third account can read of jobs whose user and nodes are ordinary accounts."""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest
from leaks import inflated, stored
from support import finish, wait_for

AS_ACCOUNT = Path(__file__).parents[2] / "testing/as-account.sh"
MODEL = """
import os, pathlib, sys, time, stencil
out, login = sys.argv[1:3]

def keep(u):
    for name in "result", "private/result":
        pathlib.Path(out, name).write_text(os.environ["LICENCE"] * ("/" in name))

with stencil.Job() as job:
    job.setup(lambda: pathlib.Path(login).read_text() and None)
    u = job.grid((4, 4), (2, 1)).field("u")
    step = stencil.build("step.c", flags=[f'-DOUT="{out}"']).step if "c" in sys.argv else None
    outputs = [job.output(f"{out}/deep/u.{it}", u, dims=("y", "x")) for it in ("zarr", "nc")]
    job.launch(step or keep, stencil.write(u), over=job.subset([0]))
    for output in outputs:
        output.write(time=0)
    job.wait()
    os.makedirs(f"{out}/.stencil-began", exist_ok=True)
    for _ in job.steps(None, stencil.State()):
        float(job.launch(lambda u: u.__iadd__(1).sum(), stencil.write(u), reduce="sum"))
        time.sleep(0.1)
        if os.path.exists(f"{out}/.stencil-ends") and not job.is_catching_up:
            break
"""
# Its static variable has it audited, on copies of its files.
STEP = """
#include <stdio.h>
#include <stdlib.h>
#include <stencil.h>
int step(stencil_task *task) {
    static volatile long work;
    work = task->iteration + 1;
    FILE *file = fopen(OUT "/private/result", "w");
    fputs(getenv("LICENCE"), file);
    return fclose(file), STENCIL_OK;
}
"""
RANK = """
#include <mpi.h>
#include <sys/stat.h>
int main(void) {
    MPI_Init(0, 0), mkdir("mpi/.stencil-began", 0777);
    for (;;) MPI_Barrier(MPI_COMM_WORLD);
}
"""


class Account:
    """It has a home and a cluster's folder in `shared`, and no group in common with another."""

    def __init__(self, shared: Path, number: int, umask: int = 0o022) -> None:
        self.number, self.home, self._umask = number, shared / str(number), umask
        self.lab = self.home / "lab"
        self.make_folder(self.home, 0o755)
        folders = {"HOME": self.home, "TMPDIR": shared, "STENCIL_CLUSTER": self.lab}
        self.login = {name: str(it) for name, it in folders.items()}
        self.login |= {"PATH": os.defpath, "OPENBLAS_THREAD_TIMEOUT": "4", "LICENCE": "none"}

    def make_folder(self, path: Path, mode: int) -> None:
        path.mkdir()
        path.chmod(mode)
        os.chown(path, self.number, self.number)

    def start(self, *words: object) -> subprocess.Popen[str]:
        line = [*map(str, (AS_ACCOUNT, self.number, sys.executable, "-m", "stencil", *words))]
        pipe, shared = subprocess.PIPE, self.home.parent
        return subprocess.Popen(
            line, stdout=pipe, stderr=pipe, text=True, cwd=shared, env=self.login, umask=self._umask
        )

    def run(self, *words: object) -> str:
        return str(finish(self.start(*words))[0])

    @contextmanager
    def cluster(self) -> Iterator[None]:
        self.run("up", "--machines=3", "--cores=1")
        try:
            yield
        finally:
            self.run("down")

    def readable(self, *folders: Path) -> set[Path]:
        """It is told the names, since it may guess one that it cannot list."""
        names = (
            os.path.join(at, it) for top in folders for at, _, its in os.walk(top) for it in its
        )
        script = 'while read -r it; do if [ -f "$it" -a -r "$it" ]; then echo "$it"; fi; done'
        line = "setpriv", f"--reuid={self.number}", f"--regid={self.number}", "--clear-groups"
        given = "".join(f"{it}\n" for it in names)
        found = subprocess.check_output([*line, "sh", "-c", script], input=given, text=True)
        return {*map(Path, found.splitlines())}


@pytest.fixture
def shared() -> Iterator[Path]:
    if subprocess.run(["unshare", "--mount", "true"]).returncode:
        pytest.skip("this machine allows no mounts")
    with tempfile.TemporaryDirectory() as path:
        os.chmod(path, 0o1777)
        for name, text in {"model.py": MODEL, "step.c": STEP, "rank.c": RANK}.items():
            Path(path, name).write_text(text)
        yield Path(path)


def begin(user: Account, out: Path, *words: object) -> subprocess.Popen[str]:
    driver = user.start(*words)
    wait_for(lambda: (out / ".stencil-began").exists() or driver.poll() is not None)
    assert driver.poll() is None, driver.communicate()
    return driver


@pytest.mark.parametrize("kind", ["python", "c", "submitted", "mpi"])
def test_no_planted_secret_can_be_read(shared: Path, kind: str) -> None:
    def leaks() -> list[Path]:
        assert out / "exports" in {it.parents[1] for it in eve.readable(out)}
        return [it for it in eve.readable(shared) if holds_one(it)]

    def holds_one(path: Path) -> bool:
        try:
            return any(dummy.encode() in it for it in inflated([path.read_bytes()]))
        except FileNotFoundError:
            return False

    ann, eve, out = Account(shared, 47301), Account(shared, 47303), shared / kind
    dummy = f"dummy{os.urandom(8).hex()}"
    ann.make_folder(out, 0o755)
    ann.make_folder(out / "private", 0o700)
    (login := out / "private/login").write_text(dummy)
    ann.login |= {"LICENCE": dummy, "API_TOKEN": dummy, "HEADERS": f"Authorization: Bearer {dummy}"}
    words: tuple[object, ...] = "--name=sea", "model.py", "--", out, login, kind, f"--pw={dummy}"
    if kind == "mpi":
        ann.run("mpicc", "rank.c", "-o", "rank")
        words = "--name=sea", "-n", 2, "-x", f"GIVEN={dummy}", "./rank"
    verb = {"mpi": "mpirun", "submitted": "submit --wait"}.get(kind, "run")
    with ann.cluster():
        driver = begin(ann, out, *verb.split(), *words)
        ann.run("export", "sea", out / "exports")
        assert not leaks()
        for process in json.loads(ann.run("status", "--json"))["processes"]:
            if process["role"] == "worker":
                os.kill(process["pid"], signal.SIGKILL)
        wait_for(lambda: '"resumed"' in ann.run("events", "sea", "--json"))
        assert not leaks()
        if kind == "mpi":
            ann.run("cancel", "sea")
            driver.communicate()
        else:
            (out / ".stencil-ends").touch()
            finish(driver)
            assert holds_one(out / "private/result")
    assert not leaks()
    assert not any(stored(ann.lab / f"c{it}").count(dummy.encode()) for it in range(3))


@pytest.mark.parametrize("umask", [0o022, 0o077], ids=oct)
def test_results_follow_the_umask_on_nodes_of_another_account(shared: Path, umask: int) -> None:
    ann, nodes, eve = Account(shared, 47301, umask), Account(shared, 47302), Account(shared, 47303)
    for folder in (out := shared / "out"), out / "private":
        ann.make_folder(folder, 0o777)
    with nodes.cluster():
        ann.make_folder(ann.lab, 0o700)
        for name in "client.access", "controllers":
            os.chown(shutil.copy(nodes.lab / name, ann.lab), ann.number, ann.number)
        driver = begin(ann, out, "run", "--name=sea", "model.py", "--", out, shared / "step.c")
        ann.run("export", "sea", out / "exports")
        (out / ".stencil-ends").mkdir()
        finish(driver)
    results = {it for it in out.rglob("*") if it.is_file()}
    assert {out / "result", out / "deep/u.nc", out / "deep/u.zarr/u/c/0/0/0"} < results
    assert ann.readable(out) == results
    assert eve.readable(out) == (set() if umask & 0o004 else results)
