"""A memory-bound ocean with land: four tracers carried by a C kernel, in ten fields of 40 levels.

This is the job of the scoreboard's `land` and `main-c` rows. It takes the options of
`stencil bench`, and prints one line of JSON. It uses only what every version of the package offers.
"""

import argparse
import json
import math
import time
from pathlib import Path

import numpy as np

import stencil
from stencil import halo, write

TRACERS = 4  # As in tracers.c.
LEVELS, COMPACT_LEVELS = 40, 4
LAND_SHARE = 0.3
NEVER_S = 100_000


def sea_mask(rows, columns, seed):
    """Land is the highest part of a smooth random terrain, which makes a few continents."""
    random = np.random.default_rng(seed)

    def wave(cells, crests):
        # Integers keep the coast the same on processors whose sines differ in the last bit.
        angles = math.tau * (crests * np.arange(cells) / cells + random.random())
        return np.round(1000 / crests * np.sin(angles)).astype(np.int32)

    height = sum(np.outer(wave(rows, y), wave(columns, x)) for y in (1, 2) for x in (1, 2))
    return height <= np.quantile(height[::4, ::4], 1 - LAND_SHARE, method="lower")


def run(job, args, first_level, levels):
    flags = ["-O3", "-ffp-contract=off", f"-DFIRST_LEVEL={first_level}", f"-DLEVELS={levels}"]
    kernels = stencil.build(Path(__file__).with_suffix(".c"), flags=flags)
    columns, rows = map(int, args.grid.split("x"))
    mask = sea_mask(rows * args.tile_cells, columns * args.tile_cells, args.seed)
    tiles = "auto" if args.tiles == "auto" else (rows, columns)
    grid = job.grid(mask.shape, tiles, periodic=(False, True), mask=mask)
    sea = grid.field("sea", mask.astype(np.uint8), dtype=np.uint8)
    fields = [grid.field(f"f{n}", extra=(levels,)) for n in range(2 * TRACERS + 2)]
    now, (u, v), later = fields[:TRACERS], fields[TRACERS:-TRACERS], fields[-TRACERS:]
    for n, field in enumerate([*now, u, v]):
        job.launch(kernels.fill, sea, write(field), 8 * args.seed + n, 1.0 if n < TRACERS else -0.5)
    job.wait()
    began = warm = time.perf_counter()
    for step in job.steps(args.steps):
        if step == args.warmup:
            job.wait()
            warm = time.perf_counter()
        job.launch(kernels.advect, sea, u, v, *map(write, later), *map(halo, now))
        now, later = later, now
    job.wait()
    ended = time.perf_counter()
    sums = [job.launch(kernels.digest, sea, field, reduce="sum") for field in now]
    return {
        "sums": [int(float(each)) for each in sums],
        "partitions": len(job.partitions),
        "step_ms": (ended - warm) * 1e3 / (args.steps - args.warmup),
        "step_ms_with_warmup": (ended - began) * 1e3 / args.steps,
        "warmup_s": warm - began,
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--grid", default="8x6", help="tiles from west to east and north to south")
    parser.add_argument("--tile-cells", type=int, default=96, help="on each side of a tile")
    parser.add_argument("--tiles", choices=["fixed", "auto"], default="fixed")
    parser.add_argument("--steps", type=int, default=200)
    parser.add_argument("--warmup", type=int, default=0, help="steps that are not timed")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--name")
    parser.add_argument("--cluster")
    parser.add_argument("--use-workers", type=int)
    parser.add_argument("--work-lost-max", type=float, help="seconds; without it, nothing is saved")
    parser.add_argument("--no-balance", action="store_true")
    parser.add_argument("--reference", action="store_true")
    parser.add_argument("--compact", action="store_true", help="hold a tenth of the levels at once")
    args = parser.parse_args()
    if args.compact and not args.reference:
        parser.error("--compact needs --reference")
    options = {"cluster": args.cluster, "reference": args.reference, "workers": args.use_workers}
    options |= {"work_lost_max": args.work_lost_max or NEVER_S}
    options |= {} if args.work_lost_max else {"checkpoint_every": NEVER_S}
    options |= {"balance": False} if args.no_balance else {}
    levels, sums = COMPACT_LEVELS if args.compact else LEVELS, [0] * TRACERS
    for first_level in range(0, LEVELS, levels):
        with stencil.Job(args.name, iterations=args.steps, **options) as job:
            report = run(job, args, first_level, levels)
        sums = [a + b for a, b in zip(sums, report.pop("sums"), strict=True)]
    print(json.dumps({"digest": "-".join(f"{each:x}" for each in sums), **report}))


if __name__ == "__main__":
    main()
