"""How fast a driver fetches and uploads a field, with a kernel that changes it in between.

    python bench/transfers.py STENCIL [STENCIL ...] [--mebibytes N] [--count N] [--tiles N]

Each STENCIL is the command of an installed Python package. They take turns, each on a fresh
cluster, and each turn prints one JSON object. Every array is checked.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
from harness import Stencil, emit

KERNEL = """
#include <stencil.h>
int advance(stencil_task *task) {
    stencil_array u = stencil_write(task, 0, STENCIL_F64, 2);
    STENCIL_AT2(double, u, 0, 0) += 1;
    return STENCIL_OK;
}
"""


def drive(case, mebibytes, count, tiles, pause_s):
    """The driver. It prints the seconds that each transfer took."""
    import stencil

    times_s = []
    with stencil.Job() as job, tempfile.TemporaryDirectory() as folder:
        grid = job.grid((mebibytes * 128, 1024), (tiles, 1))
        u, corners = grid.field("u"), [grid.index(tile)[0].start for tile in range(tiles)]
        Path(folder, "advance.c").write_text(KERNEL)
        advance = stencil.build(Path(folder, "advance.c")).advance
        job.launch(randomize, stencil.write(u), stencil.TASK)
        job.wait()
        expected = u.fetch()
        for _ in job.steps(count):
            time.sleep(pause_s)
            expected[corners, 0] += 1
            began = time.monotonic()
            if case == "fetch":
                job.launch(advance, stencil.write(u))
                fetched = u.fetch()
            else:
                u.upload(expected)
                job.wait()
            times_s.append(time.monotonic() - began)
            assert case == "upload" or np.array_equal(fetched, expected)
        assert np.array_equal(u.fetch(), expected)
    print(json.dumps(times_s))


def randomize(u, task):
    u[...] = np.random.default_rng(task.partition).random(u.shape)


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("stencil", nargs="+")
    parser.add_argument("--cases", nargs="+", default=["fetch", "upload"])
    parser.add_argument("--mebibytes", type=int, default=12, help="the size of the field")
    parser.add_argument("--count", type=int, default=40, help="how many transfers to time")
    parser.add_argument("--tiles", type=int, default=12)
    parser.add_argument("--pause", type=float, default=0, help="seconds between transfers")
    parser.add_argument("--runs", type=int, default=3)
    args = parser.parse_args()
    sizes = {"mebibytes": args.mebibytes, "count": args.count, "tiles": args.tiles}
    turns = [(case, it) for case in args.cases for _ in range(args.runs) for it in args.stencil]
    for case, command in turns:
        with Stencil(command).cluster(machines=3, workers=1, cores=1) as cluster:
            settings = json.dumps([case, *sizes.values(), args.pause])
            line = cluster.line("run", __file__, "--", "drive", settings)
            times_s = sorted(json.loads(subprocess.check_output(line).splitlines()[0]))
        figures = sum(times_s) / args.count, times_s[args.count // 2], times_s[-1]
        named = zip(("mean_s", "median_s", "worst_s"), figures, strict=True)
        times = {name: round(figure, 4) for name, figure in named}
        emit(stencil=Path(command).name, case=case, **sizes, pause_s=args.pause, **times)


if __name__ == "__main__":
    drive(*json.loads(sys.argv[2])) if sys.argv[1:2] == ["drive"] else main()
