"""A kernel writes a header as it opens a file, and keeps that open. Its worker is killed, and the header comes twice.

With the option `control`, no worker is killed.
"""

import functools, os, signal, sys, time
from pathlib import Path

import _kit
import stencil


@functools.cache
def series():
    file = open("series.txt", "w")
    print("header", file=file)
    return file


def report(task):
    print(task.iteration, file=series())


def case():
    with _kit.cluster(machines=1, cores=1) as cluster:
        os.chdir(cluster.folder)
        with stencil.Job(cluster=cluster.path) as job:
            job.graph(1)
            for step in job.steps(4):
                if step == 3 and "control" not in sys.argv:
                    job.wait()
                    os.kill(cluster.workers()[0]["pid"], signal.SIGKILL)
                    while not cluster.events(job.name, "resumed"):
                        time.sleep(0.1)
                job.launch(report, stencil.TASK)
        found = " ".join(Path("series.txt").read_text().split())
    return found != "header 0 1 2 3", f"the job succeeded, and its file of steps 0 to 3 gave {found}"


_kit.main(case)
