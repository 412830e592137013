#!/usr/bin/env python3
"""Compares local recovery with a rollback, on stand-in machines. Prints JSON lines.

Each run is one job that loses a whole machine at each of `--ages` seconds after a checkpoint, and
must then give the reference digest. Bytes are counted on the loopback device, so give it one of its
own:  unshare -rn sh -c 'ip link set lo up; bench/local_recovery.py --bench ring'
"""

import argparse
import json
import os
import shutil
import signal
import statistics
import time

from harness import Stencil, emit, memory_kib, pids

JOB = "lossy"
# The job has recovered once it is this many iterations past the loss, which is beyond every grant.
BEYOND = 60


def arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--stencil", default="target/release/stencil")
    parser.add_argument("--bench", choices=["ring", "ocean"], default="ring")
    parser.add_argument("--workers", type=int, default=16, help="of 8 slots, one to a machine")
    parser.add_argument("--grid", default="20x16", help="about 20 partitions a worker")
    parser.add_argument("--steps", type=int, default=3600, help="enough to outlast the losses")
    parser.add_argument("--ages", type=float, nargs="*", default=[10, 40])
    parser.add_argument("--local", default="local", help="`local:N` caps each log at N MiB")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--folder", help="where the clusters keep their data")
    parser.add_argument("more", nargs="*", help="after --, more options for the benchmark")
    return parser.parse_args()


def loopback_bytes():
    with open("/proc/net/dev") as devices:
        return next(int(line.split()[1]) for line in devices if line.split()[0] == "lo:")


class Job:
    """A running job, and the faults done to it."""

    def __init__(self, cluster):
        self.cluster = cluster

    def events(self, kind):
        return self.cluster.events(JOB, kind)

    def wait_for(self, iteration):
        while not any(job["iteration"] >= iteration for job in self.cluster.status()["jobs"]):
            time.sleep(0.2)

    def workers(self):
        """Those that hold partitions, with how many."""
        status = self.cluster.status()
        held = {each["worker"]: each["partitions"] for each in status["jobs"][0]["workers"]}
        workers = [p for p in status["processes"] if p["role"] == "worker" and p["connected"]]
        named = [(p, f"{p['machine']}/{p['index']}") for p in workers]
        return [{**p, "partitions": held[name]} for p, name in named if name in held]

    def memory(self):
        peaks = [memory_kib(worker["pid"], "VmHWM") >> 10 for worker in self.workers()]
        return {"median": statistics.median(peaks), "most": max(peaks)}

    def checkpoint(self):
        """Has one saved now, and returns its iteration."""
        folder = os.path.join(self.cluster.folder, "export")
        self.cluster.ask("export", JOB, folder)
        shutil.rmtree(folder)
        return self.events("checkpoint_saved")[-1]["iteration"]

    def lose_machine(self, age, choice):
        saved = self.checkpoint()
        cut = next(e for e in self.events("committed") if e["iteration"] >= saved)
        time.sleep(max(0, cut["time_ms"] / 1000 + age - time.time()))
        workers, memory = self.workers(), self.memory()
        victim = workers[choice % len(workers)]
        doomed = pids(self.cluster.status(), machine=victim["machine"])
        sent, killed_ms = loopback_bytes(), time.time() * 1000
        for pid in doomed:
            os.kill(pid, signal.SIGKILL)
        last = [e for e in self.events("committed") if e["time_ms"] <= killed_ms][-1]
        self.wait_for(last["iteration"] + BEYOND)
        sent = loopback_bytes() - sent
        commits = self.events("committed")
        back = next(e for e in commits if e["iteration"] >= last["iteration"] + BEYOND)
        pace_ms = (last["time_ms"] - cut["time_ms"]) / (last["iteration"] - cut["iteration"])
        due_ms = last["time_ms"] + pace_ms * (back["iteration"] - last["iteration"])
        resumed = [e for e in self.events("resumed") if e["time_ms"] >= killed_ms]
        return {
            "age_s": round((killed_ms - cut["time_ms"]) / 1000, 1),
            "lost_s": round((back["time_ms"] - due_ms) / 1000, 2),
            "noticed_s": round((resumed[0]["time_ms"] - killed_ms) / 1000, 2),
            "local": all(event["local"] for event in resumed),
            "reasons": [event["reason"] for event in resumed],
            "partitions_lost": victim["partitions"],
            "iteration_ms": round(pace_ms, 2),
            "moved_mib": sent >> 20,
            "peak_mib_before": memory,
            "peak_mib_after": self.memory(),
        }


def run(args, bench, recovery, number, digest):
    spares = len(args.ages)
    options = ["--name", JOB, "--recovery", recovery, "--spares", spares]
    with (
        Stencil(args.stencil).cluster(args.workers + spares, 1, 8, args.folder) as cluster,
        cluster.running("bench", *bench, *options, "--checkpoint-every", 3600) as driver,
    ):
        job = Job(cluster)
        job.wait_for(100)
        victims = [5 * number + 7 * index + 2 for index in range(spares)]
        kills = zip(args.ages, victims, strict=True)
        losses = [job.lose_machine(age, victim) for age, victim in kills]
        result = json.loads(driver.communicate()[0])
    assert result["digest"] == digest, "the answer is wrong"
    for loss in losses:
        about = {"bench": " ".join(map(str, bench)), "workers": args.workers, "run": number}
        emit(**about, recovery=recovery, **loss, label="emulated")


def main():
    args = arguments()
    bench = [args.bench, "--grid", args.grid, "--steps", args.steps, "--kernel", "wait"]
    bench += args.more
    digest = Stencil(args.stencil).bench(*bench, "--reference")["digest"]
    for number in range(args.runs):
        for recovery in ["rollback", args.local]:
            run(args, bench, recovery, number, digest)


if __name__ == "__main__":
    main()
