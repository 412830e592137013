"""One machine's links break four times under a job, and are then mended for good. The next job needs that
machine, and should start within 60 s, although a third job runs on another.

An operator ends the first three quarantines, only to save time. With `control`, the links break once.
It runs in a network namespace of its own, and needs nftables."""

import subprocess
import sys
import time

from _kit import Lab, main, need, own_network, until

DRIVER = '''
import time
import numpy as np
import stencil
from stencil import halo, write

def step(u):
    time.sleep(0.02)
    u[1:-1, 1:-1] += 1

with stencil.Job(workers=WORKERS, checkpoint_every=2, placement="scattered", balance=False) as job:
    u = job.grid((40, 32), tiles=(5, 4), periodic=True).field("u", np.zeros((40, 32)))
    for _ in job.steps(100_000):
        job.launch(step, write(halo(u)))
'''


def nft(rules):
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def cut(lab):
    """Drops all that the worker of m3 sends to the others, and gets from them."""
    ports = {each["machine"]: each["address"].rpartition(":")[2] for each in lab.workers()}
    drops = f"meta skgid 61003 tcp dport {{ {', '.join(ports.values())} }} drop\n"
    drops += "".join(f"tcp {end} {ports['m3']} drop\n" for end in ("sport", "dport"))
    nft(f"table inet t {{\nchain c {{\ntype filter hook output priority 0\n{drops}}}\n}}\n")


def await_progress(lab):
    need(until(lambda: len(lab.job("old").get("workers", ())) == 3, 60, 1), "the job lacks a worker")
    at = lab.iteration("old")
    need(until(lambda: lab.iteration("old") > at + 10, 60, 1), "the job did not go on")


def case():
    own_network()
    with Lab() as lab:
        for number in range(4):
            lab.node(f"m{number}", prefix=["setpriv", f"--regid={61_000 + number}", "--keep-groups"])
        lab.await_workers(4)
        for name, workers in (("other", "1"), ("old", "3")):
            lab.run(name, DRIVER.replace("WORKERS", workers))
            lab.await_checkpoint(name)
        for turn in range(1 if "control" in sys.argv else 4):
            if turn:
                nft("delete table inet t\n")
                need(lab.call("undrain", "m3").returncode == 0, "the undrain was refused")
            await_progress(lab)
            cut(lab)
            need(until(lambda: lab.is_excluded("m3"), 60, 1), "m3 was not quarantined")
        need(lab.call("cancel", "old").returncode == 0, "the job was not cancelled")
        lab.run("new", DRIVER.replace("WORKERS", "3"))
        need(until(lambda: lab.job("new"), 60, 1), "the new job was not opened")
        nft("delete table inet t\n")
        mended = time.monotonic()
        if until(lambda: lab.iteration("new"), 70, 1):
            return True, f"the new job committed {time.monotonic() - mended:.0f} s after the links were mended"
        need(lab.is_excluded("m3"), f"m3 was readmitted, and yet: {lab.why('new')}")
        return False, f"the new job stayed queued for 70 s beside a healthy machine. `why` said: {lab.why('new')}"


main(case)
