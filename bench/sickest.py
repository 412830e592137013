"""Slows one machine of several threefold, and checks that `stencil why` puts it first afterwards.

Prints a JSON line for each run, and exits with 1 if any named another machine. In `ocean` and `mpi`
the slow machine's tasks wait three times as long. In `crowded` they spin, and two busy programs
share their CPU; that takes a CPU for each machine.
"""

import contextlib
import os
import random
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from harness import Stencil, arguments, emit, pids, runs

MPI_RING = """
#include <mpi.h>
#include <stdlib.h>
#include <unistd.h>
int main(int argc, char **argv) {
    int rank, size, in;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    int is_slow = getppid() == atoi(argv[1]);
    for (int step = 0; step < 500; step++) {
        usleep(is_slow ? 9000 : 3000);
        MPI_Sendrecv(&rank, 1, MPI_INT, (rank + 1) % size, 0, &in, 1, MPI_INT,
                     (rank + size - 1) % size, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    }
    return MPI_Finalize();
}
"""


@contextlib.contextmanager
def crowding(workers: list[int], victim: int) -> Iterator[None]:
    """Gives each worker a CPU of its own, and runs two busy programs on the victim's."""
    cpus = dict(zip(workers, sorted(os.sched_getaffinity(0)), strict=False))
    for worker, cpu in cpus.items():
        for thread in os.listdir(f"/proc/{worker}/task"):
            os.sched_setaffinity(int(thread), {cpu})
    loop = ["taskset", "-c", str(cpus[victim]), sys.executable, "-c", "while True: pass"]
    programs = [subprocess.Popen(loop, start_new_session=True) for _ in range(2)]
    try:
        yield
    finally:
        for program in programs:
            program.kill()
            program.wait()


def measure(stencil: Stencil, case: str, machines: int, slow: str, seed: int) -> dict[str, Any]:
    variables = {"STENCIL_BENCH_SLOWDOWN": f"{slow}:3"} if case == "ocean" else {}
    with stencil.cluster(machines, 1, 1, variables=variables) as cluster:
        status = cluster.status()
        [victim] = pids(status, role="worker", machine=slow)
        job = ["--name", "j", "--no-balance"]
        ocean = ["ocean", *job, "--grid", f"{machines}x8", "--steps", 100, "--seed", seed]
        if case == "ocean":
            cluster.bench(*ocean, "--task-us", 1000, "--kernel", "wait")
        elif case == "crowded":
            with crowding(pids(status, role="worker"), victim):
                cluster.bench(*ocean, "--task-us", 1000)
        else:
            with tempfile.TemporaryDirectory() as folder:
                Path(folder, "ring.c").write_text(MPI_RING)
                build = [stencil.binary, "mpicc", "ring.c", "-o", "ring"]
                subprocess.run(build, cwd=folder, check=True)
                line = cluster.line("mpirun", *job, "-n", machines, "--", "./ring", victim)
                subprocess.run(line, cwd=folder, check=True, stdout=subprocess.DEVNULL)
        account: dict[str, Any] = cluster.ask("why", "j")[0]["account"]
        return account


def main() -> int:
    args = arguments(__doc__, runs=10, machines=4, cases="ocean,mpi,crowded")
    stencil, misses = Stencil(os.path.abspath(args.stencil)), 0
    for case in args.cases.split(","):
        for seed in runs(args):
            slow = f"m{random.Random(seed).randrange(args.machines)}"
            machines = measure(stencil, case, args.machines, slow, seed)["machines"]
            caused = [machine["usage"]["caused_us"] for machine in machines]
            first, share = machines[0]["name"], round(caused[0] / sum(caused), 3)
            emit(case=case, seed=seed, slow=slow, first=first, share_of_caused=share)
            misses += first != slow
    return int(misses > 0)


if __name__ == "__main__":
    sys.exit(main())
