"""A kernel keeps a file open that it has emptied. The job goes back to before that, and the lines come twice.

With the option `control`, the loop has iterations, by which the task that emptied the file is known.
"""

import functools, os, signal, sys, time
from pathlib import Path

import _kit
import stencil

series = functools.cache(lambda: open("series.txt", "w"))


def report(u, step):
    print(step, file=series())


def case():
    # One machine takes no checkpoint for a fetch, so the first three tasks run again.
    with _kit.cluster(machines=1, cores=1) as cluster:
        os.chdir(cluster.folder)
        with stencil.Job(cluster=cluster.path) as job:
            u = job.grid((1,), (1,)).field("u")
            for step in job.steps(4) if "control" in sys.argv else range(4):
                if step == 3:
                    u.fetch()
                    os.kill(cluster.workers()[0]["pid"], signal.SIGKILL)
                    while not cluster.events(job.name, "resumed"):
                        time.sleep(0.1)
                job.launch(report, stencil.write(u), step)
        found = " ".join(Path("series.txt").read_text().split())
    return found != "0 1 2 3", f"the job succeeded, and its file of steps 0 to 3 gave {found}"


_kit.main(case)
