#!/usr/bin/env python3
"""A worker's memory, as a multiple of the job's state, as all of it comes, is saved, and goes."""

import subprocess
import time

from common import arguments, cluster, emit, events, runs, stencil

args = arguments(__doc__, machines=3, state_mib=119.2, runs=1)
PARTITIONS = 20


def memory(pid):
    with open(f"/proc/{pid}/status") as status:
        kib = {line.split(":")[0]: line.split()[1] for line in status if line.startswith("Vm")}

    def share(name):
        return round(int(kib[name]) / 1024 / (PARTITIONS * args.state_mib), 3)

    return {"now": share("VmRSS"), "peak": share("VmHWM")}


def await_checkpoints(folder, count):
    def saved():
        return len(events(args, folder, "job", "checkpoint_saved"))

    goal = saved() + count
    while saved() < goal:
        time.sleep(0.5)


def gather(folder, worker):
    everything = ",".join(map(str, range(PARTITIONS)))
    stencil(args, "move", "job", "--cluster", folder, "--partitions", everything, "--to", worker)
    await_checkpoints(folder, 2)


for run in runs(args):
    with cluster(args) as folder:
        processes = stencil(args, "status", "--cluster", folder)[0]["processes"]
        pids = {
            f"{p['machine']}/{p['index']}": p["pid"] for p in processes if p["role"] == "worker"
        }
        command = [args.stencil, "bench", "ring", "--cluster", folder, "--name", "job", "--json"]
        command += ["--grid", "5x4", "--state-mib", args.state_mib, "--kernel", "wait"]
        command += ["--steps", 10**8, "--no-balance", "--checkpoint-every", 1]
        driver = subprocess.Popen(list(map(str, command)), stdout=subprocess.DEVNULL)
        try:
            time.sleep(3)
            gather(folder, "m0/0")
            holding = memory(pids["m0/0"])
            gather(folder, "m1/0")
            emptied = memory(pids["m0/0"])
            stencil(args, "cancel", "job", "--cluster", folder)
            time.sleep(5)
            emit(run=run, holding=holding, emptied=emptied, ended=memory(pids["m1/0"]))
        finally:
            driver.kill()
            driver.wait()
