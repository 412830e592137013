"""A kernel keeps a file open with "w+" in scratch. Its worker is killed, and the next empties the file.

With the option `control`, a cached function opens it. With `seeks`, one does, and each task seeks to its record.
With `unbuffered`, one does, and each task writes to its descriptor. With `syncs`, each calls `os.fsync`.
"""

import functools, os, signal, sys, time
from pathlib import Path

import _kit
import stencil

files = stencil.scratch([])
opening = lambda: open("series.txt", "w+")
SEEKS = "seeks" in sys.argv
IS_UNBUFFERED = "unbuffered" in sys.argv
if sys.argv[1:]:
    opening = functools.cache(opening)


def report(task):
    if not files:
        files.append(opening())
    if SEEKS:
        files[0].seek(2 * task.iteration)
    if IS_UNBUFFERED:
        os.write(files[0].fileno(), b"%d\n" % task.iteration)
    else:
        print(task.iteration, file=files[0])
    if "syncs" in sys.argv:
        os.fsync(files[0].fileno())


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
