"""A kernel keeps a file open with "w+" in scratch. Its worker is killed, and the next empties the file.

With the option `control`, a cached function opens it. With `seeks`, one does, and each task seeks to its record.
"""

import functools, os, signal, sys, time
from pathlib import Path

import _kit
import stencil

files = stencil.scratch([])
opening = lambda: open("series.txt", "w+")
SEEKS = "seeks" in sys.argv
if SEEKS or "control" in sys.argv:
    opening = functools.cache(opening)


def report(task):
    if not files:
        files.append(opening())
    if SEEKS:
        files[0].seek(2 * task.iteration)
    print(task.iteration, file=files[0])


def case():
    with _kit.cluster(machines=1, cores=1) as cluster:
        os.chdir(cluster.folder)
        with stencil.Job(cluster=cluster.path) as job:
            job.graph(1)
            for step in job.steps(4):
                if step == 3:
                    job.wait()
                    os.kill(cluster.workers()[0]["pid"], signal.SIGKILL)
                    while not cluster.events(job.name, "resumed"):
                        time.sleep(0.1)
                job.launch(report, stencil.TASK)
        found = " ".join(Path("series.txt").read_text().replace("\0", "").split())
    return found != "0 1 2 3", f"the job succeeded, and its file of steps 0 to 3 gave {found}"


_kit.main(case)
