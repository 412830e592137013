"""Builds small MPI programs, and runs them until a test tells them to end."""

import os
import signal
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from subprocess import Popen

from support import PATIENCE_S, Cluster, children, run, start, wait_for

OFTEN = "--checkpoint-every", 0.2
HEADERS = "mpi fcntl signal stdint stdio stdlib string sys/mman sys/stat sys/syscall unistd"
MAIN = """
int main(int argc, char **argv) {{
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &me);
    {before};
    for (int ends = 0; !ends; step++) {{
        {each};
        int sees = !access("end", F_OK);
        MPI_Allreduce(&sees, &ends, 1, MPI_INT, MPI_MAX, MPI_COMM_WORLD);
        usleep(2000);
    }}
    {after};
    return MPI_Finalize();
}}
"""


def build(folder: Path, source: str, name: str = "model.c", *options: str) -> None:
    (folder / name).write_text(source)
    wrapper = "mpicc" if name.endswith(".c") else "mpif90"
    variables = os.environ | {"XDG_CACHE_HOME": str(folder.parent / "mpi-cache")}
    run(wrapper, *options, name, "-o", "model", cwd=folder, env=variables)


def build_loop(
    folder: Path, top: str = "", before: str = "", each: str = "", after: str = ""
) -> None:
    """Builds a model in C that takes steps until the file `end` exists."""
    includes = "".join(f"#include <{it}.h>\n" for it in HEADERS.split())
    main = MAIN.format(before=before, each=each, after=after)
    build(folder, f"{includes}int me, step;\n{top}\n{main}")


@dataclass
class Running:
    """A job that is called `job`, and its driver."""

    cluster: Cluster
    folder: Path
    driver: Popen

    def text(self, name: str) -> str:
        return (self.folder / name).read_text()

    def figure(self, what: str) -> int:
        assert self.driver.poll() is None, self.text("errors")
        job = self.cluster.job("job")
        return (job.get("state") == "running" and job.get(what)) or 0

    def save(self) -> None:
        """Waits for a checkpoint of an iteration that has not begun yet."""
        now = wait_for(lambda: self.figure("iteration"))
        wait_for(lambda: self.figure("checkpoint") > now + 1)

    def ranks(self) -> list[int]:
        return [rank for worker in self.cluster.pids("worker") for rank in children(worker)]

    @contextmanager
    def awaiting(self, event: str) -> Iterator[None]:
        seen = len(self.cluster.events("job", event))
        yield
        wait_for(lambda: len(self.cluster.events("job", event)) > seen or self.driver.poll())

    def roll_back(self) -> None:
        self.save()
        with self.awaiting("resumed"):
            os.kill(wait_for(self.ranks)[0], signal.SIGKILL)
        self.save()

    def export(self, name: str = "export") -> Path:
        self.save()
        self.cluster.run("export", "job", self.folder / name)
        return self.folder / name

    def cancel(self) -> None:
        self.cluster.run("cancel", "job")
        self.driver.wait(PATIENCE_S)
        wait_for(lambda: not self.ranks())

    def end(self) -> str:
        """Returns what the ranks have printed."""
        (self.folder / "end").touch()
        assert self.driver.wait(PATIENCE_S) == 0, self.text("errors")
        return self.text("printed")


@contextmanager
def running(
    cluster: Cluster, folder: Path, *options: object, ranks: int = 2, saving: tuple = OFTEN
) -> Iterator[Running]:
    line = "mpirun", "--cluster", cluster.folder, "--name", "job", *saving
    with open(folder / "printed", "w") as printed, open(folder / "errors", "w") as errors:
        words = *line, "--no-balance", "-n", ranks, *options, "./model"
        driver = start(*words, cwd=folder, stdout=printed, stderr=errors)
    try:
        yield Running(cluster, folder, driver)
    finally:
        driver.kill()
        driver.wait()
