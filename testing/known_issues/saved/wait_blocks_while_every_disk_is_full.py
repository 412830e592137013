"""Every store is full, and the driver waits after a kernel that reads a file.

It needs root, for a tmpfs. Pass --control to leave the disks alone.
"""

import time

from kit import CONTROL, main, mount_small_disk, until, up, write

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
    cluster = up("--workers", 1)
    for machine in [] if CONTROL else ["m0", "m1", "m2"]:
        mount_small_disk(cluster.folder / machine / "checkpoints", "256k")
    time.sleep(4)
    driver = cluster.start("run", write("model.py", MODEL), "--name", "sea")
    if not until(driver.has_ended, 70):
        said = "".join(driver.printed()).splitlines()[-1:]
        return f"the wait had not returned after 70 s: {said}"


main(case)
