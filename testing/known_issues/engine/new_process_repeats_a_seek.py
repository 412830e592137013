"""A cached function opens a file with "wb" and seeks. Its worker is killed, and the next overwrites earlier records.

With the option `parts`, it is called for two parts of the file, and the second call empties that again.
With `truncates`, it sets the file's length, and does not seek. With `control`, it does neither.
"""

import functools, os, signal, sys, time
from pathlib import Path

import _kit
import stencil

SEEKS = not {"control", "truncates"} & {*sys.argv}
STARTS = (0, 4) if "parts" in sys.argv else (2,) if SEEKS else (0,)


@functools.cache
def part(start):
    file = open("records.bin", "wb")
    if SEEKS:
        file.seek(start)
    if "truncates" in sys.argv:
        file.truncate(2)
    return file


def report(task):
    for file in [part(start) for start in STARTS]:
        file.write(b"%d" % task.iteration)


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
        found = Path("records.bin").read_bytes()
    return found != bytes(STARTS[0]) + b"0123" * len(STARTS), f"the job succeeded, and its file has {found}"


_kit.main(case)
