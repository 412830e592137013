#!/usr/bin/env python3
"""Runs the main job on a cluster of separate machines, and prints one JSON line for each run.

Every figure gives each worker 20 partitions of 2 ms tasks, with checkpoints and TLS on:

  ring, ocean   real compute, 16 MiB a partition
  shape         the ring with `wait` kernels, for many workers on few machines (emulated)

Faults are yours to inject while it runs; `disruptions` says what each cost. The reference run is
slow, so `verify FILE` does it afterwards, when the machines have been given back.
"""

import argparse
import json
import math
import threading
import time

from harness import Stencil, commits, pace_ms

PARTITIONS_EACH = 20
SEA_SHARE = 0.7


def workload(args, seed):
    """The options that decide the digest."""
    if args.figure == "ocean":
        tiles = args.workers * PARTITIONS_EACH / SEA_SHARE
        width = round(1.25 * math.sqrt(tiles))
        shape = ["ocean", "--grid", f"{width}x{round(tiles / width)}", "--seed", seed]
    else:
        rows = max(n for n in range(1, math.isqrt(args.workers) + 1) if args.workers % n == 0)
        shape = ["ring", "--grid", f"{5 * args.workers // rows}x{4 * rows}"]
    return [*shape, "--steps", args.steps, "--state-mib", args.state_mib]


def disruptions(events):
    """The seconds lost around each patch, recovery and failover, against the median pace."""
    committed, pace = commits(events), pace_ms(events)
    for event in events:
        if event["event"] == "patched":
            # A patch is logged some way ahead of the iteration at which it takes effect.
            before = sum(iteration <= event["iteration"] for _, iteration in committed)
        elif event["event"] in ("resumed", "leader_changed"):
            before = sum(at < event["time_ms"] for at, _ in committed)
        else:
            continue
        first, last = committed[max(before - 1, 0)], committed[min(before + 1, len(committed) - 1)]
        lost_ms = last[0] - first[0] - pace * (last[1] - first[1])
        kept = {
            key: event[key]
            for key in ("event", "iteration", "partitions", "reason")
            if key in event
        }
        yield {**kept, "lost_s": round(lost_ms / 1000, 2)}


def unsaved_s_max(events):
    """The most wall time from a saved checkpoint's iteration to a commit that relied on it."""
    most, since = 0, events[0]["time_ms"]
    committed = commits(events)
    # A checkpoint that the job was held back for is saved in the same log entry as its commit.
    saved_at = {event["time_ms"] for event in events if event["event"] == "checkpoint_saved"}
    for event in events:
        if event["event"] == "committed" and event["time_ms"] not in saved_at:
            most = max(most, event["time_ms"] - since)
        elif event["event"] == "resumed":
            since = event["time_ms"]
        elif event["event"] == "checkpoint_saved":
            reached = (at for at, iteration in committed if iteration >= event["iteration"])
            since = max(since, next(reached, event["time_ms"]))
    return round(most / 1000, 1)


def run(args, seed):
    name = f"{args.figure}-{seed}-{int(time.time())}"
    cluster = Stencil(args.stencil, args.cluster)
    options = workload(args, seed)
    extra = ["--use-workers", args.workers, *args.options.split()]
    if args.figure == "shape":
        extra += ["--kernel", "wait"]
    if args.move_after:
        threading.Timer(args.move_after, cluster.ask, ["move", name, "--count", 300]).start()
    result = cluster.bench(*options, *extra, "--name", name)
    events = cluster.ask("events", name)
    result |= {
        "figure": args.figure,
        "note": args.note,
        "workers": args.workers,
        "state_mib_each": args.state_mib,
        "workload": options,
        "options": args.options,
        "checkpoints_saved": sum(event["event"] == "checkpoint_saved" for event in events),
        "unsaved_s_max": unsaved_s_max(events),
        "disruptions": list(disruptions(events)),
    }
    print(json.dumps(result), flush=True)


def verify(args):
    with open(args.file) as lines:
        results = [json.loads(line) for line in lines]
    digests = {}
    for result in results:
        if result["matches_reference"] is None:
            key = tuple(result["workload"])
            if key not in digests:
                digests[key] = Stencil(args.stencil).bench(*key, "--reference")["digest"]
            result["matches_reference"] = result["digest"] == digests[key]
    with open(args.file, "w") as lines:
        lines.writelines(json.dumps(result) + "\n" for result in results)
    if not all(result["matches_reference"] for result in results):
        raise SystemExit("a digest differs from the reference")


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("stencil", help="the stencil binary")
    figures = parser.add_subparsers(dest="figure", required=True)
    figures.add_parser("verify").add_argument("file", help="lines that this script printed")
    for figure in ("ring", "ocean", "shape"):
        options = figures.add_parser(figure)
        options.add_argument("--cluster", required=True)
        options.add_argument("--workers", type=int, required=True)
        options.add_argument("--steps", type=int, default=2500)
        options.add_argument("--state-mib", type=float, default=0 if figure == "shape" else 16)
        options.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3], help="one run each")
        options.add_argument("--move-after", type=float, help="seconds; then move 300 partitions")
        options.add_argument("--options", default="", help="more for `stencil bench`")
        options.add_argument("--note", default="", help="kept with the result")
    args = parser.parse_args()
    if args.figure == "verify":
        return verify(args)
    for seed in args.seeds:
        run(args, seed)


if __name__ == "__main__":
    main()
