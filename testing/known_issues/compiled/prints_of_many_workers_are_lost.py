"""Twelve workers print 28 KB each at once, which is within each one's limit. With --control they print 10 KB."""

import sys

import _kit as kit

SCRIPT = """
import sys, time, stencil

def talk():
    for _ in range(int(sys.argv[1]) // 2000):
        print("#" * 2000)

with stencil.Job(balance=False) as job:
    job.grid((12,), (12,)).field("u")
    for step in job.steps(20):
        job.launch(talk)
        job.wait()
        time.sleep(2.5)
"""

size = 10_000 if "--control" in sys.argv else 28_000
with kit.folder() as root, kit.Cluster(root, machines=12) as cluster:
    kit.write("model.py", SCRIPT)
    got = cluster("run", "model.py", "--", size)
    said = got.stdout + got.stderr
    if got.returncode != 0 or "cut short" in said:
        kit.cannot(said[-500:])
lost = 20 * 12 * size - said.count("#")
kit.verdict(
    (lost > 0) * [f"{lost} bytes never reached the driver"], "everything reached the driver"
)
