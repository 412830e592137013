"""One disk of three is full for one checkpoint, and then takes others. Pages should again go to all three at once.

It needs root, for a tmpfs. Pass --control to leave the disk alone.
"""
import sys
from _kit import *
from _pages import pages

MODEL = """
    import os, time
    import stencil

    with stencil.Job(checkpoint_every=1) as job:
        u = job.grid((1024, 1024), tiles=(2, 2)).field("u")
        for step in job.steps():
            u.map_overlap(lambda u: u[1:-1, 1:-1] + 1)
            job.wait()
            time.sleep(0.2)
            if os.path.exists("go"):
                os.remove("go")
                u.fetch()
"""


def case():
    lab = Cluster()
    mount("-t", "tmpfs", "-o", "size=256k" if "--control" not in sys.argv else "size=1g", "none", lab.store("m2"))
    lab.start(script("model.py", MODEL), "sea")
    if "--control" not in sys.argv:
        wait_for(lambda: lab.events("sea", "checkpoint_failed"), 60, "a checkpoint that fails")
        subprocess.run(["mount", "-o", "remount,size=1g", lab.store("m2")], check=True)
    wait_for(lambda: len(lab.events("sea", "checkpoint_saved")) > 1, 90, "two checkpoints on three disks")
    Path("go").touch()
    wait_for(lambda: len(pages(lab).get(0, ())) > 1, 60, "a page", every=0.02)
    began = time.monotonic()
    wait_for(lambda: len(pages(lab)[0]) > 2, 60, every=0.02)
    if (late := time.monotonic() - began) > 2:
        return f"a page had only two copies for {late:.0f} s, beside a third disk that had just saved two checkpoints"


main(case)
