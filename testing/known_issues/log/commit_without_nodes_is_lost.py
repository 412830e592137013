"""What remains of log 20: a request that was accepted while every node was down, and two controllers restored from before it.

The third controller stays absent. No disk that is up has heard of the request, so this is exactly a power cut before it.
"""
from _kit import *


def case():
    with Cluster(controllers=3, nodes=4) as c:
        c.up()
        time.sleep(2)
        c.back_up("c0", "c1")
        c.kill(*c.nodes)
        c.ok("submit", "--name", "sea", "--", "sleep", "1000")
        c.kill(*c.controllers)
        c.restore("c0", "c1")
        c.start("c0", "c1", *c.nodes)
        lost = bool(until(lambda: c.status()["leader"], 120)) and not c.job("sea")
        return not lost, "the accepted submission is gone" if lost else "it was kept, or the cluster waits"


main(case)
