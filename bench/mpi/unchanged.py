"""Times examples/ocean/mpi_ocean.f90 under Open MPI and `stencil mpirun`, and compares the bits.

    taskset -c 0-7 python bench/mpi/unchanged.py target/release/stencil

Both get the CPUs that this process may use, and Stencil's controllers, stores and driver share
them. Its cluster is up already. The seconds are those of the whole command. Several builds of
Stencil may be given, and then take turns.
"""

import argparse
import json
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


@dataclass(frozen=True)
class Case:
    degrees: float
    steps: int
    is_over_tcp: bool = False
    """Each CPU then stands for a machine, and has a worker that is confined to it."""
    has_slow_cpu: bool = False
    """Two busy programs share the last CPU, and Stencil gets four ranks for each core."""


CASES = {
    "small": Case(4.0, 4000),
    "large": Case(1.0, 400),
    "small-tcp": Case(4.0, 2000, is_over_tcp=True),
    "large-tcp": Case(1.0, 400, is_over_tcp=True),
    "slow": Case(1.0, 400, has_slow_cpu=True),
    "slow-tcp": Case(1.0, 400, is_over_tcp=True, has_slow_cpu=True),
}


def run(folder: Path, *words: object) -> str:
    line = [*map(str, words)]
    return subprocess.check_output(line, cwd=folder, stdin=subprocess.DEVNULL, text=True)


def seconds_of(folder: Path, *words: object) -> float:
    began = time.monotonic()
    run(folder, *words)
    return time.monotonic() - began


@contextmanager
def busy_programs(count: int) -> Iterator[None]:
    # They end with this process, even if it is killed.
    spin = "setpriv", "--pdeathsig", "KILL", "sh", "-c", "while :; do :; done"
    line = ["taskset", "-c", str(CPUS[-1]), *spin]
    programs = [subprocess.Popen(line, start_new_session=True) for _ in range(count)]
    try:
        yield
    finally:
        for program in programs:
            program.kill()
            program.wait()


def time_open_mpi(case: Case, folder: Path, program: list[object]) -> float:
    transport = "tcp,self" if case.is_over_tcp else "vader,self"
    options = "--allow-run-as-root", "--mca", "pml", "ob1", "--mca", "btl", transport
    # Open MPI's own binding ignores the CPUs that this process was given.
    cpus = " ".join(map(str, CPUS))
    pin = "bash", "-c", f'cpus=({cpus}); exec taskset -c ${{cpus[$OMPI_COMM_WORLD_RANK]}} "$@"'
    mpirun = "mpirun", *options, "--bind-to", "none", "-n", len(CPUS)
    return seconds_of(folder, *mpirun, *pin, "rank", *program)


def time_stencil(stencil: Path, case: Case, folder: Path, words: list[object]) -> tuple[float, str]:
    """Returns the seconds, and what happened to the job meanwhile."""
    workers, cluster = len(CPUS) if case.is_over_tcp else 1, ("--cluster", folder / "cluster")
    # A checkpoint needs three machines, so two may only keep copies.
    size = "--machines", max(workers, 3), "--cores", len(CPUS) // workers
    run(folder, stencil, "up", *cluster, *size)
    try:
        processes = json.loads(run(folder, stencil, "status", *cluster, "--json"))["processes"]
        pids = [it["pid"] for it in processes if it["role"] == "worker" and case.is_over_tcp]
        for cpu, pid in zip(CPUS, pids, strict=False):
            run(folder, "taskset", "--all-tasks", "--cpu-list", "--pid", cpu, pid)
        ranks = len(CPUS) * (4 if case.has_slow_cpu else 1)
        options = *cluster, "--name", "ocean", "--use-workers", workers, "-n", ranks
        seconds = seconds_of(folder, stencil, "mpirun", *options, *words)
        events = run(folder, stencil, "events", "ocean", *cluster, "--json")
    finally:
        run(folder, stencil, "down", *cluster)
    saves, moves = events.count('"checkpoint_saved"'), events.count('"patched"')
    return seconds, f"{saves} checkpoints, {moves} patches"


def compare(name: str, args: argparse.Namespace, folder: Path) -> None:
    case = CASES[name]
    world = World(case.degrees, 20)
    program: list[object] = ["./ocean", "world", "result", round(case.steps * args.length), 0]
    prepare(world, folder, ["mpif90"])
    theirs = time_open_mpi(case, folder, program)
    print(f"{name}: Open MPI {theirs:.2f} s", flush=True)
    for stencil in map(Path.resolve, args.stencil):
        own = Path(tempfile.mkdtemp(dir=folder))
        prepare(world, own, [str(stencil), "mpif90"])
        words = ["--checkpoint-every", args.checkpoint_every, *program]
        ours, events = time_stencil(stencil, case, own, words)
        assert (own / "result").read_bytes() == (folder / "result").read_bytes(), "other bits"
        print(f"{name}: {stencil.name} {ours:.2f} s, {ours / theirs:.2f}, {events}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("stencil", type=Path, nargs="+")
    parser.add_argument("--cases", nargs="+", choices=CASES, default=[*CASES])
    parser.add_argument("--length", type=float, default=1, help="multiplies each case's steps")
    parser.add_argument("--checkpoint-every", type=float, default=60, metavar="SECONDS")
    args = parser.parse_args()
    for name in args.cases:
        with tempfile.TemporaryDirectory() as folder, busy_programs(2 * CASES[name].has_slow_cpu):
            compare(name, args, Path(folder))


if __name__ == "__main__":
    main()
