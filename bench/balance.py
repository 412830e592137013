#!/usr/bin/env python3
"""The ocean job with the balancer on and off: hot spots that stand, that drift, and a slow worker.

`of_best` is efficiency over what the cores could do if work could be divided at will.
"""

from harness import Stencil, arguments, emit, runs

args = arguments(
    __doc__,
    machines=4,
    cores=8,
    grid="19x12",
    steps=1000,
    steps_off=150,
    task_us=2000,
    kernel="wait",
    state_mib=1.0,
    drift=4.0,
    cases="still,drift,slow",
)
stencil, workers = Stencil(args.stencil), 2 * args.machines
CASES = {
    "still": ([], {}, 1.0),
    "drift": (["--drift", args.drift], {}, 1.0),
    "slow": ([], {"STENCIL_BENCH_SLOWDOWN": "m1/0:3"}, (workers - 2 / 3) / workers),
}
for seed in runs(args):
    for case in args.cases.split(","):
        options, variables, best = CASES[case]
        job = ["--grid", args.grid, "--task-us", args.task_us, "--kernel", args.kernel]
        job += ["--state-mib", args.state_mib, "--seed", seed, "--check", *options]
        with stencil.cluster(args.machines, 2, args.cores, variables=variables) as cluster:
            for name, more in [("on", [args.steps]), ("off", [args.steps_off, "--no-balance"])]:
                report = cluster.bench("ocean", "--name", name, *job, "--steps", *more)
                moved = [event["partitions"] for event in cluster.events(name, "patched")]
                lost = report["timed_lost_time"]
                del lost["declared"], lost["core_s"]
                emit(
                    case=case,
                    balancer=name,
                    kernel=args.kernel,
                    workers=workers,
                    cores=args.cores,
                    seed=seed,
                    steps=more[0],
                    of_best=round(report["efficiency"] / best, 3),
                    patches=len(moved),
                    moved=sum(moved),
                    right=report["matches_reference"],
                    lost={k: round(v, 3) for k, v in lost.items() if v > 0.005},
                )
