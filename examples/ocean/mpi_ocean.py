"""Builds mpi_ocean.f90, runs it in the same world as ocean.py, and prints the same digest.

python examples/ocean/mpi_ocean.py --ranks 4 --steps 100
"""

import argparse
import os
import subprocess
import tempfile
from collections.abc import Sequence
from pathlib import Path

import numpy as np
from world import EXCHANGES_A_ROUND, FLAGS, ROUNDS_MAX, TOLERANCE, World, digest

from stencil._libraries.levels import best_flags

PHYSICS = Path(__file__).resolve().with_name("physics.f90")
DRIVER = (PHYSICS.with_name("mpi_ocean.f90"),)
# As stencil.build has them, with the vectors that it would use on this machine.
OPTIMISATION = ["-O3", "-ffp-contract=off", *best_flags(), *FLAGS]


def prepare(
    world: World, folder: str | Path, compiler: list[str], driver: Sequence[str | Path] = DRIVER
) -> None:
    """Builds the program `ocean` in `folder`, and writes its input `world` there."""
    rows, columns = world.sea.shape
    line = [*compiler, *OPTIMISATION, PHYSICS, *driver, "-o", "ocean"]
    subprocess.run(line, cwd=folder, check=True)
    with open(Path(folder, "world"), "wb") as file:
        sizes = columns, rows, len(world.dz), EXCHANGES_A_ROUND, ROUNDS_MAX
        np.array(sizes, np.int32).tofile(file)
        np.array([world.dt, TOLERANCE, *world.dz]).tofile(file)
        for name in ("cells", "east", "north", "corners", "pivots", "gate_east", "gate_north"):
            getattr(world, name).tofile(file)


def run(world, ranks, steps, warmup=0, options=(), driver=DRIVER):
    """Returns the seconds after the warm-up, the solver's rounds, and the final state's planes."""
    rows, columns = world.sea.shape
    with tempfile.TemporaryDirectory() as folder:
        prepare(world, folder, ["mpif90"], driver)
        as_root = ["--allow-run-as-root"] if os.geteuid() == 0 else []
        program = ["./ocean", "world", "result", steps, warmup]
        line = map(str, ["mpirun", *as_root, *options, "-n", ranks, *program])
        printed = subprocess.check_output([*line], cwd=folder, stdin=subprocess.DEVNULL)
        seconds, rounds = printed.split()
        return (
            float(seconds),
            int(rounds),
            np.fromfile(Path(folder, "result")).reshape(-1, rows, columns),
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--degrees", type=float, default=1.0)
    parser.add_argument("--levels", type=int, default=20)
    parser.add_argument("--steps", type=int, default=100)
    parser.add_argument("--ranks", type=int, default=4)
    args, options = parser.parse_known_args()
    world = World(args.degrees, args.levels)
    seconds, rounds, planes = run(world, args.ranks, args.steps, options=options)
    print(f"{args.steps} steps in {seconds:.2f} s, {rounds / args.steps:.1f} solver rounds each")
    print("digest", digest([planes]))


if __name__ == "__main__":
    main()
