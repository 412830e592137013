"""What a task costs beyond its kernel, in microseconds of one core, for NumPy kernels and for C.

Each takes one written tile, one read tile and a float. A kernel that is busy for a while finds the
worker's thread asleep when it returns, so that case is measured too. So is a step of two kernels,
between which each host must keep changing.

`wall_us` needs a quiet host. `cpu_us` is the processor time of the workers and their Python
processes, spinning included, which other load changes much less. Under `taskset` with as many CPUs
as cores, the node pins its threads as it does on a machine of its own.
"""

import json
import time
from pathlib import Path

import support

import stencil
from stencil import write

TILES_PER_CORE = 64


def numpy_kernel(out, u, busy_s):
    if busy_s:
        end = time.thread_time() + busy_s
        while time.thread_time() < end:
            pass


def other_kernel(out, u, busy_s):
    pass


def cpu_seconds(pids):
    """Of these processes and their children."""
    threads = [thread for pid in pids for thread in Path(f"/proc/{pid}/task").iterdir()]
    children = [pid for thread in threads for pid in (thread / "children").read_text().split()]
    own = sum(int((thread / "schedstat").read_text().split()[0]) for thread in threads) / 1e9
    return own + (cpu_seconds(children) if children else 0)


def measure(folder, kernels, cores, busy_us):
    tiles, steps = TILES_PER_CORE * cores, int(1e6 / TILES_PER_CORE / (busy_us + 10) / len(kernels))
    with stencil.Job(cluster=folder) as job:
        grid = job.grid((64 * tiles, 64), (tiles, 1))
        out, u = grid.field("out"), grid.field("u")

        def run():
            for _ in job.steps(steps):
                for kernel in kernels:
                    job.launch(kernel, write(out), u, busy_us / 1e6)

        support.seconds(job, run)
        # A worker is replaced after a job with native code, so only now is its process known.
        status = json.loads(support.command("status", "--cluster", folder, "--json"))
        workers = [each["pid"] for each in status["processes"] if each["role"] == "worker"]
        before = cpu_seconds(workers)
        core_seconds = {"wall_us": support.seconds(job, run) * cores}
        core_seconds["cpu_us"] = cpu_seconds(workers) - before
        tasks = steps * tiles * len(kernels)
        return {name: s / tasks * 1e6 - busy_us for name, s in core_seconds.items()}


def main():
    parser = support.options(__doc__, machines=1, cores=8)
    parser.add_argument("--busy-us", type=int, nargs="+", default=[0, 50, 500])
    args = parser.parse_args()
    cores = args.machines * args.cores
    cases = [("c", [support.kernels().nothing], 0)]
    cases += [("numpy", [numpy_kernel], busy_us) for busy_us in args.busy_us]
    cases += [("two numpy", [numpy_kernel, other_kernel], 0)]
    with support.cluster(args) as folder:
        for name, kernels, busy_us in cases * args.repeats:
            figures = measure(folder, kernels, cores, busy_us)
            support.report(args, kernel=name, busy_us=busy_us, **figures)


if __name__ == "__main__":
    main()
