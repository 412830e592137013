"""Every store is full, and the driver waits after a kernel that reads a file.

It needs root, for a tmpfs. Pass --control to leave the disks alone.
"""
import sys
from _kit import *

MODEL = """
    import numpy as np
    import stencil

    def force(u):
        u += np.load("forcing.npy")

    np.save("forcing.npy", 1.0)
    with stencil.Job() as job:
        u = job.grid((1024, 1024), tiles=(2, 2)).field("u")
        job.launch(force, stencil.write(u))
        job.wait()
"""


def case():
    lab = Cluster()
    for machine in [] if "--control" in sys.argv else ["m0", "m1", "m2"]:
        mount("-t", "tmpfs", "-o", "size=256k", "none", lab.store(machine))
    time.sleep(4)
    driver = lab.start(script("model.py", MODEL), "sea")
    if driver.wait(70) is None:
        return f"the wait had not returned after 70 s: {driver.text.splitlines()[-1:]}"


main(case)
