"""Two controllers join again on empty folders, one after the other. Then both are restored from backups of before that.

The third has the whole log, and all three are up. With --control the backups are taken after they have joined again.
"""

from kit import CONTROL, main, need, until
from lab import Lab


def case():
    lab = Lab().up()
    if not CONTROL:
        lab.back_up("c0", "c1")
    for name in ("c1", "c0"):
        lab.kill(name)
        lab.wipe(name)
        lab.boot(name)
        need(until(lab.is_whole, 90), f"{name} did not join again")
    if CONTROL:
        lab.back_up("c0", "c1")
    lab.kill("c0")
    lab.start_saved_job()  # Without c0, every commit is on c2.
    lab.kill("c1", "c2")
    lab.restore("c0", "c1")
    lab.boot(*lab.controllers)
    if not until(lambda: lab.status()["leader"], 60):
        running = "all three controllers were up for 60 s, one with the whole log"
        return f"{running}, and none led ({lab.remarks()})"


main(case)
