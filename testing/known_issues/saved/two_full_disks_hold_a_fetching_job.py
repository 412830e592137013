"""Two of three machines have a full disk, and the driver fetches 512 KiB in each of 200 steps.

It needs root, for a tmpfs. Pass --control to fill only one.
"""
import sys
from _kit import *

MODEL = """
    import stencil
    with stencil.Job() as job:
        u = job.grid((256, 256), tiles=(2, 2)).field("u")
        for step in job.steps(200):
            u.map_overlap(lambda u: u[1:-1, 1:-1] + 1)
            u.fetch()
"""


def case():
    lab = Cluster()
    for machine in ["m2"] if "--control" in sys.argv else ["m1", "m2"]:
        mount("-t", "tmpfs", "-o", "size=256k", "none", lab.store(machine))
    time.sleep(4)
    driver = lab.start(script("model.py", MODEL), "sea")
    at, since = 0, time.monotonic()
    while driver.wait(1) is None:
        if (now := lab.job("sea").get("iteration", at)) > at:
            at, since = now, time.monotonic()
        if at and time.monotonic() > since + 70:
            return f"the job stood at iteration {at} of 200 for 70 s: {driver.text.splitlines()[-1]}"
    need(driver.wait() == 0, driver.text)


main(case)
