"""A task sticks in step 101, just after a worker was replaced. It must be restarted within 30 s.

Another kernel first takes 40 s in one partition, unless `--control` is given.
"""

import signal
import sys
import time

import _stuck
from _kit import Cluster, main, need, send, wait_for


def case():
    with Cluster(*_stuck.SHAPE) as cluster:
        (cluster.folder / "halt").touch()
        if "--control" not in sys.argv:
            (cluster.folder / "slow").touch()
        driver = _stuck.start(cluster)
        need(wait_for(lambda: _stuck.iteration(cluster) >= 100, 130), "the job did not reach step 100")
        time.sleep(2)
        (cluster.folder / "stick-m1").touch()
        send(cluster.pids("worker", "m1"), signal.SIGKILL)
        need(wait_for(lambda: cluster.events("model", "resumed"), 30), "the job did not roll back")
        (cluster.folder / "halt").unlink()
        need(wait_for((cluster.folder / "stuck-m1").exists, 30), "no task stuck")
        return _stuck.verdict(cluster, driver, 90)


main(case)
