#!/usr/bin/env python3
"""The CPU and bytes of a patch, against the partitions moved and the size of the job."""

from common import arguments, emit, stencil

args = arguments(__doc__)
for run in range(args.runs):
    for moved in [1, 30, 300, 3000]:
        for workers in [1200, 12000]:
            size = ["--partitions", 20 * workers, "--total-workers", workers]
            emit(run=run, **stencil(args, "bench", "patch", *size, "--move", moved)[0])
