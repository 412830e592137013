"""Two controllers join again on empty folders, one after the other. Then both are restored from backups of before that.

The third has the whole log, and all three are up. With --control the backups are taken after they have joined again.
"""

from _kit import CONTROL, Cluster, main, need, until


def case():
    with Cluster() as cluster:
        cluster.up()

        def is_whole():
            status = cluster.status()
            return status["leader"] and not status["waiting"] and not status["silent"]

        if not CONTROL:
            cluster.back_up("c0", "c1")
        for name in ("c1", "c0"):
            cluster.kill(name)
            cluster.wipe(name)
            cluster.start(name)
            need(is_whole, 90, f"{name} to join again")
        if CONTROL:
            cluster.back_up("c0", "c1")
        cluster.kill("c0")
        cluster.saved_job()  # Without c0, every commit is on c2.
        cluster.kill("c1", "c2")
        cluster.restore("c0", "c1")
        cluster.start("c0", "c1", "c2")
        if until(lambda: cluster.status()["leader"], 60):
            return True, "a controller leads again"
        return False, f"all three controllers were up for 60 s, one with the whole log, and none led ({cluster.remarks()})"


main(case)
