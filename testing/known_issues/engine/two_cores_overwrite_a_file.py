"""Two partitions write at once to a file that is kept open with "w" in scratch, and one's lines replace the other's.

With the option `gzip`, a cached function opens a compressed file. With `control`, it opens a plain one.
With `readable`, that has mode "w+". With `sought`, each process seeks once, to where it is.
"""

import functools, gzip, os, sys, time, zlib

import _kit
import stencil

opener = gzip.open if "gzip" in sys.argv else open
opening = lambda: opener("series.txt", "w+" if "readable" in sys.argv else "wt")
if sys.argv[1:]:
    opening = functools.cache(opening)
files = stencil.scratch([])


def report(task):
    if not files:
        files.append(opening())
        if "sought" in sys.argv:
            files[0].seek(files[0].tell())
    time.sleep(0.2)
    print(task.partition, file=files[0])


def case():
    with _kit.cluster(machines=1, cores=2) as cluster:
        os.chdir(cluster.folder)
        with stencil.Job(cluster=cluster.path) as job:
            job.graph(2)
            for _ in job.steps(10):
                job.launch(report, stencil.TASK)
        try:
            found = len(opener("series.txt", "rt").read().split())
        except (OSError, EOFError, zlib.error):
            found = 0
    return found != 20, f"the job succeeded, and its file has {found} of 20 lines"


_kit.main(case)
