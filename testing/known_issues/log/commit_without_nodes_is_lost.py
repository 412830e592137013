"""What remains of log 20: a request that was accepted while every node was down, and two controllers restored from before it.

The third controller stays absent. No disk that is up has heard of the request, so this is exactly a power cut before it.
"""

import time

from kit import main, until
from lab import Lab


def case():
    lab = Lab().up()
    time.sleep(2)
    lab.back_up("c0", "c1")
    lab.kill(*lab.nodes)
    lab.run("submit", "--name", "sea", "--", "sleep", "1000").checked()
    lab.kill(*lab.controllers)
    lab.restore("c0", "c1")
    lab.boot("c0", "c1", *lab.nodes)
    if until(lambda: lab.status()["leader"], 120) and not lab.job("sea"):
        return "the accepted submission is gone"


main(case)
