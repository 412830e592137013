"""A submitted script prints the words of a refusal itself, as when it shows an old log. It is killed once, and then succeeds.

With --fails it fails after it has written its result. With --leader the controller is killed in its place. With --control it prints other words.
"""

import sys

from _kit import CONTROL, Cluster, main, need

SCRIPT = """
import os, sys, time
import stencil

def option(name):
    return float(os.environ[name])

def force(u):
    u += option("RATE")

folder, words, code, victim = sys.argv[1:]
print(words)
with stencil.Job(workers=1) as job:
    job.launch(force, stencil.write(job.grid((8,), (1,)).field("u")))
    job.wait()
    if not os.path.exists(f"{folder}/killed"):
        open(f"{folder}/killed", "w").close()
        if victim == "script":
            os.kill(os.getpid(), 9)
        while not os.path.exists(f"{folder}/go"):
            time.sleep(0.05)
print("result", file=open(f"{folder}/results", "a"), flush=True)
sys.exit(int(code))
"""
WORDS = "all is well" if CONTROL else "this driver diverged from its job's record"


def case():
    with Cluster(controllers=1, nodes=1) as c:
        c.env["RATE"] = "1"
        c.up()
        (c.root / "model.py").write_text(SCRIPT)
        victim = "leader" if "--leader" in sys.argv else "script"
        c.ok("submit", "model.py", "--name", "sea", "--", c.root, WORDS, int("--fails" in sys.argv), victim)
        if victim == "leader":
            need((c.root / "killed").exists, 90, "the script's step")
            c.kill("c0")
            c.start("c0")
            (c.root / "go").touch()
        c.cli("wait", "sea", timeout=120)
        count = (c.root / "results").read_text().count("result")
        return count == 1, f"the result was written {'once' if count == 1 else f'{count} times'}"


main(case)
