#!/usr/bin/env python3
"""The CPU and bytes of a patch, against the partitions moved and the size of the job."""

from harness import Stencil, arguments, emit, runs

args = arguments(__doc__, moved="1,30,300,3000", controllers=3, scatter=0)
for run in runs(args):
    for moved in args.moved.split(","):
        for workers in [1200, 12000]:
            size = ["--partitions", 20 * workers, "--total-workers", workers, "--move", moved]
            size += ["--controllers", args.controllers] + ["--scatter"] * args.scatter
            emit(run=run, **Stencil(args.stencil).bench("patch", *size))
