"""Two of three machines have a full disk, and the driver fetches 512 KiB in each of 200 steps.

It needs root, for a tmpfs. Pass --control to fill only one.
"""

import time

from kit import CONTROL, main, mount_small_disk, until, up, write

MODEL = """
    import stencil
    with stencil.Job() as job:
        u = job.grid((256, 256), tiles=(2, 2)).field("u")
        for step in job.steps(200):
            u.map_overlap(lambda u: u[1:-1, 1:-1] + 1)
            u.fetch()
"""


def case():
    cluster = up("--workers", 1)
    for machine in ["m2"] if CONTROL else ["m1", "m2"]:
        mount_small_disk(cluster.folder / machine / "checkpoints", "256k")
    time.sleep(4)
    driver = cluster.start("run", write("model.py", MODEL), "--name", "sea")
    at, since = 0, time.monotonic()
    while not until(driver.has_ended, 1):
        if (now := cluster.job("sea").get("iteration", at)) > at:
            at, since = now, time.monotonic()
        if at and time.monotonic() > since + 70:
            said = "".join(driver.printed()).splitlines()[-1]
            return f"the job stood at iteration {at} of 200 for 70 s: {said}"
    driver.finish().checked()


main(case)
