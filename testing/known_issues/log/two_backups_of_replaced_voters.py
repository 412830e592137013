"""Two controllers join again on empty folders, one after the other. Then both machines are restored from backups of before that.

The third has the whole log, and all three are up. With --control only the controllers' folders are restored, and not those of their nodes.
"""

from _kit import CONTROL, Cluster, main, need, until


def case():
    with Cluster(nodes=3, shared=True) as cluster:
        cluster.up()

        def is_whole():
            status = cluster.status()
            return status["leader"] and not status["waiting"] and not status["silent"]

        restored = ["c0", "c1"] if CONTROL else ["c0", "c1", "m0", "m1"]
        cluster.back_up(*restored)
        for name in ("c1", "c0"):
            cluster.kill(name)
            cluster.wipe(name)
            cluster.start(name)
            need(is_whole, 90, f"{name} to join again")
        cluster.kill("c0")
        cluster.saved_job()  # Without c0, every commit is on c2.
        cluster.kill("c2", *restored)
        cluster.restore(*restored)
        cluster.start("c2", *restored)
        if until(lambda: cluster.status()["leader"], 60):
            return True, "a controller leads again"
        return False, f"all three controllers were up for 60 s, one with the whole log, and none led ({cluster.remarks()})"


main(case)
