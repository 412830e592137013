"""What the Python benchmarks share: options, a cluster, timing, and the record of results."""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from contextlib import contextmanager
from pathlib import Path

import stencil

HERE = Path(__file__).parent


def options(doc, machines, cores):
    """The common options. Without --cluster, a local one of this size is started."""
    parser = argparse.ArgumentParser(description=doc)
    parser.add_argument("--cluster", metavar="DIR", help="run on this cluster")
    parser.add_argument("--machines", type=int, default=machines)
    parser.add_argument("--cores", type=int, default=cores, help="on each machine")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--record", metavar="FILE", help="append the results to this file")
    return parser


def command(*words):
    """Runs the `stencil` command, and returns what it prints."""
    line = [sys.executable, "-m", "stencil", *map(str, words)]
    return subprocess.run(line, check=True, stdout=subprocess.PIPE, text=True).stdout


@contextmanager
def cluster(args):
    """The folder of the cluster to measure."""
    if args.cluster:
        yield args.cluster
        return
    with tempfile.TemporaryDirectory() as folder:
        command("up", "--cluster", folder, "--machines", args.machines, "--cores", args.cores)
        try:
            yield folder
        finally:
            command("down", "--cluster", folder)


def kernels():
    return stencil.build(HERE / "kernels.c")


def seconds(job, work):
    """How long `work` takes, from idle workers to idle workers."""
    job.wait()
    start = time.perf_counter()
    work()
    job.wait()
    return time.perf_counter() - start


def report(args, **figures):
    """Prints one line of results, with how busy this host was."""
    size = {} if args.cluster else {"machines": args.machines, "cores": args.cores}
    size["cpus"] = len(os.sched_getaffinity(0))
    where = {"local": not args.cluster, **size, "host_load": round(os.getloadavg()[0], 1)}
    rounded = {k: float(f"{v:.5g}") if isinstance(v, float) else v for k, v in figures.items()}
    line = json.dumps({**rounded, **where})
    print(line, flush=True)
    if args.record:
        with open(args.record, "a") as file:
            print(line, file=file)
