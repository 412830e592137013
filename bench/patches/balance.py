#!/usr/bin/env python3
"""The ocean job with the balancer on and off: hot spots that stand, that drift, and a slow worker.

`of_best` is efficiency over what the cores could do if work could be divided at will.
"""

from common import arguments, cluster, emit, events, stencil

args = arguments(
    __doc__, machines=4, grid="19x12", steps=1500, task_us=2000, kernel="wait", state_mib=1.0,
    drift=4.0, cases="still,drift,slow",
)
workers = 2 * args.machines
CASES = {
    "still": ([], {}, 1.0),
    "drift": (["--drift", args.drift], {}, 1.0),
    "slow": ([], {"STENCIL_BENCH_SLOWDOWN": "m1/0:3"}, (workers - 2 / 3) / workers),
}
for seed in range(1, args.runs + 1):
    for case in args.cases.split(","):
        options, variables, best = CASES[case]
        job = ["--grid", args.grid, "--steps", args.steps, "--task-us", args.task_us]
        job += ["--kernel", args.kernel, "--state-mib", args.state_mib, "--seed", seed, *options]
        digest = stencil(args, "bench", "ocean", "--reference", *job)[0]["digest"]
        with cluster(args, **variables) as folder:
            for name, switch in [("on", []), ("off", ["--no-balance"])]:
                where = ["--cluster", folder, "--name", name]
                report = stencil(args, "bench", "ocean", *where, *job, *switch)[0]
                assert report["digest"] == digest, "the answer differs from the reference"
                moved = [event["partitions"] for event in events(args, folder, name, "patched")]
                of_best = round(report["efficiency"] / best, 3)
                emit(case=case, balancer=name, of_best=of_best, seed=seed, moved=moved, **report)
