"""Times examples/ocean/mpi_ocean.f90 under Open MPI and `stencil mpirun`, and compares the bits.

    taskset -c 0-7 python bench/mpi/unchanged.py target/release/stencil

Both get the CPUs that this process may use, and Stencil's controllers, stores and driver share
them. Its cluster is up already. The seconds are those of the whole command.
"""

import argparse
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[2] / "examples" / "ocean"))
from mpi_ocean import World, prepare

CPUS = sorted(os.sched_getaffinity(0))
CHECKPOINT_EVERY_S = 60


@dataclass(frozen=True)
class Case:
    degrees: float
    steps: int
    is_over_tcp: bool = False
    has_slow_cpu: bool = False
    """Two busy programs share the last CPU, and Stencil gets four ranks for each core."""


CASES = {
    "small": Case(4.0, 4000),
    "large": Case(1.0, 400),
    "small-tcp": Case(4.0, 2000, is_over_tcp=True),
    "large-tcp": Case(1.0, 400, is_over_tcp=True),
    "slow": Case(1.0, 400, is_over_tcp=True, has_slow_cpu=True),
}


def run(folder: Path, *words: object) -> float:
    began = time.monotonic()
    quiet = {"stdin": subprocess.DEVNULL, "stdout": subprocess.DEVNULL}
    subprocess.run([*map(str, words)], cwd=folder, check=True, **quiet)
    return time.monotonic() - began


@contextmanager
def busy_programs(count: int) -> Iterator[None]:
    line = ["taskset", "-c", str(CPUS[-1]), "sh", "-c", "while :; do :; done"]
    programs = [subprocess.Popen(line, start_new_session=True) for _ in range(count)]
    try:
        yield
    finally:
        for program in programs:
            program.kill()
            program.wait()


def compare(stencil: Path, case: Case, steps: int, folder: Path) -> tuple[float, float]:
    """Returns the seconds of Open MPI, and those of Stencil."""
    world, cores = World(case.degrees, 20), len(CPUS)
    program = "./ocean", "world", "result", steps, 0
    prepare(world, folder, ["mpif90"])
    transport = (
        "--mca",
        "pml",
        "ob1",
        "--mca",
        "btl",
        "tcp,self" if case.is_over_tcp else "vader,self",
    )
    # Open MPI's own binding ignores the CPUs that this process was given.
    pin = (
        f'cpus=({" ".join(map(str, CPUS))}); exec taskset -c ${{cpus[$OMPI_COMM_WORLD_RANK]}} "$@"'
    )
    mpirun = "mpirun", "--allow-run-as-root", "--bind-to", "none", *transport, "-n", cores
    theirs = run(folder, *mpirun, "bash", "-c", pin, "rank", *program)
    expected = (folder / "result").rename(folder / "expected")

    prepare(world, folder, [str(stencil), "mpif90"])
    workers, cluster = cores if case.is_over_tcp else 1, ("--cluster", folder / "cluster")
    # A checkpoint needs three machines, so two may only keep copies.
    run(folder, stencil, "up", *cluster, "--machines", max(workers, 3), "--cores", cores // workers)
    try:
        ranks = 4 * cores if case.has_slow_cpu else cores
        options = *cluster, "--checkpoint-every", CHECKPOINT_EVERY_S, "-n", ranks
        ours = run(folder, stencil, "mpirun", "--use-workers", workers, *options, *program)
    finally:
        run(folder, stencil, "down", *cluster)
    assert (folder / "result").read_bytes() == expected.read_bytes(), "the results differ"
    return theirs, ours


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("stencil", type=Path)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=[*CASES])
    parser.add_argument("--length", type=float, default=1, help="multiplies each case's steps")
    args = parser.parse_args()
    for name in args.cases:
        case, steps = CASES[name], round(CASES[name].steps * args.length)
        with tempfile.TemporaryDirectory() as folder, busy_programs(2 * case.has_slow_cpu):
            theirs, ours = compare(args.stencil.resolve(), case, steps, Path(folder))
        print(
            f"{name}: Open MPI {theirs:.2f} s, Stencil {ours:.2f} s, {ours / theirs:.2f}",
            flush=True,
        )


if __name__ == "__main__":
    main()
