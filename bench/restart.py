"""What it costs to be able to restart: the controllers' disks and memory, catching up, and exports.

    python bench/restart.py STENCIL history [--iterations N] [--declared]
    python bench/restart.py STENCIL fetches [--count N] [--declared]
    python bench/restart.py STENCIL export [--mebibytes N] [--tiles N]

STENCIL is the command of an installed Python package. Each case prints one JSON object.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from harness import Stencil, memory_kib

KERNELS = """
#include <stencil.h>
int advance(stencil_task *task) {
    stencil_array u = stencil_write(task, 0, STENCIL_F64, 2);
    stencil_contribute(task, 0, STENCIL_AT2(double, u, 0, 0) += 1);
    return STENCIL_OK;
}
"""


def drive(case, count, is_declared, size, tiles):
    """The driver. It prints how long its loop took, and dies without finishing its job."""
    import stencil

    began = time.monotonic()
    job = stencil.Job(checkpoint_every=1e6 if case == "export" else 2)
    shape = {"history": (tiles, 4), "fetches": (1440, 1080), "export": (size * 128, 1024)}[case]
    u = job.grid(shape, (tiles, 1)).field("u")
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "advance.c").write_text(KERNELS)
        advance = stencil.build(Path(folder, "advance.c")).advance
    # The first release has no State, and its `steps` takes one argument.
    if is_declared:
        for step in job.steps(count, stencil.State()):
            total = advance_once(job, advance, u, case, step)
    else:
        for step in job.steps(count):
            total = advance_once(job, advance, u, case, step)
    assert float(total) == count * tiles
    job.wait()
    print(time.monotonic() - began, flush=True)
    os._exit(0)


def advance_once(job, advance, u, case, step):
    import stencil

    total = job.launch(advance, stencil.write(u), reduce="sum")
    assert case != "fetches" or u.fetch()[0, 0] == step + 1
    return total


def run_driver(cluster, args, count, *options):
    """The seconds that a driver takes to come to the end of so many iterations."""
    settings = json.dumps([args.case, count, args.declared, args.mebibytes, args.tiles])
    line = cluster.line("run", __file__, "--name", "job", *options, "--", "drive", settings)
    return round(float(subprocess.check_output(line)), 2)


def usage(cluster):
    """The largest disk and memory of any controller, and the disk of all machines, in MiB."""

    def disk(process):
        files = (it for it in Path(process["data_dir"]).rglob("*") if it.suffix != ".log")
        return sum(file.stat().st_blocks for file in files if file.is_file()) / 2048

    def memory(process):
        return memory_kib(process["pid"], "VmRSS") / 1024

    processes = cluster.status()["processes"]
    controllers = [each for each in processes if each["role"] == "controller"]
    return {
        "controller_disk": round(max(map(disk, controllers)), 1),
        "controller_memory": round(max(map(memory, controllers)), 1),
        "stores": round(sum(disk(each) for each in processes if each["role"] == "node"), 1),
    }


def in_stages(cluster, args, counts):
    """Each stage is a new driver, which catches up with the one before and then runs on."""
    for count in counts:
        ran_s = run_driver(cluster, args, count)
        time.sleep(3)
        stage = {"iterations": count, "run_s": ran_s, **usage(cluster)}
        try:
            yield stage | {"catch_up_s": run_driver(cluster, args, count)}
        except subprocess.CalledProcessError:
            yield stage | {"catch_up_s": None}
            return


def export(cluster, args):
    run_driver(cluster, args, 2)
    with tempfile.TemporaryDirectory() as folder:
        began = time.monotonic()
        cluster.ask("export", "job", folder)
        result = {"export_s": round(time.monotonic() - began, 2), **usage(cluster)}
        cluster.ask("cancel", "job")
        began = time.monotonic()
        run_driver(cluster, args, 3, "--resume-from", folder)
        return result | {"resume_s": round(time.monotonic() - began, 2)}


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("stencil")
    parser.add_argument("case", choices=["history", "fetches", "export"])
    parser.add_argument("--iterations", type=int, default=1_000_000)
    parser.add_argument("--count", type=int, default=80, help="fetches of 12 MB each")
    parser.add_argument("--mebibytes", type=int, default=600, help="the size of the exported field")
    parser.add_argument("--tiles", type=int, default=3)
    parser.add_argument("--declared", action="store_true", help="use a stencil.State")
    args = parser.parse_args()
    with Stencil(args.stencil).cluster(machines=3, workers=1, cores=1) as cluster:
        if args.case == "export":
            result = export(cluster, args)
        else:
            last = args.iterations if args.case == "history" else args.count
            result = {"stages": [*in_stages(cluster, args, [last // 10, last // 2, last])]}
    print(json.dumps({"case": args.case, "declared": args.declared, **result}))


if __name__ == "__main__":
    drive(*json.loads(sys.argv[2])) if sys.argv[1:2] == ["drive"] else main()
