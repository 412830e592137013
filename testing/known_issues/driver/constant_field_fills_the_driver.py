"""A field of 8 TiB begins as a number. The driver builds all of it, although the job is refused.

Its memory is limited here, to spare the host. With --control, the field has no initial value.
"""

import sys

from _kit import main

SCRIPT = """
import resource, sys
import stencil

with stencil.Job() as job:
    grid = job.grid((1 << 20, 1 << 20), tiles=(256, 256))
    used = int(open("/proc/self/statm").read().split()[0]) * resource.getpagesize()
    resource.setrlimit(resource.RLIMIT_AS, (used + (1 << 30),) * 2)
    u = grid.field("u", *map(float, sys.argv[1:]))
    job.wait()
"""


def find(case):
    initial = [] if "--control" in sys.argv else ["1.0"]
    result = case.run(case.write("model.py", SCRIPT), "--", *initial)
    if "MemoryError" in result.err:
        return ["the driver ran out of memory"]
    return [] if result.code == 3 else [f"it was not refused: {result}"]


main(find)
