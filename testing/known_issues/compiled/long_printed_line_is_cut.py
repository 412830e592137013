"""A Python kernel prints one line of 5,000 characters. With --control it has 3,000."""

import sys

import _kit as kit

SCRIPT = """
import sys, stencil

with stencil.Job() as job:
    job.grid((1,), (1,)).field("u")
    job.launch(lambda: print("#" * int(sys.argv[1])))
"""

size = 3000 if "--control" in sys.argv else 5000
with kit.folder() as root, kit.Cluster(root) as cluster:
    kit.write("model.py", SCRIPT)
    got = cluster("run", "model.py", "--", size)
    if got.returncode != 0:
        kit.cannot(got.stderr)
lost = size - (got.stdout + got.stderr).count("#")
kit.verdict((lost > 0) * [f"{lost} characters never reached the driver"], "the line was whole")
