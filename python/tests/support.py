"""The `stencil` command and its clusters, for tests."""

import json
import signal
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

HERE = Path(__file__).parent
PATIENCE_S = 240


def start(*words, **options):
    def hear_interrupts():
        signal.signal(signal.SIGINT, signal.SIG_DFL)

    line = [sys.executable, "-m", "stencil", *map(str, words)]
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "encoding": "utf-8"}
    return subprocess.Popen(line, preexec_fn=hear_interrupts, **pipes | options)


def finish(process, code=0):
    """Waits for a command to exit with `code`, and returns its output and its errors."""
    try:
        out, errors = process.communicate(timeout=PATIENCE_S)
    finally:
        process.kill()
    assert process.returncode == code, errors + out[-4000:]
    return out, errors


def run(*words, code=0, **options):
    return finish(start(*words, **options), code)


def wait_for(condition):
    deadline = time.monotonic() + PATIENCE_S
    while not (found := condition()):
        assert time.monotonic() < deadline, "it never happened"
        time.sleep(0.05)
    return found


def children(pid):
    found = []
    for each in Path(f"/proc/{pid}/task").glob("*/children"):
        # A thread may end at any moment.
        with suppress(FileNotFoundError, ProcessLookupError):
            found += map(int, each.read_text().split())
    return found


def state(pid):
    """The letter that `ps` shows for its main thread."""
    return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0]


def memory_mib(pid, kind="VmRSS"):
    return int(Path(f"/proc/{pid}/status").read_text().split(f"{kind}:")[1].split()[0]) / 1024


def is_running(pid):
    try:
        return state(pid) != "Z"
    except OSError:
        return False


class Cluster:
    def __init__(self, folder, machines, cores, options=()):
        self.folder, self.size = folder, ["--machines", machines, "--cores", cores, *options]

    def __enter__(self):
        self.run("up", *self.size)
        return self

    def __exit__(self, *_):
        self.run("down")

    def run(self, verb, *words, **options):
        return run(verb, "--cluster", self.folder, *words, **options)

    def status(self):
        return json.loads(self.run("status", "--json")[0])

    def pids(self, role, **wanted):
        processes = [each for each in self.status()["processes"] if each["role"] == role]
        return [each["pid"] for each in processes if wanted.items() <= each.items()]

    def job(self, name):
        return next((job for job in reversed(self.status()["jobs"]) if job["name"] == name), {})

    def cancel_all(self) -> None:
        """A job may end meanwhile, so a refusal is no error."""
        over = ("finished", "cancelled")
        for name in {job["name"] for job in self.status()["jobs"] if job["state"] not in over}:
            start("cancel", name, "--cluster", self.folder).communicate()

    def events(self, name, kind):
        events = map(json.loads, self.run("events", name, "--json")[0].splitlines())
        return [event for event in events if event["event"] == kind]
