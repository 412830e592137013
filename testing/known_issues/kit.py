"""What the scripts share: the verdict, commands, and a cluster from `stencil up`."""

import json
import os
import signal
import subprocess
import sys
import tempfile
import textwrap
import time
import traceback
from collections.abc import Callable, Iterable, Mapping
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any, NamedTuple, NoReturn, TypeVar

import support

T = TypeVar("T")
STENCIL = Path(sys.executable).with_name("stencil")
CONTROL = "--control" in sys.argv
"""With `--control`, a script leaves out its trigger, and must then hold."""
cleanup = ExitStack()


def main(case: Callable[[], str | None]) -> NoReturn:
    """Runs `case` in a temporary folder. It returns what is broken, if anything is."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    for name in [it for it in os.environ if it.startswith(("STENCIL_", "PYTHONPATH"))]:
        del os.environ[name]
    try:
        with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as root, cleanup:
            os.environ.update(STENCIL_CONFIG="", XDG_CACHE_HOME=f"{root}/cache")
            os.mkdir(f"{root}/work")
            os.chdir(f"{root}/work")
            broken = case()
    except Exception:
        traceback.print_exc()
        print("The case could not be set up.")
        sys.exit(2)
    print("BROKEN: " + " ".join(broken.split()) if broken else "HELD: the promise was kept")
    sys.exit(1 if broken else 0)


def need(found: T | None, what: object) -> T:
    """Ends the script with no verdict, unless `found` is true."""
    if not found:
        raise RuntimeError(what)
    return found


def until(test: Callable[[], T], seconds: float, every: float = 0.2) -> T | None:
    """The first true value of `test()`, or None once the time is up."""
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        if found := test():
            return found
        time.sleep(every)
    return None


def write(name: str, text: str) -> str:
    Path(name).write_text(textwrap.dedent(text))
    return name


def mount_small_disk(folder: Path, size: str) -> None:
    """It needs root, and lasts until the script ends."""
    folder.mkdir(parents=True, exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "none", folder], check=True)
    cleanup.callback(subprocess.run, ["umount", "--lazy", folder])


def send(pids: Iterable[int], number: int = signal.SIGKILL) -> None:
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, number)


class Result(NamedTuple):
    out: str
    errors: str
    code: int

    @property
    def answer(self) -> list[str]:
        """What follows `ANSWER` in the lines that begin with it."""
        return [line[7:] for line in self.out.splitlines() if line.startswith("ANSWER ")]

    def checked(self) -> "Result":
        need(self.code == 0, self)
        return self


class Process(subprocess.Popen[bytes]):
    """A command in the background, with a process group of its own. It ends with the script."""

    def __init__(self, *words: object, env: Mapping[str, str] = {}) -> None:
        self._files = [tempfile.TemporaryFile("ab+") for _ in range(2)]  # noqa: SIM115
        super().__init__(
            [*map(str, words)],
            env={**os.environ, **env},
            stdin=subprocess.DEVNULL,
            stdout=self._files[0],
            stderr=self._files[1],
            start_new_session=True,
        )
        cleanup.callback(self.kill)

    def has_ended(self) -> bool:
        return self.poll() is not None

    def send_signal(self, number: int) -> None:
        if not self.has_ended():
            os.killpg(self.pid, number)

    def printed(self) -> tuple[str, str]:
        """Its output and its errors so far."""
        out, errors = (os.pread(it.fileno(), 1 << 26, 0) for it in self._files)
        return out.decode(errors="replace"), errors.decode(errors="replace")

    def finish(self) -> Result:
        code = self.wait(150)
        with self._files[0], self._files[1]:
            return Result(*self.printed(), code)


class Cluster(support.Cluster):
    """The cluster of every command from now on. Unlike the tests', it lets commands fail."""

    def __init__(self) -> None:
        self.folder = Path.cwd().with_name("cluster")
        os.environ["STENCIL_CLUSTER"] = str(self.folder)

    def start(self, *words: object, env: Mapping[str, str] = {}) -> Process:
        return Process(STENCIL, *words, env=env)

    def run(self, *words: object, env: Mapping[str, str] = {}) -> Result:
        return self.start(*words, env=env).finish()

    def status(self) -> dict[str, Any]:
        lists = {name: [] for name in ("processes", "jobs", "waiting", "silent", "witnesses")}
        return {"leader": None, **lists, **json.loads(self.run("status", "--json").out or "{}")}


def up(*options: object, machines: int = 3, cores: int = 1) -> Cluster:
    """Starts a cluster, which ends with the script."""
    cluster = Cluster()
    cleanup.callback(cluster.run, "down")
    cluster.run("up", "--machines", machines, "--cores", cores, *options).checked()
    return cluster
