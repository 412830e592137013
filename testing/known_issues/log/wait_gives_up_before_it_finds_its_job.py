"""`stencil wait` is started while every controller is down, and that lasts for up to 110 s.

With --control, it is started first, and so has found its job when the outage begins.
"""

import time

from kit import CONTROL, main, need, until
from lab import Lab


def case():
    lab = Lab(nodes=3).up()
    lab.start_saved_job()
    if not CONTROL:
        lab.kill(*lab.controllers)
    waiter = lab.start("wait", "sea")
    if CONTROL:
        time.sleep(5)
        lab.kill(*lab.controllers)
    until(waiter.has_ended, 110)
    lab.boot(*lab.controllers)
    need(lab.advances(90), "the job did not go on")
    if waiter.has_ended():
        out, errors, code = waiter.finish()
        return f"the job went on, but wait had exited with {code}: {out}{errors}"


main(case)
