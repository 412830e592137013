"""Two machines each fill their own part of a file that they keep open with "wb", and records go to its end.

With the option `control`, each task seeks before it writes.
"""

import functools, os, sys
from pathlib import Path

import _kit
import stencil

SEEKS = "control" in sys.argv


@functools.cache
def stripe(partition):
    file = open("stripes.bin", "wb")
    file.seek(3 * partition)
    return file


def report(task, turn):
    if task.partition == turn:
        file = stripe(turn)
        if task.iteration:
            if SEEKS:
                file.seek(3 * turn + task.iteration - 1)
            file.write(b"ab"[turn : turn + 1])
    return 0


def case():
    with _kit.cluster(machines=2, cores=1) as cluster:
        os.chdir(cluster.folder)
        with stencil.Job(cluster=cluster.path) as job:
            job.graph(2)
            for _ in job.steps(4):
                for turn in range(2):
                    float(job.launch(report, stencil.TASK, turn, reduce="sum"))
        found = Path("stripes.bin").read_bytes()
    if found == b"aaabbb":
        return False, "each record is in its place"
    return True, f"the job succeeded, and its file has {found} and not aaabbb"


_kit.main(case)
