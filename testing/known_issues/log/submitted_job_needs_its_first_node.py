"""Each node has its own value of a variable that a kernel names, and the machine of a submitted driver dies.

With --unnamed the nodes also differ in a variable that no kernel names. With --native the kernel is in C, and the name of a secret that only the other nodes have is part of one of its words.
With --retried the job fails first, and is retried. The answer depends on none of these. With --control that trigger is left out.
"""
import sys

from _kit import CONTROL, Cluster, main, need

SCRIPT = """
import os, sys, time
import stencil
from stencil import write

def force(u):
    time.sleep(0.05)
    u += os.environ["ARCHIVE"] != ""

if sys.argv[2] == "native":
    force = stencil.build(f"{sys.argv[1]}/force.c").force
with stencil.Job(checkpoint_every=1) as job:
    u = job.grid((8, 8), tiles=(1, 1)).field("u")
    for step in job.steps(300):
        job.launch(force, write(u))
        job.wait()
        if step == 299 and os.path.exists(f"{sys.argv[1]}/broken"):
            raise RuntimeError("the archive is down")
"""
FORCE = """#include <stdlib.h>
#include <unistd.h>
#include "stencil.h"
int force(stencil_task *task) {
  usleep(getenv("ARCHIVE_TOKENS") ? 50000 : 60000);
  *(double *)stencil_write(task, 0, STENCIL_F64, 2).data += 1;
  return STENCIL_OK;
}
"""
UNNAMED, NATIVE, RETRIED = (f"--{it}" in sys.argv and not CONTROL for it in ("unnamed", "native", "retried"))


def case():
    with Cluster(controllers=1, nodes=4) as c:
        def start(*names):
            for name in names:
                c.env |= {"ARCHIVE": name, "RACK": name if UNNAMED else "one"}
                c.start(name)

        c.start("c0")
        start("m0")
        (c.root / "model.py").write_text(SCRIPT)
        (c.root / "force.c").write_text(FORCE)
        if RETRIED:
            (c.root / "broken").touch()
        kernel = "native" if "--native" in sys.argv else "python"
        c.ok("submit", "model.py", "--name", "sea", "--workers", 1, "--", c.root, kernel)
        need(lambda: any(c.data_of("m0").glob("drivers/*")), 90, "the driver")
        if NATIVE:
            c.env["ARCHIVE_TOKEN"] = "secret"
        start("m1", "m2", "m3")
        need(lambda: sum(it["role"] == "worker" for it in c.status()["processes"]) == 4, 90, "the workers")
        need(lambda: c.job("sea").get("checkpoint"), 90, "a checkpoint")
        if RETRIED:
            need(lambda: c.job("sea").get("state") == "failed", 150, "the job to fail")
            (c.root / "broken").unlink()
        c.kill("m0")
        if RETRIED:
            c.ok("retry", "sea")
        need(lambda: c.job("sea").get("state") in ("failed", "finished"), 150, "the job to end")
        job = c.job("sea")
        return job["state"] == "finished", f"the job has {job['state']}: {job['reason']}"


main(case)
