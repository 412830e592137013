"""A task sticks in step 101, just after every worker was replaced. It must be restarted within 30 s.

With `--control` only one worker is replaced.
"""

import signal
import sys
import time

import _stuck
from _kit import Cluster, main, need, send, wait_for


def case():
    with Cluster(*_stuck.SHAPE) as cluster:
        (cluster.folder / "halt").touch()
        driver = _stuck.start(cluster)
        need(wait_for(lambda: _stuck.iteration(cluster) >= 100, 90), "the job did not reach step 100")
        time.sleep(2)
        (cluster.folder / "stick-m1").touch()
        send(cluster.pids("worker", "m1" if "--control" in sys.argv else None), signal.SIGKILL)
        need(wait_for(lambda: cluster.events("model", "resumed"), 30), "the job did not roll back")
        (cluster.folder / "halt").unlink()
        need(wait_for((cluster.folder / "stuck-m1").exists, 30), "no task stuck")
        return _stuck.verdict(cluster, driver, 90)


main(case)
