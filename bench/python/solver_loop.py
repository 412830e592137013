"""Microseconds a round of a solver loop, run by the workers and run through the driver.

`sum` is one reduction and nothing else, which is what MPI_Allreduce does. `cg` is a round of
conjugate gradients: a halo exchange, three launches and two reductions. Through the driver, it
reads one value a round for its test, and passes the others on unread. The kernels are in C, so
only the driver's machine needs Python.
"""

import shlex
import subprocess
import tempfile

import support

import stencil
from stencil import halo, write

CELLS = 32
OVER_TCP = ["--mca", "pml", "ob1", "--mca", "btl", "tcp,self"]


def on_workers(job, one_round, rounds):
    count = job.variable(0)
    with job.repeat(rounds) as loop:
        error = one_round()
        count.set(count + 1)
        loop.until((error < 0) | (count >= rounds))


def through_driver(job, one_round, rounds):
    for _ in range(rounds):
        if float(one_round()) < 0:
            break


def measure(folder, k, tiles, rounds):
    with stencil.Job(cluster=folder) as job:
        x, r, p, q = map(job.grid([CELLS * n for n in tiles], tiles, star=True).field, "xrpq")
        error = job.variable(0)

        def cg():
            alpha = error / job.launch(k.apply, write(q), halo(p), reduce="sum")
            left = job.launch(k.descend, write(x), write(r), p, q, alpha, reduce="sum")
            job.launch(k.redirect, write(p), r, left / error)
            error.set(left)
            return left

        def round_us(loop, one_round, count):
            error.set(job.launch(k.begin, write(r), write(p), reduce="sum"))
            seconds = support.seconds(job, lambda: loop(job, one_round, count))
            job.end_iteration()
            return seconds / count * 1e6, float(error)

        figures = {}
        for name, one_round in [("sum", lambda: job.launch(k.one, reduce="sum")), ("cg", cg)]:
            round_us(through_driver, one_round, 10)
            workers_us, answer = round_us(on_workers, one_round, rounds)
            driver_us, same_answer = round_us(through_driver, one_round, rounds)
            assert answer == same_answer
            figures |= {f"{name}_workers_us": workers_us, f"{name}_driver_us": driver_us}
            figures[f"{name}_speedup"] = driver_us / workers_us
        return figures


def allreduce_us(mpirun, rounds):
    # Beside this script, where other machines have a chance of seeing it.
    with tempfile.TemporaryDirectory(dir=support.HERE) as folder:
        program = f"{folder}/allreduce"
        subprocess.run(["mpicc", "-O2", support.HERE / "allreduce.c", "-o", program], check=True)
        line = ["mpirun", *OVER_TCP, *shlex.split(mpirun), program, str(10 * rounds)]
        return float(subprocess.run(line, check=True, stdout=subprocess.PIPE).stdout)


def main():
    parser = support.options(__doc__, machines=4, cores=2)
    parser.add_argument("--grid", default="4x4")
    parser.add_argument("--rounds", type=int, default=300)
    parser.add_argument("--mpirun", metavar="OPTIONS", help="time MPI too, as in --mpirun='-n 4'")
    args = parser.parse_args()
    kernels, tiles = support.kernels(), [int(n) for n in reversed(args.grid.split("x"))]
    with support.cluster(args) as folder:
        for _ in range(args.repeats):
            figures = measure(folder, kernels, tiles, args.rounds)
            if args.mpirun:
                figures["mpi_allreduce_us"] = allreduce_us(args.mpirun, args.rounds)
            support.report(args, grid=args.grid, **figures)


if __name__ == "__main__":
    main()
