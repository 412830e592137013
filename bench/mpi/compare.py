"""Times the same C kernels under Stencil and under Open MPI, and checks that the bits agree.

    taskset -c 0-7 python bench/mpi/compare.py

Both get the eight CPUs that this process may use, and Stencil's controllers and driver share them.
One worker of eight cores is compared with MPI over shared memory, and four workers of two cores
with MPI over TCP. The two sides take turns. Each run prints a line of JSON, and a table follows.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

import numpy as np

import stencil
from stencil import halo, write

HERE = Path(__file__).parent
LEVELS, TRACERS = 40, 4  # As in physics.h.
RANKS = (2, 4)
CORES = RANKS[0] * RANKS[1]
TRANSPORTS = {"1x8": "vader,self", "4x2": "tcp,self"}
FLAGS = ["-O3", "-ffp-contract=off", "-march=native"]


@dataclass(frozen=True)
class Case:
    problem: str
    block: int
    """The cells on each side of one MPI rank's block."""
    steps: int
    tiles: tuple[int, int] | str = RANKS
    has_land: bool = False
    reads_each_round: bool = False

    def sea(self):
        """A round continent, if there is one, covers about a third of the grid."""
        y, x = np.ogrid[: self.block * RANKS[0], : self.block * RANKS[1]]
        distance = np.hypot(y / self.block - 0.9, x / self.block - 1.3)
        return distance > (0.95 if self.has_land else -1)


CASES = {
    "0.1ms": Case("advection", 22, 16_000),
    "0.4ms": Case("advection", 38, 5_000),
    "7ms": Case("advection", 140, 300),
    "land": Case("advection", 140, 300, tiles=(7, 14), has_land=True),
    "stages": Case("stages", 280, 170, tiles="auto"),
    "stages-fine": Case("stages", 280, 60, tiles=(23, 47)),
    "solver": Case("solver", 256, 1_200),
    "solver-read": Case("solver", 256, 400, reads_each_round=True),
}


def advection(job, kernels, case):
    """Returns a function that runs some steps, and one that gives the digest."""
    mask = case.sea()
    grid = job.grid(mask.shape, case.tiles, periodic=True, star=True, mask=mask)
    sea = grid.field("sea", mask.astype(float))
    fields = [grid.field(f"f{n}", extra=(LEVELS,)) for n in range(2 * TRACERS + 2)]
    now, (u, v), later = fields[:TRACERS], fields[TRACERS:-TRACERS], fields[-TRACERS:]
    for seed, field in enumerate([*now, u, v]):
        low = 1.0 if seed < TRACERS else -0.5
        job.launch(kernels.fill_field, write(field), sea, LEVELS, seed, low)

    def run(steps):
        nonlocal now, later
        for _ in job.steps(steps):
            job.launch(kernels.advect_tracers, sea, u, v, *map(write, later), *map(halo, now))
            now, later = later, now
            if case.problem == "stages":
                job.launch(kernels.mix_tracers, sea, *map(write, now))
                job.launch(kernels.react_tracers, sea, *map(write, now))
                job.launch(kernels.accelerate_flow, sea, write(u), write(v), *now)

    def digest():
        sums = [job.launch(kernels.digest_field, f, sea, LEVELS, reduce="sum") for f in now]
        return sum(map(float, sums))

    return run, digest


def solver(job, kernels, case):
    grid = job.grid(case.sea().shape, case.tiles, star=True)
    sea = grid.field("sea", case.sea().astype(float))
    x, r, p, q = map(grid.field, "xrpq")
    for field in (r, p):
        job.launch(kernels.fill_field, write(field), sea, 1, 0, 0.0)

    def descend(alpha):
        return job.launch(kernels.cg_descend, write(x), write(r), p, q, alpha, reduce="sum")

    error = job.variable(descend(0.0))

    def one_round():
        left = descend(error / job.launch(kernels.cg_apply, write(q), halo(p), reduce="sum"))
        job.launch(kernels.cg_redirect, write(p), r, left / error)
        error.set(left)
        return left

    def through_driver(rounds):
        for _ in job.steps(rounds):
            assert float(one_round()) > 0

    def on_workers(rounds):
        count = job.variable(0)
        with job.repeat(rounds) as loop:
            left = one_round()
            count.set(count + 1)
            loop.until((left <= 0) | (count >= rounds))

    def digest():
        return float(job.launch(kernels.digest_field, x, sea, 1, reduce="sum"))

    return through_driver if case.reads_each_round else on_workers, digest


def command(*words):
    line = [sys.executable, "-m", "stencil", *map(str, words)]
    return subprocess.run(line, check=True, stdout=subprocess.PIPE, text=True).stdout


@contextmanager
def cluster(shape):
    """Starts a cluster, and gives its folder and its controllers' process ids."""
    machines, cores = shape.split("x")
    with tempfile.TemporaryDirectory() as folder:
        command("up", "--cluster", folder, "--machines", machines, "--cores", cores)
        try:
            processes = json.loads(command("status", "--cluster", folder, "--json"))["processes"]
            yield folder, [each["pid"] for each in processes if each["role"] == "controller"]
        finally:
            command("down", "--cluster", folder)


def cpu_seconds(pid):
    # This is how Linux numbers the clock of another process's CPU time.
    return time.clock_gettime(~pid << 3 | 2)


def under_stencil(shape, kernels, case, warm_up, steps):
    with cluster(shape) as (folder, controllers), stencil.Job(cluster=folder) as job:

        def clocks():
            job.wait()
            used = sum(map(cpu_seconds, controllers))
            return np.array([time.perf_counter(), used, time.process_time()])

        run, digest = (solver if case.problem == "solver" else advection)(job, kernels, case)
        run(warm_up)
        before = clocks()
        run(steps)
        seconds, controllers_cpu, driver_cpu = clocks() - before
        return seconds, int(digest()), controllers_cpu / seconds, driver_cpu / seconds


def under_mpi(shape, rival, case, warm_up, steps):
    sea, sea_file = case.sea(), rival.with_name("sea")
    sea_file.write_bytes(sea.tobytes())
    options = ["--allow-run-as-root", "--oversubscribe", "--bind-to", "none", "--mca", "pml", "ob1"]
    options += ["--mca", "btl", TRANSPORTS[shape], "--mca", "btl_tcp_if_include", "lo"]
    options += ["--mca", "mpi_yield_when_idle", 0]
    arguments = [case.problem, *sea.shape, *RANKS, warm_up, steps, sea_file]
    # Each rank is pinned to one of this process's CPUs.
    ranks = [[":", "-n", 1, "taskset", "-c", cpu, rival, *arguments] for cpu in own_cpus()]
    line = ["mpirun", *options, *[word for rank in ranks for word in rank][1:]]
    output = subprocess.run(list(map(str, line)), check=True, stdout=subprocess.PIPE).stdout
    return float(output.split()[0]), int(output.split()[1])


def own_cpus():
    return sorted(os.sched_getaffinity(0))


def compare(shape, case, scale, kernels, rival):
    steps = max(1, round(case.steps * scale))
    counts = (steps // 4 + 1, steps)
    mpi_seconds, right = under_mpi(shape, rival, case, *counts)
    seconds, digest, controllers, driver = under_stencil(shape, kernels, case, *counts)
    if digest != right:
        sys.exit(f"Stencil's digest is {digest}, and MPI's is {right}")
    return {
        "stencil_us": round(seconds / steps * 1e6, 1),
        "mpi_us": round(mpi_seconds / steps * 1e6, 1),
        "ratio": round(seconds / mpi_seconds, 3),
        "controller_cores": round(controllers, 3),
        "driver_cores": round(driver, 3),
        "host_load": round(os.getloadavg()[0], 1),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--shapes", nargs="+", choices=TRANSPORTS, default=list(TRANSPORTS))
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--scale", type=float, default=1, help="multiplies the number of steps")
    args = parser.parse_args()
    if len(own_cpus()) != CORES:
        parser.error(f"give it exactly {CORES} CPUs, as with `taskset -c 0-{CORES - 1}`")
    kernels, runs = stencil.build(HERE / "kernels.c", flags=FLAGS), defaultdict(list)
    with tempfile.TemporaryDirectory() as folder:
        rival = Path(folder, "rival")
        subprocess.run(["mpicc", *FLAGS, HERE / "rival.c", "-o", rival], check=True)
        for shape, name in [(s, n) for s in args.shapes for n in args.cases] * args.repeats:
            figures = compare(shape, CASES[name], args.scale, kernels, rival)
            print(json.dumps({"shape": shape, "case": name, **figures}), flush=True)
            runs[shape, name].append(figures)
    print("shape, case: Stencil us, MPI us, ratio, controllers' cores, driver's cores (medians)")
    for (shape, name), figures in runs.items():
        medians = np.median([list(each.values())[:5] for each in figures], axis=0)
        print(f"{shape} {name}:", *(f"{median:g}" for median in medians))


if __name__ == "__main__":
    main()
