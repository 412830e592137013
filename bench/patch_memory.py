#!/usr/bin/env python3
"""A worker's memory, as a multiple of the job's state, as all of it comes, is saved, and goes."""

import time

from harness import Stencil, arguments, emit, memory_kib, pids, runs

args = arguments(__doc__, machines=3, cores=8, state_mib=119.2, runs=1)
PARTITIONS = 20


def memory(pid):
    def share(name):
        return round(memory_kib(pid, name) / 1024 / (PARTITIONS * args.state_mib), 3)

    return {"now": share("VmRSS"), "peak": share("VmHWM")}


def await_checkpoints(cluster, count):
    def saved():
        return len(cluster.events("job", "checkpoint_saved"))

    goal = saved() + count
    while saved() < goal:
        time.sleep(0.5)


def gather(cluster, worker):
    everything = ",".join(map(str, range(PARTITIONS)))
    cluster.ask("move", "job", "--partitions", everything, "--to", worker)
    await_checkpoints(cluster, 2)


for run in runs(args):
    with Stencil(args.stencil).cluster(args.machines, 2, args.cores) as cluster:
        status = cluster.status()
        [first], [second] = (pids(status, machine=name, index=0) for name in ("m0", "m1"))
        ring = ["--grid", "5x4", "--state-mib", args.state_mib, "--kernel", "wait"]
        ring += ["--steps", 10**8, "--no-balance", "--checkpoint-every", 1]
        with cluster.running("bench", "ring", "--name", "job", *ring):
            time.sleep(3)
            gather(cluster, "m0/0")
            holding = memory(first)
            gather(cluster, "m1/0")
            emptied = memory(first)
            cluster.ask("cancel", "job")
            time.sleep(5)
            emit(run=run, holding=holding, emptied=emptied, ended=memory(second))
