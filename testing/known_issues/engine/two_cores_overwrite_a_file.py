"""Two partitions write at once to a file that is kept open with "w", and one's lines replace the other's.

With the option `control`, the file is opened with "a".
"""

import functools, os, sys, time
from pathlib import Path

import _kit
import stencil

MODE = "a" if "control" in sys.argv else "w"
series = functools.cache(lambda: open("series.txt", MODE))


def report(task):
    time.sleep(0.2)
    print(task.partition, file=series())


def case():
    with _kit.cluster(machines=1, cores=2) as cluster:
        os.chdir(cluster.folder)
        with stencil.Job(cluster=cluster.path) as job:
            job.graph(2)
            for _ in job.steps(10):
                job.launch(report, stencil.TASK)
        found = len(Path("series.txt").read_text().split())
    return found != 20, f"the job succeeded, and its file has {found} of 20 lines"


_kit.main(case)
