"""A kernel gives an input its first contents again, and the next reads it after the driver was killed.

Pass --control to let the driver live.
"""
from _kit import *

MODEL = """
    import os, time
    import numpy as np
    import stencil

    def restore():
        os.makedirs("late", exist_ok=True)
        while not os.path.exists("go"):
            time.sleep(0.05)
        np.save("scale.npy", 1.0)

    def add(u):
        u += np.load("scale.npy")

    np.save("scale.npy", 1.0)
    with stencil.Job() as job:
        u = job.grid((4,), (1,)).field("u")
        np.save("scale.npy", 100.0)
        job.launch(restore)
        job.launch(add, stencil.write(u))
        job.launch(lambda u: os.makedirs("read", exist_ok=True), u)
        u.fetch()
"""


def case():
    lab = Cluster()
    driver = lab.start(script("model.py", MODEL), "sea")
    wait_for(Path("late").exists, 60, "the first kernel")
    time.sleep(2)
    if "--control" not in sys.argv:
        driver.kill()
    Path("go").touch()
    wait_for(lambda: Path("read").exists() or lab.job("sea")["state"] == "failed", 60, "the last kernel")
    if not Path("read").exists():
        return f"the job failed: {lab.job('sea')['reason']}"


main(case)
