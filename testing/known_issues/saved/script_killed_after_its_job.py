"""A submitted script is killed once, between the end of its job and the writing of its results."""
from pathlib import Path
from _kit import *

MODEL = """
    import os, sys
    import stencil

    with stencil.Job() as job:
        total = job.grid((4,), tiles=(2,)).field("u", 1.0).fetch().sum()
    if not os.path.exists(f"{sys.argv[1]}/killed"):
        open(f"{sys.argv[1]}/killed", "w").close()
        os.kill(os.getppid(), 9)
        os.kill(os.getpid(), 9)
    print(total, file=open(f"{sys.argv[1]}/results", "w"))
"""


def case():
    lab = Cluster()
    done = stencil("submit", script("model.py", MODEL), "--wait", "--cluster", lab.folder, "--", Path.cwd())
    need(Path("killed").exists(), done.text)
    if not wait_for(Path("results").exists, 10):
        return f"the results were never written, and the exit code was {done.returncode}"


main(case)
