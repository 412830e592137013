"""A script changes an input file after `job.wait()`, and the cluster is then recovered from a backup that lacks that checkpoint.

The driver has died with its node, so the earlier kernel waits for a new one to catch up. But the script did not write the
file's first contents, so its rerun does not bring them back. With --control the script writes those too.
"""
from _kit import *

SCRIPT = '''
import os, sys, time
import numpy as np
import stencil
from stencil import write

root = sys.argv[1]

def force(u):
    u += np.loadtxt(os.path.join(root, "forcing.txt"))

with stencil.Job(checkpoint_every=3600) as job:
    grid = job.grid((4,), (4,))
    u, other = grid.field("u"), grid.field("other")
    for number in (1, 10, 100):
        job.wait()
        if number > 1 or not os.path.exists(os.path.join(root, "given")):
            with open(os.path.join(root, "forcing.txt"), "w") as file:
                file.write(str(number))
        job.launch(force, write(u))
        float(job.launch(lambda other: other.sum(), other, reduce="sum"))
        open(os.path.join(root, f"at{number}"), "w").close()
        while not os.path.exists(os.path.join(root, f"go{number}")):
            time.sleep(0.05)
    result = u.fetch()
np.save(os.path.join(root, "sea.npy"), result)
open(os.path.join(root, "done"), "w").close()
'''


def case():
    with Cluster(controllers=1, nodes=3) as c:
        c.up()
        (c.root / "model.py").write_text(SCRIPT)
        if not CONTROL:
            (c.root / "forcing.txt").write_text("1")
            (c.root / "given").touch()
        c.ok("submit", "model.py", "--name", "sea", "--", c.root)
        need((c.root / "at1").exists, 90, "the first step")
        c.back_up("c0")
        (c.root / "go1").touch()
        need((c.root / "at10").exists, 90, "the second step")
        c.kill("c0", *c.nodes)
        c.restore("c0")
        c.ok("recover", "--data", c.data_of("c0"))
        c.start("c0", *c.nodes)
        for name in ("go10", "go100"):
            (c.root / name).touch()
        need(lambda: (c.root / "done").exists() or c.job("sea").get("state") == "failed", 120, "the job to end")
        if not (c.root / "done").exists():
            return not CONTROL, f"the job failed: {c.cli('why', 'sea').stdout}"
        result = np.load(c.root / "sea.npy")
        if (result == 111).all():
            return True, "the job gave 111"
        return False, f"the job finished with {result[0]} and not 111"


main(case)
