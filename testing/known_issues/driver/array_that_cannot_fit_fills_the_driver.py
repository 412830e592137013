"""A field of 8 TiB begins as a repeated row. The driver copies it all, although the job is refused.

Its memory is limited here, to spare the host. With --control, the field begins as a number.
"""

import sys

from _kit import main

SCRIPT = """
import resource, sys
import numpy as np
import stencil

with stencil.Job() as job:
    grid = job.grid((1 << 20, 1 << 20), tiles=(256, 256))
    used = int(open("/proc/self/statm").read().split()[0]) * resource.getpagesize()
    resource.setrlimit(resource.RLIMIT_AS, (used + (1 << 30),) * 2)
    rows = np.broadcast_to(np.linspace(0, 1, 1 << 20), grid.shape)
    u = grid.field("u", 1.0 if sys.argv[1:] else rows)
    job.wait()
"""


def find(case):
    control = ["number"] if "--control" in sys.argv else []
    result = case.run(case.write("model.py", SCRIPT), "--", *control)
    if "MemoryError" in result.err:
        return ["the driver ran out of memory"]
    return [] if result.code == 3 else [f"it was not refused: {result}"]


main(find)
