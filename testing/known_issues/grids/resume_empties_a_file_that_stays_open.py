"""A Python kernel keeps a file open that it has opened with "w". A resume of its job's export empties it again."""

from pathlib import Path

from _kit import cluster, command, export, main

MODEL = """
import functools, pathlib, sys, time
import stencil

@functools.cache
def series():
    return open("series.txt", "w")

def report(task, u):
    print(task.iteration, file=series())

with stencil.Job(workers=1) as job:
    u = job.grid((4,), (1,)).field("u")
    for step in job.steps(6, stencil.State()):
        job.launch(report, stencil.TASK, u)
        job.wait()
        while step == 2 and sys.argv[1:]:
            pathlib.Path("ready").touch()
            time.sleep(0.1)
"""


def find_faults():
    Path("model.py").write_text(MODEL)
    with cluster() as folder:
        export(folder, "model.py", "saved", "hold")
        assert Path("series.txt").read_text().split() == [*"012"]
        done = command("run", "model.py", "--cluster", folder, "--resume-from", "saved")
    assert done.returncode == 0, done.stderr
    if (found := sorted({*Path("series.txt").read_text().split()})) != [*"012345"]:
        yield f"the resumed job succeeded, and its file of steps 0 to 5 gave {found}"


main(find_faults, "the file has every step")
