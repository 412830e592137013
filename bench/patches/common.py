"""What the patch benchmarks share. Each prints JSON lines; keep them in bench/results."""

import argparse
import contextlib
import json
import os
import subprocess
import tempfile


def arguments(description, **defaults):
    """Parses the options that all have, and one for each of `defaults`."""
    parser = argparse.ArgumentParser(description=description)
    for name, default in {
        "stencil": "target/release/stencil",
        "runs": 3,
        "first_run": 1,
        "cores": 8,
        **defaults,
    }.items():
        option = "--" + name.replace("_", "-")
        parser.add_argument(option, type=type(default), default=default, help=f"[{default}]")
    return parser.parse_args()


def runs(args):
    """The numbers of the runs to make, which are also their seeds."""
    return range(args.first_run, args.first_run + args.runs)


def stencil(args, *words, env=None):
    """Runs a command, and returns the objects that it prints."""
    command = [args.stencil, *map(str, words), "--json"]
    done = subprocess.run(command, check=True, stdout=subprocess.PIPE, env=env)
    return [json.loads(line) for line in done.stdout.splitlines()]


@contextlib.contextmanager
def cluster(args, **variables):
    """A local cluster of `args.machines` machines, each with two workers of `args.cores` cores."""
    with tempfile.TemporaryDirectory() as folder:
        shape = ["--machines", args.machines, "--workers", 2, "--cores", args.cores]
        stencil(args, "up", "--cluster", folder, *shape, env={**os.environ, **variables})
        try:
            yield folder
        finally:
            stencil(args, "down", "--cluster", folder)


def events(args, folder, job, kind):
    """The job's events of one kind."""
    return [e for e in stencil(args, "events", job, "--cluster", folder) if e["event"] == kind]


def emit(**figures):
    """Prints one result, with how busy the host was."""
    print(
        json.dumps({**figures, "host_load": round(os.getloadavg()[0], 1)}, separators=",:"),
        flush=True,
    )
