"""Every node leaves for good. Ten seconds later one controller of three stops, and new nodes join.

It held at c052d20. It is the other side of log 11's first case, so both cannot hold at one moment.
"""

import time

from kit import main
from lab import Lab


def case():
    lab = Lab().up()
    lab.kill(*lab.nodes)
    time.sleep(10)
    lab.kill(lab.follower())
    lab.boot("m4", "m5", "m6")
    lab.start_job()
    if not lab.advances(70):
        return f"no job could run on the new nodes in 70 s: {lab.remarks()}"


main(case)
