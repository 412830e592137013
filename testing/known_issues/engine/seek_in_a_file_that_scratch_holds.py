"""Two machines keep one file open with "wb" in scratch, and a task relies on an earlier task's `seek`.

With the option `parts`, the script opens the file twice, under two strings, to fill two parts.
With the option `control`, a cached function opens it.
"""

import functools, os, sys
from pathlib import Path

import _kit
import stencil

HAS_PARTS, IS_CACHED = "parts" in sys.argv, "control" in sys.argv
files = stencil.scratch({})
cached = functools.cache(lambda key: open("records.bin", "wb"))


def report(task, turn):
    if task.partition == turn:
        key = "ab"[turn] if HAS_PARTS else "a"
        if key not in files:
            files[key] = cached(key) if IS_CACHED else open("records.bin", "wb")
        if task.iteration:
            files[key].write(b"ab"[turn : turn + 1])
        elif turn:
            files[key].seek(3)
    return 0


def case():
    with _kit.cluster(machines=2, cores=1) as cluster:
        os.chdir(cluster.folder)
        with stencil.Job(cluster=cluster.path) as job:
            job.graph(2)
            for _ in job.steps(4):
                for turn in range(2):
                    float(job.launch(report, stencil.TASK, turn, reduce="sum"))
        found = Path("records.bin").read_bytes()
    wanted = b"aaabbb" if HAS_PARTS else b"\0\0\0ababab"
    if found == wanted:
        return False, "each record is in its place"
    return True, f"the job succeeded, and its file has {found} and not {wanted}"


_kit.main(case)
