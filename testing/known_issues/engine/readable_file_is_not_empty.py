"""A cached function opens a file with "w+" and takes its size. After a worker is killed, that is not 0.

With the option `reads`, it reads the file. With `control`, it calls `truncate(0)` first.
"""

import functools, os, signal, sys, time

import _kit
import stencil

READS = "reads" in sys.argv


@functools.cache
def opened():
    file = open("series.txt", "w+")
    if "control" in sys.argv:
        file.truncate(0)
    return file, len(file.read()) if READS else os.path.getsize("series.txt")


def report(task, found):
    file, size = opened()
    print(task.iteration, file=file)
    found[...] = size


def case():
    with _kit.cluster(machines=1, cores=1) as cluster:
        os.chdir(cluster.folder)
        with stencil.Job(cluster=cluster.path) as job:
            found = job.grid((1,), (1,)).field("found")
            for step in job.steps(4):
                if step == 3:
                    job.wait()
                    os.kill(cluster.workers()[0]["pid"], signal.SIGKILL)
                    while not cluster.events(job.name, "resumed"):
                        time.sleep(0.1)
                job.launch(report, stencil.TASK, stencil.write(found))
            size = found.fetch().item()
    return size != 0, f"the job succeeded, and its kernel found {size:.0f} bytes in the new file"


_kit.main(case)
