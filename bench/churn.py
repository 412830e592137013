#!/usr/bin/env python3
"""The pace that a job keeps while the machine that runs it is replaced every 20 to 30 s.

Each machine goes with its disk, and with no notice. The stores need nine times the job's state.
The first two failures show the job their rate, so the steady figures begin with the third.
The first comes `--calm-s` after the first checkpoint is saved. A later one undoes more.
"""

import contextlib
import itertools
import os
import random
import shutil
import signal
import tempfile
import time
from pathlib import Path

from harness import Stencil, arguments, commits, emit, pids, runs

args = arguments(
    __doc__,
    state_mib=40.0,
    failures=9,
    calm_s=0.0,
    work_lost_max="none",
    parent=tempfile.gettempdir(),
    runs=1,
)


def replace_machine(cluster: Stencil, name: str, nodes: contextlib.ExitStack) -> None:
    status = cluster.status()
    machine = status["jobs"][0]["workers"][0]["worker"].split("/")[0]
    doomed = pids(status, machine=machine, connected=True)
    assert doomed, f"status does not list {machine}"
    for number, pid in itertools.product((signal.SIGSTOP, signal.SIGKILL), doomed):
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)
    shutil.rmtree(Path(str(cluster.folder), machine), ignore_errors=True)
    options = [
        f"--cluster={cluster.folder}",
        f"--data={cluster.folder}/{name}",
        f"--machine={name}",
    ]
    options += ["--cores=8", "--memory=8G", "--no-pin", "--quiet"]
    nodes.enter_context(Stencil(cluster.binary).running("node", *options))


def gained(done: list[tuple[int, int]], began_ms: float, ended_ms: float) -> tuple[float, float]:
    """The new iterations in each millisecond of this time, and its longest stall in seconds."""
    first, last = (max(n for ms, n in done if ms <= at) for at in (began_ms, ended_ms))
    times = [began_ms, *(ms for ms, _ in done if began_ms < ms < ended_ms), ended_ms]
    stall_ms = max(later - earlier for earlier, later in itertools.pairwise(times))
    return (last - first) / (ended_ms - began_ms), round(stall_ms / 1000, 1)


for run in runs(args):
    rng = random.Random(run)
    ocean = ["bench", "ocean", "--name", "job", "--kernel", "wait", "--grid", "7x4"]
    ocean += ["--state-mib", args.state_mib, "--steps", 10**6, "--warmup", 10, "--use-workers", 1]
    with (
        Stencil(args.stencil).cluster(5, 1, 8, args.parent) as cluster,
        cluster.running(*ocean, "--work-lost-max", args.work_lost_max),
        contextlib.ExitStack() as nodes,
    ):
        while not (cluster.status()["jobs"] and cluster.events("job", "checkpoint_saved")):
            time.sleep(0.5)
        time.sleep(args.calm_s)
        failed_ms = []
        for count in range(args.failures):
            failed_ms.append(1000 * time.time())
            replace_machine(cluster, f"new{count}", nodes)
            time.sleep(rng.uniform(20, 30))
        ended_ms, events = 1000 * time.time(), cluster.ask("events", "job")
    done = commits(events)
    calm, _ = gained(done, done[0][0], failed_ms[0])
    (whole, whole_stall), (steady, steady_stall) = (
        gained(done, failed_ms[n], ended_ms) for n in (0, 2)
    )
    saves = [event for event in events if event["event"] == "checkpoint_saved"]
    emit(
        state_mib=args.state_mib,
        work_lost_max=args.work_lost_max,
        calm_s=args.calm_s,
        pace=round(whole / calm, 2),
        stall_s=whole_stall,
        steady_pace=round(steady / calm, 2),
        steady_stall_s=steady_stall,
        saves=len(saves) - 1,
        rollbacks=sum(event["event"] == "resumed" for event in events),
        policy=saves[-1]["policy"],
    )
