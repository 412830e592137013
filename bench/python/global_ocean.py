"""Times the global ocean of examples/ocean, under Stencil or under MPI, and prints a line of JSON.

This is the job of the scoreboard's `global` row, and takes the options of `stencil bench`.
Where there is no Fortran compiler, first run it elsewhere with `--prepare FOLDER`, copy that folder
to the machine of the driver, and name it in GLOBAL_OCEAN_PREPARED.
"""

import argparse
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

import stencil

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "examples" / "ocean"))
import model
import mpi_ocean
from world import FLAGS, World, digest

SOURCES = [*model.SOURCES, Path(__file__).resolve().with_suffix(".f90")]
TUNED = (SOURCES[-1].parents[1] / "mpi" / "tuned_ocean" / "driver.cpp", "-lstdc++")
YEAR_S, DAY_S = 365 * 86400, 86400


def prepare(folder, args):
    """Leaves the kernels, Fortran's run-time libraries and the coasts in `folder`."""
    folder.mkdir(parents=True, exist_ok=True)
    sources = [stencil.include_folder() / "stencil.F90", *SOURCES]
    flags = [*mpi_ocean.OPTIMISATION, "-fexceptions", "-frecursive", "-shared"]
    flags += ["-fPIC", "-fno-semantic-interposition"]
    with tempfile.TemporaryDirectory() as modules:
        line = ["gfortran", *flags, "-Wl,-Bsymbolic", *sources, "-o", folder / "kernels.so"]
        subprocess.run(line, cwd=modules, check=True)
    for name in ("libgfortran.so.5", "libquadmath.so.0"):
        found = subprocess.check_output(["gfortran", f"-print-file-name={name}"], text=True)
        shutil.copy(found.strip(), folder / name)
    os.environ["XDG_CACHE_HOME"] = str(folder)
    World(args.degrees, args.levels)


def report(args, world, seconds, rounds, eta, sums):
    step_s = seconds / (args.steps - args.warmup)
    return {
        "under": ("tuned mpi" if args.tuned else "mpi") if args.mpi else "stencil",
        "degrees": args.degrees,
        "digest": digest([eta, np.array(sums, np.uint64)])[:16],
        "step_ms": round(step_s * 1e3, 2),
        "years_a_day": round(world.dt / step_s * DAY_S / YEAR_S, 1),
        "solver_rounds": round(rounds / args.steps, 1),
    }


def under_stencil(job, args, world, kernels):
    began = warm = time.perf_counter()
    ocean = model.Model(job, kernels, world, args.tiles or "auto")
    for step in job.steps(args.steps):
        if step == args.warmup:
            job.wait()
            warm = time.perf_counter()
        ocean.step()
    job.wait()
    ended = time.perf_counter()
    sums = [*map(int, job.launch(kernels.checksum, ocean.u, ocean.v, ocean.t, reduce=("sum",) * 2))]
    result = report(args, world, ended - warm, int(ocean.solver_rounds), ocean.eta.fetch(0), sums)
    tiles = {"tiles": ocean.grid.tiles, "partitions": len(job.partitions)}
    return result | tiles | {"warmup_s": round(warm - began, 1)}


def under_mpi(args, world):
    driver = TUNED if args.tuned else mpi_ocean.DRIVER
    seconds, rounds, planes = mpi_ocean.run(world, args.mpi, args.steps, args.warmup, driver=driver)
    low, high = planes[1:].view(np.uint32).reshape(-1, 2).T
    sums = [high.sum(dtype=np.uint64), low.sum(dtype=np.uint64)]
    return report(args, world, seconds, rounds, planes[0], sums)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--degrees", type=float, default=0.25)
    parser.add_argument("--levels", type=int, default=40)
    parser.add_argument("--tiles", type=int, nargs=2, help="rows and columns; automatic by default")
    parser.add_argument("--steps", type=int, default=200)
    parser.add_argument("--warmup", type=int, default=0, help="steps that are not timed")
    parser.add_argument("--mpi", type=int, metavar="RANKS", help="run the MPI version instead")
    parser.add_argument("--tuned", action="store_true", help="with --mpi: the hand-tuned driver")
    parser.add_argument("--prepare", type=Path, metavar="FOLDER")
    parser.add_argument("--name")
    parser.add_argument("--cluster")
    parser.add_argument("--use-workers", type=int)
    parser.add_argument("--checkpoint-every", type=float)
    parser.add_argument("--no-balance", action="store_true")
    parser.add_argument("--reference", action="store_true")
    args = parser.parse_args()
    if args.prepare:
        return prepare(args.prepare.resolve(), args)
    if prepared := os.environ.get("GLOBAL_OCEAN_PREPARED"):
        os.environ["XDG_CACHE_HOME"] = prepared
    world = World(args.degrees, args.levels)
    if args.mpi:
        return print(json.dumps(under_mpi(args, world)))
    library = prepared and stencil.Library(Path(prepared, "kernels.so"), search=[prepared])
    options = {"cluster": args.cluster, "reference": args.reference, "workers": args.use_workers}
    options |= {"checkpoint_every": args.checkpoint_every, "balance": not args.no_balance}
    with stencil.Job(args.name, iterations=args.steps, **options) as job:
        result = under_stencil(job, args, world, library or stencil.build(*SOURCES, flags=FLAGS))
    return print(json.dumps(result))


if __name__ == "__main__":
    main()
