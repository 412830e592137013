"""Every node leaves for good. Ten seconds later one controller of three stops, and new nodes join.

It held at c052d20. It is the other side of log 11's first case, so both cannot hold at one moment.
"""
import sys
from _kit import *


def case():
    with Cluster(controllers=3, nodes=4) as c:
        c.up()
        c.kill(*c.nodes)
        time.sleep(10)
        c.kill(next(name for name in c.controllers if name != c.leader()))
        c.start("m4", "m5", "m6")
        c.drive("sea", 1_000_000)
        if c.advances("sea", 70):
            return True, "a job runs on the new nodes"
        return False, f"no job could run on the new nodes in 70 s: {c.remarks()}"


main(case)
