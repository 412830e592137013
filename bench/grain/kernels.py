"""Times real kernels on several grains, and on the one that Stencil chooses.

    bench/grain/delayed.sh 1150 stencil run --machines 4 --cores 2 bench/grain/kernels.py -- c 384

Without `delayed.sh` the network is the loopback. It prints a line of JSON for each run. A grain is
a number of tiles for each of eight cores: `3` has fixed tiles, and `3e` the same tiles declared as
automatic, so that workers may compute edges first.
"""

import argparse
import hashlib
import json
import time
from pathlib import Path
from unittest import mock

import stencil
from stencil import halo, write
from stencil._io.tiling import Tiling

LEVELS = 40
TILES = {"1": (2, 4), "3": (4, 6), "9": (8, 9), "24": (12, 16)}


def diffuse(out, u, rate):
    centre = u[1:-1, 1:-1]
    around = u[:-2, 1:-1] + u[2:, 1:-1] + u[1:-1, :-2] + u[1:-1, 2:]
    out[...] = centre + rate * (around - 4 * centre)


def fill(u, rate, draws):
    u[...], rate[...] = draws, draws / 8


def declare(job, shape, grain):
    if grain == "auto" or grain in TILES:
        return job.grid(shape, TILES.get(grain, grain), star=True)
    forced = Tiling(shape, TILES[grain.removesuffix("e")], is_auto=True)
    with mock.patch.object(Tiling, "auto", return_value=forced):
        return job.grid(shape, "auto", star=True)


def measure(kernel, extra, cells, grain, steps):
    with stencil.Job() as job:
        grid = declare(job, (cells, cells), grain)
        a, b, rate = (grid.field(name, extra=extra) for name in ("a", "b", "rate"))
        job.launch(fill, write(a), write(rate), stencil.noise(a))
        for count in (steps // 4, steps):
            job.wait()
            began = time.perf_counter()
            for _ in job.steps(count):
                job.launch(kernel, write(b), halo(a), rate)
                job.launch(kernel, write(a), halo(b), rate)
        job.wait()
        stage_ms = (time.perf_counter() - began) / steps / 2 * 1e3
        digest = hashlib.sha256(repr(float(a.sum())).encode()).hexdigest()[:12]
    return {"grain": grain, "tiles": grid.tiles, "stage_ms": round(stage_ms, 3), "digest": digest}


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("kernel", choices=["c", "hot", "numpy"])
    parser.add_argument("cells", type=int, help="on each side of the grid")
    parser.add_argument("--grains", default="1,1e,3,3e,9,24,auto")
    parser.add_argument("--steps", type=int, default=120)
    parser.add_argument("--rounds", type=int, default=3)
    args = parser.parse_args()
    kernel, extra = diffuse, ()
    if args.kernel != "numpy":
        library = stencil.build(Path(__file__).with_name("diffuse.c"))
        kernel, extra = library.diffuse if args.kernel == "c" else library.react, (LEVELS,)
    digests = set()
    for grain in args.grains.split(",") * args.rounds:
        result = measure(kernel, extra, args.cells, grain, args.steps)
        print(json.dumps({"kernel": args.kernel, "cells": args.cells, **result}), flush=True)
        digests.add(result["digest"])
    assert len(digests) == 1, "the answer depends on the grain"


main()
