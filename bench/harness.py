"""What the scripts share: the `stencil` command, clusters, and what /proc says of a process."""

import argparse
import contextlib
import json
import os
import subprocess
import tempfile
from dataclasses import dataclass


@dataclass
class Stencil:
    """The `stencil` binary, and the folder of the cluster that it is to use, if any."""

    binary: str
    folder: str | None = None

    def line(self, verb, *words):
        """A command line that prints JSON. Words after `--` are a driver's, and stay last."""
        words = list(map(str, words))
        end = words.index("--") if "--" in words else len(words)
        where = ["--cluster", self.folder] if self.folder else []
        return [self.binary, verb, *words[:end], *where, "--json", *words[end:]]

    def ask(self, *words, env=None):
        """Runs a command, and returns the objects that it prints."""
        output = subprocess.check_output(self.line(*words), env=env)
        return [json.loads(line) for line in output.splitlines()]

    def bench(self, *words):
        """Runs a benchmark, and returns its report."""
        [report] = self.ask("bench", *words)
        return report

    def status(self):
        return self.ask("status")[0]

    def events(self, job, kind):
        return [event for event in self.ask("events", job) if event["event"] == kind]

    @contextlib.contextmanager
    def running(self, *words):
        """A command in the background, which is killed at the end."""
        with subprocess.Popen(self.line(*words), stdout=subprocess.PIPE) as process:
            try:
                yield process
            finally:
                process.kill()

    @contextlib.contextmanager
    def cluster(self, machines, workers, cores, parent=None, variables=None):
        """The same binary with a fresh cluster on this host, whose folder is in `parent`."""
        with tempfile.TemporaryDirectory(dir=parent) as folder:
            cluster = Stencil(self.binary, folder)
            shape = ["--machines", machines, "--workers", workers, "--cores", cores]
            try:
                cluster.ask("up", *shape, env=os.environ | (variables or {}))
                yield cluster
            finally:
                cluster.ask("down")


def pids(status, **wanted):
    """Of the processes in a status that have all these values."""
    return [each["pid"] for each in status["processes"] if wanted.items() <= each.items()]


def memory_kib(pid, name):
    """`VmRSS` is what a process holds now, and `VmHWM` the most that it has held."""
    with open(f"/proc/{pid}/status") as status:
        return next(int(line.split()[1]) for line in status if line.startswith(name))


def commits(events):
    """The time in milliseconds, and the iteration, of each commit."""
    return [(e["time_ms"], e["iteration"]) for e in events if e["event"] == "committed"]


def arguments(description, **defaults):
    """Parses the options of a series of runs, and one for each of `defaults`."""
    parser = argparse.ArgumentParser(description=description)
    common = {"stencil": "target/release/stencil", "runs": 3, "first_run": 1}
    for name, default in (common | defaults).items():
        option = "--" + name.replace("_", "-")
        parser.add_argument(option, type=type(default), default=default, help=f"[{default}]")
    return parser.parse_args()


def runs(args):
    """The numbers of the runs to make, which are also their seeds."""
    return range(args.first_run, args.first_run + args.runs)


def emit(**figures):
    """Prints one result, with how busy this host was."""
    figures["host_load"] = round(os.getloadavg()[0], 1)
    print(json.dumps(figures, separators=(",", ":")), flush=True)
