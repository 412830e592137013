"""Every disk is full, so a submitted script's last fetch is not stored. The script is killed after its job.

It needs root, for a tmpfs. Pass --control to fill none.
"""
from _kit import *

MODEL = """
    import os, sys
    import numpy as np
    import stencil

    os.chdir(sys.argv[1])
    with stencil.Job(workers=1) as job:
        u = job.grid((1024, 2048), (1, 1)).field("u")
        u.map_overlap(lambda u: np.random.default_rng(0).random((1024, 2048)))
        last = u.fetch()
    if not os.path.exists("killed"):
        os.mkdir("killed")
        os.kill(os.getpid(), 9)
    last.tofile("results")
"""


def case():
    lab = Cluster()
    for machine in [] if "--control" in sys.argv else ["m0", "m1", "m2"]:
        mount("-t", "tmpfs", "-o", "size=256k", "none", lab.store(machine))
    time.sleep(4)
    done = lab("submit", script("model.py", MODEL), "--wait", "--", Path.cwd(), timeout=180)
    need(Path("killed").exists() and done.returncode != 124, done.text)
    if not Path("results").exists():
        return f"the results were never written, and it exited with {done.returncode}"


main(case)
