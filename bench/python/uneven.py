"""Uneven workloads, to judge placement and balancing. Every result is checked against NumPy.

Each has 2.5 partitions a core, and a mean task of about 2 ms. `goodput` is declared task time over
the time of all cores, from the first step to the last. `even` shows the most that this host gives.
`imbalance` is the controller's own account, which averages over a second.
"""

import json
import math
import time

import numpy as np
import support

import stencil
from stencil import halo, write

STAGES = 4
MULTIPLIER = np.uint64(0x94D049BB133111EB)


class Even:
    """A torus on which every task takes the same time. The other workloads change parts of it."""

    def __init__(self, partitions, seed):
        self.random = np.random.default_rng(seed)
        rows = max(n for n in range(1, math.isqrt(partitions) + 1) if partitions % n == 0)
        self.shape = (rows, partitions // rows)
        self.ids = np.arange(partitions).reshape(self.shape)
        self.y, self.x = np.divmod(np.arange(partitions), self.shape[1])
        rolled = [np.roll(self.ids, step, axis).ravel() for step in (1, -1) for axis in (0, 1)]
        self.edges = {(int(a), b) for sources in rolled for b, a in enumerate(sources)}

    def times_us(self):
        """A row for each partition. A launch uses one column."""
        return np.full((self.ids.size, 1), 2000.0)

    def topology(self, job):
        return job.grid(self.shape, self.shape, periodic=True)

    def launches(self, step):
        """The column, the partitions (or None for all) and whether all wait for the launch."""
        return [(0, None, False)] * STAGES

    def edit(self, step):
        """An edge to add, or to remove if it is there, before this step."""

    def heat(self, y, x, radius):
        """A bump on the torus around a point, whose coordinates are shares of its sides."""
        dy, dx = self.y / self.shape[0] - y, self.x / self.shape[1] - x
        return np.exp(-((dy - np.round(dy)) ** 2 + (dx - np.round(dx)) ** 2) / radius**2)


class Moving(Even):
    """Two hot regions, each of which moves by its own width in about 30 steps."""

    PERIOD = 120

    def times_us(self):
        y, x = self.random.random(2)
        turns = np.arange(self.PERIOD) / self.PERIOD
        heats = [np.maximum(self.heat(y, x + t, 0.15), self.heat(t, x - t, 0.15)) for t in turns]
        return 1600 + 2600 * np.array(heats).T

    def launches(self, step):
        return [(step % self.PERIOD, None, False)] * STAGES


class Edited(Even):
    """A graph with a standing hot region, in which one edge is toggled every 7 steps."""

    def times_us(self):
        return 1300 + 2700 * self.heat(*self.random.random(2), 0.3)[:, None]

    def topology(self, job):
        return job.graph(self.ids.size, sorted(self.edges))

    def edit(self, step):
        return (0, self.ids.size // 2 + 2) if step % 7 == 6 else None


class Hubs(Edited):
    """A graph grown by preferential attachment, in which cost rises with degree."""

    def __init__(self, partitions, seed):
        super().__init__(partitions, seed)
        ends, self.edges = [0], set()
        for new in range(1, partitions):
            for old in set(self.random.choice(ends, 2).tolist()):
                self.edges |= {(old, new), (new, old)}
                ends += [old, new]

    def times_us(self):
        degrees = np.bincount([source for source, _ in self.edges])
        return np.minimum(550.0 * degrees, 4200)[:, None]

    def edit(self, step):
        return None


class Coupled(Even):
    """Two components that take turns. The smaller one runs only in every third step."""

    def __init__(self, partitions, seed):
        super().__init__(partitions, seed)
        self.ocean, self.air = range(partitions * 3 // 5), range(partitions * 3 // 5, partitions)

    def times_us(self):
        return np.where(np.arange(self.ids.size) < len(self.ocean), 2000.0, 4000.0)[:, None]

    def launches(self, step):
        ocean = [(0, self.ocean, stage == 7) for stage in range(8)]
        return ocean + [(0, self.air, stage == 5) for stage in range(6) if step % 3 == 0]


class Slowed(Even):
    """An even job, one of whose workers is three times slower from its 5th second to its 15th."""


WORKLOADS = {kind.__name__.lower(): kind for kind in (Even, Moving, Edited, Hubs, Coupled, Slowed)}


def expected(workload, steps):
    """The final state, by NumPy."""
    state, edges = np.zeros(workload.ids.size, np.uint64), set(workload.edges)
    salt = np.arange(1, state.size + 1, dtype=np.uint64)
    for step in range(steps):
        edges ^= {workload.edit(step)} - {None}
        sources, readers = np.array(sorted(edges)).T
        for _, over, _ in workload.launches(step):
            mixed = state.copy()
            np.add.at(mixed, readers, np.uint64(3) * state[sources])
            chosen = slice(None) if over is None else list(over)
            state[chosen] = (mixed * MULTIPLIER + salt)[chosen]
    return state


def run(args, folder, workload, kernel):
    """Runs one job, and returns its figures."""
    processes = json.loads(support.command("status", "--cluster", folder, "--json"))["processes"]
    workers = [process for process in processes if process["role"] == "worker"]
    times_us, edges, declared_us = workload.times_us(), set(workload.edges), 0.0
    options = {"balance": False} if args.no_balance else {}
    with stencil.Job("uneven", cluster=folder, iterations=args.steps, **options) as job:
        topology = workload.topology(job)
        subsets = {over: job.subset(over) for _, over, _ in workload.launches(0) if over}
        state, times = job.array("state", 1, np.uint64), job.array("times", times_us.shape[1])
        ballast = job.array("ballast", int(args.state_mib * 2**17))
        job.launch(kernel.touch, write(ballast))
        times.upload(times_us)
        job.wait()
        began, turn = time.time(), 0.0
        victim = workers[1]["pid"] if isinstance(workload, Slowed) else 0
        for step in job.steps(args.steps):
            if edge := workload.edit(step):
                topology.edit(**{"disconnect" if edge in edges else "connect": [edge]})
                edges ^= {edge}
            for column, over, is_awaited in workload.launches(step):
                declared_us += times_us[slice(None) if over is None else list(over), column].sum()
                fields = write(state), halo(state, topology), times
                params = column, int(args.spin), int(is_awaited), victim, began + 5, began + 15
                where = {"over": subsets.get(over), "reduce": "sum" if is_awaited else None}
                value = job.launch(kernel.stage, *fields, *params, turn, **where)
                turn = value if is_awaited else turn
        job.wait()
        wall_s = time.time() - began
        [status] = json.loads(support.command("status", "--cluster", folder, "--json"))["jobs"]
        result = np.concatenate([*state.fetch().values()])
    assert np.array_equal(result, expected(workload, args.steps)), "the result is wrong"
    events = support.command("events", "uneven", "--cluster", folder, "--json").splitlines()
    patches = [e for e in map(json.loads, events) if e.get("reason", "").startswith("balancing")]
    return {
        "goodput": declared_us / 1e6 / wall_s / sum(worker["cores"] for worker in workers),
        "imbalance": status["lost_time"]["imbalance"],
        "wall_s": wall_s,
        "patches": len(patches),
        "moves": sum(patch["partitions"] for patch in patches),
        "patched_at": [patch["iteration"] for patch in patches],
        "reasons": [patch["reason"] for patch in patches] if args.explain else None,
    }


def main():
    parser = support.options(__doc__, machines=8, cores=8)
    parser.add_argument("--workloads", default=",".join(WORKLOADS))
    parser.add_argument("--steps", type=int, default=1500)
    parser.add_argument("--state-mib", type=float, default=1.0, help="the size of a partition")
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--spin", action="store_true", help="burn CPU time instead of sleeping")
    parser.add_argument("--no-balance", action="store_true")
    parser.add_argument("--explain", action="store_true", help="print the reason for each patch")
    args = parser.parse_args()
    kernel = stencil.build(support.HERE / "uneven.c")
    for seed in range(args.first_seed, args.first_seed + args.repeats):
        for name in args.workloads.split(","):
            workload = WORKLOADS[name](args.machines * args.cores * 5 // 2, seed)
            with support.cluster(args) as folder:
                figures = run(args, folder, workload, kernel)
            label = {"kernel": "spin" if args.spin else "wait", "balance": not args.no_balance}
            support.report(args, workload=name, seed=seed, **label, **figures)


if __name__ == "__main__":
    main()
