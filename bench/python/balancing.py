"""Small cases that a balancer must get right, each beside the best that any placement could do.

  costly    One worker's partitions compute for 40% longer than the others'.
  stolen    Another program takes 30% of the first CPU. One worker is pinned there.
  moving    A costly square crosses a grid.
  growing   Costly partitions replace cheap ones in one part of a ring after another.
  unlike    Equal tiles run on machines whose speeds differ and waver.

`of_best` is the ideal time over the time taken. Where the load stands still, it covers the second
half of the run. Only `costly` and `stolen` compute. The others sleep, so they are emulated.
"""

import itertools
import json
import math
import multiprocessing
import os
import time

import support

import stencil
from stencil import TASK, halo, write

SLOWNESS = (1.0, 1.1, 2.5, 1.3, 1.0, 2.4, 1.5, 1.2)


def compute(seconds):
    end = time.thread_time() + seconds
    while time.thread_time() < end:
        pass


def settled_seconds(job, steps, launch):
    """The time of a step in the second half of the run."""

    def half():
        for _ in range(steps // 2):
            launch()
            job.end_iteration()

    half()
    return support.seconds(job, half) / (steps // 2)


def costly(job, args, extra=0.4):
    def work(task, u):
        compute(1e-3 * (1 + extra * (task.partition < 20)))
        u += 1

    count = 20 * args.machines
    job.graph(count, [(p, p + 1) for p in range(count - 1)])
    u = job.array("u", 1)
    step_s = settled_seconds(job, 300, lambda: job.launch(work, TASK, write(u)))
    assert all(piece == 300 for piece in u.fetch().values())
    return 1e-3 * (count + 20 * extra) / args.machines / step_s


def steal(cpu):
    os.sched_setaffinity(0, [cpu])
    while True:
        compute(0.003)
        time.sleep(0.007)


def stolen(job, args):
    thief = multiprocessing.Process(target=steal, args=(min(os.sched_getaffinity(0)),))
    thief.start()
    try:
        return costly(job, args, extra=0) * args.machines / (args.machines - 0.3)
    finally:
        thief.terminate()


def changing(job, args, use, cost_s, before_step):
    """Runs a load that changes every few steps, for a driver that waits for every fourth."""

    def work(task, _):
        time.sleep(cost_s(task.partition, task.iteration) - 1e-4)

    def run():
        for step in range(96):
            before_step(step)
            job.launch(work, TASK, use)
            job.end_iteration()
            totals.append(sum(cost_s(p, step) for p in job.partitions))
            if step % 4 == 3:
                job.wait()

    totals = []
    job.launch(work, TASK, use)
    taken_s = support.seconds(job, run)
    return sum(totals) / args.machines / taken_s


def moving(job, args):
    def cost_s(tile, step):
        row, column = divmod(tile, 12)
        return 0.01 if row < 4 and (column - step // 4) % 12 < 4 else 0.002

    u = job.grid((48, 48), (12, 12), periodic=True).field("u")
    return changing(job, args, write(halo(u)), cost_s, lambda step: None)


def growing(job, args):
    def edges(order):
        pairs = list(itertools.pairwise([*order, order[0]]))
        return {*pairs, *(pair[::-1] for pair in pairs)}

    def refine(step):
        if step % 16 == 0:
            parts = ((p + 128, p + 256) if p // 32 == step // 16 % 4 else (p,) for p in range(128))
            old, new = orders[-1], [*itertools.chain(*parts)]
            job.edit(remove=sorted({*old} - {*new}))
            ring.edit(add=sorted({*new} - {*old}), connect=sorted(edges(new) - edges(old)))
            orders.append(new)

    orders = [[*range(128)]]
    ring, u = job.graph(128, sorted(edges(orders[0]))), job.array("u", 1)
    return changing(job, args, write(u), lambda p, step: 0.006 if p >= 128 else 0.002, refine)


def unlike(job, args):
    def work(u, ballast):
        machine = int(os.environ["STENCIL_WORKER"].split("/")[0].lstrip("m"))
        waver = 1 + 0.25 * math.sin(time.time() / (1 + machine / 3) + machine)
        time.sleep(0.003 * SLOWNESS[machine % 8] * waver)
        u[1:-1, 1:-1] += 1

    grid = job.grid((32 * 2 * args.machines, 320), (2 * args.machines, 10), periodic=True)
    u, ballast = grid.field("u"), grid.field("ballast", extra=(128 * args.tile_mib,))
    step_s = settled_seconds(job, 300, lambda: job.launch(work, write(halo(u)), write(ballast)))
    assert float(u.sum()) == 300 * math.prod(grid.shape)
    speed = sum(1 / SLOWNESS[machine % 8] for machine in range(args.machines))
    return 20 * args.machines * 0.003 / speed / step_s


def pin_workers(folder):
    """Gives each worker a CPU of its own, as its node would on a separate machine."""
    processes = json.loads(support.command("status", "--cluster", folder, "--json"))["processes"]
    workers = [process["pid"] for process in processes if process["role"] == "worker"]
    for pid, cpu in zip(workers, sorted(os.sched_getaffinity(0)), strict=False):
        for thread in os.listdir(f"/proc/{pid}/task"):
            os.sched_setaffinity(int(thread), [cpu])


def main():
    cases = {case.__name__: case for case in (costly, stolen, moving, growing, unlike)}
    parser = support.options(__doc__, machines=8, cores=1)
    parser.add_argument("--cases", default=",".join(cases))
    parser.add_argument("--placement", default="auto")
    parser.add_argument("--no-balance", action="store_true")
    parser.add_argument("--tile-mib", type=int, default=1, help="in the case `unlike`")
    args = parser.parse_args()
    settings = {"placement": args.placement, "balance": not args.no_balance}
    for _, name in itertools.product(range(args.repeats), args.cases.split(",")):
        with support.cluster(args) as folder:
            if name in ("costly", "stolen") and not args.cluster:
                pin_workers(folder)
            with stencil.Job(cluster=folder, **settings) as job:
                of_best = cases[name](job, args)
        support.report(args, case=name, **settings, of_best=of_best)


if __name__ == "__main__":
    main()
