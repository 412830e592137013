"""`stencil wait` is started while every controller is down, and that lasts for up to 110 s.

With --control, it is started first, and so has found its job when the outage begins.
"""
from _kit import *


def case():
    with Cluster(controllers=3, nodes=3) as c:
        c.up()
        c.saved_job("sea")
        if not CONTROL:
            c.kill("c0", "c1", "c2")
        waiter = c.spawn("wait", "wait", "sea")
        if CONTROL:
            time.sleep(5)
            c.kill("c0", "c1", "c2")
        until(lambda: waiter.poll() is not None, 110)
        c.start("c0", "c1", "c2")
        if not c.advances("sea", 90):
            raise NoSetUp("the job did not go on")
        if waiter.poll() is None:
            return True, "it still waits for the job"
        return False, f"the job went on, but wait had exited with {waiter.returncode}: {c.output('wait')}"


main(case)
