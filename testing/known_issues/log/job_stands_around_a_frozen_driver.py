"""Freezes a driver until its job is suspended, and thaws it, as the first test of suspension does.

That test has given up waiting for its job three times. This script has yet to show it, but says why if it does.
"""

import signal

from _kit import Cluster, main, until

OCEAN = "bench ocean --grid 3x2 --steps 1000000000 --task-us 1000 --kernel wait --read --name sea --driver-grace 1"
RING = "bench ring --grid 2x2 --steps 5 --task-us 1 --use-workers 3"


def case():
    with Cluster(nodes=3) as c:
        c.up()
        driver, reached = c.spawn("sea", *OCEAN.split()), 0
        for _ in range(3):
            if not until(lambda: c.job("sea").get("iteration", 0) > reached + 20, 120, 0.05):
                seen = [f"driver: {driver.poll()}", c.output("sea"), c.cli("why", "sea").stdout, c.cli("events", "sea").stdout[-2000:]]
                return False, f"the job does not go on; {' '.join(seen)}"
            c.signal("sea", signal.SIGSTOP)
            c.ok(*RING.split())
            reached = c.job("sea").get("iteration", reached)
            c.signal("sea", signal.SIGCONT)
        return True, "the job went on each time"


main(case)
